package groupsim

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func (s scene) damaged() int {
	return (&storm{World: s.World}).count(func(m *Member) bool { return m.damaged })
}

func (s scene) voters() int { return len(s.Leader().node.State().Members.Voters()) }

func (s scene) reconnect(a, b *Member) {
	delete(s.cuts, [2]*host{&a.host, &b.host})
	delete(s.cuts, [2]*host{&b.host, &a.host})
}

// Five members, of which never more than two have lost state at once. x must not add up answers
// that were never true together: that y is empty, and much later that z is old.
func TestEvidenceNeverExpires(t *testing.T) {
	play(t, 5, func(s scene) {
		z := s.Leader()
		followers := s.followers()
		x := followers[0]
		y := followers[1]
		a := followers[2]
		b := followers[3]
		old := z.SaveDisk()
		s.Isolate(a, b)
		s.Run(5 * time.Second)
		z.Do(func(n *leadership.Node, now leadership.Time) {
			_ = n.Propose(now, z.serving.Fence().Term, 1000, 1000, nil)
		})
		s.Run(time.Second) // Only x, y and z have committed the IDs up to 1000.

		x.PutBackDisk(leadership.Log{})
		y.PutBackDisk(leadership.Log{})
		s.Run(2 * time.Second) // z steps down.
		s.Heal()
		s.Isolate(z)
		x.Start()
		y.Start()
		s.Run(time.Second) // x hears that y is empty, and that a and b are stale.

		s.Isolate(x)
		s.reconnect(y, z)
		s.Cut(y, a)
		s.Cut(y, b)
		s.Run(time.Second)

		// If y has pieced a log together and counts as repaired, z's is only the second old disk.
		if s.damaged() < 2 {
			z.PutBackDisk(old)
		}
		z.Reboot()
		s.Heal()
		s.Isolate(y)
		z.Start()
		s.Run(3 * time.Second)
		s.Heal()
		s.mustServe(2 * time.Second)
	})
}

func TestAGroupOfThreeOutlastsRebootsWhileOneMemberIsDown(t *testing.T) {
	for _, who := range []string{"the leader", "the follower"} {
		play(t, 3, func(s scene) {
			down := s.followers()[0]
			down.Kill()
			s.Run(15 * time.Second)
			for range 3 {
				leader := s.Leader()
				for _, m := range s.Members {
					if m != down && (m == leader) == (who == "the leader") {
						m.Reboot()
						m.Start()
					}
				}
				s.mustServe(2 * time.Second)
				s.Run(time.Second)
			}
			down.Start()
			s.mustAllVoteIn(1)
		})
	}
}

func TestMembersThatKeepPausingStillDemoteADeadOneInTime(t *testing.T) {
	play(t, 3, func(s scene) {
		dead := s.followers()[0]
		dead.Kill()
		for range 75 {
			for _, m := range s.Members {
				m.Freeze(120*time.Millisecond, false)
			}
			s.Run(200 * time.Millisecond)
		}
		s.mustServe(time.Second)
		if s.voters() != 2 {
			t.Fatal("after 15 s it still has its vote")
		}
	})
}

// The leader does not demote a member that the other follower still hears: those two could replace
// it.
func TestAMemberThatOnlyTheLeaderCannotReachKeepsItsVote(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.Leader()
		far := s.followers()[0]
		s.Cut(leader, far)
		s.Cut(far, leader)
		if s.RunUntil(30*time.Second, func() bool { return len(s.checker.members.Voters()) < 3 }) {
			t.Fatal("a member is demoted")
		}
		leader.Kill()
		s.mustServe(time.Second)
	})
}

func TestAGroupOfFiveDemotesNobody(t *testing.T) {
	play(t, 5, func(s scene) {
		for _, m := range s.followers()[:2] {
			m.Kill()
		}
		s.Run(30 * time.Second)
		if s.voters() != 5 {
			t.Fatalf("it has %d voters", s.voters())
		}
	})
}

// The hard case, after a demotion: the disk that is put back is from before it.
func TestAnOldDiskAndADemotedMemberAreNoMajority(t *testing.T) {
	play(t, 3, func(s scene) {
		a := s.Leader()
		b := s.followers()[0]
		demoted := s.followers()[1]
		old := b.SaveDisk()
		s.Isolate(demoted)
		s.Run(15 * time.Second)
		a.Kill()
		b.PutBackDisk(old)
		b.Reboot()
		b.Start()
		s.Heal()
		s.mustNotServe()
		if !slices.Equal(b.Status().WaitingFor, []string{a.name}) {
			t.Fatalf("it waits for %v", b.Status().WaitingFor)
		}
	})
}

