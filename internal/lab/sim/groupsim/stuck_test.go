package groupsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// These scenarios are the histories of seeds in which a group did not come back after a storm.
// journal/group-simulator.md lists the seeds.

// countsBy says whether a member runs, and has applied a list with this many voters.
func countsBy(m *Member, voters int) bool {
	return m.node != nil && len(m.node.State().Members.Voters()) == voters
}

// Of four voters, b reboots. The leader a commits the removal of b's old voter ID, and reboots
// before c and d learn of that. By a's log, c and d are two of three voters. By their own they are
// two of four, so they cannot elect a leader, and must be asked to resign.
func TestAGroupComesBackIfOnlyARebootedLeaderKnewOfACommit(t *testing.T) {
	play(t, 4, func(s scene) {
		a, b, _ := s.three()
		s.loses = func(from, _ *Member, message leadership.Message) bool {
			return from == a && countsBy(a, 3) && message.Raft != nil
		}
		s.powerCut(b)
		if !s.RunUntil(time.Second, func() bool { return countsBy(a, 3) }) {
			t.Fatal("the leader has not begun to replace the voter ID")
		}
		s.Run(20 * time.Millisecond)
		s.powerCut(a)
		s.loses = nil
		s.mustServe(2 * time.Second)
	})
}

// The same happens among six voters, but c and d do learn of the commit. Then e wins a term, and
// its entry reaches only d, which wins the next term and reboots. By the lists of c and d, the
// verified c, e and f are three of five. But e has a longer log than c and refuses it, and e itself
// still counts by six.
func TestAGroupComesBackIfTheMemberThatKnowsOfACommitHasTheShorterLog(t *testing.T) {
	play(t, 6, func(s scene) {
		a, b, c := s.three()
		d := s.Members[3]
		e := s.Members[4]
		s.loses = func(from, to *Member, message leadership.Message) bool {
			tells := (to == c || to == d) && message.Raft.GetType() == pb.MsgHeartbeat
			return from == a && countsBy(a, 5) && message.Raft != nil && !tells
		}
		s.powerCut(b)
		s.RunUntil(time.Second, func() bool { return countsBy(a, 5) })
		a.HangDisk(true) // So a forgets the commit when it restarts, and can vote for e.
		s.RunUntil(time.Second, func() bool { return countsBy(c, 5) && countsBy(d, 5) })
		s.Run(5 * time.Millisecond)
		b.Kill()
		a.Kill()
		a.HangDisk(false)
		a.Start()
		for _, winner := range []*Member{e, d} {
			s.loses = func(from, to *Member, message leadership.Message) bool {
				kind := message.Raft.GetType()
				rivalStands := from != winner && kind == pb.MsgPreVote
				return rivalStands || kind == pb.MsgHeartbeat || (kind == pb.MsgApp && to != d)
			}
			before := d.disk.Last().Index
			if !s.RunUntil(2*time.Second, func() bool { return d.disk.Last().Index > before }) {
				t.Fatalf("%s has not won a term", winner.name)
			}
		}
		if !countsBy(c, 5) || !countsBy(e, 6) {
			t.Fatal("the lists are not as the scenario needs them")
		}
		a.Reboot()
		d.Reboot()
		s.Run(time.Second)
		s.loses = nil
		s.powerCut(a, b, d)
		s.mustServe(2 * time.Second)
	})
}

// addTwoThatDoNotStart adds two learners to a group of three, and keeps their machines off.
func (s scene) addTwoThatDoNotStart() (added []*Member) {
	for range 2 {
		m := s.AddMember(s.Leader())
		m.barred = true
		s.Run(100 * time.Millisecond)
		added = append(added, m)
	}
	return added
}

