package store

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/store/shape"
)

// step is a command that a range's leader has accepted. It is carried out once enough replicas have shown that
// they are healthy, by answering a round begun after the command arrived and by holding all that was committed.
type step struct {
	// change is what to propose. Of a transfer or a merge, only its Epoch is set.
	change     shape.Change
	transferTo *metapb.Peer
	mergeInto  *metapb.Region
	fence      leadership.Fence
	// finish may be nil. The coordinator learns from reports, and sends a command again until they show it done.
	finish func(outcome)

	round
	committed uint64
}

var (
	errDeposedCoordinator = errors.New("a later coordinator has been heard from")
	errUnhealthy          = errors.New("too few replicas would be healthy")
)

// raiseFence notes a coordinator. A new one trusts only what it has been told itself, so every range reports again.
func (n *node) raiseFence(fence leadership.Fence) {
	if n.fence.Before(fence) {
		n.fence, n.disk.mustSync = fence, true
		n.disk.setNumbers(key(keyFence), &fence.Generation, &fence.Term)
		n.reportAll()
	}
}

// beginStep holds a step for a range that this node leads. It replaces one that is still waiting.
func (n *node) beginStep(r *replica, s *step) {
	g := n.wake(r)
	if g == nil {
		return
	}
	n.refuseStep(r, n.notLeader(r))
	g.step, s.round, s.committed = s, n.newRound(r), r.Applied
	if _, err := n.checkStep(r, s); err != nil {
		n.refuseStep(r, err)
		return
	}
	n.ask(r, &s.round)
	n.stirred[r] = true
}

func (n *node) refuseStep(r *replica, why error) {
	s := r.group.step
	if s == nil {
		return
	}
	r.group.step = nil
	slog.Debug("command refused", "node", n.id, "range", r.id(), "change", s.change.Kind, "why", why)
	if errors.Is(why, shape.ErrStaleEpoch) {
		n.toReport[r], why = true, n.staleRoute(r)
	}
	if s.finish != nil {
		s.finish(outcome{err: why})
	}
}

// checkStep returns the range as the step would leave it, or why the step is wrong.
func (n *node) checkStep(r *replica, s *step) (shape.Shape, error) {
	switch {
	case s.fence.Before(n.fence):
		return r.Shape, errDeposedCoordinator
	case !r.At(s.change.Epoch):
		return r.Shape, shape.ErrStaleEpoch
	case s.transferTo != nil:
		if to := r.Peer(s.transferTo.Id); to == nil || to == r.self || !shape.Votes(to) {
			return r.Shape, fmt.Errorf("replica %d is not another voter", s.transferTo.Id)
		}
		return r.Shape, nil
	case s.mergeInto != nil:
		return r.Shape, n.checkMerge(r, s.mergeInto)
	case s.change.Kind == shape.Remove && s.change.Peer.GetId() == r.self.Id, s.change.Replaces.GetId() == r.self.Id:
		return r.Shape, errors.New("a leader does not remove itself: transfer leadership first")
	}
	shapes, err := r.After(s.change, 0)
	if err != nil {
		return r.Shape, err
	}
	return shapes[0], nil
}

// tryStep carries out the waiting step if it is still right, and has become safe.
func (n *node) tryStep(r *replica) {
	g, s := r.group, r.group.step
	after, err := n.checkStep(r, s)
	switch {
	case err != nil:
		n.refuseStep(r, err)
	case !r.serves() || r.Applied < g.changingUntil || !s.leavesHealthy(after, g.matched()):
		if n.now-s.beganAt > roundTicks {
			n.refuseStep(r, errUnhealthy)
		}
	case s.transferTo != nil:
		g.raft.TransferLeader(s.transferTo.Id)
		g.step, n.stirred[r] = nil, true
	case s.mergeInto != nil:
		g.step = nil
		n.makeOffer(r, s)
	default:
		g.step = nil
		n.proposeChange(r, s.change, s.finish)
	}
}

func (s *step) leavesHealthy(after shape.Shape, matched map[uint64]uint64) bool {
	healthy := func(p *metapb.Peer) bool { return s.counts(p) && matched[p.Id] >= s.committed }
	switch {
	case s.transferTo != nil && !healthy(s.transferTo), s.change.Kind == shape.Promote && !healthy(s.change.Peer):
		return false
	case s.mergeInto != nil, s.change.Kind == shape.Expect:
		return after.All(healthy) // A merge cannot finish without every replica.
	}
	return after.Majority(healthy)
}

func (n *node) proposeChange(r *replica, change shape.Change, finish func(outcome)) {
	n.propose(r, proposal{Change: &change}, finish)
	if n.advance(r); r.group != nil {
		r.group.changingUntil = r.Last
	}
}
