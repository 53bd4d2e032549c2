package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// obey carries a step out at once, and reports the result.
func (z *zones) obey(step Step) {
	r, _ := z.ranges.Range(step.Range)
	r = r.Clone()
	_, exists := r.On(step.Node)
	switch {
	case r.Epoch != step.Epoch, step.Kind == AddLearner && exists:
		return
	case step.Kind == Transfer:
		r.Leader = step.Node
		r.Term++
	default:
		r.Epoch.ConfVer++
		r.Replicas = slices.DeleteFunc(r.Replicas, func(each rangemap.Replica) bool {
			return each.Node == step.Node || each.Node == step.Replaces
		})
		if step.Kind != Remove {
			r.Replicas = append(r.Replicas, rangemap.Replica{
				ID: uint64(step.Node), Node: step.Node, Learner: step.Kind == AddLearner,
			})
		}
	}
	if err := z.ranges.Report(r); err != nil {
		z.tb.Fatal(err)
	}
}

// The nodes obey at once, and only their slots bound the copies. So this measures how many copies
// the planner can see through in a second of its own work.
func BenchmarkADeadRack(b *testing.B) {
	const lastInRack = 60
	var copies int
	var planning, longest time.Duration
	for b.Loop() {
		z := newZones(b, 504, 4e6, "zone")
		policy := z.Policy()
		policy.Settings = Settings{
			RepairWait: 10 * time.Second,
			SplitBytes: policy.Settings.SplitBytes, MergeBytes: policy.Settings.MergeBytes,
		}
		z.SetPolicy(policy)
		for _, n := range z.nodes.all {
			n.leaderSearchAt = time.Hour // All leaders are in one zone, and are to stay there.
		}
		for end := z.clock + 40*time.Second; z.clock < end; z.clock += 25 * time.Millisecond {
			for _, n := range z.ranges.Nodes() {
				if n.ID%3 != 0 || n.ID > lastInRack {
					stats := rangemap.NodeStats{CapacityBytes: 1 << 43}
					stats.Inherited = []rangemap.Copy{}
					_ = z.ranges.Heartbeat(n.ID, stats, true, z.clock) // The node is known.
				}
			}
			began := time.Now()
			steps := z.Plan(z.clock)
			planning += time.Since(began)
			longest = max(longest, time.Since(began))
			for _, step := range steps {
				z.obey(step)
				if step.Kind == Promote {
					copies++
				}
			}
		}
	}
	b.ReportMetric(float64(copies), "copies")
	b.ReportMetric(float64(copies)/planning.Seconds(), "copies/s")
	b.ReportMetric(longest.Seconds()*1e3, "ms/longest-round")
}
