package groupsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// Most of these scenarios are traces that the model in spec/ found in drafts of the rules. Each
// needs several rare steps in order, and has only one old disk or second copy. A scenario goes on
// even where the rules stop a step from happening, and the checker then finds nothing wrong.

// three names the members in the order in which they would propose to regroup, and has a lead.
func (s scene) three() (a, b, c *Member) {
	if s.Leader() != s.Members[0] {
		s.handOver(s.Members[0])
		s.Run(100 * time.Millisecond)
	}
	return s.Members[0], s.Members[1], s.Members[2]
}

// propose has whoever leads reserve more IDs. The judge notices if a later leader lacks them.
func (s scene) propose() {
	for _, m := range s.machines() {
		m.Do(func(n *leadership.Node, now leadership.Time) {
			ids := n.State().IDs + 1000
			_ = n.Propose(now, m.serving.Fence().Term, ids, ids, nil)
		})
	}
}

func (s scene) reserve() {
	s.Serves(time.Second)
	s.propose()
	s.Run(100 * time.Millisecond)
}

func (s scene) remove(leader, m *Member) {
	leader.Do(func(n *leadership.Node, now leadership.Time) {
		err := n.RemoveMember(now, 0, m.name)
		if err != nil {
			s.t.Fatal(err)
		}
	})
}

func (s scene) powerCut(members ...*Member) {
	for _, m := range members {
		m.Reboot()
		m.HangDisk(false)
	}
	s.Run(10 * time.Millisecond)
	for _, m := range members {
		m.Start()
	}
}

func (s scene) awaitCurrent(m *Member) {
	s.RunUntil(2*time.Second, func() bool { return m.Status().DiskState == leadership.Verified })
}

func (s scene) loseAdmissionsTo(members ...*Member) {
	s.loses = func(_, to *Member, message leadership.Message) bool {
		return message.Admission != nil && slices.Contains(members, to)
	}
}

func (s scene) rollBack(m *Member, disk leadership.Log) {
	m.PutBackDisk(disk)
	m.Reboot()
	m.Start()
}

func moveToAnEmptyMachine(m *Member) *Member {
	twin := m.Move()
	twin.PutBackDisk(leadership.Log{})
	return twin
}

// a alone adopts several regroupings, and is away for the one that serves. Its log must rank lower.
func TestRegroupingsThatOnlyOneMemberAdoptedAreOutranked(t *testing.T) {
	for _, disksHang := range []bool{false, true} {
		play(t, 3, func(s scene) {
			a, b, c := s.three()
			s.loseAdmissionsTo(b, c)
			for range 4 {
				s.powerCut(a, b, c)
				b.HangDisk(disksHang)
				c.HangDisk(disksHang)
				s.awaitCurrent(a)
			}
			s.loses = nil
			elsewhere := moveToAnEmptyMachine(a)
			s.powerCut(elsewhere, b, c)
			s.reserve()
			elsewhere.Kill()
			a.TakeAddress()
			s.powerCut(a, b, c)
			s.mustServe(2 * time.Second)
		})
	}
}

// b has stored the removal of c and not applied it, and is then replaced by a copy. The original
// and c can still win any term under their old voter IDs.
func TestVoterIDsThatOutliveARegroupingCannotOutrankIt(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.Isolate(c)
		s.remove(a, c)
		s.loses = func(from, _ *Member, _ leadership.Message) bool {
			return from == a && len(a.node.State().Members) == 2
		}
		s.Run(50 * time.Millisecond)
		b.Kill()
		s.loses = nil
		copyOfB := b.Move()
		s.Isolate(c)
		copyOfB.Start()
		s.propose() // This makes the log of a the longer one.
		s.mustServe(3 * time.Second)
		s.reserve()

		a.Kill()
		copyOfB.Kill()
		s.Heal()
		b.TakeAddress()
		b.Start()
		s.loses = func(_, _ *Member, message leadership.Message) bool {
			kind := message.Raft.GetType()
			return kind == pb.MsgApp || kind == pb.MsgHeartbeat
		}
		s.RunUntil(20*time.Second, func() bool { return b.Status().Term > s.checker.newest.Term+1 })
		s.loses = nil
		s.Run(time.Second)

		s.powerCut(a, c)
		s.Run(3 * time.Second)
	})
}

// recoverAlone makes a the only voter, and leaves the others stopped.
func (s scene) recoverAlone(a *Member) {
	for _, m := range s.Members {
		if m != a {
			m.PutBackDisk(leadership.Log{})
		}
	}
	s.Run(time.Second)
	s.runRecover(a)
	s.mustServe(time.Second)
}

