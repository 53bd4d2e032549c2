package nodekit

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/nodekit/model"
)

type (
	// NodeID names a storage node. Zero names none.
	NodeID = model.NodeID
	// RangeID names a range. Zero names none.
	RangeID = model.RangeID
	// Epoch orders the descriptions of a range. A split or a merge raises Version, and a change of
	// its replicas raises ConfVer.
	Epoch = model.Epoch
	// Load is traffic, per second.
	Load = model.Load
)

// Engine is a storage engine, as the kit needs it. It must be safe for concurrent use.
//
// The methods without a context are called under the kit's lock. They must return promptly, and
// whatever they return must not be changed afterwards. They may call any method of the Node that
// has no context.
//
// A method with a context must return when that ends. SplitKey and Collector.OldLock get 10 s. If
// that was too little for a range, the next call gets twice as long.
type Engine interface {
	// CreateFirst makes the first range of a new cluster, which covers all keys and has one
	// replica, here. It returns once that is on the disk. After a crash it may be called again, and
	// must then keep the range that it has.
	CreateFirst(context.Context, Range) error

	// Led returns the ranges whose replica here believes that it leads. It is called twice a
	// second, and the kit reports those that have changed.
	Led() []Range
	// Range returns one that has a replica here, whether or not that leads.
	Range(RangeID) (_ Range, isHere bool)
	// Figures describes the node as a whole.
	Figures() Figures

	// Apply begins a step, and does not wait for it. An error is only logged.
	Apply(Step) error
	// SplitKey returns a position that halves a range's bytes, or with byLoad its recent requests.
	// See [Range.Start].
	SplitKey(_ context.Context, _ Range, byLoad bool) ([]byte, error)
	// CheckLeader returns nil once a majority of the range's voters has confirmed, since the call,
	// that this node leads it in r.Term. Raft's ReadIndex does that. The coordinator demands it
	// after a recovery, so it may be called for all ranges at once.
	CheckLeader(_ context.Context, r Range) error
}

// Corroborator is an Engine that can check other nodes' reports against its own replicas.
type Corroborator interface {
	// Overlapping returns the ranges with a replica here that have a key from start up to end. An
	// empty end is the end of all keys. It is called under the kit's lock.
	Overlapping(start, end []byte) []Range
}

// Collector is an Engine that keeps versions of keys, and removes the old ones.
type Collector interface {
	// OldLock returns a lock in a range that is led here, of a transaction that began below a
	// timestamp. It returns nil only if a linearizable read of the range, at r.Epoch.Version, has
	// found none. With resolve it first commits or rolls back such locks, as far as it can.
	OldLock(_ context.Context, r Range, below uint64, resolve bool) (*Lock, error)
	// Collect says that no range in the cluster has a lock below a safe point, and that no reader
	// needs an older snapshot. It is called whenever that point rises, and must return promptly.
	Collect(safePoint uint64)
}

// Lock is a transaction's lock on a key.
type Lock struct {
	Key     []byte
	StartTS uint64
}

// Range is a span of keys, as its replica on this node knows it.
type Range struct {
	ID RangeID
	// Start is inclusive and End exclusive. An empty End is the end of all keys.
	//
	// They are positions, which gateways and commands look up, and not the keys as users write
	// them. A key's position is its encoding by package client/keycodec.
	Start, End []byte
	Epoch      Epoch
	Replicas   []Replica
	// Leader is the node that leads it in Term, or 0. Each new leader has a higher term.
	Leader NodeID
	Term   uint64

	// The rest, and the health of the Replicas, matter only at the leader.

	// Serves says that the leader has applied all that earlier ones committed, and that a majority
	// has followed it within the last 3 s. A range reports, and takes steps, only while it serves.
	Serves bool
	// Bytes is the size of one replica.
	Bytes int64
	Load  Load
}

// Replica is one copy of a range.
type Replica struct {
	ID   uint64
	Node NodeID
	// Learner replicas have no vote.
	Learner bool
	// Pending replicas lack the data, or are far behind. A new learner is pending until it has been
	// sent its Copy.
	Pending bool
	// Down is for how long the leader has not heard from the replica, once that is a few seconds,
	// and otherwise 0. Even an idle range must notice.
	Down time.Duration
}

// Figures is what a node says of itself twice a second.
type Figures struct {
	CapacityBytes, UsedBytes uint64
	// Replicas counts those that the node has, and CopiesIn those that it is being sent.
	Replicas, CopiesIn int
	// Latency is the recent p99 of clients' requests, or 0 if there were none.
	Latency time.Duration
	// HighestTimestamp is the highest that the node has stored, and HighestID the highest of any
	// range, replica or node. A coordinator that was restored from a backup must be above them.
	HighestTimestamp, HighestID uint64
	// Collected is the highest safe point at which the node has removed old versions, or 0.
	Collected uint64
}

// Contains says whether a key's position lies in the range. See [Range.Start].
func (r Range) Contains(position []byte) bool {
	return model.Range{Start: r.Start, End: r.End}.Contains(position)
}

// index is the place of a replica among the range's, or -1.
func (r Range) index(replica Replica) int {
	return slices.IndexFunc(r.Replicas, func(each Replica) bool {
		return each.ID == replica.ID && each.Node == replica.Node
	})
}

func (r Replica) isHealthy() bool { return !r.Pending && r.Down <= 0 }

func (r Range) toModel() model.Range {
	m := model.Range{
		ID: r.ID, Start: r.Start, End: r.End, Epoch: r.Epoch, Term: r.Term, Leader: r.Leader,
		Bytes: r.Bytes, Load: r.Load, Replicas: make([]model.Replica, len(r.Replicas)),
	}
	for i, each := range r.Replicas {
		m.Replicas[i] = model.Replica{
			ID: each.ID, Node: each.Node, Learner: each.Learner, Pending: each.Pending,
			DownSeconds: uint32(math.Ceil(max(each.Down, 0).Seconds())),
		}
	}
	return m
}

// rangeOf takes only the bounds, the epoch and the replicas, which is all that a command has.
func rangeOf(m model.Range) Range {
	r := Range{ID: m.ID, Start: m.Start, End: m.End, Epoch: m.Epoch}
	for _, each := range m.Replicas {
		r.Replicas = append(r.Replicas,
			Replica{ID: each.ID, Node: each.Node, Learner: each.Learner})
	}
	return r
}
