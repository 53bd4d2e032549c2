package store

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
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
}

// noteAck keeps the latest ack from each node.
func (r *replica) noteAck(node uint64, at time.Duration) {
	for i, old := range r.acks {
		if old.node == node && old.term == r.Term {
			r.acks[i].at = max(old.at, at)
			return
		}
	}
	r.acks = slices.DeleteFunc(r.acks, func(old ack) bool {
		return old.term != r.Term || r.PeerOn(old.node) == nil
	})
	r.acks = append(r.acks, ack{node, r.Term, at})
}

// location is the node of a replica, which never changes.
type location struct{ replica, node uint64 }

// leaderNode is 0 if no leader is known. It is cached because every replica is asked three times a
// second, and walking their descriptors was a quarter of an idle node's CPU profile.
func (r *replica) leaderNode() uint64 {
	if r.leaderAt.replica != r.Leader || r.leaderAt.node == 0 {
		r.leaderAt = location{r.Leader, r.Peer(r.Leader).GetStoreId()}
	}
	return r.leaderAt.node
}

// followedSince says whether a live majority that can store writes has followed r since a time.
func (n *node) followedSince(r *replica, since time.Duration) bool {
	return r.canCommitWith(func(p *metapb.Peer) bool {
		return p == r.self || n.follows(r, p, since)
	})
}

// follows says whether a replica has acknowledged r as its leader since then, and keeps up.
func (n *node) follows(r *replica, p *metapb.Peer, since time.Duration) bool {
	return r.ackedSince(p, since) && n.alive(p) && !slices.Contains(r.behind, p.Id)
}

func (r *replica) ackedSince(p *metapb.Peer, since time.Duration) bool {
	return slices.ContainsFunc(r.acks, func(a ack) bool {
		return a.node == p.StoreId && a.term == r.Term && a.at >= since
	})
}

// heardByMajority says whether a majority of r's nodes has lately shown that it hears this one, and
// so has had no reason to elect another leader. That they count as alive does not show it, because
// a node excuses their silence after a pause of its own. A node that has never echoed anything
// needs no proof: a replica that has just started serves only once Raft has confirmed it.
func (n *node) heardByMajority(r *replica) bool {
	since := n.Machine.Now() - pdext.QuorumWindow
	return r.canCommitWith(func(p *metapb.Peer) bool {
		echoed, known := n.peers.echoedAt[p.StoreId]
		return n.alive(p) && (!known || echoed >= since || r.ackedSince(p, since))
	})
}

// announceFollowing queues this node's lists, for the pings that are about to leave.
func (n *node) announceFollowing() {
	lists := make(map[uint64][]byte, len(n.peers.shared))
	for id, r := range n.replicas {
		leader := r.leaderNode()
		// Maps are visited in random order, so a range that does not fit is in a later list.
		fits := len(lists[leader]) <= maxBodyBytes-2*binary.MaxVarintLen64
		if leader != 0 && leader != n.id && fits && !n.mustAbstain(r) {
			lists[leader] = appendNumbers(lists[leader], &id, &r.Term)
		}
	}
	now := uint64(n.Machine.Now())
	for node := range n.peers.shared {
		m := message{
			Kind:  kindFollowing,
			Index: now,
			Floor: n.peers.echoes[node],
			Body:  lists[node],
		}
		n.mesh.SendWithPing(node, m.encode())
	}
}

// maxNotLedBytes bounds the answer to a list, so that a huge false list costs no memory. It is room
// for thousands of ranges, and any others are answered after a later list.
const maxNotLedBytes = 64 << 10

// noteFollowing takes a peer's list, and answers if the peer is mistaken about any range.
func (n *node) noteFollowing(from uint64, m message) {
	n.peers.echoes[from] = m.Index
	n.peers.heardAt[from] = n.Machine.Now()
	if n.peers.isDeaf(from, m.Floor) {
		n.wakeFollowersOf(from)
	}
	echoed := time.Duration(m.Floor)
	// The list has no date if the peer has not heard from this node, or only before this machine
	// rebooted.
	isDated := echoed > 0 && echoed <= n.Machine.Now()
	if isDated {
		n.peers.echoedAt[from] = max(n.peers.echoedAt[from], echoed)
	}
	// A leader whose notaries do not answer sends nothing, which quiesced followers would not miss.
	isMute := n.notaries.isStalled()
	var notLed []byte
	for id, term := range rangesAndTerms(m.Body) {
		r := n.replicas[id]
		if isMute || r == nil || r.leaderNode() != n.id || r.Term != term || r.PeerOn(from) == nil {
			if len(notLed) < maxNotLedBytes {
				notLed = appendNumbers(notLed, &id, &term)
			}
		} else if isDated {
			r.noteAck(from, echoed)
		}
	}
	if len(notLed) > 0 {
		n.send(from, message{Kind: kindNotLeading, Body: notLed})
	}
}

// rangesAndTerms reads a list of range IDs with their terms, as far as it is well formed.
func rangesAndTerms(list []byte) iter.Seq2[uint64, uint64] {
	return func(yield func(id, term uint64) bool) {
		for rest := list; len(rest) > 0; {
			var id, term uint64
			var err error
			rest, err = readNumbers(rest, &id, &term)
			if err != nil || !yield(id, term) {
				return
			}
		}
	}
}

// serving is the evidence for the next heartbeat.
func (n *node) serving() pdext.Serving {
	now := n.Machine.Now()
	s := pdext.Serving{WaitsFor: n.awaitedNodes(), Banned: slices.Collect(maps.Keys(n.banned))}
	s.Muster = slices.Clone(n.muster)
	s.Witnesses = n.commonWitnesses()
	for id, r := range n.replicas {
		if n.mustAbstain(r) {
			s.Waiting = append(s.Waiting, id)
			continue
		}
		takesRequests := r.leaderNode() == n.id && r.serves() && !r.Frozen() && !n.awaitsWitness(r)
		if takesRequests && n.followedSince(r, now-pdext.QuorumWindow) {
			s.Served = append(s.Served, id)
		}
	}
	for node := range n.peers.shared {
		if _, silent := n.mesh.Silence(node, now); silent {
			s.Unheard = append(s.Unheard, node)
			if n.awaits(node) && !slices.Contains(s.Witnesses, node) {
				s.Witnesses = append(s.Witnesses, node)
			}
		}
	}
	return s
}
