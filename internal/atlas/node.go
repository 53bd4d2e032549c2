package atlas

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const maxNodeBytes = 1 << 60

// NodeID names a storage node. Zero names none.
type NodeID uint64

// State is what the operator wants of a node.
type State string

// A node serves until it is drained, and is removed, for good, once it holds nothing.
const (
	Serving  State = "serving"
	Draining State = "draining"
	Removed  State = "removed"
)

// NodeRecord is the part of a node that the consensus log holds.
type NodeRecord struct {
	ID     NodeID            `json:"id"`
	Addr   string            `json:"addr"`
	Labels map[string]string `json:"labels,omitempty"`
	State  State             `json:"state"`
	// Maintenance means that the node is expected to go away and come back with its data.
	Maintenance bool `json:"maintenance,omitempty"`
	// Lost means that the node's data is taken to be gone, so that its repair has nothing to wait for.
	Lost bool `json:"lost,omitempty"`
	// Displaced says that the node is Lost only because another disk took its address. Its own may just not
	// have been mounted, so it may return until it is removed.
	Displaced bool `json:"displaced,omitempty"`
}

// NodeStats is what a node says of itself in a heartbeat.
type NodeStats struct {
	CapacityBytes int64 `json:"capacity_bytes"`
	UsedBytes     int64 `json:"used_bytes"`
	// Replicas is the node's own count, which Totals.Replicas reaches once all its ranges are in the view.
	Replicas int `json:"reported_replicas"`
	// Latency is the recent p99 of foreground requests, or 0 if there were none.
	Latency time.Duration `json:"latency_ns"`
	// Slow is the node's own verdict that its disk or processor is not keeping up.
	Slow bool `json:"slow,omitempty"`
	// Watches says that its reports name a replica as down within seconds, so that one which does not is a sign of life.
	Watches bool `json:"watches,omitempty"`
	// CopyBytesPerS is how fast the node can copy, each way, or 0 if it did not say.
	CopyBytesPerS int64 `json:"copy_bytes_per_s"`
	CopiesIn      int   `json:"copies_in"`
	CopiesOut     int   `json:"copies_out"`
}

// Totals sums ranges, fresh or not.
type Totals struct {
	Replicas int `json:"replicas"`
	// FreshReplicas belong to ranges that have reported in this term.
	FreshReplicas int   `json:"fresh_replicas"`
	Leaders       int   `json:"leaders"`
	Bytes         int64 `json:"bytes"`
	// LeaderLoad is the load of the ranges that are led, and ReplicaLoad that of all that are held.
	LeaderLoad  Load `json:"leader_load"`
	ReplicaLoad Load `json:"replica_load"`
}

func (t *Totals) add(r *Range, leads bool, times int) {
	t.Replicas += times
	t.Bytes += int64(times) * r.Bytes
	t.ReplicaLoad.add(r.Load, int64(times))
	if r.Fresh {
		t.FreshReplicas += times
	}
	if leads {
		t.Leaders += times
		t.LeaderLoad.add(r.Load, int64(times))
	}
}

// Node is a storage node. The View owns it: others only read it.
type Node struct {
	NodeRecord
	Stats  NodeStats `json:"stats"`
	Totals Totals    `json:"totals"`
	// Fresh means that Stats came in this term, when the node already knew the term's fence.
	Fresh bool `json:"fresh"`
	// Heard is when the last heartbeat came. For a node not heard in this term it is the term's start, less
	// any silence that earlier leaders saw.
	Heard time.Duration `json:"-"`

	// recorded is false while only another member's routes have named the node, ahead of our log.
	recorded bool
	slots    []slotID
}

// PutNode adds a node, counting it as heard at now, or changes the record of one that is known.
func (v *View) PutNode(record NodeRecord, now time.Duration) {
	n := v.holder(record.ID)
	n.NodeRecord = record
	if n.recorded {
		return
	}
	n.recorded, n.Heard = true, now
	i, _ := slices.BinarySearchFunc(v.recorded, n.ID, func(n *Node, id NodeID) int { return cmp.Compare(n.ID, id) })
	v.recorded = slices.Insert(v.recorded, i, n)
}

// KeepNodes forgets the records of all but some nodes. After a recovery, the log may lack one that it once had.
func (v *View) KeepNodes(keep func(NodeID) bool) {
	v.recorded = slices.DeleteFunc(v.recorded, func(n *Node) bool {
		n.recorded = keep(n.ID)
		return !n.recorded
	})
}

// Hear takes a node's heartbeat. One that is not fresh shows only that the node is alive.
func (v *View) Hear(id NodeID, stats NodeStats, fresh bool, now time.Duration) error {
	n := v.Node(id)
	if n == nil {
		return unknownNode(id)
	}
	sizes := []int64{stats.CapacityBytes, stats.UsedBytes, stats.CopyBytesPerS, int64(stats.Latency)}
	if slices.Min(sizes) < 0 || slices.Max(sizes) > maxNodeBytes {
		return fmt.Errorf("%w: node %d has an absurd size", ErrMalformed, id)
	}
	n.Heard = now
	if fresh || !n.Fresh {
		n.Stats, n.Fresh = stats, fresh
	}
	return nil
}

// Backdate lengthens the silence of a node not heard in this term by what earlier leaders saw of it, so
// that a failover does not start the wait before repair again.
func (v *View) Backdate(id NodeID, silence time.Duration) {
	if n := v.Node(id); n != nil && !n.Fresh {
		n.Heard -= silence
	}
}

// Node returns a node, or nil if it is unknown.
func (v *View) Node(id NodeID) *Node {
	if n := v.nodes[id]; n != nil && n.recorded {
		return n
	}
	return nil
}

// Nodes returns every node, removed ones too, in order of ID. The slice is the view's own.
func (v *View) Nodes() []*Node { return v.recorded }

// RangeOn returns the i-th range with a replica on n, for 0 <= i < n.Totals.Replicas. The order is
// arbitrary, but the same for the same history of reports.
func (v *View) RangeOn(n *Node, i int) Range { return v.load(n.slots[i]) }

func (v *View) holder(id NodeID) *Node {
	n := v.nodes[id]
	if n == nil {
		n = &Node{NodeRecord: NodeRecord{ID: id}}
		v.nodes[id] = n
	}
	return n
}

func unknownNode(id NodeID) error {
	return fmt.Errorf("%w %d: it must register first", ErrUnknownNode, id)
}