func TestLearnersCannotVerifyTheDiskOfAnOnlyVoter(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.recoverAlone(a)
		s.loses = func(_, _ *Member, message leadership.Message) bool { return message.Raft != nil }
		b.Start()
		c.Start()
		s.Run(time.Second)
		old := a.SaveDisk()
		s.reserve()
		s.rollBack(a, old)
		s.loses = nil
		s.mustNotServe()
		s.runRecover(a)
		s.mustServe(time.Second)
		s.mustAllVoteIn(a.Status().Generation)
	})
}

func TestADiskFromJustAfterARecoveryDoesNotLeadAlone(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.recoverAlone(a)
		old := a.SaveDisk()
		b.Start()
		c.Start()
		s.mustAllVoteIn(a.Status().Generation)
		s.reserve()
		s.Isolate(a)
		s.rollBack(a, old)
		s.Run(3 * time.Second)
	})
}

// restartWithAllPeers gives the members the --peers of the one that was added last.
func (s scene) restartWithAllPeers(members ...*Member) {
	for _, m := range members {
		m.Kill()
		m.peers = s.Members[len(s.Members)-1].peers
		m.Start()
		s.Run(time.Second)
	}
}

// growFromOne returns the first member of a group that has grown to three, and its earlier disk.
// By an operator's mistake, that member's next start is with its first --peers again.
func (s scene) growFromOne() (*Member, leadership.Log) {
	a := s.Members[0]
	old := a.SaveDisk()
	for range 2 {
		s.AddMember(a)
		s.Run(time.Second)
	}
	first := a.peers
	s.restartWithAllPeers(a)
	s.mustAllVoteIn(a.Status().Generation)
	a.peers = first
	s.reserve()
	return a, old
}

func TestADiskFromBeforeTheGroupGrewAsksEveryoneInPeers(t *testing.T) {
	play(t, 1, func(s scene) {
		a, old := s.growFromOne()
		a.peers = s.Members[2].peers
		s.Isolate(a)
		s.rollBack(a, old)
		s.Run(3 * time.Second)
	})
}

// Member a is put back with its memory, so nothing tells it that it is not alone until others call.
func TestAnOnlyVoterStopsWhenAMemberThatItNeverKnewCalls(t *testing.T) {
	play(t, 1, func(s scene) {
		a, old := s.growFromOne()
		s.handOver(s.followers()[0]) // Otherwise it would share a fence with the true group.
		s.Run(time.Second)
		s.Isolate(a)
		a.PutBackDisk(old)
		a.marker = old.Stamp
		a.Start()
		s.Run(3 * time.Second)
		s.Heal()
		s.Run(time.Second)
		s.excuse("memory-rolled-back")
		if len(a.node.State().Members) != 3 {
			t.Fatalf("a still leads a group of its own: %+v", a.Status())
		}
	})
}

// Two machines of three are put back together with their memory, to before they elected a. That is
// beyond the assumptions, and lets them elect a second leader in a's term while a is paused.
func TestTwoLeadersUnderOneFenceBothStop(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.handOver(b)
		s.Run(time.Second)
		var putBack []func()
		for _, m := range []*Member{b, c} {
			disk := m.SaveDisk()
			marker := m.marker
			putBack = append(putBack, func() {
				m.PutBackDisk(disk)
				m.marker = marker
				m.Start()
			})
		}
		s.handOver(a)
		s.Run(time.Second)
		fence := a.serving.Fence()
		const pause = 3 * time.Second
		a.Freeze(pause, true)
		s.Isolate(a)
		for _, do := range putBack {
			do()
		}
		s.Run(pause - time.Millisecond)
		rival := b
		if c.serving.Leads() {
			rival = c
		}
		if !rival.serving.Leads() || rival.serving.Fence() != fence {
			t.Fatalf("nobody else leads under %v, so nothing is tested: %+v", fence, rival.Status())
		}
		stopped := map[*Member]error{}
		s.watch = func(m *Member, ready leadership.Ready) { stopped[m] = ready.Err }
		s.Heal()
		s.Run(time.Second)
		for _, m := range []*Member{a, rival} {
			if !strings.Contains(fmt.Sprint(stopped[m]), "led under the fence "+fence.String()) {
				t.Fatalf("%s did not stop for the shared fence (%v)", m.name, stopped[m])
			}
		}
		s.excuse("memory-rolled-back")
	})
}

// The first write on the second machine is the admission, so its previous stamp is the one in the
// first machine's marker.
func TestAMarkerDoesNotVerifyAVoterIDThatWasTakenElsewhere(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		elsewhere := b.Move()
		elsewhere.Start()
		s.awaitCurrent(elsewhere)
		old := elsewhere.SaveDisk()
		s.Run(100 * time.Millisecond)
		s.Isolate(c)
		s.reserve()
		a.Kill()
		elsewhere.Kill()
		s.Heal()
		b.PutBackDisk(old)
		b.TakeAddress()
		b.Start()
		s.mustNotServe()
	})
}

