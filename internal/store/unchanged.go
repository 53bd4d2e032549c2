package store

import (
	"encoding/binary"
	"iter"
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// After a restart, or a silence of one of its nodes, a replica must find out whether its range has
// gone on without it. Waking does that with a new entry on every replica's disk, and after a power
// cut that is nearly all the work of a start, although nearly no range has changed.
//
// So the replicas that wait for their turn to be woken ask meanwhile, with one list for each peer,
// whether the others are where they are: under the same leader, with the same log, all of it
// applied. A follower stays quiesced if its leader says so, and a leader if all its live followers
// do and are a majority with it. Any other replica is woken in its turn.
//
// This changes nothing that Raft keeps. A leader has all that earlier leaders committed, and this
// one has applied it. The answers show, as a round of Raft would, that it still led after it was
// scheduled to wake. Reads and commands make their own quorum checks in any case.

const (
	// unchangedLevel is the format level from which nodes ask and answer in this way.
	unchangedLevel = 2
	maxLogEndBytes = 3 * binary.MaxVarintLen64
)

// logEnd is where a range's log ends, and the term in which it is led.
type logEnd struct{ id, term, last uint64 }

func (r *replica) logEnd() logEnd { return logEnd{r.id(), r.Term, r.Last} }

func (e logEnd) append(list []byte) []byte {
	return wire.AppendNumbers(list, &e.id, &e.term, &e.last)
}

// unchangedLists asks and answers for a node's replicas.
type unchangedLists struct {
	n *node
	// lists are this tick's questions, by the node that they are for, and id numbers them.
	lists map[uint64][]byte
	id    uint64
	// asked has the numbers that were sent in place of the ids.
	asked nonce.Ledger
}

func (u *unchangedLists) takesPart(r *replica) bool {
	return r.isSettled() && r.leaderNode() != 0 && !u.n.mustAbstain(r)
}

// ask adds a replica that waits to be woken to this tick's lists, and says whether it has.
func (u *unchangedLists) ask(r *replica) (hasAsked bool) {
	n := u.n
	if n.formatLevel() < unchangedLevel || !n.notaries.IsActive() || !u.takesPart(r) {
		return false
	}
	if r.unchanged == nil {
		r.unchanged = &quorumCheck{id: u.id + 1, agreed: []uint64{r.self.Id}}
	}
	for _, p := range r.Region.Peers {
		isNeeded := (r.leads() || p.Id == r.Leader) && n.peers.alive(p) && !r.unchanged.counts(p)
		if isNeeded {
			u.lists[p.StoreId] = r.logEnd().append(u.lists[p.StoreId])
			hasAsked = true
		}
	}
	return hasAsked
}

// send ends a tick's lists.
func (u *unchangedLists) send() {
	u.id++
	if len(u.lists) == 0 {
		return
	}
	number := u.asked.Draw(u.id, u.n.Machine.Now())
	for node, list := range u.lists {
		u.n.sendNow(node, wire.Message{Kind: wire.KindIsUnchanged, Index: number, Body: list})
	}
	clear(u.lists)
}

// alikeIn yields the settled replicas that are where a peer's list says, and are led from this node
// or from that one.
func (u *unchangedLists) alikeIn(from uint64, m wire.Message) iter.Seq[*replica] {
	n := u.n
	return func(yield func(*replica) bool) {
		for rest := m.Body; len(rest) > 0 && !n.needsStamps(m); {
			var theirs logEnd
			var err error
			rest, err = wire.ReadNumbers(rest, &theirs.id, &theirs.term, &theirs.last)
			r := n.replicas[theirs.id]
			if err != nil || r == nil || r.logEnd() != theirs || !u.takesPart(r) {
				continue
			}
			if r.PeerOn(from) != nil && (r.leads() || r.leaderNode() == from) && !yield(r) {
				return
			}
		}
	}
}

func (u *unchangedLists) answer(from uint64, m wire.Message) {
	n := u.n
	answer := wire.Message{Kind: wire.KindUnchanged, Index: m.Index}
	room := len(n.resting.sharedWith(from)) * maxLogEndBytes // A false list may repeat a range.
	for r := range u.alikeIn(from, m) {
		if len(answer.Body) < room {
			answer.Body = r.logEnd().append(answer.Body)
		}
	}
	if len(answer.Body) > 0 {
		n.notaries.SendAfterRound(from, answer) // It speaks of the present.
	}
}

func (u *unchangedLists) noteAnswer(from uint64, m wire.Message) {
	n := u.n
	listID := u.asked.SerialOf(m.Index)
	for r := range u.alikeIn(from, m) {
		check := r.unchanged
		if check == nil || listID < check.id {
			continue // It answers a question from before r was last scheduled.
		}
		n.elector.noteReached(r)
		check.agree(r, r.PeerOn(from).Id)
		hasAnswered := func(p *metapb.Peer) bool { return check.counts(p) || !n.peers.alive(p) }
		if !r.leads() || (r.All(hasAnswered) && r.Majority(check.counts)) {
			u.endCheck(r)
		}
	}
}

// endCheck leaves r as waking and quiescing again would have, but for the new entry.
func (u *unchangedLists) endCheck(r *replica) {
	n := u.n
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
	n.waking.stayQuiesced(r)
}