// mustAskForRecovery requires that each member has heard every log, and asks for `meridian recover`
// because three of five members vote. After that command on m, all five must come to vote.
func (s scene) mustAskForRecovery(m *Member) {
	s.t.Helper()
	s.Run(2 * time.Second)
	for _, each := range s.Members {
		if why := each.Status().Waiting; !strings.Contains(why, "it had 3 voters among 5 members") {
			s.t.Fatalf("%s does not say what is wrong: %q", each.name, why)
		}
	}
	s.runRecover(m)
	s.mustServe(2 * time.Second)
	s.restartWithAllPeers(s.Members[:4]...)
	s.mustAllVoteIn(m.Status().Generation)
}

// A wiped member and two new ones are all empty, and each has a --peers that was right when it was
// given. The others need to hear all of them.
func TestEmptyMembersWithDifferentListsRegroup(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		added := s.addTwoThatDoNotStart()
		a.PutBackDisk(leadership.Log{})
		s.powerCut(a, b, c)
		for _, m := range added {
			m.barred = false
			m.Start()
		}
		s.mustAskForRecovery(b)
	})
}

func TestEmptyMembersWithDifferentListsFoundNothing(t *testing.T) {
	s := scene{New(1, 3), t}
	odd := s.Members[2]
	odd.Kill()
	odd.peers = append(slices.Clone(odd.peers), leadership.Member{Name: "d", Addr: "c:2"})
	odd.Start()
	odd.mislisted = true
	s.mustNotServe()
	if why := s.Members[0].Status().Waiting; !strings.Contains(why, "peer lists disagree") {
		t.Fatalf("it does not say what is wrong: %q", why)
	}
	if slices.ContainsFunc(s.Members, func(m *Member) bool { return !m.disk.Empty() }) {
		t.Fatal("a founding has begun")
	}
}

// The three voters cannot tell this from two old disks in a group that has had five voters since.
func TestAGroupThatIsGrowingByTwoWaitsForBothAfterAPowerCut(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		added := s.addTwoThatDoNotStart()
		s.powerCut(a, b, c)
		s.mustNotServe()
		if why := a.Status().Waiting; !strings.Contains(why, "start d, e") {
			t.Fatalf("it does not say what it waits for: %q", why)
		}
		for _, m := range added {
			m.barred = false
			m.Start()
		}
		s.mustAskForRecovery(b)
	})
}

func TestAGroupThatHasShrunkWaitsUntilItsListsAreUpToDate(t *testing.T) {
	play(t, 5, func(s scene) {
		a, b, c := s.three()
		for _, m := range s.Members[3:] {
			s.remove(a, m)
			s.Run(100 * time.Millisecond)
			m.Kill()
		}
		s.powerCut(a, b, c)
		s.mustNotServe()
		if why := a.Status().Waiting; !strings.Contains(why, "out of every member's --peers") {
			t.Fatalf("it offers no way out: %q", why)
		}
		for _, m := range s.Members[:3] {
			m.Kill()
			m.peers = m.peers[:3]
			m.Start()
		}
		s.mustServe(2 * time.Second)
	})
}

// b comes back on a disk from when a was the only voter. The group has had three voters since, so
// a's verified disk is no majority, and with c gone for good only a recovery can help.
func TestAnOldListOfVotersDoesNotBlockARecovery(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		b.Reboot()
		c.Reboot()
		s.Run(time.Second)
		s.runRecover(a)
		s.mustServe(2 * time.Second)
		b.Start()
		s.awaitCurrent(b)
		old := b.SaveDisk()
		c.Start()
		s.Run(time.Second)
		if len(old.Last().Members.Voters()) != 1 || !countsBy(a, 3) {
			t.Fatal("the lists are not as the scenario needs them")
		}
		c.Kill()
		s.rollBack(b, old)
		s.mustNotServe()
		recoveryRun{asked: a}.begin()
		s.runBesidesWaits(time.Second)
		s.mustServe(time.Second)
	})
}

