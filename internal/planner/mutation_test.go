package planner_test

import (
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// Each safeguard is edited out, and the simulator must then find the very harm that it is there to prevent.
func TestRemovedSafeguardsAreCaught(t *testing.T) {
	for _, c := range []struct {
		name, file, old, new string
		test, harm           string
	}{
		{"freshness gate", "safety.go", "return r.Fresh && r.Leader != 0", "return r.Leader != 0",
			"TestScenarios/failover-flood", "stale commands"},
		{"majority check", "safety.go", "return healthy > voters/2", "return true",
			"TestNoMajorityIsLeftAlone", "unsafe steps"},
		{"inherited copies", "budget.go", "p.now-p.view.Began() > takeover", "true",
			"TestScenarios/dead-rack", "budget breaches"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/planner/" + c.file, Old: c.old, New: c.new}
			if out := mutant.Caught(t, "./internal/lab/placesim", c.test, edit); !strings.Contains(out, c.harm) {
				t.Errorf("the test failed, but not for %s:\n%s", c.harm, out)
			}
		})
	}
}
