package groupsim

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// fillQueues gives each member a queue whose delay wanders up to longest. It loses more the fuller
// it is, and now and then everything. The returned function drains the queues.
func (w *World) fillQueues(longest time.Duration) (drain func()) {
	draws := rand.New(rand.NewPCG(w.random.Uint64(), 7))
	isDrained := false
	loss := map[*Member]float64{}
	for _, m := range w.Members {
		var target time.Duration
		var wander func()
		wander = func() {
			if isDrained {
				return
			}
			if draws.IntN(10) == 0 {
				target = time.Duration(draws.Float64() * draws.Float64() * float64(longest))
				loss[m] = []float64{0, 0.2, 0.5, 0.5, 0.9}[draws.IntN(5)]
			}
			m.Lag += (target - m.Lag) / 4
			w.after(50*time.Millisecond, wander)
		}
		wander()
	}
	w.loses = func(_, to *Member, _ leadership.Message) bool {
		return w.random.Float64() < loss[to]
	}
	return func() {
		isDrained = true
		w.loses = nil
		for _, m := range w.Members {
			m.Lag = 0
		}
	}
}

// runFullQueueStorm puts a member back, with its memory or only its disk, while every wait is
// lengthened by congestion.
func runFullQueueStorm(seed uint64, trace io.Writer) []string {
	s := newFlipStorm(seed, trace)
	victim := s.victim
	snapshot := newFlipStorm(seed, nil).victim
	drain := s.fillQueues(200*time.Millisecond + s.belowOneOf(300, 1000, 3000))
	s.stir(2100*time.Millisecond + s.belowOneOf(1000, 3000, 15_000))
	if s.draws.IntN(2) == 0 {
		s.tracef("put %s back", victim.name)
		earlier := process{victim.name, snapshot.life}
		s.checker.takeForSame(earlier, process{victim.name, victim.life})
		victim.putBackTo(snapshot, s.belowOneOf(1, 200))
	} else {
		for _, m := range s.Members {
			m.Reboot()
		}
		victim.PutBackDisk(snapshot.SaveDisk())
		for _, m := range s.Members {
			m.Start()
			m.dismissed = true // The storm may have removed it.
		}
	}
	s.Quiet = false
	s.flip(8)
	s.Heal()
	s.Run(s.belowOneOf(3000, 15_000))
	drain()
	s.Run(3 * time.Second)
	return s.Violations()
}

func TestFullQueueStorms(t *testing.T) { eachSeed(t, *seeds/20, runFullQueueStorm) }

// loseAll drops every message between members for a time.
func (s scene) loseAll(d time.Duration) {
	s.loses = func(*Member, *Member, leadership.Message) bool { return true }
	s.Run(d)
	s.loses = nil
}

// congest gives the network queues that fill and drain, until the members have noticed.
func (s scene) congest() {
	for step := range 100 {
		s.Latency = time.Duration(1+step%10) * 10 * time.Millisecond
		s.Run(50 * time.Millisecond)
	}
}

func TestGapsInACongestedNetworkCostNoTerm(t *testing.T) {
	for _, c := range []struct {
		size, frozen int
		gap          time.Duration
	}{
		{3, 0, time.Second}, {5, 0, time.Second}, {3, 1, time.Second},
		// Such a gap ends every contact, so that all voters must answer to end the doubts.
		{3, 0, 2 * time.Second}, {5, 0, 2 * time.Second},
	} {
		play(t, c.size, func(s scene) {
			s.congest()
			before := s.checker.newest
			for _, m := range s.followers()[:c.frozen] {
				m.Freeze(time.Minute, false)
			}
			s.loseAll(c.gap)
			s.congest()
			s.mustServe(time.Second)
			if s.checker.newest != before {
				t.Errorf("%+v: the gap has cost a term", c)
			}
		})
	}
}

func TestALeaderThatFreezesInACongestedNetworkIsStillReplaced(t *testing.T) {
	play(t, 3, func(s scene) {
		s.congest()
		s.Leader().Freeze(time.Minute, false)
		s.mustLead(6 * time.Second)
	})
}

func TestARegroupingOutlastsGaps(t *testing.T) {
	play(t, 3, func(s scene) {
		s.Latency = 30 * time.Millisecond
		for _, m := range s.Members {
			m.Reboot()
			m.Start()
		}
		for range 30 {
			s.Run(70 * time.Millisecond)
			s.loseAll(time.Second)
		}
		for _, m := range s.Members {
			if m.Status().DiskState != leadership.Verified {
				t.Errorf("%s has not rejoined: %s", m.name, m.Status().Waiting)
			}
		}
	})
}

func TestThePatienceWithCongestionIsNeeded(t *testing.T) {
	caught := func(run, says, file, old, edited string) {
		mutant.Caught(t, "./internal/lab/sim/groupsim", run, says,
			mutant.Edit{File: "internal/consensus/leadership/" + file, Old: old, New: edited})
	}
	const gaps = "TestGapsInACongested"
	const term = "has cost a term"
	caught(gaps, term, "backlog.go", "return congestedPatience", "return 0")
	caught(gaps, term, "canvass.go", "wait = congestedPatience", "wait = 0")
	caught(gaps, term, "node.go", "n.tickRaft()", "n.raft.Tick()")
	caught("TestARegroupingOutlasts", "has not rejoined", "regroup.go",
		"n.peers.silence(p) > withdrawAfter", "!n.peers.up(p)")
}
