package placesim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

// showsNothing says whether `meridian status` would find no fault with the placement.
func (w *World) showsNothing() bool {
	p := w.coordinator.planner.Progress()
	return p.Degraded+p.Misplaced+p.Misled == 0 && !p.Reviewing
}

// The successor adopts the last copy, so the range's task no longer says why it was begun.
func TestProgressShowsEveryRangeThatBreaksItsRule(t *testing.T) {
	for _, rule := range []string{"--replicas 4", "--zones z1=2,z2=1"} {
		w := begin(t, "cluster --nodes 6 --racks 6 --zones 3 --ranges 1 --load 0\nrun 10s")
		w.then(t, "rule %s", rule)
		if w.showsNothing() {
			t.Errorf("just after the rule %s, the planner shows nothing", rule)
		}
		r := w.ranges[0]
		w.awaitTick(t, "a learner", func() bool { return len(r.replicas) == 4 })
		w.then(t, "coordinator stop\ncoordinator start")
		w.awaitTick(t, "the adoption", func() bool {
			return w.coordinator.planner.Progress().Moves == 1
		})
		if w.showsNothing() {
			t.Errorf("amid an adopted copy for the rule %s, the planner shows nothing", rule)
		}
		w.then(t, "expect placed\nrun 10s")
		if !w.showsNothing() {
			t.Errorf("the rule %s is met, yet: %+v", rule, w.coordinator.planner.Progress())
		}
	}
}

func TestASuccessorFinishesTheReviewOfANewRule(t *testing.T) {
	w := begin(t, threeZones+twoTwoOneRule+"coordinator stop\ncoordinator start")
	if w.showsNothing() {
		t.Error("the successor shows nothing")
	}
}

func TestASuccessorWithoutAHandoffClaimsNothingBeforeItsScan(t *testing.T) {
	w := begin(t, "cluster --nodes 6 --racks 3 --ranges 20000 --load 0\nrun 10s")
	w.then(t, "coordinator stop\nrun 20s\ncoordinator start")
	w.awaitTick(t, "a digest", func() bool {
		_, isConfirmed := w.coordinator.ranges.LastConfirmed()
		return isConfirmed
	})
	if !w.coordinator.planner.Progress().Reviewing {
		t.Error("the successor shows nothing")
	}
	w.then(t, "run 5s\ncoordinator stop\ncoordinator start")
	isReviewing := func() bool { return w.coordinator.planner.Progress().Reviewing }
	if w.runUntil(5*time.Second, isReviewing) {
		t.Error("a successor with a handoff makes status wait")
	}
}

func TestBalancingIsNotShownAsABreach(t *testing.T) {
	w := begin(t, "cluster --nodes 6 --racks 3 --ranges 200 --load 0\nrun 1m\nadd --nodes 3")
	hasMoved := false
	isShown := w.runUntil(10*time.Minute, func() bool {
		hasMoved = hasMoved || w.coordinator.planner.Progress().Copies > 0
		return !w.showsNothing()
	})
	if isShown || !hasMoved {
		t.Errorf("moved: %v, with the progress %+v", hasMoved, w.coordinator.planner.Progress())
	}
}

// explains says whether `meridian explain range 1` would give this cause.
func (w *World) explains(cause planner.Cause) bool {
	e, _ := w.coordinator.planner.ExplainRange(1)
	return slices.ContainsFunc(e.Reasons, func(r planner.Reason) bool { return r.Cause == cause })
}

func TestABrokenSpreadIsShownThoughItCannotBeMended(t *testing.T) {
	w := begin(t, "cluster --nodes 3 --racks 3 --ranges 1 --load 0\nrun 10s\nrule --spread rack")
	w.nodes[2].Labels = w.nodes[1].Labels
	w.putRecord(w.nodes[2])
	w.then(t, "expect still --for 10s")
	progress := w.coordinator.planner.Progress()
	if progress.Misplaced != 1 || progress.Blocked != 1 || !w.explains(planner.SpreadBroken) {
		t.Errorf("the planner shows nothing: %+v", progress)
	}
	w.then(t, "add --new-racks 1\nrun 1m")
	if !w.showsNothing() || w.nodes[0].replicas+w.nodes[3].replicas != 2 {
		t.Error("a new rack did not mend the spread")
	}
}

func TestACopyForTheLeadersZoneIsShown(t *testing.T) {
	w := begin(t, "cluster --nodes 4 --racks 4 --zones 4 --ranges 1 --load 0\nrun 10s")
	w.then(t, "rule --leader-zones z%d", w.inSpareRack().zone)
	w.awaitCopy(t)
	if w.showsNothing() {
		t.Error("the planner shows nothing")
	}
}

func TestASurplusIsShownAndExplainedAmidARequestedMove(t *testing.T) {
	w := begin(t, spareRacks+"rule --replicas 4\nrun 1m")
	w.then(t, "request add-learner --range 1 --from %d", w.ranges[0].follower())
	w.awaitCopy(t)
	w.then(t, "rule --replicas 3\nrun 1s")
	if w.showsNothing() || !w.explains(planner.TooManyReplicas) {
		t.Error("the planner shows nothing")
	}
}

func TestACancelledMergeKeepsNoRangeFromBeingSpread(t *testing.T) {
	for _, rule := range []string{"", "rule --spread rack"} {
		w := play(t, 1, "cluster --nodes 6 --racks 2 --ranges 2 --uneven 0 --load 0\nrun 10s")
		w.then(t, "request merge --range 1")
		w.awaitCopy(t)
		w.then(t, "add --new-racks 1\nrun 2s\nrequest cancel --range 1\n%s\nrun 2m", rule)
		if got := w.nodes[6].replicas; got != 2 {
			t.Errorf("with %q, only %d ranges use the third rack", rule, got)
		}
	}
}
