package leadership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/meridian/internal/oracle"
)

const (
	// With witnesses, safety does not rest on the lease and nobody waits it out, so it can be generous.
	witnessedLease = 500 * time.Millisecond
	// Alone, it must outlast a round trip and a hiccup, and every failover waits for it plus 10% for drift.
	loneLease     = 200 * time.Millisecond
	loneLeaseWait = loneLease + loneLease/10

	// isolatedAfter is when a leader that is heard but cannot hear stops its heartbeats.
	isolatedAfter = 100 * time.Millisecond
	// maxUncommitted stops ceilings from piling up behind followers whose disks hang.
	maxUncommitted = 32
)

// reign is all that belongs to one term as leader. It is dropped whole, so nothing leaks into the next.
type reign struct {
	term      uint64
	electedAt time.Duration
	// oracle is nil until this term's first ceiling has been committed.
	oracle     *oracle.Oracle
	proposed   bool
	proposedAt time.Duration
	// changeAt is the index of the last change of members that was proposed.
	changeAt uint64
	// firstWalls were all read before firstWallsAt.
	firstWalls   map[ID]int64
	firstWallsAt time.Duration
	barriers     map[ID]barrier
}

func (n *Node) followRole() {
	status := n.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if n.reign != nil && (!leads || n.reign.term != status.GetTerm()) {
		n.reign = nil
		n.election.heardLeader = n.Now
		n.awaitElection()
	}
	if leads && n.reign == nil {
		n.reign = &reign{term: status.GetTerm(), electedAt: n.Now, barriers: map[ID]barrier{}}
		n.election = election{}
	}
}

// open proposes the term's first ceiling, once everything committed before it is known.
func (n *Node) open() {
	r := n.reign
	if r == nil || r.proposed || n.state.IndexTerm != r.term {
		return
	}
	// The wait comes before the entry that changes the mode, or a quick third leader would skip it.
	if n.state.LeaseOnly && n.Now-r.electedAt < loneLeaseWait {
		return
	}
	walls, ready := n.startingWalls()
	if !ready {
		return
	}
	n.clock.Resume(n.Now, n.state.ClockMillis, walls, n.majority())
	n.proposeCeiling(oracle.CeilingAbove(n.state.Ceiling, n.clock.Millis(n.Now)))
}

func (n *Node) proposeCeiling(ceiling oracle.Timestamp) {
	command := Command{Ceiling: ceiling, ClockMillis: n.clock.Millis(n.Now), LeaseOnly: n.config.LeaseOnly}
	if n.raft.Propose(encode(command)) == nil {
		n.reign.proposed, n.reign.proposedAt = true, n.Now
	}
}

func (n *Node) applyOwn(c Command, before State) {
	if c.Ticket != 0 {
		n.ready.Applied = append(n.ready.Applied, c.Ticket)
	}
	if c.Ceiling == 0 {
		return
	}
	if n.reign.oracle == nil {
		n.reign.oracle = oracle.New(before.Ceiling, n.state.Ceiling)
		n.nextBeat = n.Now // Followers name a leader only once they know that it serves.
	}
	n.reign.oracle.Raise(n.state.Ceiling)
}

// lead is the leader's work at each beat.
func (n *Node) lead() {
	n.drainRaft()
	if !n.serving() {
		return
	}
	n.clock.Steer(n.Now, slices.Collect(maps.Values(n.wallClocks(n.Now-witnessedLease))), n.majority())
	ceiling, due := n.reign.oracle.Wanted(n.clock.Millis(n.Now), n.Now-n.reign.proposedAt)
	if due && n.log.lastIndex()-n.state.Index < maxUncommitted {
		n.proposeCeiling(ceiling)
	}
	n.promoteLearner()
	n.giveWay()
}

// giveWay leaves a sick leader in place if the others are no better, or would need its disk to elect one.
func (n *Node) giveWay() {
	if n.fitness() != Sick || n.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	heirs := n.heirs()
	if !n.retiring {
		heirs = slices.DeleteFunc(heirs, func(p *peer) bool { return p.last.Fitness == Sick })
	}
	if len(heirs) >= n.majority() || n.retiring && len(heirs) > 0 {
		n.raft.TransferLeader(uint64(heirs[0].ID()))
	}
}

