package store

import (
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/store/suspicion"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Raft notices a dead node in each group separately, by its heartbeats. With thousands of ranges
// on a node, most of them quiesced, that would be costly and slow. So failures are detected once
// for each pair of nodes, from the pings on their link, and all their ranges share the verdict.

const (
	// The link's timeout is lengthened by extraPerReturn for each node that is heard again after it
	// was taken for dead, and that extra decays by extraDecayPerTick. When many nodes come and go,
	// the machines are overloaded, and elections would only make that worse.
	extraPerReturn    = 250 * time.Millisecond
	extraDecayPerTick = 20 * time.Millisecond
	maxExtraTimeout   = 15 * time.Second
	// A pause of this node's own is a sign of overload too, but only up to maxExtraForPause. A
	// longer one was a freeze, which says nothing of how soon the others answer.
	maxExtraForPause = 3 * time.Second
	// deafAfter is in messages, of which a peer sends one a second. It is beyond the link's
	// timeout, so a peer that is called deaf has already taken this node for dead.
	deafAfter = 5
)

// peerHealth is the failure detector for other storage nodes. Its maps are by node ID, and its
// times are readings of this node's steady clock.
type peerHealth struct {
	// shared counts the ranges that this node has in common with each other node. It holds no
	// zeros.
	shared map[uint64]int
	// silent is the nodes that are taken for dead.
	silent map[uint64]bool
	// returning has those of them that have sent something since the last check.
	returning map[uint64]bool
	// suspicion is quicker, for the ranges that are in use. See suspects.go.
	suspicion suspicion.Detector
	// extraTimeout is added to the silence after which a node is taken for dead.
	extraTimeout time.Duration
	// recentPause is this node's own, and decays likewise. Only the links need it, since their
	// clock runs on through a pause, and that of suspicion does not.
	recentPause time.Duration
	// checkedAt is the time of the last check, and so of the loop's last tick.
	checkedAt time.Duration

	// The rest comes from wire.KindFollowing messages, which serving.go explains. heardAt is when
	// each peer's last one came, and echoes is that peer's own clock reading in it.
	heardAt map[uint64]time.Duration
	echoes  map[uint64]uint64
	// echoedAt is the latest of this node's clock readings that each peer has echoed.
	echoedAt map[uint64]time.Duration
	// sameEchoes counts each peer's latest messages in a row that have echoed the same reading.
	sameEchoes map[uint64]repeatedEcho
}

func newPeerHealth() peerHealth {
	return peerHealth{
		shared:   map[uint64]int{},
		silent:   map[uint64]bool{},
		heardAt:  map[uint64]time.Duration{},
		echoes:   map[uint64]uint64{},
		echoedAt: map[uint64]time.Duration{},

		sameEchoes: map[uint64]repeatedEcho{},
		returning:  map[uint64]bool{},
	}
}

type repeatedEcho struct{ reading, repeats uint64 }

// isDeaf takes the reading that a peer has echoed. It says, once in every deafAfter messages, that
// the peer does not hear this node, although this node hears it. Messages are counted instead of
// seconds, so that a link that is only slow does not look deaf.
func (h *peerHealth) isDeaf(node, reading uint64) bool {
	echo := repeatedEcho{reading: reading}
	if last := h.sameEchoes[node]; last.reading == reading {
		echo.repeats = last.repeats + 1
	}
	h.sameEchoes[node] = echo
	return echo.repeats > 0 && echo.repeats%deafAfter == 0
}

// addShared counts one more range in common with a node, and says whether it is the only one.
func (h *peerHealth) addShared(node uint64) (isFirst bool) {
	h.shared[node]++
	return h.shared[node] == 1
}

func (h *peerHealth) removeShared(node uint64) {
	h.shared[node]--
	if h.shared[node] <= 0 {
		delete(h.shared, node)
	}
}

// findChanged returns the nodes that have died or returned since the last check. The caller passes
// each of them to toggle.
func (h *peerHealth) findChanged(mesh *link.Mesh, now time.Duration) map[uint64]bool {
	changed := map[uint64]bool{}
	// If this tick is late, this node was itself paused or starved, and could hear nobody
	// meanwhile.
	ownPause := now - h.checkedAt - tickInterval
	h.recentPause = max(h.recentPause-extraDecayPerTick, min(ownPause, maxExtraTimeout), 0)
	h.extraTimeout = max(h.extraTimeout-extraDecayPerTick, min(ownPause, maxExtraForPause), 0)
	h.checkedAt = now
	clear(h.returning)
	check := func(node uint64) {
		extra := max(h.extraTimeout, h.recentPause)
		if h.silent[node] {
			extra = 0 // A longer timeout must not revive a node. Only a message from it does.
		}
		_, isSilent := mesh.Silence(node, now-extra)
		if isDead := isSilent || h.suspicion.IsHung(node); isDead != h.silent[node] {
			changed[node] = true
		}
	}
	for node := range h.shared {
		check(node)
	}
	for node := range h.silent {
		check(node)
	}
	return changed
}

func (h *peerHealth) noteMessage(from uint64) {
	if h.silent[from] {
		h.returning[from] = true
	}
}

func (h *peerHealth) isStillSilent(node uint64) bool { return h.silent[node] && !h.returning[node] }

// toggle takes a live node for dead, or a dead one for alive.
func (h *peerHealth) toggle(node uint64) (hasReturned bool) {
	if !h.silent[node] {
		h.silent[node] = true
		return false
	}
	delete(h.silent, node)
	h.extraTimeout = min(h.extraTimeout+extraPerReturn, maxExtraTimeout)
	return true
}

// noteEchoes takes the clock readings in a wire.KindFollowing, and returns the date of its list.
// That is 0 if the peer has not heard from this node, or only before this machine rebooted.
func (h *peerHealth) noteEchoes(from uint64, m wire.Message, now time.Duration) time.Duration {
	h.echoes[from] = m.Index
	h.heardAt[from] = now
	echoed := time.Duration(m.Floor)
	if echoed <= 0 || echoed > now {
		return 0
	}
	h.echoedAt[from] = max(h.echoedAt[from], echoed)
	return echoed
}

// alive says whether a replica's node is taken to be up. This node itself always is.
func (h *peerHealth) alive(p *metapb.Peer) bool { return !h.silent[p.StoreId] }

// canCatchUp says whether a follower that is behind is on a live node.
func (h *peerHealth) canCatchUp(r *replica) bool {
	return !r.All(func(p *metapb.Peer) bool {
		return !h.alive(p) || !slices.Contains(r.behind, p.Id)
	})
}

// mayLead says that a replica's node is neither dead nor a suspect.
func (h *peerHealth) mayLead(p *metapb.Peer) bool {
	return h.alive(p) && !h.suspicion.IsSuspect(p.StoreId)
}

func (h *peerHealth) hasFailedLeader(r *replica) bool {
	leader := r.Peer(r.Leader)
	return leader != nil && !h.mayLead(leader)
}

// noteSignOfLife takes every message that reaches the loop.
func (h *peerHealth) noteSignOfLife(from uint64, m wire.Message) {
	hasPassedNotaries := m.Kind == wire.KindRaft || m.Kind == wire.KindQuorumReply ||
		m.Kind == wire.KindChallengeMet
	h.suspicion.Hear(from, hasPassedNotaries)
	h.noteMessage(from)
}

// followedSince says whether a live majority that can store writes has followed r since a time.
func (h *peerHealth) followedSince(r *replica, since time.Duration) bool {
	return r.canCommitWith(func(p *metapb.Peer) bool {
		return p == r.self || h.follows(r, p, since)
	})
}

// follows says whether a replica has acknowledged r as its leader since then, and keeps up.
func (h *peerHealth) follows(r *replica, p *metapb.Peer, since time.Duration) bool {
	return r.ackedSince(p, since) && h.alive(p) && !slices.Contains(r.behind, p.Id)
}

// watch sends the pings, once a second. It keeps pinging a silent node even when no range is shared
// with it any more, so that the node can be told on its return that it was taken for dead.
func (n *node) watch() {
	n.resting.announceFollowing()
	if n.usesOutsiders() {
		n.bans.ProbeCandidates()
	}
	n.mesh.Watch(func(node uint64) bool {
		isAskedToAttest := n.diskState.requestedUntil[node] != 0
		return n.peers.shared[node] > 0 || n.peers.silent[node] || isAskedToAttest
	})
}

// checkNodes notices the nodes that have died or returned, and has their ranges react.
func (n *node) checkNodes() {
	changed := n.peers.findChanged(n.mesh, n.Machine.Now())
	for node := range changed {
		if hasReturned := n.peers.toggle(node); hasReturned {
			n.send(node, wire.Message{Kind: wire.KindPresumedDead})
		}
		n.waking.passes.add(pass{peer: node})
	}
}
