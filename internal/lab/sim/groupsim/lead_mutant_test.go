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
		"the lead never rises": {leadGo, "case least > logged+leadStepMillis:",
			"case least < -1<<60:", "TestClocksThatWereOnceFast", "P1"},
		"one clock lowers the lead": {loneGo, "n.Time, walls, majority)",
			"n.Time, []int64{n.WallMillis}, 1)", "TestOneWrongClockDoesNotChange", "P1"},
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
