package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestStatusSaysWhatMaintenanceWaitsFor(t *testing.T) {
	o := healthyOverview()
	o.Census.Ailing = map[planner.Cause][]rangemap.NodeID{}
	for i, state := range []planner.Cause{planner.InMaintenance, planner.Silent} {
		n := &rangemap.Node{Totals: rangemap.Totals{Leaders: 3}}
		n.NodeRecord = rangemap.NodeRecord{
			ID: rangemap.NodeID(4 + i), State: rangemap.Serving, Maintenance: true,
		}
		o.Census.count(n, state)
	}
	o.Census.RangeWaits = []RangeWait{{3, 7, planner.Reason{Cause: planner.Paused}}}
	o.evaluate(today)
	o.noteRangeWaits()
	shown := fmt.Sprint(o.Warnings, o.Notes)
	for _, want := range []string{
		"5; ranges are still led by node 4", "3 ranges waits. For range 7, planning is paused",
	} {
		if !strings.Contains(shown, want) {
			t.Errorf("%q is not in %s", want, shown)
		}
	}
}
