package store

import (
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/followlist"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file decides which quiesced replicas have something to do, and keeps them until it is done.
// Each is first offered to the lists, which can elect its leader (elector.go) or find its range
// unchanged (unchanged.go). If they do not let it rest again, it is woken in its turn (waking.go).

// listAgainTicks is how often a replica is offered again, since a peer may not have been ready.
const listAgainTicks = ticksPerSecond

// waker holds the quiesced replicas that wait to be woken.
type waker struct {
	n *node
	// toWake may also hold some that have been woken or removed since.
	toWake map[*replica]bool
	wakePacer
	passes passQueue
	// unoffered and offered have each replica whose isOnOffer is set. The second is in the order in
	// which they are to be offered again.
	unoffered []*replica
	offered   []offeredReplica
}

type offeredReplica struct {
	*replica
	againAt tick
}

func newWaker(n *node) waker {
	return waker{n: n, toWake: map[*replica]bool{}, wakePacer: newWakePacer()}
}

func (w *waker) tick() {
	w.runPasses()
	w.wakeScheduled()
	w.offerToLists()
}

// add has a replica woken in its turn, with no head start for the lists.
func (w *waker) add(r *replica) {
	w.toWake[r] = true
	if !r.isOnOffer {
		r.isOnOffer = true
		w.unoffered = append(w.unoffered, r)
	}
}

// scheduleWake makes a replica find out whether it has missed anything. If it leads, it neither
// serves nor reports until it knows.
func (w *waker) scheduleWake(r *replica) {
	w.scheduleTurn(r)
	if r.group == nil {
		r.servesFrom = r.Last + 1
	}
}

// scheduleTurn has a replica woken in its turn, and lets it serve meanwhile.
func (w *waker) scheduleTurn(r *replica) {
	w.n.resting.stir(r)
	r.unchanged = nil
	r.mayStayQuiesced = false
	if r.group == nil && !w.toWake[r] {
		r.inLists.heldSince = max(w.n.now, 1)
		w.add(r)
	}
}

// stayQuiesced ends a replica's wait to be woken, since lists have told it all that waking would.
func (w *waker) stayQuiesced(r *replica) {
	r.unchanged = nil
	r.inLists = listState{}
	r.mayStayQuiesced = true
	r.ledAt = w.n.now
	delete(w.toWake, r)
	w.n.resting.stir(r)
}

// awaitsWaking says that r is quiesced only because its turn has not come.
func (w *waker) awaitsWaking(r *replica) bool {
	return r.group == nil && !r.mayStayQuiesced && w.toWake[r] && !w.n.mustAbstain(r)
}

func (w *waker) runPasses() {
	since := w.n.Machine.Now() - protocol.QuorumWindow
	for work := w.n.beginStint(); work.goesOn(); {
		switch p, r := w.passes.next(&w.n.resting); {
		case r == nil:
			return
		case !w.n.hasReplica(r):
			// It has been removed since the pass began.
		case !p.wasPresumedDead:
			w.reviewQuiescence(r)
		case w.mayHaveBeenLeftBy(r, p.peer, since):
			w.scheduleWake(r)
		}
	}
}

// reviewQuiescence decides whether a replica may stay quiesced, after one of its range's nodes has
// died or returned. It must wake to elect a new leader, or to bring a follower up to date. A leader
// without a live majority must be confirmed before it serves again.
func (w *waker) reviewQuiescence(r *replica) {
	n := w.n
	leader := r.Peer(r.Leader)
	keepsMajority := r.leads() && r.Majority(n.peers.alive)
	switch {
	case keepsMajority && r.mayStayQuiesced && !n.peers.canCatchUp(r):
		// Nothing has changed for it.
	case keepsMajority:
		w.scheduleTurn(r)
	case !r.mayStayQuiesced || leader == nil || !n.peers.alive(leader) || r.leads():
		w.scheduleWake(r)
	}
	if r.leads() {
		n.reports.NotePeerChanged(r)
	}
}

// mayHaveBeenLeftBy says whether a range may have gone on without r, while a peer took this node
// for dead. If it was that peer which was cut off, its word must not stop ranges that are healthy.
// So a leader needs no check while a majority without the peer follows it. Nor does the follower of
// a third node, which would tell of any change itself, or else deny that it leads.
func (w *waker) mayHaveBeenLeftBy(r *replica, peer uint64, since time.Duration) bool {
	if !r.leads() {
		return r.leaderNode() == peer || r.leaderNode() == 0
	}
	return !r.Majority(func(p *metapb.Peer) bool {
		return p == r.self || (p.StoreId != peer && w.n.peers.follows(r, p, since))
	})
}

// noteNotLeading wakes the quiesced followers whose leader's node denies leading them. The list may
// be late, so it counts only for a replica that still names that leader in that term.
func (w *waker) noteNotLeading(from uint64, list []byte) {
	for id, term := range followlist.Pairs(list) {
		r := w.n.replicas[id]
		if r != nil && r.mayStayQuiesced && r.leaderNode() == from && r.Term == term {
			w.scheduleWake(r)
		}
	}
}

// wakeFollowersOf wakes the quiesced followers of a node that is heard, but does not hear. It
// counts as alive, and does not deny that it leads, so nothing else would start an election.
func (w *waker) wakeFollowersOf(leader uint64) {
	for _, r := range w.n.resting.sharedWith(leader) {
		if r.mayStayQuiesced && r.leaderNode() == leader {
			w.scheduleWake(r)
		}
	}
}

// offerToLists lets some of the replicas that wait begin an exchange of lists. Each exchange costs
// its nodes and the coordinator more in later iterations, so their number follows the window, from
// 64 to 128 in a tick. At 256, payments on busy cores took twice as long
// (journal/elections-in-lists.md).
func (w *waker) offerToLists() {
	n := w.n
	if n.notaries.MustAbstain() {
		return
	}
	room := max(w.window/4, firstWakeWindow)
	listed := 0
	for work := n.beginStint(); listed < room && work.goesOn(); {
		r := w.nextOffer()
		if r == nil {
			break
		}
		r.isOnOffer = r.group == nil && !r.mayStayQuiesced && w.toWake[r] && n.hasReplica(r)
		if !r.isOnOffer {
			continue
		}
		w.offered = append(w.offered, offeredReplica{r, n.now + listAgainTicks})
		if n.elector.begin(r) || n.unchanged.ask(r) {
			listed++
		}
	}
	n.unchanged.send()
}

// nextOffer returns nil if none is due.
func (w *waker) nextOffer() (r *replica) {
	switch {
	case len(w.unoffered) > 0:
		r = w.unoffered[0]
		w.unoffered = w.unoffered[1:]
	case len(w.offered) == 0:
		// The arrays would keep removed replicas in memory.
		w.unoffered = nil
		w.offered = nil
	case w.n.now >= w.offered[0].againAt:
		r = w.offered[0].replica
		w.offered = w.offered[1:]
	}
	return r
}
