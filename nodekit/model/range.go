package model

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// MaxKeyBytes is the longest key at which a range may be split.
const MaxKeyBytes = 16 << 10

// A report beyond one of these bounds is rejected as absurd.
const (
	// MaxBoundBytes is above MaxKeyBytes, because earlier versions split ranges at longer keys, and
	// a range whose reports are rejected can never be repaired. The manifest of a copy has room for
	// two such bounds.
	MaxBoundBytes = 256 << 10
	MaxReplicas   = 16
	MaxRangeBytes = 16 << 40
	maxLoad       = 1 << 40
)

// ErrMalformed is in the chain of the error about a report that makes no sense.
var ErrMalformed = errors.New("malformed report")

// NodeID names a storage node. Zero names none.
type NodeID uint64

// RangeID names a range. Zero names none.
type RangeID uint64

// Epoch orders the descriptions of a range. A split or merge raises Version, and a change of its
// replicas raises ConfVer.
type Epoch struct {
	Version uint64 `json:"version"`
	ConfVer uint64 `json:"conf_ver"`
}

// Before orders epochs by version first.
func (e Epoch) Before(other Epoch) bool {
	return e.Version < other.Version || (e.Version == other.Version && e.ConfVer < other.ConfVer)
}

func (e Epoch) String() string { return fmt.Sprintf("(%d,%d)", e.Version, e.ConfVer) }

// Replica is one copy of a range, as the range's leader sees it.
type Replica struct {
	ID   uint64 `json:"id"`
	Node NodeID `json:"node"`
	// Learner replicas have no vote.
	Learner bool `json:"learner,omitempty"`
	// Pending replicas are still being copied, or are far behind.
	Pending bool `json:"pending,omitempty"`
	// NodeIndex is for the coordinator's range map alone. It is the low bits of the index of this
	// replica's range in its node's list. Here it fills what would otherwise be padding.
	NodeIndex uint16 `json:"-"`
	// DownSeconds is for how long the leader had not heard from the replica when it made the
	// report. It is 0 if the replica is up.
	DownSeconds uint32 `json:"down_seconds,omitempty"`
}

// Down says whether the range's leader had stopped hearing from the replica.
func (r Replica) Down() bool { return r.DownSeconds > 0 }

// Load is traffic, per second.
type Load struct {
	ReadBytes  int64 `json:"read_bytes"`
	WriteBytes int64 `json:"write_bytes"`
	ReadKeys   int64 `json:"read_keys"`
	WriteKeys  int64 `json:"write_keys"`
}

// Add adds a multiple of another load.
func (l *Load) Add(other Load, times int64) {
	l.ReadBytes += times * other.ReadBytes
	l.WriteBytes += times * other.WriteBytes
	l.ReadKeys += times * other.ReadKeys
	l.WriteKeys += times * other.WriteKeys
}

// Range describes one span of keys, as its leader reports it or as the coordinator's range map
// holds it. A node leaves Fresh and Stamp zero.
//
// The slices of a Range that a map returns are the map's own memory. They must not be written, and
// are valid only until the map next changes. Call Clone to keep them.
type Range struct {
	ID RangeID `json:"id"`
	// Start is inclusive and End exclusive. An empty End is the end of all keys.
	Start []byte `json:"start"`
	End   []byte `json:"end"`
	Epoch Epoch  `json:"epoch"`
	// Term is the range's own Raft term, or 0 if the report named none.
	Term uint64 `json:"term"`
	// Leader is the node of the leading replica, or 0 if none is known.
	Leader   NodeID    `json:"leader"`
	Replicas []Replica `json:"replicas"`
	// Bytes is the size of one replica.
	Bytes int64 `json:"bytes"`
	Load  Load  `json:"load"`
	// Fresh means that the range was reported or confirmed in this term, by a node that already
	// knew the term's fence. Only then may a command rest on it. A Map returns a Load only for a
	// range that was reported in this term, since a digest does not cover loads.
	Fresh bool `json:"fresh"`
	// Stamp is when the route last changed, in the Map that returned the range. A report has none.
	Stamp Stamp `json:"-"`
}

