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
		{commands, "session.go", "uint64(r.Bytes), r.Term)", "0, r.Term)", "outgrown"},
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
