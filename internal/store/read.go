package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// A read is served once a majority has reported no later term, at some moment after the read arrived. That is
// Raft's read index, with no clock in it, but asked outside Raft so that a sleeping range need not wake.

const (
	askAgainTicks = 2
	// roundTicks is how long witnesses are waited for, before the client is sent to look for another leader.
	roundTicks = 2 * ticksPerSecond
)

// round is one question to all replicas of a range: what is your term?
type round struct {
	id      uint64
	beganAt tick
	// agreed is the replicas that have answered with no later term than the leader's.
	agreed []uint64
}

func (n *node) newRound(r *replica) round {
	return round{id: n.nextID(), beganAt: n.now, agreed: []uint64{r.self.Id}}
}

func (q *round) counts(p *metapb.Peer) bool { return slices.Contains(q.agreed, p.Id) }

// ask does not wait for the turn's batch: the question promises nothing.
func (n *node) ask(r *replica, q *round) {
	for _, p := range r.Region.Peers {
		if !q.counts(p) {
			m := r.message(kindWitness, p.Id)
			m.Index = q.id
			n.mesh.Send(p.StoreId, m.encode())
		}
	}
}

// readRound is the reads of one range that arrived in one turn.
type readRound struct {
	round
	reads []read
}

type read struct {
	version uint64
	// done has room for the one result.
	done chan<- view
}

// view is a range's data at one moment, or the reason why not. Whoever receives it closes the snapshot.
type view struct {
	snapshot *pebble.Snapshot
	data     mvcc.Range
	err      error
}

func (n *node) beginRead(r *replica, rd read) {
	if !r.serves() {
		n.wake(r)
	}
	q := n.unasked[r]
	if q == nil {
		q = &readRound{round: n.newRound(r)}
		n.unasked[r], n.reads[r] = q, append(n.reads[r], q)
	}
	q.reads = append(q.reads, rd)
}

func (n *node) askWitnesses() {
	for r, q := range n.unasked {
		n.ask(r, &q.round)
	}
	clear(n.unasked)
}

func (n *node) witnessed(r *replica, from *metapb.Peer, m message) {
	if m.Term > r.Term {
		// Raft answers a leader of an old term in just this way.
		news := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &m.From, To: &m.To, Term: &m.Term}
		n.stepRaft(r, from, news, 0)
		return
	}
	for _, q := range n.reads[r] {
		if q.id == m.Index {
			q.agreed = append(q.agreed, m.From)
		}
	}
	if g := r.group; g != nil && g.step != nil && g.step.id == m.Index {
		g.step.agreed, n.stirred[r] = append(g.step.agreed, m.From), true
	}
}

// serveReads runs after the turn's batch is committed, when the database matches the replicas.
func (n *node) serveReads() {
	for r := range n.reads {
		n.endRounds(r, func(q *readRound) bool { return r.serves() && r.Majority(q.counts) }, func(rd read) view {
			if err := n.checkVersion(r, rd.version); err != nil {
				return view{err: err}
			}
			return view{snapshot: n.disk.db.NewSnapshot(), data: r.data()}
		})
	}
}

func (n *node) tickReads() {
	for r, rounds := range n.reads {
		for _, q := range rounds {
			if (n.now-q.beganAt)%askAgainTicks == 0 {
				n.ask(r, &q.round)
			}
		}
		n.endRounds(r, func(q *readRound) bool { return n.now-q.beganAt > roundTicks }, func(read) view { return view{err: n.notLeader(r)} })
	}
}

func (n *node) refuseReads(r *replica) {
	delete(n.unasked, r)
	n.endRounds(r, func(*readRound) bool { return true }, func(read) view { return view{err: n.notLeader(r)} })
}

func (n *node) endRounds(r *replica, over func(*readRound) bool, result func(read) view) {
	n.reads[r] = slices.DeleteFunc(n.reads[r], func(q *readRound) bool {
		if !over(q) {
			return false
		}
		for _, rd := range q.reads {
			rd.done <- result(rd)
		}
		return true
	})
	if len(n.reads[r]) == 0 {
		delete(n.reads, r)
	}
}
