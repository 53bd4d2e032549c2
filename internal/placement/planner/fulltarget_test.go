package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestACopyIsGivenUpOnceItsTargetIsFull(t *testing.T) {
	const target = 4
	z := newZones(t, 6, 1, "")
	r, _ := z.ranges.Range(1)
	r = r.Clone()
	r.Epoch.ConfVer++
	r.Replicas = append(r.Replicas,
		rangemap.Replica{ID: target, Node: target, Learner: true, Pending: true})
	if err := z.ranges.Report(r); err != nil {
		t.Fatal(err)
	}
	isGivenUpAt := func(percent int64) (isGivenUp bool) {
		// A running copy is looked at whenever its grant is renewed.
		for end := z.clock + maxResend; z.clock <= end; z.clock += 100 * time.Millisecond {
			for _, n := range z.ranges.Nodes() {
				stats := rangemap.NodeStats{CapacityBytes: 100e9, Inherited: []rangemap.Copy{}}
				if n.ID == target {
					stats.UsedBytes = percent * 1e9
				}
				_ = z.ranges.Heartbeat(n.ID, stats, true, z.clock) // The node is known.
			}
			removes := func(s Step) bool { return s.Kind == Remove && s.Node == target }
			isGivenUp = isGivenUp || slices.ContainsFunc(z.Plan(z.clock), removes)
		}
		return isGivenUp
	}
	if isGivenUpAt(93) {
		t.Error("a copy that may be a repair is given up, though there is room for it")
	}
	if !isGivenUpAt(100) {
		t.Error("the copy goes on to a full node")
	}
}
