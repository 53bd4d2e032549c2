package groupsim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Elections are judged by their harm. The measure is the same group under the same hiccups with
// heartbeats as its only evidence, which waits every hiccup out and holds no election.

const hiccup = 50 * time.Millisecond

// hiccups freeze a random member for 50 ms once in every period, for a minute.
type hiccups struct {
	latency, period time.Duration
	// slowDisks also gives the victim, half of the time, a disk that takes 50 ms for each write.
	slowDisks bool
}

// harm is what the relay's client suffered, and the most elections in any one minute.
type harm struct {
	p999, worst time.Duration
	elections   uint64
}

func (h hiccups) inflict(t *testing.T, heartbeatsOnly bool) (suffered harm) {
	var waits []time.Duration
	victims := rand.New(rand.NewPCG(1, 1))
	play(t, 3, func(s scene) {
		s.Latency = h.latency
		s.HeartbeatsOnly = heartbeatsOnly
		s.Paired = true
		s.RelayWaited = func(wait time.Duration) { waits = append(waits, wait) }
		before := s.checker.newest.Term
		for end := s.Now() + time.Minute; s.Now() < end; s.Run(h.period) {
			m := s.Members[victims.IntN(len(s.Members))]
			m.Freeze(hiccup, false)
			m.DiskTime = time.Millisecond
			if h.slowDisks && victims.IntN(2) == 0 {
				m.DiskTime = hiccup
			}
		}
		s.mustServe(10*s.Latency + 60*time.Millisecond)
		suffered.elections = max(suffered.elections, s.checker.newest.Term-before)
	})
	slices.Sort(waits)
	suffered.p999 = waits[len(waits)*999/1000]
	suffered.worst = waits[len(waits)-1]
	return suffered
}

func TestHiccupsCostNoMoreThanWaitingThemOut(t *testing.T) {
	for _, latency := range []time.Duration{200 * time.Microsecond, 20 * time.Millisecond} {
		for _, period := range []time.Duration{100 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("%v apart, every %v", latency, period), func(t *testing.T) {
				t.Parallel()
				h := hiccups{latency: latency, period: period, slowDisks: true}
				waiting := h.inflict(t, true)
				electing := h.inflict(t, false)
				t.Logf("waiting %+v, electing %+v", waiting, electing)
				// A frozen member wakes after a random delay of up to 1 ms, which is worth a few
				// percent.
				if electing.p999 > waiting.p999*105/100 || electing.worst > waiting.worst*105/100 {
					t.Error("elections made gateways wait longer")
				}
				if max(waiting.worst, electing.worst) > 10*latency+60*time.Millisecond {
					t.Error("a request waited for more than a hiccup and a few round trips")
				}
				cannotHelp := latency > hiccup/10
				if waiting.elections > 0 || (cannotHelp && electing.elections > 0) {
					t.Error("there was an election that could not have helped")
				}
				if period < time.Second && electing.elections > 3 {
					t.Error("leadership bounces among members that are all noisy")
				}
			})
		}
	}
}

func TestAnElectionIsCheaperThanAHiccup(t *testing.T) {
	t.Parallel()
	h := hiccups{latency: 200 * time.Microsecond, period: time.Second}
	waiting := h.inflict(t, true)
	electing := h.inflict(t, false)
	if electing.worst > 40*time.Millisecond || electing.p999 >= waiting.p999 {
		t.Errorf("waiting costs %+v, and electing %+v", waiting, electing)
	}
}

func TestLossAndDistanceCauseNoElection(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{200 * time.Microsecond, 15 * time.Millisecond} {
		play(t, 3, func(s scene) {
			s.Latency = latency
			s.Loss = 0.01
			before := s.checker.newest
			s.Run(time.Minute)
			if s.checker.newest != before {
				t.Errorf("%v apart, term %d became %d", latency, before.Term, s.checker.newest.Term)
			}
		})
	}
}

func TestAFrozenLeaderIsReplacedInAFewRoundTripsEvenInAnIdleGroup(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, idleFor := range []time.Duration{0, 5 * time.Second} {
			playAtEachLevel(t, size, func(s scene) {
				before := s.checker.newest
				tenures := len(s.checker.granters)
				hasLease := s.Leader().Status().FormatLevel > 1 // It moves before Raft elects.
				s.Quiet = true
				s.Run(idleFor)
				s.Quiet = false
				s.Leader().Freeze(time.Second, false)
				s.mustServe(30 * time.Millisecond)
				if !hasLease {
					s.mustLead(0)
				}
				s.mustLead(150 * time.Millisecond)
				s.Run(100 * time.Millisecond)
				if moves := len(s.checker.granters) - tenures; moves != 1 {
					t.Errorf("timestamps have moved %d times", moves)
				}
				if s.checker.newest.Term != before.Term+1 {
					t.Errorf("term %d became %d", before.Term, s.checker.newest.Term)
				}
			})
		}
	}
}

