package planner

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// reportedDown has every range report its replica in the third zone as down, for the last time.
func reportedDown(t *testing.T, leadersHearIt bool) *zones {
	z := newZones(t, 9, 30, "zone")
	z.UseLinks(func(_, _ rangemap.NodeID) bool { return leadersHearIt })
	policy := z.Policy()
	policy.Settings.RepairWait = 10 * time.Second
	z.SetPolicy(policy)
	for id := range rangemap.RangeID(z.rangeCount) {
		r, _ := z.ranges.Range(id + 1)
		r = r.Clone()
		r.Replicas[2].DownSeconds = 1
		if err := z.ranges.Report(r); err != nil {
			t.Fatal(err)
		}
	}
	return z
}

func (z *zones) expectRepairs(when string, want bool) {
	z.tb.Helper()
	got := false
	for _, t := range z.tasks.byRange {
		got = got || (t.move != nil && t.move.Reason.Cause == ReplicaLost)
	}
	if got != want {
		z.tb.Fatalf("%s, replicas are being replaced: %v", when, got)
	}
}

func TestAReturnedZoneIsNotReplacedBeforeItsRangesHaveReported(t *testing.T) {
	for _, leadersHearIt := range []bool{true, false} {
		z := reportedDown(t, leadersHearIt)
		z.run(time.Minute, nil)
		z.thirdZoneRuns = true
		z.run(20*time.Second, nil)
		z.expectRepairs("soon after the return", !leadersHearIt)
		if leadersHearIt {
			z.run(maxNewsDelay, nil)
			z.expectRepairs("when no news has come", true)
		}
	}
}

func TestALiveNodesReplicaIsNotReplacedWhileReportsLag(t *testing.T) {
	z := reportedDown(t, true)
	z.thirdZoneRuns = true
	for range 30 {
		z.NoteReportsLag(z.clock)
		z.run(time.Second, nil)
		z.expectRepairs("in a flood of reports", false)
	}
	z.run(20*time.Second, nil)
	z.expectRepairs("after the flood", true)
}
