package placement_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachGuardOfOldDataIsMissedWhenTakenOut(t *testing.T) {
	const (
		newcomersGo = "internal/placement/registry/newcomers.go"
		collectedGo = "internal/placement/collected.go"
		turnedAway  = "TestANodeWhoseDataMayBeAheadIsTurnedAway"
		outlasts    = "TestWhatVettingHasFoundOutlastsAFailoverAndARestore"
		seemedEmpty = "TestANodeThatSeemedEmpty"
		inherited   = "TestANodeOfAnEarlierMeridianCluster"
		anyStage    = "TestARestoreAtAnyStage"
		unsound     = "TestARestoreWithoutARollStill"
		tooLow      = "TestAFloorThatIsTooLow"
		originGo    = "internal/placement/origin.go"
		noHold      = "TestNoHoldIsSetOnASnapshotThatWasCollectedBeforeARestore"
	)
	for name, m := range map[string]struct{ File, Old, New, By, Says string }{
		"a later timestamp": {
			File: newcomersGo, Old: "case isLater:", New: "case false && isLater:",
			By: turnedAway, Says: `answered with ""`,
		},
		"data that the clock has passed": {
			File: newcomersGo, Old: "(hasRoute || isOurs)", New: "true",
			By: turnedAway, Says: `answered with ""`,
		},
		"a refusal beside known ranges": {
			File: newcomersGo, Old: "!wasAhead", New: "(!wasAhead || true)",
			By: "TestALaterNodeWaits", Says: "the node of the first range is let in: got true",
		},
		"ranges without a timestamp": {
			File: newcomersGo, Old: "isUntold && bringsRanges", New: "false && bringsRanges",
			By: turnedAway, Says: `answered with ""`,
		},
		"a range on a node that is turned away": {
			File: newcomersGo, Old: "if node.Record.TurnedAway {", New: "if false {",
			By: turnedAway, Says: "a range on the node is taken",
		},
		"a newcomer's report": {
			File: "internal/placement/session.go",
			Old:  "l.registry.CheckVetted(r, r.Leader)", New: "nil",
			By: "TestANewcomerGivesNoRoute", Says: "its range is taken",
		},
		"a newcomer's split": {
			File: newcomersGo, Old: " || reporter == 0", New: "",
			By: "TestANewcomerGivesNoRoute", Says: "its range is taken",
		},
		"a used first range": {
			File: "internal/placement/origin.go",
			Old:  "|| o.isUnused(first)", New: "|| true",
			By: "TestAUsedFirstRange", Says: "routes",
		},
		"a refusal in the roll": {
			File: "internal/placement/roll.go",
			Old:  "record.TurnedAway = later.TurnedAway", New: "",
			By: outlasts, Says: "after a restore, node 3",
		},
		"a forgotten node": {
			File: newcomersGo, Old: "record.Newcomer && t.Generation > 1", New: "false",
			By: outlasts, Says: "once our range is on it",
		},
		"a forgotten node's own word": {
			File: newcomersGo, Old: "!(mayBeOurs && isOurs)", New: "!mayBeOurs",
			By: outlasts, Says: "on its own word",
		},
		"a node that seems empty": {
			File: newcomersGo, Old: "(seemsEmpty || (", New: "(seemsEmpty && (",
			By: seemedEmpty, Says: "a brought range is taken",
		},
		"a later report": {
			File: newcomersGo, Old: "if !node.isVouchedFor {", New: "if false {",
			By: seemedEmpty, Says: "a brought range is taken",
		},
		"a doubt in the roll": {
			File: "internal/placement/roll.go", Old: "record.Unvouched = later.Unvouched", New: "",
			By: seemedEmpty, Says: "a brought range is taken",
		},
		"the first split": {
			File: "internal/placement/session.go", Old: "l.registry.Vouch(&parts[i])", New: "",
			By: "TestNodesThatTellNoTimestamp", Says: "the first split",
		},
		"an unvetted keeper": {
			File: "internal/placement/roll.go", Old: " || record.IsUnvetted()", New: "",
			By: "TestOnlyANodeThatIsLetIn", Says: "newcomers that are asked",
		},
		"a newcomer in the roll": {
			File: "internal/placement/roll.go", Old: "record.Newcomer = later.Newcomer", New: "",
			By: "TestANodeThatARestoreKnowsOnly", Says: "it is let in",
		},
		"an earlier cluster's node": {
			File: newcomersGo, Old: "uint64(by) == t.Origin.Founding", New: "true",
			By: inherited, Says: "is refused: got false",
		},
		"an earlier cluster's node that bootstraps": {
			File: "internal/placement/registry/admit.go",
			Old:  "t.checkNotInherited(j); err != nil",
			New:  "t.checkNotInherited(j); err != nil && j.Claim.Incarnation.Run != 0",
			By:   inherited, Says: "the node of the bootstrap",
		},
		"a node that does not say who has served it": {
			File: newcomersGo, Old: "j.Abilities == 0 && j.Claim.Incarnation.Run == 0", New: "true",
			By: inherited, Says: "does not say is refused",
		},
		"a node of PD after a restore": {
			File: newcomersGo, Old: " || t.Origin.Founding != 0)", New: ")",
			By: "TestOurNodeMovesInFromPD", Says: "later data is let in",
		},
		"a write that the logged clock has not passed": {
			File: originGo, Old: "return highest > now,", New: "return now != 0,",
			By: anyStage, Says: "has data up to",
		},
		"a forgotten node that is ahead": {
			File: newcomersGo, Old: "!isAhead && ", New: "",
			By: unsound, Says: "ahead of the timestamps is let in",
		},
		"a refusal in the backup": {
			File: newcomersGo, Old: " || record.TurnedAway {", New: " {",
			By: unsound, Says: "has as refused is let in",
		},
		"a new node after a restore": {
			File: newcomersGo, Old: "record.NewIn = t.Generation", New: "",
			By: unsound, Says: "never had a fence is let in",
		},
		"a route beside a newcomer": {
			File: newcomersGo, Old: "t.isHeldToFloor(node.Record) &&", New: "false &&",
			By: tooLow, Says: "also on a newcomer is taken",
		},
		"vouching above the floor": {
			File: newcomersGo, Old: "!t.isHeldToFloor(record))", New: "true)",
			By: tooLow, Says: "node 2 is let in",
		},
		"a first range of the old coordinator": {
			File: originGo, Old: "&& !isBrought", New: "&& (true || isBrought)",
			By: "TestAnUnsplitRange", Says: "its node is let in",
		},
		"a collected snapshot": {
			File: "internal/placement/safepoint.go",
			Old:  "timestamp < past.reached", New: "false",
			By: noHold, Says: "a collected snapshot",
		},
		"a silent range": {
			File: collectedGo, Old: "!past.isComplete && ", New: "false && ",
			By: noHold, Says: "before any range has reported",
		},
		"the doubt after deletions resume": {
			File: "internal/placement/deletions.go",
			Old:  "records[doubtedKey] = ", New: "_ = ",
			By: noHold, Says: "a new hold, beside silent ranges",
		},
		"a node that lies of its collection": {
			File: collectedGo,
			Old:  "min(node.Seen.Collected, past.doubtedBelow)", New: "node.Seen.Collected",
			By: noHold, Says: "beside a node that lies",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: m.File, Old: m.Old, New: m.New}
			mutant.Caught(t, "./internal/placement", m.By, m.Says, edit)
		})
	}
}
