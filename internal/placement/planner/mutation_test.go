package planner_test

import (
	"path"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// Each safeguard is edited out, and the simulator must then find the very harm that it is there to
// prevent.
func TestRemovedSafeguardsAreCaught(t *testing.T) {
	for _, c := range []struct {
		name, file, old, new string
		test, harm           string
	}{
		{"freshness gate", "safety.go", "return r.Fresh && r.Leader != 0", "return r.Leader != 0",
			"TestScenarios/failover-flood", "stale commands"},
		{"digest of health", "../rangemap/digest.go", "b = append(b, replica.condition())",
			"b = append(b, 0)",
			"TestDigestsFindEveryChange", "false confirmations"},
		{"digest of sizes", "../rangemap/digest.go",
			"b = binary.AppendUvarint(b, roundedSize(r.Bytes))", "",
			"TestDigestsFindEveryChange", "false confirmations"},
		{"comparison of digests", "../rangemap/confirm.go", "b.sum != sum || !trusted",
			"sum == 1 || !trusted",
			"TestDigestsFindEveryChange", "stale commands"},
		{"majority check", "safety.go", "return healthy > voters/2", "return true",
			"TestNoMajorityIsLeftAlone", "unsafe steps"},
		{"inherited copies", "takeover.go", "p.now-p.ranges.TermStart() > inheritedCopyLifetime",
			"true",
			"TestBudgetsHoldJustAfterAFailover", "budget breaches"},
		{"split before a new reservation", "advance.go", "m.reservation != nil && p.tooLarge(r)",
			"false",
			"TestRangeThatOutgrowsItsMoveIsSplitBeforeItIsCopied", "over split_bytes"},
		{"reservation of an abandoned copy", "advance.go", "m.mayStillCopy(r)", "false",
			"TestAbandonedCopyKeepsItsBudgetWhileItRuns", "budget breaches"},
		{"release at last", "advance.go", "&& p.now < m.keepsReservationUntil", "",
			"TestAbandonedCopyThatNeverEndsDoesNotStopOtherRepairs", "not repaired"},
		{"release at an idle source", "advance.go", "&& source.Stats.CopiesOut > 0", "",
			"TestRangeWithoutAMajorityGivesBackItsBudget", "still waits"},
		{"release at a silent source", "advance.go", "r.Leader && !source.gone()", "r.Leader",
			"TestRangeWithoutAMajorityGivesBackItsBudget", "still waits"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{
				File: path.Join("internal/placement/planner", c.file),
				Old:  c.old,
				New:  c.new,
			}
			out := mutant.Caught(t, "./internal/lab/sim/placesim", c.test, edit)
			if !strings.Contains(out, c.harm) {
				t.Errorf("the test failed, but not for %s:\n%s", c.harm, out)
			}
		})
	}
}
