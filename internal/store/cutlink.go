package store

import (
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// To a follower, a cut link looks like the death of its leader's node, so it campaigns. The other
// replicas still hear the leader and refuse, but each request wakes them, and they wake the leader.
// That would go on in thousands of ranges for as long as the cut lasts.
//
// So a node that has lost a leader's node asks its other peers, once a second, whether they have
// too. A follower quiesces while too few of its range's voters have for an election to be won. It
// is woken when an answer changes or lapses, when the link is back, and by any Raft message. That
// decides only when elections begin, so no answer's correctness depends on it.
//
// A link may also fail in one direction. A peer that is heard but does not hear counts as lost
// here, and its leaders do not stay awake for it.
//
// The range may change during the cut, so that the partners which a replica knows have left it.
// They cannot say who leads, but they cast no votes either, so the replica quiesces all the same.

const (
	// askAboutLossTicks is how long a node has been lost before others are asked about it. If it is
	// dead, they have noticed too by then, so their answers delay no election.
	askAboutLossTicks = 2 * ticksPerSecond
	// hearsayTicks is how long an answer is believed.
	hearsayTicks = 3 * ticksPerSecond
)

// cutLinks is what a node knows of the peers that it does not reach, by their IDs.
type cutLinks map[uint64]*cutLink

type cutLink struct {
	since tick
	// isDeaf says that the peer is heard.
	isDeaf bool
	// reachedBy has the tick at which each other peer last said that it reaches this one.
	reachedBy map[uint64]tick
	// saidToLeadAt is when another peer last said that it follows this one, or 0.
	saidToLeadAt tick
}

// isVouchedFor says that others have lately been in touch with the peer.
func (c *cutLink) isVouchedFor(now tick) bool {
	return len(c.reachedBy) > 0 || (c.saidToLeadAt != 0 && now-c.saidToLeadAt <= hearsayTicks)
}

// deafFor is for how long a peer that is heard has been known not to hear this node.
func (c cutLinks) deafFor(node uint64, now tick) (_ time.Duration, isDeaf bool) {
	if cut := c[node]; cut != nil && cut.isDeaf {
		return time.Duration(now-cut.since) * tickInterval, true
	}
	return 0, false
}

// reaches says that the link to a replica's node is taken to work in both directions.
func (n *node) reaches(p *metapb.Peer) bool {
	_, isDeaf := n.cutLinks.deafFor(p.StoreId, n.now)
	return n.peers.alive(p) && !isDeaf
}

// isLeftBehind says that a follower lacks entries which r cannot send it, though its node is alive.
func (n *node) isLeftBehind(r *replica, p *metapb.Peer) bool {
	return n.peers.alive(p) && !n.reaches(p) && slices.Contains(r.behind, p.Id)
}

// lostLeader returns the node that r last knew to lead, and the link to it if that is cut.
func (n *node) lostLeader(r *replica) (node uint64, cut *cutLink) {
	node = r.Peer(r.Leader).GetStoreId()
	if told := r.toldLeader; told.node != 0 && told.term >= r.Term && !r.leads() {
		node = told.node
	}
	if n.reaches(&metapb.Peer{StoreId: node}) {
		return node, nil
	}
	return node, n.cutLinks[node]
}

// backsLostLeader says that a voter is the leader that r cannot reach, or is in touch with it.
func (n *node) backsLostLeader(r *replica, p *metapb.Peer) bool {
	leader, cut := n.lostLeader(r)
	return cut != nil && (p.StoreId == leader || cut.reachedBy[p.StoreId] != 0)
}

// isLedBeyondReach says that r cannot reach its leader, and cannot replace it either.
func (n *node) isLedBeyondReach(r *replica) bool {
	return !r.Majority(func(p *metapb.Peer) bool { return !n.backsLostLeader(r, p) })
}

// hasNobodyToTurnTo says that r has no leader to call, and that it cannot be elected, because it is
// a learner or because voters have left the range.
func (n *node) hasNobodyToTurnTo(r *replica) bool {
	// A departure counts only if it was told while r was awake. The same answer may name a
	// committed entry, with which r needs fewer votes (learnCommit).
	hasLeft := func(p *metapb.Peer) bool {
		return r.hasDeparted(p) && r.departedAt[p.Id] > r.group.busyUntil
	}
	mayAnswer := func(p *metapb.Peer) bool { return n.reaches(p) && !hasLeft(p) }
	mayVote := func(p *metapb.Peer) bool { return mayAnswer(p) && !n.backsLostLeader(r, p) }
	leader := r.Peer(r.Leader)
	if n.now-r.ledAt <= 2*electionTicks || (leader != nil && mayAnswer(leader)) {
		return false
	}
	return !rangedesc.Votes(r.self) ||
		(slices.ContainsFunc(r.Region.Peers, hasLeft) && !r.Majority(mayVote))
}

// hasCampaignedInVain says that a follower of either kind may quiesce. Whoever has woken it may
// know better, so it first gets the longest time that Raft takes to begin an election.
func (n *node) hasCampaignedInVain(r *replica) bool {
	g := r.group
	return len(g.deferred) == 0 && n.now >= g.busyUntil+2*electionTicks &&
		(n.isLedBeyondReach(r) || n.hasNobodyToTurnTo(r))
}

// toldLeader is another replica's word on who leads, for one that has missed the election.
type toldLeader struct{ node, term uint64 }

// tellWhoLeads answers a replica that asks for pre-votes, or takes r for its leader, if r has a
// leader that it trusts.
func (n *node) tellWhoLeads(r *replica, candidate *metapb.Peer) {
	leader := r.Peer(r.Leader)
	if leader != nil && leader != r.self && leader.Id != candidate.Id && n.peers.mayLead(leader) {
		answer := r.message(wire.KindLedFrom, candidate.Id)
		answer.Index = leader.StoreId
		n.send(candidate.StoreId, answer)
	}
}

func (n *node) noteLedFrom(r *replica, m wire.Message) {
	r.toldLeader = toldLeader{node: m.Index, term: m.Term}
	if cut := n.cutLinks[m.Index]; cut != nil {
		cut.saidToLeadAt = n.now
	}
}

// tickCutLinks notices which links have been cut or mended, and asks about the former.
func (n *node) tickCutLinks() {
	if n.now%ticksPerSecond != 0 {
		return
	}
	maps.DeleteFunc(n.cutLinks, func(node uint64, _ *cutLink) bool {
		return n.resting.pairings[node] == nil
	})
	question := wire.Message{Kind: wire.KindDoYouReach}
	for node, pairing := range n.resting.pairings {
		if hasChanged := n.cutLinks.check(node, &n.peers, n.now); hasChanged {
			n.waking.passes.add(pass{peer: node})
		}
		cut := n.cutLinks[node]
		hasLasted := cut != nil && n.now-cut.since >= askAboutLossTicks
		if hasLasted && (pairing.sent.Len() > 0 || cut.isVouchedFor(n.now)) {
			question.Body = wire.AppendNumbers(question.Body, &node)
		}
	}
	for node := range n.resting.pairings {
		if len(question.Body) > 0 && n.cutLinks[node] == nil {
			n.sendNow(node, question)
		}
	}
}

// check brings a peer's entry up to date. Its death or return does not count as a change here,
// since checkNodes sees to those.
func (c cutLinks) check(node uint64, peers *peerHealth, now tick) (hasChanged bool) {
	isSilent := peers.silent[node]
	isDeaf := !isSilent && peers.sameEchoes[node].repeats >= deafAfter
	cut := c[node]
	if !isSilent && !isDeaf {
		delete(c, node)
		return cut != nil && cut.isDeaf
	}
	if cut == nil {
		cut = &cutLink{since: now, reachedBy: map[uint64]tick{}}
		c[node] = cut
	}
	hasChanged = cut.isDeaf != isDeaf
	cut.isDeaf = isDeaf
	for peer, at := range cut.reachedBy {
		if now-at > hearsayTicks {
			delete(cut.reachedBy, peer)
			hasChanged = true
		}
	}
	return hasChanged
}

func (n *node) answerWhomItReaches(from uint64, list []byte) {
	answer := wire.Message{Kind: wire.KindReached}
	for _, node := range nodesIn(list) {
		p := &metapb.Peer{StoreId: node}
		if n.peers.shared[node] > 0 && n.reaches(p) && n.peers.mayLead(p) {
			answer.Body = wire.AppendNumbers(answer.Body, &node)
		}
	}
	n.sendNow(from, answer)
}

func (n *node) noteReached(from uint64, list []byte) {
	if n.peers.shared[from] == 0 {
		return
	}
	reached := nodesIn(list)
	for node, cut := range n.cutLinks {
		if slices.Contains(reached, node) {
			cut.reachedBy[from] = n.now
		} else if cut.reachedBy[from] != 0 {
			delete(cut.reachedBy, from)
			n.waking.passes.add(pass{peer: node})
		}
	}
}

// nodesIn reads a list of node IDs, as far as it is well formed and no longer than any cluster.
func nodesIn(list []byte) (nodes []uint64) {
	const maxNodes = 4096
	for len(list) > 0 && len(nodes) < maxNodes {
		var node uint64
		var err error
		list, err = wire.ReadNumbers(list, &node)
		if err != nil {
			break
		}
		nodes = append(nodes, node)
	}
	return nodes
}
