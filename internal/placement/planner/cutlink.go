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

// senderRoundCut returns the voter that should take over the lead and the copy, or nil.
func (p *Planner) senderRoundCut(r *rangemap.Range, m *move) *node {
	if m.cutSender != r.Leader || !p.areApart(r.Leader, m.To) {
		return nil
	}
	next := p.bestNextLeader(r)
	if next == nil || p.wouldLoseReplica(r, next) {
		return nil
	}
	return next
}
