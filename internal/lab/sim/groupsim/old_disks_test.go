package groupsim

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// spec/group.checks has this as two-old-while-growing. Of five members only two are damaged, which
// a group of five is meant to survive. In the control the two new members have their votes already.
func TestTwoOldDisksOfFiveLoseNothingWhileTheGroupGrows(t *testing.T) {
	for name, grown := range map[string]bool{"control": true, "three voters of five": false} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(s scene) {
				a, b, c := s.three()
				added := s.addTwoThatDoNotStart()
				startAdded := func() {
					for _, m := range added {
						m.barred = false
						m.Start()
					}
				}
				if grown {
					startAdded()
					s.restartWithAllPeers(a, b, c)
					s.mustAllVoteIn(1)
					s.three()
				}
				oldA := a.SaveDisk()
				oldB := b.SaveDisk()
				s.Isolate(c)
				s.reserve()
				a.PutBackDisk(oldA)
				b.PutBackDisk(oldB)
				s.Heal()
				startAdded()
				s.powerCut(s.Members...)
				s.Run(5 * time.Second) // The group may wait for an operator.
			})
		})
	}
}

// Just after `recover` the learners are usually empty. Only the voter's disk is put back.
func TestAnOnlyVoterOnAnOldDiskDoesNotRegroupWithEmptyLearners(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.recoverAlone(a)
		old := a.SaveDisk()
		s.reserve()
		s.rollBack(a, old)
		b.Start()
		c.Start()
		s.Run(5 * time.Second) // The group may wait for an operator.
	})
}

// All disks are put back to one snapshot, three times in quick succession. What was committed since
// is lost, but no timestamp, fence or ID may come again. One wall clock may be wrong.
func TestMembersThatAreAllPutBackRepeatNothing(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour, century, -century} {
		play(t, 3, func(s scene) {
			a, b, _ := s.three()
			a.WallOffset = offset
			var disks []leadership.Log
			for _, m := range s.Members {
				disks = append(disks, m.SaveDisk())
			}
			s.Run(time.Second)
			for range 3 {
				s.runAhead()
				for range 4 {
					s.handOver(s.followers()[0])
					s.Run(20 * time.Millisecond)
				}
				fence := s.checker.newest
				given := s.Leader().node.State().LastID() + 100_000
				for i, m := range s.Members {
					m.PutBackDisk(disks[i])
				}
				clear(s.checker.log)
				s.powerCut(s.Members...)
				served := s.Serves(2 * time.Second)
				if v := s.Violations(); v != nil || !served {
					t.Fatalf("served: %v\n%s", served, strings.Join(v, "\n"))
				}
				s.Run(100 * time.Millisecond)
				if is := b.serving.Fence(); !fence.Before(is) {
					t.Fatalf("the fence was %v, and is %v", fence, is)
				}
				latest := beginMillis + s.Now().Milliseconds() + leadership.FloorMarginMillis
				if id := b.node.State().LastID(); id < given || id > leadership.IDFloorAt(latest) {
					t.Fatalf("IDs up to %d were given, and they go on at %d", given, id)
				}
			}
		})
	}
}

// Member c has been cut off, and has kept the group's time. The other two give timestamps that are
// 3 s ahead, and are then put back. Any of the three may lead next.
func TestAMemberThatKeptTheTimeStartsAboveTheFloorToo(t *testing.T) {
	playAtEachLevel(t, 3, func(s scene) {
		a, b, c := s.three()
		s.handOver(b)
		s.Run(time.Second)
		s.Isolate(a)
		disks := []leadership.Log{b.SaveDisk(), c.SaveDisk()}
		s.Run(6 * time.Second)
		s.putBackAfterRunningAhead(a, b, c, disks)
		s.mustServe(2 * time.Second)
		if s.Leader() != a {
			t.Fatal("the member that kept the time does not lead")
		}
	})
}

// The founders keep their first --peers while the group grows by two. As many of them as are a
// minority are then put back, and reach only a founder that has been cut off since.
func TestFoundersWhosePeersAreOutgrownLeadNoSecondGroup(t *testing.T) {
	for _, size := range []int{1, 3} {
		playAtEachLevel(t, size, func(s scene) {
			founders := s.Members[:size]
			damaged := founders[:size/2+1]
			if s.Leader() != founders[0] {
				s.handOver(founders[0])
				s.Run(time.Second)
			}
			var disks []leadership.Log
			for _, m := range damaged {
				disks = append(disks, m.SaveDisk())
			}
			if size > 1 {
				s.Isolate(founders[2])
			}
			for range 2 {
				s.AddMember(founders[0])
				s.Run(time.Second)
			}
			// Entries are lost, as they would have been before the growth. The order must hold.
			s.watch = func(*Member, leadership.Ready) { clear(s.checker.log) }
			s.Heal()
			s.Isolate(founders...)
			for i, m := range damaged {
				s.rollBack(m, disks[i])
			}
			s.Run(5 * time.Second)
		})
	}
}

func TestTheLastVoteIsGivenOnceEveryOutgrownMemberHasRestarted(t *testing.T) {
	playAtLevel(t, 3, 1, func(s scene) {
		for range 2 {
			s.AddMember(s.Leader())
			s.Run(time.Second)
		}
		for i, founder := range s.Members[:3] {
			s.mustServe(time.Second)
			status := s.Leader().Status()
			for j, m := range status.Members {
				if m.PeersOutgrown != (i <= j && j < 3) || m.Learner != (j == 4) {
					t.Fatalf("after %d restarts, the leader says %+v", i, m)
				}
			}
			s.restartWithAllPeers(founder)
		}
		s.mustAllVoteIn(s.Leader().Status().Generation)
	})
}

