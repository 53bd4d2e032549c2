package store

import (
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Raft counts a new voter only once its promotion is applied. So two voters of three can commit a
// promotion and the writes around it, which are then on two disks of four. But a range of four must
// survive two bad disks (P4 in docs/promises.md), and a range of two must survive one.
//
// So the promotion is proposed only once a majority of the new voters has the leader's whole log,
// and no write follows it until it is applied. A busy range never has such a moment by itself, so
// the leader holds new writes back from when the step is otherwise ready.
//
// To understate acknowledgements, as shrink.go does, would not do. A learner takes nothing after
// its promotion until that is applied, and a new leader must commit an entry of its own first.
//
// Only growth from an odd number of voters needs this. Three of four are a majority of five too,
// and a joint consensus keeps the number of voters.

// heldWrites are the writes that a leader has yet to propose, because its range is growing.
type heldWrites struct {
	// isOn says that new writes join them.
	isOn   bool
	writes []heldWrite
	bytes  int
}

type heldWrite struct {
	wire.Proposal
	finish func(outcome)
}

// raisesMajority says whether a change makes r's majority larger.
func (r *replica) raisesMajority(c *rangedesc.Change) bool {
	return c != nil && c.Kind == rangedesc.Promote && c.Replaces == nil &&
		r.CountVoters()%2 == 1
}

// isReadyToGrow is for a step that is otherwise safe. If it raises the majority, it begins to hold
// writes back, and the step then has its whole time again.
func (r *replica) isReadyToGrow(s *step, after rangedesc.Descriptor, now tick) bool {
	if !r.raisesMajority(&s.change) {
		return true
	}
	if !s.holdsWrites {
		s.holdsWrites = true
		s.beganAt = now
	}
	r.group.held.isOn = true
	matched := r.group.matched()
	return after.Majority(func(p *metapb.Peer) bool { return matched[p.Id] >= r.Last })
}

// isGrowing says whether r's log has such a promotion, which it has yet to apply.
func (r *replica) isGrowing() bool {
	unapplied := r.group.entriesAfter(r.Applied)
	index := lastMembershipChange(unapplied)
	if index == 0 {
		return false
	}
	p, err := proposalIn(unapplied[index-r.Applied-1])
	return err == nil && r.raisesMajority(p.Change)
}

// holdWrite keeps a write for later, or refuses it if too many wait already.
func (n *node) holdWrite(r *replica, w heldWrite) {
	const overheadBytes = 1024
	held := &r.group.held
	if held.bytes > maxDeferredBytes {
		n.refuseHeld(r, w)
		return
	}
	held.bytes += len(w.Write) + overheadBytes
	held.writes = append(held.writes, w)
}

func (n *node) refuseHeld(r *replica, writes ...heldWrite) {
	for _, w := range writes {
		if w.finish != nil {
			w.finish(outcome{err: n.notLeader(r)})
		}
	}
}

// releaseWrites proposes the held writes, once the promotion is applied or has been given up.
func (n *node) releaseWrites(r *replica) {
	g := r.group
	if g == nil || !g.held.isOn || (g.step != nil && g.step.holdsWrites) || r.isGrowing() {
		return
	}
	writes := g.held.writes
	g.held = heldWrites{}
	for _, w := range writes {
		n.propose(r, w.Proposal, w.finish)
	}
	if len(writes) > 0 {
		n.advance(r)
	}
}
