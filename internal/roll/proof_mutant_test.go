package roll_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachMissingRuleForResumingIsCaught(t *testing.T) {
	const (
		inSim      = "./internal/lab/sim/groupsim"
		inRecovery = "./internal/recovery"
		inKeeper   = "./internal/store/rollkeeper"

		proofGo      = "internal/roll/proof.go"
		unprovenGo   = "internal/consensus/leadership/unproven.go"
		surveyGo     = "internal/recovery/roll.go"
		unattendedGo = "internal/recovery/unattended.go"

		besideRestart = "TestAMemberThatIsPutBackBeside"
	)
	for _, m := range []struct{ name, pkg, by, says, file, old, new string }{
		{"no log is unproven", inSim, "TestARegroupedLog", "goes on without",
			unprovenGo, "if n.horizon() == nil {", "if true {"},
		{"decisions are not compared", inSim, "TestARegroupedLog", "goes on without",
			proofGo, "f.newest.Decisions != f.decisions", "false"},
		{"a sound log is overwritten", inSim, "TestOneSoundDisk", "the sound log is lost",
			"internal/consensus/leadership/lostrolls.go", "order < 0", "order < -1"},
		{"half of the keepers will do", inSim, "TestHalfOfTheKeepers", "a frontend answers",
			proofGo, "r.Judge(without(r.Counted(), silent), nil).IsConclusive",
			"r.IsSettledBy(without(r.Counted(), silent))"},
		{"a keeper has only a wall clock", inSim, besideRestart, "P1",
			proofGo, "keptMillis += (", "keptMillis += 0 * ("},
		{"the keepers' time always does", inSim, besideRestart, "P1",
			proofGo, " && !(hasLostRolls && hasLostTime)", ""},
		{"an old log outgrows the roll", inSim, "TestALogThatHasRegrouped", "the recovery ends",
			unattendedGo, "hasLost(state, c.newest)", "false"},
		{"any survivors will do", inSim, "TestMembersThatKnowTheirDisks", "the recovery ends",
			unattendedGo, " && info.Log.MayBeIntact(state.Generation)", ""},
		{"an abandoned roll binds", inRecovery, "TestARollThatALater", "of 2 certificates",
			surveyGo, " && !s.isAbandoned(c.newest, source)", " && true"},
		{"old disks vouch for a roll", inRecovery, "TestKeepersWhoseDisks", "two old disks",
			surveyGo, "if !kept.HasOldDisk {", "if true {"},
		{"a keeper has no marker", inKeeper, "TestAKeeperOnAnOldDisk", "that it forgot",
			"internal/store/rollkeeper/marker.go", "json.Unmarshal(data, &opened.holding)", "data"},
	} {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			mutant.Caught(t, m.pkg, m.by, m.says, mutant.Edit{File: m.file, Old: m.old, New: m.new})
		})
	}
}