// c acknowledges its own removal together with the entry behind it, and b gets only the removal.
func TestNothingIsCommittedBehindAChangeByTheMemberThatItRemoves(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		old := a.SaveDisk()
		change := a.node.State().Index + 1
		s.loses = func(from, to *Member, message leadership.Message) bool {
			if to == b && message.Raft != nil {
				beyond := func(e *pb.Entry) bool { return e.GetIndex() > change }
				message.Raft.Entries = slices.DeleteFunc(slices.Clone(message.Raft.Entries), beyond)
			}
			early := message.Raft.GetType() == pb.MsgAppResp && a.node.State().Index < change
			return early && (from == b || message.Raft.GetIndex() <= change)
		}
		s.remove(a, c)
		s.propose()
		s.Run(200 * time.Millisecond)
		c.Kill()
		s.loses = nil
		s.rollBack(a, old)
		s.Run(3 * time.Second)
	})
}

// demote returns the disk of a from when c is a learner, and has c start again.
func (s scene) demote(a, c *Member) leadership.Log {
	c.Kill()
	s.Run(12 * time.Second)
	if s.voters() != 2 {
		s.t.Fatal("nobody was demoted")
	}
	defer c.Start()
	return a.SaveDisk()
}

func TestARegroupingDoesNotCompleteAPromotionThatOnlyOneVoterHas(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		old := s.demote(a, c)
		s.loses = func(_, to *Member, message leadership.Message) bool {
			return to == b && message.Raft != nil
		}
		s.RunUntil(time.Second, func() bool { return len(a.disk.Last().Members.Voters()) == 3 })
		s.powerCut(a, c)
		s.loseAdmissionsTo(b)
		s.awaitCurrent(a)
		s.Isolate(b)
		s.reserve()
		c.Kill()
		s.loses = nil
		s.rollBack(a, old)
		s.Heal()
		s.Run(3 * time.Second)
	})
}

// b has helped to commit the promotion of c, but does not know that it is committed.
func TestAVoterWhosePromotionMayBeCommittedMustTakePart(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		old := s.demote(a, c)
		s.loses = func(from, to *Member, _ leadership.Message) bool {
			return from == a && to == b && len(a.node.State().Members.Voters()) == 3
		}
		s.RunUntil(time.Second, func() bool { return len(a.node.State().Members.Voters()) == 3 })
		b.Kill()
		s.reserve()
		c.Kill()
		s.loses = nil
		s.rollBack(a, old)
		b.Start()
		s.mustNotServe()
	})
}

// Only a has the removal of c, and only a adopts the regrouping that completes it.
func TestARegroupingThatWasAbandonedDoesNotShrinkTheVoters(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.Isolate(a)
		s.remove(a, c)
		s.Run(10 * time.Millisecond)
		s.loseAdmissionsTo(b)
		s.powerCut(a, b, c)
		s.Heal()
		s.awaitCurrent(a)
		elsewhere := moveToAnEmptyMachine(a)
		s.powerCut(elsewhere, b, c)
		s.awaitCurrent(elsewhere)
		b.Kill()
		s.reserve()
		elsewhere.Kill()
		c.Kill()
		s.loses = nil
		a.TakeAddress()
		a.Start()
		s.powerCut(b)
		s.mustNotServe()
	})
}

// b shows its log and then, as a new process, commits more with c. a must ask it again.
func TestALogThatAnEarlierProcessShowedIsNoEvidence(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.loses = func(from, _ *Member, message leadership.Message) bool {
			return from == a && (message.Resign || message.Proposal != nil)
		}
		c.Kill()
		s.powerCut(a)
		s.Run(time.Second) // Now a has the log of b, and waits for c.
		s.Isolate(a)
		c.Start()
		s.reserve()
		old := c.SaveDisk()
		s.Run(time.Second)
		s.reserve()
		s.powerCut(b)
		s.rollBack(c, old)
		s.loses = nil
		s.Heal()
		s.mustServe(2 * time.Second)
	})
}

// A message that was meant for an earlier process may be about anything that has happened since.
func TestAProcessAnswersNoMessageThatWasMeantForAnEarlierOne(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, _ := s.three()
		var late leadership.Message
		s.loses = func(from, to *Member, message leadership.Message) bool {
			if from == a && to == b {
				late = message
			}
			return false
		}
		s.Run(100 * time.Millisecond)
		meantFor := late.ToIncarnation
		b.Kill()
		b.Start()
		s.Run(100 * time.Millisecond)
		late.ToIncarnation = meantFor
		late.Superseded = b.disk.Voter
		b.Do(func(n *leadership.Node, now leadership.Time) { n.Step(now, late) })
		if b.Status().DiskState != leadership.Verified {
			t.Fatal("it obeyed")
		}
	})
}

