package store

import (
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/listvote"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file joins package listvote to the node. It chooses the replicas that take part, stores what
// they decide, and carries their lists. A replica stays among those to be woken until its election
// has ended, so Raft takes over wherever a list is lost or ignored.

const (
	// listVoteLevel is the format level from which nodes elect in lists.
	listVoteLevel = 3
	// maxLinesPerRange is for each range that is shared with a list's sender. A false list could
	// otherwise have one iteration store 200,000 terms.
	maxLinesPerRange = 4

	// A plain replica is not woken in turn for headStartTicks after it was scheduled, or after its
	// last vote. Nor is it while lists work off a backlog, and so have yet to reach it, unless it
	// has waited for maxHeldTicks. The head start covers one repetition, and the second by which
	// nodes differ in noticing a death. A client's demand wakes it at any time.
	headStartTicks = electionTicks
	maxHeldTicks   = 2 * stallTicks
)

// elector is a node's part in elections in lists.
type elector struct {
	n *node
	// lists are this iteration's, by the node that they are for.
	lists map[uint64][]byte
	// busyUntil is listAgainTicks after a list last reached a replica of a backlog.
	busyUntil tick
}

// listState is what an elector keeps about a replica, until that is woken or rests again.
type listState struct {
	// heldSince is when its head start began, or 0 if it has none.
	heldSince tick
	// handsOverUntil is 0 unless it has asked a follower to take over.
	handsOverUntil tick
	tally          *listvote.Tally
}

func (e *elector) isOn() bool {
	return e.n.formatLevel() >= listVoteLevel && e.n.notaries.IsActive()
}

// isPlain is as package listvote defines it. The guards of format level 1 know only Raft's votes,
// so a replica that is under them takes no part either.
func (e *elector) isPlain(r *replica) bool {
	return r.group == nil && r.isSettled() && r.All(rangedesc.Votes) && r.recovery == nil &&
		!e.n.mustAbstain(r)
}

// holdsBack says that a replica's turn to be woken should wait for the lists.
func (e *elector) holdsBack(r *replica) bool {
	now := e.n.now
	waited := now - r.inLists.heldSince
	mayWait := waited < headStartTicks || (now < e.busyUntil && waited < maxHeldTicks)
	return r.inLists.heldSince != 0 && mayWait && e.isOn() && e.isPlain(r)
}

// noteReached takes a replica for which a list has been of use. One that has hardly waited, as in a
// transfer, shows no backlog.
func (e *elector) noteReached(r *replica) {
	if since := r.inLists.heldSince; since != 0 && e.n.now-since >= listAgainTicks/2 {
		e.busyUntil = e.n.now + listAgainTicks
	}
}

// begin offers a replica that waits to be woken, and says whether an exchange of lists is all that
// it needs. The successor of a dead leader canvasses, and a leader tells its term to the followers
// that have returned.
func (e *elector) begin(r *replica) bool {
	n := e.n
	switch {
	case r.leads() && n.peers.canCatchUp(r) && e.isOn() && e.isPlain(r):
		e.announce(r)
		return r.serves()
	case n.peers.silent[r.leaderNode()] && e.isOn() && e.isPlain(r):
		if !r.Majority(n.peers.alive) || n.successor(r) != r.self {
			return false
		}
		slog.Debug("canvassing in a list", "node", n.id, "range", r.id())
		e.view(r).Canvass()
		return true
	}
	return false
}

func (e *elector) announce(r *replica) {
	view := e.view(r)
	for _, voter := range view.Voters {
		if slices.Contains(r.behind, voter.ID) {
			view.Announce(voter)
		}
	}
}

// handOver begins a transfer that has passed checkStep, and says whether it could. The lists of
// followed ranges stand in for a quorum check: the leader stays until the target asks for its vote,
// which shows that the target is alive and has the whole log. If the coordinator still asks a while
// later, the target has ignored the line, and the transfer is left to Raft.
func (e *elector) handOver(r *replica, to *metapb.Peer) bool {
	n := e.n
	since := n.Machine.Now() - protocol.QuorumWindow
	isFollowed := n.peers.mayLead(to) && n.peers.follows(r, to, since) &&
		n.peers.followedSince(r, since)
	if !e.isOn() || !e.isPlain(r) || !r.mayStayQuiesced || !r.serves() || !isFollowed {
		return false
	}
	if r.inLists.handsOverUntil != 0 {
		return n.now < r.inLists.handsOverUntil
	}
	r.inLists.handsOverUntil = n.now + listAgainTicks
	slog.Debug("handing over in a list", "node", n.id, "range", r.id())
	e.view(r).HandOver(listvote.Voter{ID: to.Id, Node: to.StoreId})
	return true
}

// view is a plain replica as package listvote sees it.
func (e *elector) view(r *replica) *listvote.Replica {
	if r.inLists.tally == nil {
		r.inLists.tally = new(listvote.Tally)
	}
	view := &listvote.Replica{
		Range: r.id(), Self: r.self.Id, Last: r.Last,
		Standing:     listvote.Standing{Term: r.Term, Vote: r.Vote, Leader: r.Leader},
		Tally:        r.inLists.tally,
		TrustsLeader: r.leaderNode() != 0 && !e.n.peers.hasFailedLeader(r),
		Send:         e.queue,
	}
	for _, p := range r.Region.Peers {
		view.Voters = append(view.Voters, listvote.Voter{ID: p.Id, Node: p.StoreId})
	}
	return view
}

// queue drops a line that is for a dead node, or that finds no room. Both are as if it were lost.
func (e *elector) queue(node uint64, l listvote.Line) {
	hasRoom := len(e.lists[node]) <= wire.MaxBodyBytes-listvote.MaxLineBytes
	if hasRoom && !e.n.peers.isStillSilent(node) {
		e.lists[node] = l.Append(e.lists[node])
	}
}

// take acts on a peer's list.
func (e *elector) take(from uint64, m wire.Message) {
	n := e.n
	if !e.isOn() || n.needsStamps(m) {
		return
	}
	room := maxLinesPerRange * n.peers.shared[from]
	for l := range listvote.Lines(m.Body) {
		room--
		if room < 0 {
			return
		}
		r := n.replicas[l.Range]
		if r == nil || !e.isPlain(r) || l.Term >= maxLogPosition {
			continue
		}
		view := e.view(r)
		outcome := view.Take(from, l)
		if outcome != listvote.Ignored {
			e.noteReached(r)
			e.store(r, view.Standing)
			e.conclude(r, outcome, r.PeerOn(from))
		}
	}
}

// store adds a new standing to the iteration's batch. As for Raft, only a term or a vote is a
// promise.
func (e *elector) store(r *replica, s listvote.Standing) {
	n := e.n
	isPromise := s.Term != r.Term || s.Vote != r.Vote
	if !isPromise && s.Leader == r.Leader {
		return
	}
	if isPromise && s.Vote == 0 {
		slog.Debug("a list names a later term", "node", n.id, "range", r.id(), "term", s.Term)
	} else if isPromise {
		slog.Debug("voted in a list", "node", n.id, "range", r.id(), "term", s.Term, "for", s.Vote)
	}
	n.endLeading(r)
	r.Term = s.Term
	r.Vote = s.Vote
	r.Leader = s.Leader
	r.behind = nil
	r.saveProgress(n.disk)
	n.disk.MustSync = n.disk.MustSync || isPromise
	n.mayHavePromised = true
	n.waking.scheduleWake(r)
	r.inLists.heldSince = n.now
}

// conclude lets a replica rest again, once it knows who leads and nobody needs catching up.
func (e *elector) conclude(r *replica, outcome listvote.Outcome, sender *metapb.Peer) {
	n := e.n
	switch outcome {
	case listvote.Won:
		e.beginLeading(r)
	case listvote.Follows:
		// The line was all that it waited for.
	case listvote.IsFollowed:
		i := slices.Index(r.behind, sender.Id)
		if i < 0 {
			return
		}
		r.behind = slices.Delete(r.behind, i, i+1)
		r.noteAck(sender.StoreId, n.peers.checkedAt)
		n.reports.AddInBulk(r)
		if !r.serves() {
			return // It doubts that it still leads, which a late answer must not settle.
		}
	default:
		return
	}
	n.waking.stayQuiesced(r)
	n.waking.reviewQuiescence(r)
}

// beginLeading takes those that have not voted for behind, until they say that they follow.
func (e *elector) beginLeading(r *replica) {
	n := e.n
	slog.Debug("won an election in a list", "node", n.id, "range", r.id(), "term", r.Term)
	r.servesFrom = r.Last
	n.markIfLeading(r)
	for _, p := range r.Region.Peers {
		if !r.inLists.tally.Has(p.Id) {
			r.behind = append(r.behind, p.Id)
		} else if p != r.self {
			r.noteAck(p.StoreId, n.peers.checkedAt)
		}
	}
	n.reports.AddInBulk(r)
}

// send ends an iteration. The lists leave once its batch is synced and countersigned.
func (e *elector) send() {
	for node, list := range e.lists {
		e.n.send(node, wire.Message{Kind: wire.KindVotes, Body: list})
	}
	clear(e.lists)
}