func TestOneMonotonicClockJumpsForward(t *testing.T) {
	for _, jump := range []time.Duration{8 * time.Second, 24 * time.Hour} {
		for _, wallToo := range []bool{false, true} {
			play(t, 3, func(s scene) {
				for _, m := range []*Member{s.Leader(), s.followers()[0]} {
					m.missed -= jump
					if wallToo {
						m.WallOffset = jump
					}
					s.Run(time.Second)
					if s.Leader() != m {
						s.handOver(m)
					}
					s.Run(5 * time.Second)
					s.mustServe(time.Second)
					s.onTime()
					m.WallOffset = 0
				}
			})
		}
	}
}

func TestTimeCatchesUpAfterTheWholeGroupWasPaused(t *testing.T) {
	for _, size := range []int{1, 3} {
		play(t, size, func(s scene) {
			for _, m := range s.Members {
				m.Freeze(time.Minute, false)
			}
			s.Run(time.Minute - time.Millisecond)
			before := s.Answers()
			if !s.RunUntil(2*time.Second, func() bool { return s.Answers() > before }) {
				t.Fatal("it does not serve again")
			}
			s.onTime() // The very first answer is not from before the pause.
			s.mustServe(time.Second)
			s.onTime()
		})
	}
}

// replaceBeforeItHearsAClock makes the leader deaf to every answer to what it sends from now on. It
// still tells its followers the time, but no reading of their wall clocks counts for it any more.
func (s scene) replaceBeforeItHearsAClock(old *Member, within time.Duration) {
	s.t.Helper()
	deafFrom := old.monotonic()
	s.loses = func(_, to *Member, message leadership.Message) bool {
		return to == old && message.Echo >= deafFrom
	}
	if !s.RunUntil(within, func() bool { return s.Leader() != nil && s.Leader() != old }) {
		s.t.Fatal("the leader was not replaced")
	}
}

// A leader that wakes tells its followers a time from which the pause is still left out. Here it is
// replaced before any wall clock has confirmed the pause, so its successor must give that back.
func TestTimeCatchesUpIfTheLeaderIsReplacedJustAfterAPause(t *testing.T) {
	const pause = 20 * time.Second
	play(t, 3, func(s scene) {
		old := s.Leader()
		for _, m := range s.followers() {
			m.Freeze(pause, false)
		}
		old.Freeze(pause+10*time.Millisecond, false)
		s.Run(time.Second)
		s.replaceBeforeItHearsAClock(old, pause+time.Second)
		s.mustServe(time.Second)
		s.onTime()
	})
}

// The successor inherits a gap that never passed, and the one wall clock that confirms it is heard.
func TestASuccessorDoesNotBelieveAJumpOfBothClocksOfTheOldLeader(t *testing.T) {
	const jump = 24 * time.Hour
	play(t, 3, func(s scene) {
		old := s.Leader()
		old.missed -= jump
		old.WallOffset = jump
		s.replaceBeforeItHearsAClock(old, 2*time.Second)
		s.loses = nil
		s.Run(2 * time.Second)
		s.mustServe(time.Second)
		s.onTime()
	})
}

func TestFoundingsBegunOnEveryMemberAndInterruptedEndInOneGroup(t *testing.T) {
	for seed := range uint64(100) {
		s := scene{New(seed, 3), t}
		for _, m := range s.Members {
			s.Init(m)
		}
		for range 6 {
			s.Run(s.upTo(40 * time.Millisecond))
			m := pick(s.World, s.Members...)
			pick(s.World, m.Crash, m.Reboot)()
			m.Start()
		}
		s.mustAllVoteIn(1)
		if s.Violations() != nil {
			t.Fatalf("seed %d: %v", seed, s.Violations())
		}
	}
}

func TestASuccessorStartsWithThePeersThatItsGroupWillHave(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.Leader()
		leaving := s.followers()[0]
		successor := s.AddMember(leader)
		successor.peers = slices.DeleteFunc(successor.peers, func(m leadership.Member) bool {
			return m.Name == leaving.name
		})
		s.mustAllVoteIn(1)
		s.Run(3 * time.Second)
		s.mustAllVoteIn(1)
	})
}

// A follower that wakes finds the leader's last heartbeats in its buffer, with the time of long
// ago.
func TestAFollowerThatWakesDoesNotSetItsClockByAnOldMessage(t *testing.T) {
	play(t, 3, func(s scene) {
		leader := s.Leader()
		for _, m := range s.followers() {
			m.Freeze(12*time.Second, false)
		}
		s.Run(time.Second)
		leader.Kill()
		s.Run(11*time.Second + 500*time.Millisecond)
		s.mustServe(time.Second)
		s.onTime()
	})
}

// An idle leader raises the ceiling only once a second, and the first time before it knows the
// time.
func TestAnIdleGroupThatWasPausedServesNothingFromBeforeThePause(t *testing.T) {
	play(t, 3, func(s scene) {
		s.Quiet = true
		s.Run(3 * time.Second)
		for _, m := range s.Members {
			m.Freeze(13*time.Second, false)
		}
		s.Run(13*time.Second + 100*time.Millisecond)
		s.Quiet = false
		s.mustServe(300 * time.Millisecond)
		s.onTime()
	})
}
