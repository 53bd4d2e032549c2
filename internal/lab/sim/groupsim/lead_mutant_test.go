package groupsim

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachRuleOfTheLeadIsNeeded(t *testing.T) {
	const (
		leadGo  = "internal/consensus/leadership/lead.go"
		loneGo  = "internal/consensus/leadership/loneclock.go"
		clockGo = "internal/tso/oracle/clock.go"
		proofGo = "internal/roll/proof.go"
		planGo  = "internal/recovery/plan.go"
	)
	for name, c := range map[string]struct{ file, old, new, by, says string }{
		"the lead never rises": {leadGo, "case least > logged+leadStepMillis &&",
			"case least < -1<<60 &&", "TestClocksThatWereOnceFast", "P1"},
		"one clock lowers the lead": {leadGo, "clock.Lead(t.Now, walls, majority)",
			"clock.Lead(t.Now, []int64{t.WallMillis}, 1)", "TestOneWrongClockDoesNotChange", "P1"},
		"the founding's record rises": {leadGo, " && key != FoundingLeadKey", "",
			"TestTheFoundingsRecordOnlyFalls", "after one of"},
		"a founding's lead stays": {leadGo, "(keepersLeadKey), s.number(FoundingLeadKey))",
			"(keepersLeadKey), s.FirstLead().millis)", "TestAFoundingsLeadThat", "ahead, and not"},
		"unheard clocks do not count": {loneGo, "raiseSlowWalls(walls, majority, agreedMillis)",
			"raiseSlowWalls(walls, majority, 0)", "TestOneWrongClockBesideACut", "P1"},
		"a wait is a lead of IDs": {leadGo, "if s.isUnproven() {", "if false {",
			"TestAWaitForTheKeepers", "IDs have a lead"},
		"a false lead has no limit": {leadGo, "0), limitMillis)", "0), 2*limitMillis)",
			"TestSlowClocksThrow", "ahead, and not"},
		"a lead never fades": {leadGo, "l.millis-fadedMillis", "l.millis-0*fadedMillis",
			"TestARestoreLongAfter", "ahead, and not"},
		"kept time has no lead": {clockGo, "wallMillis + c.ownLeadMillis", "wallMillis",
			"TestALeadHidesNoMember", `P\d`},
		"a pause has no lead": {clockGo, "reached+leadMillis", "reached",
			"TestAGroupWithALeadMakesUp", "ahead, and not"},
		"the keepers have no lead": {leadGo, "Lead{s.number(keepersLeadKey),", "Lead{0,",
			"TestRightKeepersMakeUp/one", "P1"},
		"a lead that is gone counts": {proofGo, "if isOwnSuspect || max(", "if true || max(",
			"TestClocksThatWereJustSetRight", "ahead of the true time|no answer"},
		"members behind the log set a limit": {leadGo, "s.ClockMillis + oracle.AbsurdStepMillis",
			"0 * oracle.AbsurdStepMillis", "TestRightKeepersMakeUp/behind", "P1"},
		"keepers alone are believed": {proofGo, "return mark.LatestMillis", "return millis",
			"TestFastKeepersNeither", "no answer"},
		"a leap of IDs is not logged": {leadGo, "encode(s.IDs - floor)", "nil",
			"TestRestoresOfAnyBackups/leap", "IDs go back"},
		"a restore by the roll has no lead": {planGo,
			"max(clockMillis, state.FirstLead().AddedTo(wallMillis))", "max(clockMillis, 0)",
			"TestARestoreByAnAbandonedRoll", "P1"},
		"a restore has only the first lead": {planGo, "max(state.Lead().AddedTo(wallMillis)",
			"max(wallMillis", "TestARestoreAllowsForALead", "P1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: c.file, Old: c.old, New: c.new}
			mutant.Caught(t, "./internal/lab/sim/groupsim", c.by, c.says, edit)
		})
	}
}
