package placesim

import (
	"fmt"
	"testing"
	"time"
)

func (w *World) awaitRepairOf(t *testing.T, r *keyRange) {
	t.Helper()
	began := w.now
	if !w.runUntil(2*time.Hour, func() bool { return w.isRepaired(r) }) {
		t.Fatalf("range %d is not repaired after two hours", r.id)
	}
	t.Logf("repaired after %v", w.now-began)
	w.then(t, "run 1m")
}

// The planner cannot stop the stalled copy, so the repair has room only once its grant has lapsed.
func TestAbandonedCopyThatNeverEndsDoesNotStopOtherRepairs(t *testing.T) {
	w, from := stallCopy(t)
	cut := w.ranges[0].followers()
	w.then(t, "cut --node %d,%d\nkill --node %d", cut[0].ID, cut[1].ID, from.ID)
	w.awaitRepairOf(t, w.ranges[1])
}

// The source's count is of all its copies, and is only its own word.
func TestRangeWithoutAMajorityGivesBackItsBudgetThoughItsSourceClaimsACopy(t *testing.T) {
	w, from := stallCopy(t)
	w.ranges[0].leader.out.copies++
	dead := w.ranges[0].followers()
	w.then(t, "kill --node %d,%d,%d\nrun 5s", dead[0].ID, dead[1].ID, from.ID)
	if len(w.copies) > 0 {
		t.Fatal("a copy still runs")
	}
	w.awaitRepairOf(t, w.ranges[1])
}

// No split has been tried, so none has got stuck.
func TestRangeIsStillSplitAfterItsLearnerCouldNotBeRemoved(t *testing.T) {
	for _, outage := range []int{20, 35, 60, 300} {
		t.Run(fmt.Sprint(outage, " s"), func(t *testing.T) {
			w := play(t, 1, oneRange)
			r := w.ranges[0]
			w.then(t, "kill --node %d", r.followers()[0].ID)
			w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
			w.then(t, "resize --mb 500")
			former := r.leader
			w.setLeader(r, r.followers()[1])
			w.then(t, "kill --node %[1]d\nrun %[2]ds\nrevive --node %[1]d", former.ID, outage)
			began := w.now
			w.runUntil(time.Hour, func() bool { return len(w.ranges) > 1 })
			if w.now-began > 5*time.Minute {
				t.Error("the range was taken for one that cannot be split")
			}
		})
	}
}