func TestAGroupKeepsItsLeaderAsItFallsIdleAndWakes(t *testing.T) {
	play(t, 3, func(s scene) {
		s.keepsServing(time.Minute, func() {
			s.Quiet = true
			s.Run(s.upTo(4 * time.Second))
			s.Quiet = false
		})
	})
}

func TestAThousandChangesOfLeaderLeaveTimeWhereItWas(t *testing.T) {
	t.Parallel()
	play(t, 3, func(s scene) {
		for range 1000 {
			s.handOver(s.followers()[0])
			s.Run(2 * time.Millisecond)
		}
		s.mustServe(time.Second)
		s.onTime()
	})
}

// A disk that hung a moment ago is a better place for the leader than one that hangs now.
func TestLeadershipLeavesAHungDiskWhenEveryDiskHasHungLately(t *testing.T) {
	play(t, 3, func(s scene) {
		for range 6 {
			sick := s.Leader()
			sick.HangDisk(true)
			if !s.RunUntil(time.Second, func() bool {
				return s.Leader() != sick && s.Leader() != nil
			}) {
				t.Fatal("it still leads")
			}
			sick.HangDisk(false)
			s.Run(time.Second)
		}
	})
}

// lagGrows fills the queue of the leader's link, so that its answers come ever later.
func (w *World) lagGrows(m *Member) {
	for m.Lag < 100*time.Millisecond {
		m.Lag += time.Millisecond
		w.Run(2 * time.Millisecond)
	}
}

func TestALeaderBehindAFullQueueIsReplaced(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s := newService(seed, "r", "s")
		var clients []*client
		for i := range 10 {
			clients = append(clients, s.startClient(s.newHost(fmt.Sprint("g", i)), "a", "b", "c"))
		}
		s.Run(time.Second)
		before := s.checker.newest
		s.lagGrows(s.Leader())
		s.Run(3 * time.Second)
		var worst time.Duration
		for _, c := range clients {
			worst = max(worst, c.takeLongest())
		}
		if s.checker.newest.Term != before.Term+1 || worst > 80*time.Millisecond {
			t.Errorf("term %d became %d, and a request waited %v",
				before.Term, s.checker.newest.Term, worst)
		}
	}
}

func TestLagThatComesWithTheOfficeCausesOneElection(t *testing.T) {
	t.Parallel()
	play(t, 3, func(s scene) {
		before := s.checker.newest
		for range 50 {
			s.mustServe(time.Second)
			leader := s.Leader()
			for _, m := range s.followers() {
				m.Lag = 0
			}
			s.lagGrows(leader)
		}
		if s.checker.newest.Term > before.Term+1 {
			t.Errorf("term %d became %d", before.Term, s.checker.newest.Term)
		}
	})
}

func TestBriefPausesOfEveryMemberCauseOneElection(t *testing.T) {
	t.Parallel()
	play(t, 3, func(s scene) {
		before := s.checker.newest
		for end := s.Now() + time.Minute; s.Now() < end; s.Run(s.upTo(300 * time.Millisecond)) {
			s.Members[s.random.IntN(3)].Freeze(s.upTo(30*time.Millisecond), false)
			s.Run(30 * time.Millisecond)
		}
		if s.checker.newest.Term > before.Term+1 {
			t.Errorf("term %d became %d", before.Term, s.checker.newest.Term)
		}
	})
}

// The leader is then never silent to the one follower, and never stops hearing the other.
func TestALeaderThatIsMuteToOneFollowerAndDeafToTheOtherIsReplacedQuickly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := scene{New(seed, 3), t}
		s.mustServe(time.Second)
		s.Run(300*time.Millisecond + s.upTo(100*time.Millisecond))
		leader := s.Leader()
		followers := s.followers()
		s.Cut(leader, followers[seed%2])
		s.Cut(followers[1-seed%2], leader)
		replaced := func() bool { return s.Leader() != nil && s.Leader() != leader }
		if !s.RunUntil(100*time.Millisecond, replaced) {
			t.Errorf("seed %d: there is no new leader after 100 ms", seed)
		}
	}
}