// heirs are the members that could lead now, best first.
func (n *Node) heirs() []*peer {
	heirs := slices.DeleteFunc(n.otherVoters(), func(p *peer) bool {
		return n.silence(p) > isolatedAfter || p.last.Standing != Current
	})
	slices.SortStableFunc(heirs, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(a.last.Fitness, b.last.Fitness), cmp.Compare(n.matched(b.ID()), n.matched(a.ID())))
	})
	return heirs
}

func (n *Node) matched(member ID) (index uint64) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if ID(id) == member {
			index = p.Match
		}
	})
	return index
}

// Handover asks a member to take over, or the best one if the name is empty. This member serves until it has.
func (n *Node) Handover(t Time, name string) error {
	n.advance(t)
	if n.reign == nil {
		return ErrNotLeader
	}
	for _, p := range n.heirs() {
		if name == "" || name == p.Name {
			n.raft.TransferLeader(uint64(p.ID()))
			n.settle()
			return nil
		}
	}
	if name == "" {
		return errors.New("no other member is up and current: see `meridian status`")
	}
	return fmt.Errorf("%s is not a follower that is up and current: see `meridian status`", name)
}

// Retire prepares to stop: the member hands leadership over, if it can, and never stands again.
func (n *Node) Retire(t Time) {
	n.advance(t)
	n.retiring = true
	if n.reign != nil {
		n.giveWay()
	}
	for _, p := range n.otherVoters() {
		n.greet(p)
	}
	n.settle()
}

// ErrBusy says that a proposal can be tried again shortly.
var ErrBusy = errors.New("the leader is handing over, or has too much uncommitted: try again")

// Propose adds a command to the log, if this member still serves in that term.
func (n *Node) Propose(t Time, term, ticket, ids uint64, records map[string][]byte) error {
	n.advance(t)
	if !n.serving() || n.reign.term != term {
		return ErrNotLeader
	}
	defer n.settle()
	if n.raft.Propose(encode(Command{Ticket: ticket, IDs: ids, Records: records})) != nil {
		return ErrBusy
	}
	return nil
}

func (n *Node) serving() bool { return n.reign != nil && n.reign.oracle != nil }

func (n *Node) leased() bool { return n.serving() && n.Now < n.leaseEnd() }

// leaseEnd counts from when the messages that a majority has answered were sent.
func (n *Node) leaseEnd() time.Duration {
	moments := []time.Duration{n.Now}
	for _, p := range n.otherVoters() {
		if p.confirmedTerm == n.reign.term {
			moments = append(moments, p.confirmed)
		}
	}
	if len(moments) < n.majority() || n.disk.stuckFor(n.Now) > hungWrite {
		return 0
	}
	slices.Sort(moments)
	if n.config.LeaseOnly {
		return moments[len(moments)-n.majority()] + loneLease
	}
	return moments[len(moments)-n.majority()] + witnessedLease
}

func (n *Node) fitToLead() bool {
	heard := 1
	for _, p := range n.otherVoters() {
		if n.silence(p) < isolatedAfter && p.last.Standing == Current {
			heard++
		}
	}
	return heard >= n.majority() && n.disk.stuckFor(n.Now) <= hungWrite
}

// wallClocks are those of the voters that were read after a moment.
func (n *Node) wallClocks(after time.Duration) map[ID]int64 {
	walls := map[ID]int64{n.id: n.WallMillis}
	for _, p := range n.otherVoters() {
		if p.wallAfter != 0 && p.wallAfter >= after {
			walls[p.ID()] = p.wallMillis
		}
	}
	return walls
}

// startingWalls are for a leader that nobody has told the time, and that will believe a majority at once. It reads
// each clock twice and takes the earlier, or clocks that were wrong one after another could pass for a majority.
func (n *Node) startingWalls() (walls []int64, ready bool) {
	r := n.reign
	if n.clock.Running() {
		return nil, true
	}
	if r.firstWalls == nil {
		r.firstWalls, r.firstWallsAt = n.wallClocks(n.Now-witnessedLease), n.Now
	}
	for id, second := range n.wallClocks(r.firstWallsAt + 1) {
		if first, ok := r.firstWalls[id]; ok {
			walls = append(walls, min(first, second))
		}
	}
	if len(walls) < n.majority() && n.Now-r.firstWallsAt > witnessedLease {
		r.firstWalls = nil
	}
	return walls, len(walls) >= n.majority() && (len(walls) == len(r.firstWalls) || n.Now-r.firstWallsAt > greetEvery)
}
