package othernodes

import (
	"path"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// The module nodekit may not import the lab, so its mutants are here.
func TestEachSafeguardOfTheKitIsMissedWhenRemoved(t *testing.T) {
	const commands = "TestAStaleOrUnsafeCommand"
	const copies = "TestACopyKeepsToItsGrant"
	for _, m := range []struct{ test, file, old, new, says string }{
		{commands, "session.go", "fence.Before(t.fence)", "fence.Term == 0", "an old fence"},
		{commands, "session.go", "case t.current.Epoch != ", "case false && t.current.Epoch != ",
			"an old epoch"},
		{commands, "session.go", " || !t.current.Serves", "", "no service"},
		{commands, "session.go", "size := uint64(r.Bytes)", "size := uint64(0)", "outgrown"},
		{commands, "step.go", "!after.hasHealthyMajority()", "false", "no majority"},
		{"TestAFenceOutlasts", "tracker.go", "next.Fence = fence", "", "would know only"},
		{"TestTheFoundingOf", "tracker.go", "n.client.NoteFenced(n.state.Founding)", "",
			"tells of the foundings"},
		{"TestADemandedCheck", "tracker.go", "told.check == begun && err == nil",
			"err == nil || true", "without the check"},
		{"TestARangeReportsWhen", "tracker.go", "{ return t.current.Serves }", "{ return true }",
			"in doubt makes 1"},
		{copies, "copy.go", " || cs.isPaused(g) ||", " ||", "without a grant"},
		{copies, "copy.go", " || copygrant.IsStale(g.Under, cs.fence)", "", "deposed"},
		{copies, "copy.go", "return !cs.isPaused(g), nil", "return true, nil", "does not pause"},
		{"TestARangeThatCannot", "collect.go", "*isClear = err == nil",
			"*isClear = err == nil || true", "clear is true"},
		{"TestASearchForLocks", "collect.go", "timedCollector{collector, t}", "collector",
			"never answered, the range is never found clear"},
		{"TestASearchForLocks", "patience.go", "2 * patience", "patience",
			"a minute, the range is never found clear"},
		{"TestASearchForASplit", "session.go", "s.scan(ctx, r, func(ctx ", "s.scan(ctx, r, func(_ ",
			"no search for a key"},
		{"TestACopyIsListed", "copy.go", "if cs.advances(c) {", "if true {", "6 s after"},
		{"TestACopyIsListed", "copy.go", "c.waiting > 0 || ", "", "only its rate"},
		{"TestACopyIsListed", "copy.go", " && cs.tried[c.key].count < maxTries", "", "at try 5"},
		{"TestARangeThatGrows", "session.go", "size = 0", "", "renewal is refused"},
		{"TestARangeFinds", "handover.go", "t.cut.rounds++", "", "not handed over for good"},
		{"TestARangeFinds", "session.go", "t.cut = cut{}", "", "within 14 s"},
		{"TestANodeThatCannot", "node.go", "nil, t.handOverIfCutOff)", "nil, t.tick)", "in 16 s"},
		{"TestACopyPutsOff", "handover.go", "t.cut.rounds < maxLapRounds", "false", "spoils"},
		{"TestACopyPutsOff", "handover.go", "t.cut.rounds < maxLapRounds", "true", "keeps its"},
		{"TestInAnOutage", "handover.go", "round >= h.round+h.lapRounds", "true",
			"transfers in an hour"},
		{"TestADirectoryHas", "state.go", "syscall.LOCK_EX", "syscall.LOCK_SH", "a second node"},
		{"TestOnlyAMember", "join.go", "!isMember(cert)",
			"false", "relay gives <nil>"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			mutant.Mutant{File: path.Join("nodekit", m.file), Old: m.old, New: m.new, Says: m.says}.
				CaughtBy(t, "./nodekit", "^"+m.test)
		})
	}
}

func TestASessionWithAnotherFoundingIsMissedWhenAllowed(t *testing.T) {
	mutant.Mutant{
		File: "nodekit/uplink/uplink.go", Old: "if leader.IsOfAnotherFounding() {",
		New: "if false {", Says: "the session has begun",
	}.CaughtBy(t, "./nodekit/uplink", "^TestNoSessionBegins")
}
