package store

import (
	"bytes"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/nodekit/model"
)

// replicaSet is a node's replicas, by ID and by key. Their key spans never overlap, because all of
// them keep their data in one Pebble database, with nothing but the key to say whose it is.
type replicaSet struct {
	// replicas is by range ID, and byStart has the same replicas in the order of their keys.
	// It leaves out slivers (hugebound.go). Those hold no key, and come to lie inside a neighbour,
	// which they would hide from a search.
	replicas map[uint64]*replica
	byStart  *btree.BTreeG[*replica]
	// merging is the replicas that are the target of a merge.
	merging map[*replica]bool
	// withHugeBound is the replicas that hugebound.go has yet to mend.
	withHugeBound map[*replica]bool
	// highestID is the highest ID of any kind that the node has seen. A coordinator that is
	// restored from a backup must allocate above it.
	highestID uint64
}

func newReplicaSet() replicaSet {
	return replicaSet{
		replicas: map[uint64]*replica{},
		byStart:  btree.NewBTreeGOptions(startsBefore, btree.Options{NoLocks: true}),
		merging:  map[*replica]bool{},

		withHugeBound: map[*replica]bool{},
	}
}

func (set *replicaSet) add(r *replica) {
	set.replicas[r.id()] = r
	if !r.IsSliver() {
		set.byStart.Set(r)
	}
	set.highestID = max(set.highestID, r.id())
	for _, p := range r.Region.Peers {
		set.highestID = max(set.highestID, p.Id, p.StoreId)
	}
	if r.HasHugeBound() {
		set.withHugeBound[r] = true
	}
	if r.Expecting() {
		set.merging[r] = true
	}
}

func (set *replicaSet) remove(r *replica) {
	delete(set.replicas, r.id())
	delete(set.merging, r)
	delete(set.withHugeBound, r)
	if !r.IsSliver() {
		set.byStart.Delete(r)
	}
}

func startsBefore(a, b *replica) bool {
	return bytes.Compare(a.Region.StartKey, b.Region.StartKey) < 0
}

// startingAt is a search key for byStart.
func startingAt(position []byte) *replica {
	return &replica{Descriptor: rangedesc.Descriptor{Region: &metapb.Region{StartKey: position}}}
}

// hasReplica says whether r is still this node's replica of its range, and has not been removed or
// replaced.
func (set *replicaSet) hasReplica(r *replica) bool { return set.replicas[r.id()] == r }

// inOrderOfKeys returns all replicas, with the slivers last, in a slice that is the caller's.
func (set *replicaSet) inOrderOfKeys() []*replica {
	all := set.byStart.Items()
	if len(all) == len(set.replicas) {
		return all
	}
	for _, r := range set.replicas {
		if r.IsSliver() {
			all = append(all, r)
		}
	}
	return all
}

// overlapping is the replicas that hold any position from start up to end, in order.
func (set *replicaSet) overlapping(start, end []byte) (found []*replica) {
	if r := set.replicaAt(start); r != nil {
		start = r.Region.StartKey
	}
	set.byStart.Ascend(startingAt(start), func(r *replica) bool {
		inside := model.BeforeEnd(r.Region.StartKey, end)
		if inside {
			found = append(found, r)
		}
		return inside
	})
	return found
}

func (set *replicaSet) replicaAt(position []byte) (found *replica) {
	set.byStart.Descend(startingAt(position), func(r *replica) bool {
		if r.Contains(position) {
			found = r
		}
		return false
	})
	return found
}

// vacant says whether a copy with this descriptor would replace nothing. Only then may its data be
// stored ahead of its replica.
func (set *replicaSet) vacant(s rangedesc.Descriptor) bool {
	return set.replicas[s.Region.Id] == nil &&
		len(set.overlapping(s.Region.StartKey, s.Region.EndKey)) == 0
}

func (set *replicaSet) anyRegion() *metapb.Region {
	if r, ok := set.byStart.Min(); ok {
		return r.Region
	}
	return nil
}
