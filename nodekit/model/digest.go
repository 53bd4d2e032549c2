package model

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Buckets is the number of parts into which a Digest divides the ranges that one node leads. A
// digest then takes 2 kB. If a node leads 2,000 ranges, one that differs costs about 8 items.
const Buckets = 256

// Digest is a storage node's summary of all the ranges that it leads, by which a new leader of the
// coordinator checks its map.
type Digest struct {
	// Sums has, for each bucket, the sum of its ranges' fingerprints, modulo 2^64.
	Sums [Buckets]uint64
	// DownSeconds has, for each node with replicas that are down, the shortest of their down times.
	DownSeconds map[NodeID]uint32
	// Learners lists the learners of every range that the node leads, confirmed or not.
	Learners []Learner
}

// Learner locates a replica that has no vote, and so may be receiving a copy.
type Learner struct {
	Range RangeID
	Node  NodeID
}

// BucketSet is a set of buckets. Bucket b is bit b%64 of word b/64.
type BucketSet [Buckets / 64]uint64

// Has says whether a range's bucket is in the set.
func (s *BucketSet) Has(id RangeID) bool {
	bucket := BucketOf(id)
	return s[bucket/64]&(1<<(bucket%64)) != 0
}

// Add puts a bucket in the set.
func (s *BucketSet) Add(bucket int) { s[bucket/64] |= 1 << (bucket % 64) }

// BucketOf uses Fibonacci hashing, because range IDs tend to come in even strides.
func BucketOf(id RangeID) int { return int(uint64(id) * 0x9E3779B97F4A7C15 >> 56) }

// Add enters a range in the digest. It must be described exactly as a report made now would
// describe it.
func (d *Digest) Add(r *Range) {
	d.Sums[BucketOf(r.ID)] += r.Fingerprint()
	d.Withhold(r)
	d.DownSeconds = withDownTimes(d.DownSeconds, r)
}

// withDownTimes lowers each node's shortest down time to that of r's replica there.
func withDownTimes(shortest map[NodeID]uint32, r *Range) map[NodeID]uint32 {
	for _, replica := range r.Replicas {
		least, seen := shortest[replica.Node]
		if !replica.Down() || (seen && least <= replica.DownSeconds) {
			continue
		}
		if shortest == nil {
			shortest = map[NodeID]uint32{}
		}
		shortest[replica.Node] = replica.DownSeconds
	}
	return shortest
}

// Withhold is for a range that the node leads but cannot report now. Its learners are listed, since
// their copies use the budgets, but it is left out of the sums and so is not confirmed.
func (d *Digest) Withhold(r *Range) {
	for _, replica := range r.Replicas {
		if replica.Learner {
			d.Learners = append(d.Learners, Learner{r.ID, replica.Node})
		}
	}
}

// Fingerprint hashes all that a command can rest on, except the load and the length of down times.
func (r *Range) Fingerprint() uint64 {
	var buffer [256]byte
	b := buffer[:0]
	b = binary.AppendUvarint(b, uint64(r.ID))
	b = binary.AppendUvarint(b, r.Epoch.Version)
	b = binary.AppendUvarint(b, r.Epoch.ConfVer)
	b = binary.AppendUvarint(b, r.Term)
	b = binary.AppendUvarint(b, uint64(r.Leader))
	b = binary.AppendUvarint(b, RoundedSize(r.Bytes))
	b = append(binary.AppendUvarint(b, uint64(len(r.Start))), r.Start...)
	b = append(binary.AppendUvarint(b, uint64(len(r.End))), r.End...)
	for _, replica := range r.Replicas {
		b = binary.AppendUvarint(b, replica.ID)
		b = binary.AppendUvarint(b, uint64(replica.Node))
		b = append(b, replica.Condition())
	}
	return xxhash.Sum64(b)
}

// The bits of a replica's condition, which is 0 for a healthy voter.
const (
	isLearner = 1 << iota
	isPending
	isDown
)

// Condition is 0 for a healthy voter, and has a bit for each way in which a replica is not one.
func (r Replica) Condition() (condition byte) {
	if r.Learner {
		condition |= isLearner
	}
	if r.Pending {
		condition |= isPending
	}
	if r.Down() {
		condition |= isDown
	}
	return condition
}

// RoundedSize keeps the 6 highest bits of a size, and none below 64 KiB, so that a range which
// grows a little keeps its fingerprint. Two sizes that round alike differ by less than 3.2% or 64
// KiB. The planner reserves about twice that as headroom for a copy.
func RoundedSize(bytes int64) uint64 {
	dropped := max(bits.Len64(uint64(bytes))-6, 16)
	return uint64(bytes) >> dropped << dropped
}