// The members are verified, and only their links are down. Their logs differ in length.
func TestARecoveryIsRefusedWhileAVerifiedMajorityRuns(t *testing.T) {
	play(t, 3, func(s scene) {
		a, _, c := s.three()
		c.Kill()
		s.loses = func(_, _ *Member, _ leadership.Message) bool { return true }
		s.propose()
		s.Run(2 * time.Second)
		var refusal error
		recoveryRun{asked: a, onEnd: func(err error) { refusal = err }}.begin()
		s.Run(time.Second)
		if refusal == nil || !strings.Contains(refusal.Error(), "are a majority") {
			t.Fatalf("it ends with %v", refusal)
		}
	})
}

// A member crashes again and again, each time between a write and the move of its rollback
// marker. The first of those writes stores a new voter ID, so no start finds the disk verified.
func TestCrashesBeforeTheMarkerMovesLeaveADiskUnverified(t *testing.T) {
	play(t, 3, func(s scene) {
		a := s.Members[0]
		s.powerCut(s.Members...)
		for i := range 4 {
			isDue := func() bool { return a.writing != nil && (i > 0 || a.writing.Voter != 0) }
			if !s.RunUntil(time.Second, isDue) {
				t.Fatalf("it does not write: %s", a.Status().Waiting)
			}
			a.syncWrite(false)
			a.Kill()
			a.Start()
			if state := a.Status().DiskState; state != leadership.Unverified {
				t.Fatalf("after %d crashes the disk is %s", i+1, state)
			}
		}
		s.mustAllVoteIn(1)
	})
}

// The best log is that of the learner d, and removes a. Only b has heard it, and so b proposes. By
// the logs that a has heard, it is the turn of a. Each has then accepted its own proposal.
func TestAGroupComesBackIfTwoMembersProposeToRegroup(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.handOver(b)
		s.Run(100 * time.Millisecond)
		d := s.AddMember(b)
		s.loses = func(from, _ *Member, message leadership.Message) bool {
			return from == d && message.Raft.GetType() == pb.MsgAppResp // So it stays a learner.
		}
		s.Run(time.Second)
		s.remove(b, a)
		best := b.node.RecoveryInfo(b.time()).Log
		for _, m := range s.Members {
			m.HangDisk(true)
			m.Reboot()
		}
		best.Voter = 0
		d.disk = best

		// Both get the evidence that they need, and neither hears the other's proposal in time.
		racing := true
		s.loses = func(from, to *Member, message leadership.Message) bool {
			hidden := from == d && to == a
			return (hidden && message.Evidence != nil) || (racing && message.Proposal != nil)
		}
		s.powerCut(d, b)
		s.Run(time.Second)
		s.powerCut(a, c)
		if !s.RunUntil(time.Second, func() bool {
			return a.lastHeader.Accepted != 0 || b.lastHeader.Accepted != 0
		}) {
			t.Fatal("nobody has proposed")
		}
		s.Run(200 * time.Millisecond)
		racing = false
		s.mustServe(5 * time.Second)
	})
}

// The logs of a and b are equal, but only that of b says that the demotion of c is committed.
func TestAGroupComesBackIfOnlyTheSecondMemberKnowsOfACommit(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		c.Kill()
		s.watch = func(m *Member, _ leadership.Ready) {
			if m == a && countsBy(a, 2) {
				a.HangDisk(true)
			}
		}
		s.RunUntil(12*time.Second, func() bool {
			return len(b.disk.StateAt(b.disk.Commit).Members.Voters()) == 2
		})
		s.watch = nil
		b.HangDisk(true)
		if leadership.CompareLogs(a.disk, b.disk) != 0 || a.disk.Commit >= b.disk.Commit {
			t.Fatal("the logs differ in more than their commit indexes, or not at all")
		}
		b.Kill()
		b.HangDisk(false)
		s.powerCut(a)
		b.Start()
		s.mustServe(2 * time.Second)
	})
}

func (s scene) mustCommit() {
	s.t.Helper()
	s.mustServe(time.Second)
	leader := s.Leader()
	before := leader.node.State().IDs
	s.reserve()
	if leader.node.State().IDs == before {
		s.t.Fatal("the group commits nothing")
	}
}

