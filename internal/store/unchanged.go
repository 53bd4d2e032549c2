package store

import (
	"encoding/binary"
	"iter"
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/wire"
)

// After a restart, or a silence of one of its nodes, a replica must find out whether its range has
// gone on without it. Waking does that with a new entry on every replica's disk, and after a power
// cut that is nearly all the work of a start, although nearly no range has changed.
//
// So the replicas that wait for their turn to be woken ask meanwhile, with one list for each peer,
// whether the others are where they are: under the same leader, with the same log, all of it
// applied. A follower stays quiesced if its leader says so, and a leader if all its live followers
// do and are a majority with it. Any other replica is woken in its turn, so none waits longer.
//
// This changes nothing that Raft keeps. A leader appends an entry as it is elected, so one that has
// applied its whole log has committed in its term, and has all that earlier leaders committed. The
// answers show, as a round of Raft would, that it still led after it was scheduled to wake. Reads
// and commands make their own quorum checks in any case.

const (
	// unchangedLevel is the format level from which nodes ask and answer in this way.
	unchangedLevel = 2
	// askUnchangedTicks is how often a replica asks again, since a peer may not have been ready.
	askUnchangedTicks = ticksPerSecond
	maxLogEndBytes    = 3 * binary.MaxVarintLen64
)

// unchangedCheck is a replica's question. Its id is that of the first list that carried it.
type unchangedCheck struct {
	quorumCheck
	askedAt tick
}

// logEnd is where a range's log ends, and the term in which it is led.
type logEnd struct{ id, term, last uint64 }

func (r *replica) logEnd() logEnd { return logEnd{r.id(), r.Term, r.Last} }

func (e logEnd) append(list []byte) []byte {
	return wire.AppendNumbers(list, &e.id, &e.term, &e.last)
}

// isSettled says that r has a leader, and has applied a whole log that leaves no change half done.
func (n *node) isSettled(r *replica) bool {
	isChanging := r.Outgoing() != nil || r.Expecting() || r.Frozen()
	return r.Applied == r.Last && r.leaderNode() != 0 && !isChanging && !n.mustAbstain(r)
}

// askIfUnchanged is for the replicas that wakeScheduled has left waiting.
func (n *node) askIfUnchanged() {
	takesPart := n.notaries.IsActive() && !n.notaries.MustAbstain()
	if n.formatLevel() < unchangedLevel || !takesPart || len(n.groups.toWake) == 0 {
		return
	}
	listID := n.nextID()
	lists := map[uint64][]byte{}
	for r := range n.groups.toWake {
		hasJustAsked := r.unchanged != nil && n.now-r.unchanged.askedAt < askUnchangedTicks
		if hasJustAsked || r.group != nil || r.mayStayQuiesced || !n.isSettled(r) {
			continue
		}
		if r.unchanged == nil {
			r.unchanged = &unchangedCheck{quorumCheck: quorumCheck{id: listID}}
			r.unchanged.agree(r, r.self.Id)
		}
		r.unchanged.askedAt = n.now
		for _, p := range r.Region.Peers {
			isNeeded := (r.leads() || p.Id == r.Leader) && n.alive(p) && !r.unchanged.counts(p)
			if isNeeded && len(lists[p.StoreId]) <= wire.MaxBodyBytes-maxLogEndBytes {
				lists[p.StoreId] = r.logEnd().append(lists[p.StoreId])
			}
		}
	}
	if len(lists) == 0 {
		return
	}
	number := n.groups.listsAsked.Draw(listID, n.Machine.Now())
	for node, list := range lists {
		n.sendNow(node, wire.Message{Kind: wire.KindIsUnchanged, Index: number, Body: list})
	}
}

// alikeIn yields the settled replicas that are where a peer's list says, and are led from this node
// or from that one.
func (n *node) alikeIn(from uint64, m wire.Message) iter.Seq[*replica] {
	return func(yield func(*replica) bool) {
		for rest := m.Body; len(rest) > 0 && !n.needsStamps(m); {
			var theirs logEnd
			var err error
			rest, err = wire.ReadNumbers(rest, &theirs.id, &theirs.term, &theirs.last)
			r := n.replicas[theirs.id]
			if err != nil || r == nil || r.logEnd() != theirs || !n.isSettled(r) {
				continue
			}
			if r.PeerOn(from) != nil && (r.leads() || r.leaderNode() == from) && !yield(r) {
				return
			}
		}
	}
}

func (n *node) answerIfUnchanged(from uint64, m wire.Message) {
	answer := wire.Message{Kind: wire.KindUnchanged, Index: m.Index}
	room := len(n.resting.sharedWith(from)) * maxLogEndBytes // A false list may repeat a range.
	for r := range n.alikeIn(from, m) {
		if len(answer.Body) < room {
			answer.Body = r.logEnd().append(answer.Body)
		}
	}
	if len(answer.Body) > 0 {
		n.notaries.SendAfterRound(from, answer) // It speaks of the present.
	}
}

func (n *node) noteUnchanged(from uint64, m wire.Message) {
	listID := n.groups.listsAsked.SerialOf(m.Index)
	for r := range n.alikeIn(from, m) {
		check := r.unchanged
		if check == nil || listID < check.id {
			continue // It answers a question from before r was last scheduled.
		}
		check.agree(r, r.PeerOn(from).Id)
		hasAnswered := func(p *metapb.Peer) bool { return check.counts(p) || !n.alive(p) }
		if !r.leads() || (r.All(hasAnswered) && r.Majority(check.counts)) {
			n.stayQuiesced(r)
		}
	}
}

// stayQuiesced leaves r as waking and quiescing again would have, but for the new entry.
func (n *node) stayQuiesced(r *replica) {
	if r.leads() {
		slog.Debug("the range is unchanged", "node", n.id, "range", r.id())
		r.servesFrom = r.Last
		wasBehind := r.behind
		r.behind = nil
		for _, p := range slices.DeleteFunc(slices.Clone(r.Region.Peers), r.unchanged.counts) {
			r.behind = append(r.behind, p.Id)
		}
		if !slices.Equal(r.behind, wasBehind) || !n.reports.ListsUnheard() {
			n.reports.AddInBulk(r)
		}
	}
	r.unchanged = nil
	r.mayStayQuiesced = true
	r.ledAt = n.now
	delete(n.groups.toWake, r)
	n.resting.stir(r)
}
