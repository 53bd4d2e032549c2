package placesim

import (
	"slices"
	"testing"
)

// No handoff says whose replica the copy was to replace, and that node is the last to be heard.
func TestAnAdoptedCopyIsKeptThoughTheNodeThatItReplacesIsLate(t *testing.T) {
	w := play(t, 1, oneRange)
	r := w.ranges[0]
	leaver := r.followers()[0]
	target := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
		return n.rack == leaver.rack && n.replicas == 0
	})]
	w.then(t, "set --paused\nrequest add-learner --range 1 --from %d --to %d", leaver.ID, target.ID)
	w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
	w.then(t, "coordinator stop\nrun 45s")
	w.then(t, "coordinator start --empty --late-node %d --late-by 10s\nrun 1m", leaver.ID)
	if r.on(target) == nil || r.on(leaver) != nil {
		t.Error("the finished copy was thrown away")
	}
}

// With racks to spare, any of the four voters could go, and the copy's disk may be the fullest.
func TestAnAdoptedCopyInAnotherRackIsKeptThoughANodeIsLate(t *testing.T) {
	for seed := range uint64(6) {
		w := play(t, seed+1, "cluster --nodes 10 --racks 5 --ranges 1 --uneven 0 --load 0\nrun 10s")
		r := w.ranges[0]
		leaver := r.followers()[0]
		target := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
			return !slices.ContainsFunc(w.nodes, func(other *node) bool {
				return other.rack == n.rack && other.replicas > 0
			})
		})]
		w.then(t, "set --paused\nrequest add-learner --range 1 --from %d --to %d",
			leaver.ID, target.ID)
		w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
		w.then(t, "coordinator stop\nrun 45s")
		w.then(t, "coordinator start --empty --late-node %d --late-by 10s\nrun 1m", leaver.ID)
		if r.on(target) == nil {
			t.Errorf("seed %d: the finished copy was thrown away", seed+1)
		}
	}
}

// While one rack has two voters of four, its loss stops the range.
func TestAnAdoptedMoveWithinARackNeverGivesThatRackTwoVoters(t *testing.T) {
	for seed := range uint64(4) {
		for leaverAt := range 3 {
			for lateAt := range 5 {
				w := play(t, seed+1, oneRange)
				r := w.ranges[0]
				nodes := append(r.followers(), r.leader)
				leaver := nodes[leaverAt]
				target := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
					return n.rack == leaver.rack && n.replicas == 0
				})]
				w.then(t, "set --paused\nrequest add-learner --range 1 --from %d --to %d",
					leaver.ID, target.ID)
				w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
				w.then(t, "coordinator stop\nrun 45s")
				nodes = append(nodes, target)
				if lateAt < len(nodes) {
					w.then(t, "coordinator start --empty --late-node %d --late-by 10s",
						nodes[lateAt].ID)
				} else {
					w.then(t, "coordinator start --empty")
				}
				w.awaitTick(t, "the promotion", func() bool {
					return r.on(target) == nil || !r.on(target).learner
				})
				if r.on(target) == nil || r.on(leaver) != nil {
					t.Errorf("seed %d, leaver %d, late %d: the two were not swapped in one change",
						seed+1, leaverAt, lateAt)
				}
			}
		}
	}
}