// Clone returns a range that shares no memory with r.
func (r Range) Clone() Range {
	r.Start = slices.Clone(r.Start)
	r.End = slices.Clone(r.End)
	r.Replicas = slices.Clone(r.Replicas)
	return r
}

// On returns the range's replica on a node.
func (r Range) On(node NodeID) (Replica, bool) {
	for _, replica := range r.Replicas {
		if replica.Node == node {
			return replica, true
		}
	}
	return Replica{}, false
}

// Contains says whether key lies in the range.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && BeforeEnd(key, r.End)
}

// EndsAfter says whether key comes before the range's end.
func (r Range) EndsAfter(key []byte) bool { return BeforeEnd(key, r.End) }

// BeforeEnd says whether key comes before an end, which is the end of all keys if it is empty.
func BeforeEnd(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// Check finds the mistakes in a report that do not depend on what any Map holds.
func (r *Range) Check() error {
	if flaw := r.flaw(); flaw != "" {
		return fmt.Errorf("%w: range %d %s", ErrMalformed, r.ID, flaw)
	}
	return nil
}

func (r *Range) flaw() string {
	l := r.Load
	switch {
	case r.ID == 0:
		return "has no ID"
	case len(r.Start) > MaxBoundBytes || len(r.End) > MaxBoundBytes:
		return fmt.Sprintf("has a bound longer than %d bytes", MaxBoundBytes)
	case !BeforeEnd(r.Start, r.End):
		return fmt.Sprintf("has inverted bounds: %.40q is not before %.40q", r.Start, r.End)
	case r.Bytes < 0 || r.Bytes > MaxRangeBytes:
		return "has an absurd size, above 16 TiB"
	case min(l.ReadBytes, l.WriteBytes, l.ReadKeys, l.WriteKeys) < 0,
		max(l.ReadBytes, l.WriteBytes, l.ReadKeys, l.WriteKeys) > maxLoad:
		return "has an absurd load"
	case len(r.Replicas) == 0 || len(r.Replicas) > MaxReplicas:
		return fmt.Sprintf("has %d replicas, not 1 to %d", len(r.Replicas), MaxReplicas)
	}
	for i, replica := range r.Replicas {
		if replica.Node == 0 {
			return "has a replica on no node"
		}
		for _, earlier := range r.Replicas[:i] {
			if earlier.Node == replica.Node {
				return fmt.Sprintf("has two replicas on node %d", replica.Node)
			}
		}
	}
	if _, ok := r.On(r.Leader); r.Leader != 0 && !ok {
		return fmt.Sprintf("is led from node %d, where it has no replica", r.Leader)
	}
	return ""
}

// SameRoute says whether two descriptions agree in everything but size, load, health and freshness.
// If r names no Raft term, the terms are taken to agree.
func (r *Range) SameRoute(other *Range) bool {
	sameReplica := func(a Replica) bool {
		b, ok := other.On(a.Node)
		return ok && a.ID == b.ID && a.Learner == b.Learner
	}
	return r.ID == other.ID && r.Epoch == other.Epoch && r.Leader == other.Leader &&
		(r.Term == other.Term || r.Term == 0) &&
		bytes.Equal(r.Start, other.Start) && bytes.Equal(r.End, other.End) &&
		len(r.Replicas) == len(other.Replicas) &&
		!slices.ContainsFunc(r.Replicas, func(a Replica) bool { return !sameReplica(a) })
}

// Overlaps says whether two ranges have a key in common.
func (r *Range) Overlaps(other *Range) bool {
	return r.EndsAfter(other.Start) && other.EndsAfter(r.Start)
}

// Stamp is a sequence number for the changes in one Map: of a range's bounds, replicas or leader,
// or of its health or rounded size. It means nothing in another Map.
type Stamp uint64