func TestRepliesThatWaitedForADiskDoNotReachTheAskersSuccessor(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		b.HangDisk(true)
		c.Kill()
		s.propose()
		s.Run(10 * time.Millisecond)
		a.Kill()
		s.Run(10 * time.Millisecond)
		a.Start()
		s.Run(100 * time.Millisecond)
		term := b.disk.Term
		s.loses = func(from, _ *Member, message leadership.Message) bool {
			sent := message.Raft
			if from == b && sent.GetType() == pb.MsgAppResp && sent.GetTerm() == term {
				t.Fatal("it acknowledges entries to a process that never sent them")
			}
			return false
		}
		b.HangDisk(false)
		s.mustServe(2 * time.Second)
	})
}

func TestACopyThatCanOnlyCallOutDisturbsNothing(t *testing.T) {
	play(t, 3, func(s scene) {
		_, b, _ := s.three()
		voter := b.disk.Voter
		b.Clone().Start()
		s.keepsServing(2*time.Second, func() {})
		if b.disk.Voter != voter || b.Status().DiskState != leadership.Verified {
			t.Fatal("the original lost its vote")
		}
	})
}

// awaitAcceptance has b accept a proposal from a, and returns the message that made it.
func (s scene) awaitAcceptance() (proposed leadership.Message) {
	a, b, c := s.three()
	s.loses = func(_, to *Member, message leadership.Message) bool {
		if to == b && message.Proposal != nil {
			proposed = message
		}
		return to == c && message.Proposal != nil
	}
	s.powerCut(a, b, c)
	if !s.RunUntil(time.Second, func() bool { return b.lastHeader.AcceptedDurably }) {
		s.t.Fatal("b accepted nothing")
	}
	proposed.Sent = a.lastHeader.Sent
	return proposed
}

func TestAFreshVoterIDAcceptsOnlyOneProposal(t *testing.T) {
	play(t, 3, func(s scene) {
		message := s.awaitAcceptance()
		second := *message.Proposal
		second.ID++
		message.Proposal = &second
		s.watch = func(_ *Member, ready leadership.Ready) {
			for _, sent := range ready.Messages {
				if sent.Accepted == second.ID {
					t.Fatal("it accepted a second")
				}
			}
		}
		s.Members[1].Do(func(n *leadership.Node, now leadership.Time) { n.Step(now, message) })
	})
}

// The last leader may have listed the fresh ID just before it stopped, and its word may come late.
func TestAnAcceptorIgnoresAnAdmissionFromBeforeTheRegrouping(t *testing.T) {
	play(t, 3, func(s scene) {
		state := s.Leader().node.State()
		message := s.awaitAcceptance()
		b := s.Members[1]
		state.Members = slices.Clone(state.Members)
		state.Members[1].Voter = b.lastHeader.Voter
		message.Proposal = nil
		message.Admission = &state
		b.Do(func(n *leadership.Node, now leadership.Time) { n.Step(now, message) })
		s.Run(10 * time.Millisecond)
		if b.disk.Voter != 0 {
			t.Fatal("it adopted the earlier state")
		}
	})
}

// a is current, but can neither elect itself nor commit the removal of b without the old ID of b.
func TestAGroupComesBackIfAMemberRebootsWhileItIsBeingRemoved(t *testing.T) {
	play(t, 3, func(s scene) {
		a, b, c := s.three()
		s.remove(a, c)
		s.Run(100 * time.Millisecond)
		c.Kill()
		a.peers = a.peers[:2]
		b.peers = a.peers
		s.remove(a, b)
		b.Reboot()
		s.Run(time.Second)
		a.Kill()
		a.Start()
		b.Start()
		s.mustServe(2 * time.Second)
	})
}

// The power fails between the two changes that replace the ID of e, which then stays away. If the
// next replacement began from four voters, two lost disks would be a majority of the three left.
func TestAGroupOfFiveNeverComesDownToThreeVoters(t *testing.T) {
	play(t, 5, func(s scene) {
		s.three()
		d := s.Members[3]
		e := s.Members[4]
		s.powerCut(e)
		s.loses = func(_, _ *Member, message leadership.Message) bool {
			return s.voters() == 4 && message.Raft.GetType() == pb.MsgApp
		}
		s.Run(100 * time.Millisecond)
		s.loses = nil
		s.powerCut(s.Members...)
		s.loseAdmissionsTo(e)
		s.mustServe(2 * time.Second)
		e.Kill()
		s.powerCut(d)
		if s.RunUntil(2*time.Second, func() bool { return s.Leader() != nil && s.voters() < 4 }) {
			t.Fatal("it has three voters")
		}
		if d.Status().DiskState != leadership.Verified {
			t.Fatal("the rebooted member has not been admitted")
		}
	})
}