// removeOnceNotBusy asks again while another change is being committed, as package member does.
func (s scene) removeOnceNotBusy(leader, m *Member) {
	s.t.Helper()
	var err error
	s.RunUntil(10*time.Millisecond, func() bool {
		leader.Do(func(n *leadership.Node, t leadership.Time) {
			err = n.RemoveMember(t, 0, m.name)
		})
		return err != leadership.ErrBusy
	})
	if err != nil {
		s.t.Fatal(err)
	}
}

// The two members that can write are a majority, and stay one, whichever of the others is full.
func TestAFullDiskCostsNoHealthyMemberItsVote(t *testing.T) {
	for _, leaderIsFull := range []bool{false, true} {
		playAtEachLevel(t, 3, func(s scene) {
			a, b, full := s.three()
			if leaderIsFull {
				full = a
			}
			b.Kill()
			s.Run(8 * time.Second)
			full.HangDisk(true)
			s.Run(5 * time.Second)
			b.Start()
			s.Run(5 * time.Second)
			s.mustCommit()
			leader := s.Leader()
			for _, m := range s.followers() {
				leader.Do(func(n *leadership.Node, now leadership.Time) {
					if m != full && n.RemoveMember(now, 0, m.name) == nil {
						t.Fatalf("%s is removed, though the disk of %s is full", m.name, full.name)
					}
				})
			}
			s.removeOnceNotBusy(leader, full)
			s.Run(time.Second)
			s.mustCommit()
		})
	}
}

// The removal would wait in the log until b returned and committed it. Nothing could be committed
// after that, although two healthy members reach each other.
func TestAMemberThatIsDownIsNotRemovedInFavourOfAFullDisk(t *testing.T) {
	removeBesideAFullDisk(t, 4*time.Second)
}

func TestARemovalJustAsADiskFillsStopsNoGroup(t *testing.T) {
	removeBesideAFullDisk(t, time.Second)
}

// No member has had the time to notice that the disk is full.
func TestARemovalAtTheMomentThatADiskFillsStopsNoGroup(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, full := s.three()
		b.Kill()
		s.Run(time.Second)
		full.HangDisk(true)
		s.remove(a, b)
		s.Run(time.Second)
		b.Start()
		s.Run(5 * time.Second)
		s.mustCommit()
	})
}

// The slow disk of b keeps the ceiling going, so the full disk of c never shows as full.
func TestARemovalThatCannotBeStoredHoldsUpNoOther(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, full := s.three()
		b.DiskTime = 900 * time.Millisecond
		s.Run(2 * time.Second)
		full.HangDisk(true)
		s.remove(a, b)
		s.Run(7 * time.Second)
		s.remove(a, full)
		s.Run(5 * time.Second)
		if !s.isMember(b) || s.isMember(full) {
			t.Fatalf("the members are %s", a.node.State().Members)
		}
	})
}

func TestARemovalWaitsForASlowDiskAndIsRefusedForAFullOne(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			b.Kill()
			c.DiskTime = 900 * time.Millisecond
			s.Run(2 * time.Second)
			c.HangDisk(isFull)
			var refused []leadership.Refusal
			s.watch = func(_ *Member, ready leadership.Ready) {
				refused = append(refused, ready.Refused...)
			}
			s.remove(a, b)
			s.Run(5 * time.Second)
			if s.isMember(b) != isFull || (refused != nil) != isFull {
				t.Fatalf("full: %v, listed: %v, refused: %v", isFull, s.isMember(b), refused)
			}
		})
	}
}

func removeBesideAFullDisk(t *testing.T, fullFor time.Duration) {
	playAtEachLevel(t, 3, func(s scene) {
		a, b, full := s.three()
		b.Kill()
		full.HangDisk(true)
		s.Run(fullFor)
		a.Do(func(n *leadership.Node, now leadership.Time) { _ = n.RemoveMember(now, 0, b.name) })
		s.Run(time.Second)
		b.Start()
		s.Run(5 * time.Second)
		s.mustCommit()
	})
}
