package placesim

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

// failOverAmidAMove pauses the planner, and moves a replica to a spare rack. The members' leader
// is replaced once the new replica is a learner, or else once it is a voter. The successor has no
// Handoff, as after a quick move. It finds a rule of so many replicas.
func failOverAmidAMove(t *testing.T, asLearner bool, replicas int) (w *World, target *node) {
	w = play(t, 1, "cluster --nodes 10 --racks 5 --ranges 1 --uneven 0 --load 0\nrun 10s")
	r := w.ranges[0]
	target = w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
		return !slices.ContainsFunc(w.nodes, func(other *node) bool {
			return other.rack == n.rack && other.replicas > 0
		})
	})]
	w.then(t, "set --paused\nrequest add-learner --range 1 --from %d --to %d",
		r.followers()[0].ID, target.ID)
	w.awaitTick(t, "the new replica", func() bool {
		return r.on(target) != nil && r.on(target).learner == asLearner
	})
	w.then(t, "rule --name default --replicas %d\ncoordinator stop\nrun 1s", replicas)
	w.coordinator.handoff = nil
	w.then(t, "coordinator start\nrun 5m")
	return w, target
}

func TestACopyIsFinishedInAPauseAfterAFailover(t *testing.T) {
	w, target := failOverAmidAMove(t, true, 3)
	r := w.ranges[0]
	if len(r.replicas) != 3 || r.on(target) == nil || r.on(target).learner {
		t.Errorf("the move was not finished: the range has %d replicas", len(r.replicas))
	}
}

func TestAMovesLastStepIsTakenInAPauseAfterAFailover(t *testing.T) {
	w, _ := failOverAmidAMove(t, false, 3)
	if count := len(w.ranges[0].replicas); count != 3 {
		t.Errorf("the range has %d replicas", count)
	}
}

func TestAnExtraVoterIsShownInAPauseAndDroppedAfterIt(t *testing.T) {
	w := play(t, 1, "cluster --nodes 10 --racks 5 --ranges 1 --uneven 0 --load 0\nrun 10s")
	w.then(t, "rule --name default --replicas 4\nrun 5m")
	w.then(t, "set --paused\nrule --name default --replicas 3")
	w.then(t, "coordinator stop\nrun 1s\ncoordinator start\nrun 5m")
	progress := w.coordinator.planner.Progress()
	if progress.Misplaced != 1 || progress.Hold.Cause != planner.Paused {
		t.Errorf("%d ranges are misplaced, and the hold is %q", progress.Misplaced, progress.Hold)
	}
	w.then(t, "set\nrun 10s")
	if count := len(w.ranges[0].replicas); count != 3 {
		t.Errorf("after the pause, the range has %d replicas", count)
	}
}

// To a new leader, this range looks like one whose move lacks only its last step. But a pause is
// how an operator stops a mistaken rule from deleting replicas.
func TestALoweredRuleDropsNoReplicaInAPause(t *testing.T) {
	w := play(t, 1, oneRange)
	w.then(t, "set --paused\nrule --name default --replicas 2\nrun 1m")
	w.then(t, "coordinator stop\nrun 1s\ncoordinator start\nrun 5m")
	if count := len(w.ranges[0].replicas); count != 3 {
		t.Errorf("in the pause, the range went to %d replicas", count)
	}
	w.then(t, "set\nrun 10s")
	if count := len(w.ranges[0].replicas); count != 2 {
		t.Errorf("after the pause, the range has %d replicas", count)
	}
}

func TestAnAdoptedCopyDropsNoReplicaInAPause(t *testing.T) {
	w, _ := failOverAmidAMove(t, true, 1)
	if count := len(w.ranges[0].replicas); count != 3 {
		t.Errorf("in the pause, the range went to %d replicas", count)
	}
}
