package routesim

import (
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// recoverWithoutPurges has some members apply purges that the next generation's log lacks.
func (w *world) recoverWithoutPurges() {
	for range w.random.IntN(3) {
		r := pick(w, w.truth.ranges)
		w.leader.copy.Apply(w.leader.copy.NextPurge(r.Start, r.End))
		w.answers = nil
		_ = w.leader.copy.Map.Report(pick(w, w.truth.history))
		for range w.random.IntN(20) {
			w.pull(pick(w, w.members), w.leader)
			w.save(pick(w, w.members))
		}
	}
	w.fence.Generation += leadership.GenerationsPerSecond
	w.purge = w.purge.CarriedInto(w.fence.Generation)
	w.elect(pick(w, w.members))
	for _, m := range w.members {
		if m.copy.End().Purges > w.leader.copy.End().Purges {
			w.fail("a member will refuse the new generation's routes for ever")
		}
	}
}

func TestStormWithRecoveriesThatLosePurges(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 4 {
		w := newWorld(seed, map[string]int{})
		for step := range stepsPerSeed {
			if step%300 == 100 {
				w.recoverWithoutPurges()
			}
			w.step()
		}
		w.settle()
		if w.failure != nil {
			t.Fatalf("seed %d: %v", seed, w.failure)
		}
	}
}

// An earlier release has made the recovery, so the lost purge has the highest number.
func TestScriptOfALostPurgeThatReachesTheLeader(t *testing.T) {
	script(t, func(w *world, a, b *member) {
		a.copy.Apply(a.copy.NextPurge(nil, nil))
		w.giveOut(described(1, "", "", 1))
		w.fence.Generation++
		w.elect(b)
		w.giveOut(described(1, "", "", 5))
		w.pull(b, a)
		w.pull(b, a)
		w.judgeAllRoutes()
	})
}

// `meridian range recover` goes by the last routes of ranges that can no longer report.
func TestScriptOfARecoveryThatLosesNoPurge(t *testing.T) {
	script(t, func(w *world, a, b *member) {
		w.giveOut(described(1, "", "", 1))
		w.catchUp(b)
		w.fence.Generation += leadership.GenerationsPerSecond
		w.purge = w.purge.CarriedInto(w.fence.Generation)
		w.elect(b)
		if b.copy.Map.Len() == 0 {
			w.fail("the survivor has forgotten its routes")
		}
	})
}
