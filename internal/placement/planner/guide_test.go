package planner

import (
	"testing"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The third zone has returned, and every other node sends it all the copies that it can.
func TestTheCatchUpOfAZoneKeepsToTheBudgets(t *testing.T) {
	z := newZones(t, 300, 100, "")
	ratesWith := func(copies int) (sum int64) {
		z.clock += surveyEvery
		for _, n := range z.ranges.Nodes() {
			stats := rangemap.NodeStats{CopyBytesPerS: 100 * megabyte, Inherited: []rangemap.Copy{}}
			if n.ID%3 == 0 {
				stats.CopiesIn = copies
			} else {
				stats.CopiesOut = copies
			}
			_ = z.ranges.Heartbeat(n.ID, stats, true, z.clock) // The node is known.
		}
		z.Plan(z.clock)
		for _, n := range z.ranges.Nodes() {
			if n.ID%3 != 0 {
				sum += z.CatchUpBytesPerS(n.ID)
			}
		}
		return sum
	}
	budget := z.policy.Settings.Cluster.BytesPerS
	atFirst := ratesWith(0)
	running := ratesWith(8)
	var inFlight int64
	for _, n := range z.ranges.Nodes() {
		out, in := z.CatchUpBytesInFlight(n.ID)
		if out == 0 || in != z.policy.Settings.Target.BytesInFlight {
			t.Fatalf("node %d may send %d bytes at a time, and receive %d", n.ID, out, in)
		}
		if n.ID%3 != 0 {
			inFlight += out
		}
	}
	if inFlight != z.policy.Settings.Cluster.BytesInFlight {
		t.Errorf("the bytes in flight add up to %d", inFlight)
	}
	z.throttle.share = 0.5
	throttled := ratesWith(8)
	if atFirst == 0 || atFirst > budget || running != budget || throttled > budget*55/100 {
		t.Errorf("the rates add up to %d at first, then to %d, and to %d if throttled by half",
			atFirst, running, throttled)
	}
}

func TestNodesAreToldOfLeadersZonesOnlyWhenThoseChange(t *testing.T) {
	z := newZones(t, 3, 10, "")
	known := z.LeaderGuidance(0).Digest()
	if again := z.LeaderGuidance(known); again != nil {
		t.Errorf("%s is sent again", again)
	}
	policy := DefaultPolicy()
	policy.Rules[0].LeaderZones = zone.Order{"1", "0"}
	z.SetPolicy(policy)
	known = z.LeaderGuidance(known).Digest()
	z.addNode()
	z.run(surveyEvery, nil)
	if got := z.LeaderGuidance(known).Decode(); len(got.Default) != 2 || got.Zones[4] != "0" {
		t.Errorf("the advice is %+v", got)
	}
}