// The same, but the member was paused, so the time that it kept is far behind.
func TestAMemberThatWasPausedStartsAboveTheFloorToo(t *testing.T) {
	for _, stopClocks := range []bool{false, true} {
		playAtEachLevel(t, 3, func(s scene) {
			a, b, c := s.three()
			s.handOver(b)
			s.Run(time.Second)
			s.Isolate(a)
			a.Freeze(8*time.Second, stopClocks)
			disks := []leadership.Log{b.SaveDisk(), c.SaveDisk()}
			s.Run(9 * time.Second)
			s.putBackAfterRunningAhead(a, b, c, disks)
			s.mustServe(2 * time.Second)
			if s.Leader() != a {
				t.Fatal("the member that was paused does not lead")
			}
		})
	}
}

// Just after a recovery, a group of two has one voter, although it never had a list of one.
func TestARecoveredMemberWhosePeersAreOutgrownLeadsNoSecondGroup(t *testing.T) {
	playAtEachLevel(t, 2, func(s scene) {
		a := s.Members[0]
		b := s.Members[1]
		s.recoverAlone(a)
		old := a.SaveDisk()
		b.Start()
		s.mustAllVoteIn(a.Status().Generation)
		s.AddMember(s.Leader())
		s.Run(time.Second)
		s.watch = func(*Member, leadership.Ready) { clear(s.checker.log) }
		s.Isolate(a)
		s.rollBack(a, old)
		s.Run(5 * time.Second)
	})
}

// A voter is removed while a new member has yet to vote. A group of two then has one voter, and a
// group of four has three, although neither ever had so short a list.
func TestAnEvenGroupThatLackedAVoteLeadsNoSecondGroup(t *testing.T) {
	for name, size := range map[string]int{"two": 2, "four": 4} {
		t.Run(name, func(t *testing.T) {
			playAtEachLevel(t, size, func(s scene) {
				a := s.Members[0]
				if s.Leader() != a {
					s.handOver(a)
					s.Run(time.Second)
				}
				late := s.AddMember(a)
				late.barred = true
				s.Run(100 * time.Millisecond)
				s.remove(a, s.Members[size-1])
				s.Run(time.Second)
				s.Members[size-1].Kill()
				s.growAndPutBack(s.Members[:size-1], late)
			})
		})
	}
}

// A group of four has three voters for a moment whenever a member has rebooted.
func TestAGroupOfFourThatReplacedAVoterIDLeadsNoSecondGroup(t *testing.T) {
	playAtEachLevel(t, 4, func(s scene) {
		a, b, c := s.three()
		d := s.Members[3]
		s.loses = func(from, _ *Member, message leadership.Message) bool {
			return message.Raft != nil && len(message.Raft.Entries) > 0 && countsBy(from, 3)
		}
		s.powerCut(d)
		if !s.RunUntil(time.Second, func() bool { return countsBy(b, 3) && countsBy(c, 3) }) {
			t.Fatal("the leader has not begun to replace the voter ID")
		}
		s.Run(5 * time.Millisecond)
		s.loses = nil
		s.growAndPutBack([]*Member{a, b, c}, d)
	})
}

// growAndPutBack begins while the voters are one or three, and the first of them leads. The fourth
// or second member gets its vote, and the group grows until it can serve without those voters. A
// majority of them is then put back, and reaches only a voter that has been cut off since.
func (s scene) growAndPutBack(voters []*Member, late *Member) {
	leader := voters[0]
	damaged := voters[:len(voters)/2+1]
	var disks []leadership.Log
	for _, m := range damaged {
		disks = append(disks, m.SaveDisk())
		// The disk may have the next change already, but it need not.
		disk := &disks[len(disks)-1]
		disk.Base = m.node.State()
		disk.Commit = disk.Base.Index
		disk.Entries = nil
	}
	cutOff := voters[len(damaged):]
	s.Isolate(cutOff...)
	late.barred = false
	late.Start()
	s.Run(time.Second)
	s.AddMember(leader)
	s.Isolate(cutOff...) // A new member would otherwise pass their messages on.
	s.Run(time.Second)
	for _, m := range cutOff {
		s.remove(leader, m)
		s.Run(time.Second)
		s.AddMember(leader)
		s.Isolate(cutOff...)
		s.Run(time.Second)
	}
	// Entries are lost, as they would have been before the growth. The order must hold.
	s.watch = func(*Member, leadership.Ready) { clear(s.checker.log) }
	s.Heal()
	s.Isolate(voters...)
	for i, m := range damaged {
		s.rollBack(m, disks[i])
	}
	s.Run(5 * time.Second)
}

// putBackAfterRunningAhead has b and c give timestamps that are ahead, puts their disks back, and
// then lets only a stand for election.
func (s scene) putBackAfterRunningAhead(a, b, c *Member, disks []leadership.Log) {
	s.runAhead()
	s.handOver(c)
	s.Run(100 * time.Millisecond)
	b.PutBackDisk(disks[0])
	c.PutBackDisk(disks[1])
	clear(s.checker.log)
	s.powerCut(b, c)
	s.letOnlyStand(a)
	s.Heal()
}
