package leadership

import (
	"errors"
	"fmt"
	"slices"
)

// A generation ends when an operator restores or recovers the group. Entries that it committed may
// be lost, so the next generation starts from floors for timestamps and IDs, which package recovery
// works out.
//
// An operator may run two recoveries at once, on different survivors, and they must not both serve.
// So a recovery begins as a ballot does in Paxos. The member that was asked promises a generation
// of its own (Promise), and names it in every message. Whoever hears of a later generation than its
// own gives up its voter ID, and stores the promise. Only when every survivor has done so are their
// logs final, so only then are the floors worked out, and the generation begun (Recover). Of two
// recoveries that run at once, the one with the lower generation therefore either cannot begin, or
// is ended by the other, whose floors take account of it. spec/recovery.pml checks this.

// RecoveryInfo is all that a member knows that a recovery can use.
type RecoveryInfo struct {
	Status Status `json:"status"`
	Log    Log    `json:"log"`
	// Stored says that the member's disk has all of Log, and so the generation that it has
	// promised.
	Stored bool `json:"stored"`
	// ClockMillis is the group's clock as this process has kept it, which needs no wall clock. If
	// the process never knew that clock, this is only the time since boot, and so too low to
	// matter.
	ClockMillis int64 `json:"clock_ms"`
	WallMillis  int64 `json:"wall_ms"`
}

// RecoveryInfo answers a recovery's survey, whatever the state of the disk.
func (n *Node) RecoveryInfo(t Time) RecoveryInfo {
	n.advanceTime(t)
	return RecoveryInfo{
		Status:      n.Status(),
		Log:         n.ownLog(),
		Stored:      n.writes.last() == nil,
		ClockMillis: n.clock.Millis(n.Now),
		WallMillis:  n.WallMillis,
	}
}

// ErrOvertaken says that the group has come back, or that another recovery has got ahead of this
// one.
var ErrOvertaken = errors.New("the group has come back, or another recovery is under way: " +
	"see `meridian status`")

// Promise ends the generation that a survey found on this member, which is given as surveyed, and
// calls on the survivors to do the same. The new generation must be later than any that they know,
// and never be used again.
func (n *Node) Promise(t Time, cluster, surveyed, generation uint64, survivors Members) error {
	n.advanceTime(t)
	adopting := n.rejoin != nil && n.rejoin.adopting
	if n.Status().Leader != "" || adopting || n.state.Generation != surveyed ||
		generation <= surveyed {
		return ErrOvertaken
	}
	if err := n.checkDiskForRecovery(); err != nil {
		return err
	}
	n.leaveGeneration(cluster, generation)
	n.rejoin.recovering = true
	n.rejoin.pausedBefore = n.contacts.paused
	n.rejoin.wanted = survivors
	return nil
}

func (n *Node) checkDiskForRecovery() error {
	if n.writes.blamedFor(n.Now) > hungWrite {
		return fmt.Errorf("%s cannot write to its disk, and its log may say why: "+
			"ask another member, with --addr", n.self.Name)
	}
	return nil
}

// Resign gives up this member's voter ID, and so its leader. Promise can then end a group that has
// a leader, and yet can never serve again.
func (n *Node) Resign(t Time) {
	n.advanceTime(t)
	if n.rejoin == nil {
		n.resign(Unverified)
	}
}

// Recover makes this member the only voter of the generation that it has promised. The others are
// learners, which catch up and get their votes back like any new member.
func (n *Node) Recover(t Time, s State, aboveTerm uint64) error {
	n.advanceTime(t)
	r := n.rejoin
	if r == nil || !r.recovering || r.adopting || s.Generation != n.state.Generation {
		return ErrOvertaken
	}
	if err := n.checkDiskForRecovery(); err != nil {
		return err
	}
	self, _ := s.Members.Find(n.id)
	if self.Addr != n.self.Addr {
		return fmt.Errorf("%s has been removed from the group: ask one of %s",
			n.self.Name, s.Members)
	}
	s.Lists = withList(s.listsWithVoters(), n.config.Peers.String())
	s = s.withRecords(map[string][]byte{recoveredVotersKey: []byte(s.MembersToRestore().String())})
	s.Members = slices.Clone(s.Members)
	for i, m := range s.Members {
		s.Members[i] = Member{Name: m.Name, Addr: m.Addr, Learner: true}
		if m.ID() == n.id {
			s.Members[i].Learner = false
			s.Members[i].Voter = n.voterID()
		}
	}
	s.Index = 1
	s.IndexTerm = max(aboveTerm, foundingTerm) + 1
	s.RegroupTerm = s.IndexTerm
	s.Participants = nil
	s.Era.IsOpen = false
	// Without this, the only voter would be a majority of the wall clocks, and believe its own.
	// The plan has counted its own wait, but a pause of this process may have prolonged that.
	n.clock.Follow(n.Now, s.ClockMillis, (n.contacts.paused - r.pausedBefore).Milliseconds())
	n.regrouped = false
	n.adoptState(s)
	return nil
}

// owesFirstPromise says whether a recovery calls on this member while it has no group. It must
// promise like any other, because an operator can ask it to recover too, from another member's log.
func (n *Node) owesFirstPromise(m Message) bool {
	if !m.Recovering || m.To != n.id || n.state.Cluster != 0 {
		return false
	}
	own := n.ownLog()
	return own.Empty() || own.Base.Cluster == m.Cluster
}

// leaveGeneration gives up the voter ID, and marks the log as stale. From now on this member names
// the later generation in its messages, and so ends the earlier one in every member that it
// reaches.
func (n *Node) leaveGeneration(cluster, later uint64) {
	members := n.peers.members()
	n.hardState.Promised = later
	n.hardState.WasIntact = n.hardState.WasIntact || !n.hardState.Stale
	if !n.ownLog().Empty() {
		n.writes.schedule()
	}
	n.peers.all = nil
	n.rollDeadline = 0
	n.resign(Stale)
	n.state = State{Cluster: cluster, Generation: later, Members: members}
}

// isRival says whether a message shows that this member is the only voter of a group that should
// not exist. That happens if it was put back with its memory to before the group grew. A true only
// voter commits every change itself, so it has heard of every member, and no other member can lead
// in its term or a later one.
func (n *Node) isRival(m Message) bool {
	voters := n.state.Members.Voters()
	if n.rejoin != nil || len(voters) != 1 || voters[0].Voter != n.hardState.Voter ||
		m.DiskState != Verified {
		return false
	}
	_, known := n.log.lastState().formerAddr(m.From.Name)
	changing := n.log.lastIndex() > n.state.Index
	return !known || (m.Leads && m.Term >= n.hardState.Term && !changing)
}

// sharesFence says whether another member leads in this member's own term. The rules of this
// package make that impossible, so it shows a bug or a fault beyond their assumptions.
func (n *Node) sharesFence(m Message) bool {
	return n.serving() && m.Leads && m.Term == n.leading.term
}

func (n *Node) stopForSharedFence(other Member) {
	fence := Fence{Generation: n.state.Generation, Term: n.hardState.Term}
	n.resign(Stale)
	n.rejoin.fatal = fmt.Errorf("both this member and %s led under the fence %s, "+
		"so timestamps may have "+
		"repeated: stop every member, start them again, and see `meridian status`",
		other.Name, fence)
}
