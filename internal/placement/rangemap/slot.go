package rangemap

import "slices"

// slotID locates a slot. Zero locates none.
type slotID uint32

// slot is a Range without pointers, so that the garbage collector need not scan millions of them.
// It takes 112 bytes, and each further byte costs a member 4 MB at 4 million ranges.
type slot struct {
	id RangeID
	// start and end are keys in the tiling's arena, where this range's tile and the next one begin.
	start, end span
	epoch      Epoch
	term       uint64
	bytes      int64
	load       roundedLoad
	// stamp is when the range's fingerprint last changed, and routeStamp when its route did. Both
	// are 0 in a free slot.
	stamp, routeStamp Stamp
	// freshIn equals Map.localTerm once the range has reported in this term, or an Item has
	// confirmed its present fingerprint. queuedIn equals Map.localTerm while the range is in
	// Map.changed.
	freshIn, queuedIn uint32
	// bucket lists this slot at bucketIndex.
	bucket      bucketID
	bucketIndex uint32
	// The range has replicaCount replicas from replicasAt on, in the map's arena of replicas.
	replicasAt   uint32
	replicaCount uint8
	// leaderPlace is the place of the leader among those, counting from 1. It is 0 if none leads.
	leaderPlace uint8
	// isFreshByReport says that freshIn was set by a report. Only then is the load known.
	isFreshByReport bool
	// watched is set by Map.Watch.
	watched bool
}

func (s *slot) replicas() span { return span{s.replicasAt, uint32(s.replicaCount)} }

func (s *slot) setReplicas(to span) {
	s.replicasAt = to.at
	s.replicaCount = uint8(to.len)
}

// leaderAmong takes the slot's replicas, and returns the node that leads, or 0.
func (s *slot) leaderAmong(replicas []Replica) NodeID {
	if s.leaderPlace == 0 {
		return 0
	}
	return replicas[s.leaderPlace-1].Node
}

// leaderPlaceOf needs a range that has passed Range.Check, and so is led by one of its replicas.
func leaderPlaceOf(r *Range) uint8 {
	leads := func(replica Replica) bool { return replica.Node == r.Leader }
	return uint8(1 + slices.IndexFunc(r.Replicas, leads))
}

// roundedLoad is a Load in half the memory. It is exact up to 16 million a second, and has seven
// digits above that.
type roundedLoad struct{ readBytes, writeBytes, readKeys, writeKeys float32 }

func roundLoad(l Load) roundedLoad {
	return roundedLoad{
		float32(l.ReadBytes), float32(l.WriteBytes), float32(l.ReadKeys), float32(l.WriteKeys),
	}
}

func (l roundedLoad) expand() Load {
	return Load{
		ReadBytes: int64(l.readBytes), WriteBytes: int64(l.writeBytes),
		ReadKeys: int64(l.readKeys), WriteKeys: int64(l.writeKeys),
	}
}
