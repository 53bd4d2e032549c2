package placesim

import (
	"slices"
	"testing"
	"time"
)

// followers lists the nodes of a range's voters, other than its leader.
func (r *keyRange) followers() (nodes []*node) {
	for _, each := range r.replicas {
		if each.node != r.leader && !each.learner {
			nodes = append(nodes, each.node)
		}
	}
	return nodes
}

// awaitTick lets time pass until the first tick in which happened is true.
func (w *World) awaitTick(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for end := w.now + 10*time.Minute; !happened(); w.run(tick) {
		if w.now >= end {
			t.Fatalf("waited ten minutes for %s", what)
		}
	}
}

// A new coordinator assumes that no copy which it inherits is much larger than split_bytes. So a
// range that outgrows that size during a move must be split before a copy of it begins.
func TestRangeThatOutgrowsItsMoveIsSplitBeforeItIsCopied(t *testing.T) {
	for name, grow := range map[string]func(*testing.T, *World){
		"before the command arrives": func(t *testing.T, w *World) {
			w.awaitTick(t, "the command", func() bool { return w.report.Steps > 0 })
			w.then(t, "resize --mb 500")
		},
		"before a new leader restarts the copy": func(t *testing.T, w *World) {
			w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
			w.then(t, "resize --mb 500")
			r := w.ranges[0]
			w.setLeader(r, r.followers()[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := play(t, 1, oneRange)
			w.then(t, "kill --node %d", w.ranges[0].followers()[0].ID)
			grow(t, w)
			repaired := w.repaired(func(*keyRange) bool { return false })
			w.awaitTick(t, "the repair", func() bool {
				for _, c := range w.copies {
					if c.bytes > w.policy.Settings.SplitBytes {
						t.Fatalf("a copy of %d bytes began, which is over split_bytes", c.bytes)
					}
				}
				return repaired()
			})
			w.then(t, "run 1s")
		})
	}
}

// stallCopy has range 1 take the cluster's whole budget for a copy that makes no progress. Range 2,
// which shares no node with it, then waits to be copied off the node that is returned.
func stallCopy(t *testing.T) (_ *World, from *node) {
	t.Helper()
	w := play(t, 1, `
		cluster --nodes 12 --racks 3 --ranges 2 --uneven 0 --load 0 --plain
		set --cluster 40,150
		run 10s`)
	stalled := w.ranges[0]
	replaced := stalled.followers()[0]
	target := slices.IndexFunc(w.nodes, func(n *node) bool {
		return n.rack == replaced.rack && n.replicas == 0
	})
	from = w.ranges[1].followers()[0]
	w.then(t, `
		sicken --node %[1]d --stalled
		request add-learner --range 1 --from %[2]d --to %[1]d
		run 5s
		request add-learner --range 2 --from %[3]d`, w.nodes[target].ID, replaced.ID, from.ID)
	if len(w.copies) != 1 || w.copies[0].r != stalled {
		t.Fatal("the copy of range 1 did not begin")
	}
	return w, from
}

// While two of a range's three nodes cannot reach the coordinator, the planner may not remove the
// learner of a copy that it has given up. The range keeps its majority, so the copy goes on.
func TestAbandonedCopyKeepsItsBudgetWhileItRuns(t *testing.T) {
	w, from := stallCopy(t)
	cut := w.ranges[0].followers()
	w.then(t, "cut --node %d,%d\nrun 3m", cut[0].ID, cut[1].ID)
	w.then(t, "revive --node %d,%d\nrun 1m", cut[0].ID, cut[1].ID)
	if w.ranges[1].on(from) != nil {
		t.Error("range 2 was not moved once the learner could be removed")
	}
}

// A range that has really lost its majority never reports that its copy has stopped.
func TestRangeWithoutAMajorityGivesBackItsBudget(t *testing.T) {
	for name, leaderDies := range map[string]bool{"leader lives": false, "leader dies": true} {
		t.Run(name, func(t *testing.T) {
			w, from := stallCopy(t)
			dead := w.ranges[0].followers()
			if leaderDies {
				dead[0] = w.ranges[0].leader
			}
			w.then(t, "kill --node %d,%d\nrun 2m", dead[0].ID, dead[1].ID)
			if w.ranges[1].on(from) != nil {
				t.Error("range 2 still waits for the budget")
			}
		})
	}
}
