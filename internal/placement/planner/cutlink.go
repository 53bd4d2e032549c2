package planner

import (
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Only a range's leader sends copies and entries. So if the link between two live nodes is cut, a
// range that needs them both must be led from a third.

// areApart says that two nodes send heartbeats, and that one of them does not hear the other. Nodes
// watch each other only while they share a range, so a cut may show only once a copy has begun.
func (p *Planner) areApart(a, b rangemap.NodeID) bool {
	if p.hears == nil || a == b || (p.hears(a, b) && p.hears(b, a)) {
		return false
	}
	hasTold := func(id rangemap.NodeID) bool { return p.hears(id, id) && !p.node(id).overdue }
	return hasTold(a) && hasTold(b)
}

// wouldLoseReplica says that a node, as the range's leader, would not reach one of its replicas.
func (p *Planner) wouldLoseReplica(r *rangemap.Range, leader *node) bool {
	return slices.ContainsFunc(r.Replicas, func(replica rangemap.Replica) bool {
		return p.areApart(leader.ID, replica.Node)
	})
}

// isApartFrom says that a node does not reach a vacancy's sender, or a voter that it would join.
func (p *Planner) isApartFrom(v *vacancy, n *node) bool {
	return p.areApart(v.Leader, n.ID) ||
		slices.ContainsFunc(v.staying, func(voter *node) bool { return p.areApart(voter.ID, n.ID) })
}

// goRoundCut is for a copy whose two ends are apart. Another target is better than another sender,
// which leaves two voters apart, and balance alone is not worth that.
func (p *Planner) goRoundCut(r *rangemap.Range, m *move) {
	cause := m.Reason.Cause
	switch hasOtherTarget := p.hasFasterTarget(r, m); {
	case hasOtherTarget && cause.urgent():
		p.abandon(m, Stuck)
	case !hasOtherTarget && m.cutSender == 0 && cause != DiskBalance && cause != Hot:
		m.cutSender = r.Leader
	}
}

// shouldTryOtherSender suspects the link of a stuck copy. A link may pass heartbeats and yet no
// copy, which needs large packets and a connection of its own. Only another sender can show that.
func (p *Planner) shouldTryOtherSender(r *rangemap.Range, t *task) bool {
	m := t.move
	target := p.node(m.To)
	isNeeded := m.Reason.Cause.urgent() || m.Reason.Cause.misplaces()
	wasSent := m.added && m.sent.Kind == AddLearner && m.source == r.Leader
	if !isNeeded || !wasSent || m.cutSender != 0 || p.now < t.keepsSenderUntil ||
		!target.fit() || target.overdue || p.hasFasterTarget(r, m) {
		return false
	}
	next := p.bestNextLeader(r)
	if next == nil || next.overdue || p.wouldLoseReplica(r, next) {
		return false
	}
	// A lost replica is worth a leader in a barred zone, which passes the lead back afterwards.
	standing := p.rules.at(r.Start).standingOf(next)
	return standing == fitToLead || (standing == fitButBarred && m.Reason.Cause.urgent())
}

// giveUpOrChangeSender is for a copy that has run out of time. If a change has not helped,
// the fault is probably the target's, and the retries leave the lead alone for a while.
func (p *Planner) giveUpOrChangeSender(r *rangemap.Range, t *task) {
	m := t.move
	if p.shouldTryOtherSender(r, t) {
		m.cutSender = r.Leader
		m.deadline = p.now + stuckAfter
		p.pins.extend(r.ID, p.now).noteMovedOff(r.Leader)
		return
	}
	if m.cutSender != 0 {
		t.keepsSenderUntil = p.now + pinFor
	}
	p.abandon(m, Stuck)
}

// senderRoundCut returns the voter that should take over the lead and the copy, or nil.
func (p *Planner) senderRoundCut(r *rangemap.Range, m *move) *node {
	if m.cutSender != r.Leader {
		return nil
	}
	if _, advances := p.progressOf(r); advances {
		return nil
	}
	next := p.bestNextLeader(r)
	if next == nil || p.wouldLoseReplica(r, next) {
		return nil
	}
	return next
}

// leaderToFinish picks the voter that takes the lead from a move's leaver, or returns nil. A leader
// that does not reach the new replica cannot end the move, so even a draining node is better.
func (p *Planner) leaderToFinish(r *rangemap.Range, m *move) *node {
	best := p.bestNextLeader(r)
	if best == nil || m.Kind != AddLearner || !p.areApart(best.ID, m.To) {
		return best
	}
	other := p.bestNextLeader(withoutReplicaOn(r, best.ID))
	if other == nil || p.wouldLoseReplica(r, other) ||
		p.rules.at(r.Start).standingOf(other) == outOfReach {
		return best
	}
	return other
}

// evictionBesideCut is for a repair that has no target. If its replica is only cut off from the
// leader, the repair may wait for ever, and must not hold up a drain that has a target.
func (p *Planner) evictionBesideCut(r *rangemap.Range, repair *Move) need {
	if !repair.Reason.Cause.urgent() || repair.From == 0 || !p.areApart(r.Leader, repair.From) {
		return need{}
	}
	return p.evictionNeed(r, p.rules.at(r.Start))
}
