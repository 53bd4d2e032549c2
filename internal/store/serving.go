package store

import (
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// A heartbeat shows only that a node reaches the coordinator. To tell an operator that a range is
// served takes more: a leader that a majority still follows. A quiesced range sends no Raft
// messages, so once a second each node lists, for each peer, the ranges in which it follows that
// peer. The message leaves in the same write as the link's ping, and echoes the clock reading in
// the peer's last such message. The echo shows that the link works both ways, and dates the list
// by the leader's own clock.
//
// The same evidence keeps a deposed leader from reporting. See journal/status.md. It also
// shows a quiesced replica that its range has gone on without it (quiesce.go).

// ack says that the replica on a node followed this leader in a term, at the time at or later.
type ack struct {
	node, term uint64
	at         time.Duration
	// listedIn is that node's list, if it has the range. The ack is then as recent as the list.
	listedIn *heardFollowing
}

func (a ack) latest() time.Duration {
	if a.listedIn != nil {
		return max(a.at, a.listedIn.at)
	}
	return a.at
}

// noteAck keeps the latest ack from each node, and returns it.
func (r *replica) noteAck(node uint64, at time.Duration) *ack {
	for i, old := range r.acks {
		if old.node == node && old.term == r.Term {
			r.acks[i].at = max(old.at, at)
			return &r.acks[i]
		}
	}
	r.acks = slices.DeleteFunc(r.acks, func(old ack) bool {
		return old.term != r.Term || r.PeerOn(old.node) == nil
	})
	r.acks = append(r.acks, ack{node: node, term: r.Term, at: at})
	return &r.acks[len(r.acks)-1]
}

// unlistAck keeps a node's later lists from renewing its ack.
func (r *replica) unlistAck(node uint64) {
	for i, a := range r.acks {
		if a.node == node && a.listedIn != nil {
			r.acks[i] = ack{node: node, term: a.term, at: a.latest()}
		}
	}
}

// leaderNode is 0 if no leader is known.
func (r *replica) leaderNode() uint64 { return r.Peer(r.Leader).GetStoreId() }

func (r *replica) ackedSince(p *metapb.Peer, since time.Duration) bool {
	return slices.ContainsFunc(r.acks, func(a ack) bool {
		return a.node == p.StoreId && a.term == r.Term && a.latest() >= since
	})
}

// heardByMajority says whether a majority of r's nodes has lately shown that it hears this one, and
// so has had no reason to elect another leader. That they count as alive does not show it, because
// a node excuses their silence after a pause of its own. A node that has never echoed anything
// needs no proof: a replica that has just started serves only once Raft has confirmed it.
func (h *peerHealth) heardByMajority(r *replica, now time.Duration) bool {
	since := now - protocol.QuorumWindow
	return r.canCommitWith(func(p *metapb.Peer) bool {
		echoed, known := h.echoedAt[p.StoreId]
		return h.alive(p) && (!known || echoed >= since || r.ackedSince(p, since))
	})
}

func (n *node) isServed(r *replica, now time.Duration) bool {
	takesRequests := r.serves() && !n.mustAbstain(r) && !r.Frozen() && !n.awaitsWitness(r)
	return takesRequests && n.peers.followedSince(r, now-protocol.QuorumWindow)
}

// serving is the evidence for the next heartbeat.
func (n *node) serving() protocol.Serving {
	now := n.Machine.Now()
	s := protocol.Serving{
		WaitsFor: n.awaitedNodes(), Banned: slices.Collect(maps.Keys(n.rebuilds.banned)),
	}
	s.Muster = slices.Clone(n.rebuilds.muster)
	s.Witnesses = n.commonWitnesses()
	n.resting.askRestless(now)
	s.Waiting = slices.Collect(maps.Keys(n.resting.abstaining))
	s.Served = n.resting.servedRanges()
	for node := range n.peers.shared {
		if _, silent := n.mesh.Silence(node, now); silent || n.peers.suspicion.IsHung(node) {
			s.Unheard = append(s.Unheard, node)
			if n.awaits(node) && !slices.Contains(s.Witnesses, node) {
				s.Witnesses = append(s.Witnesses, node)
			}
		}
	}
	return s
}
