package rangemap

import (
	"iter"
	"slices"
	"time"

	"github.com/ledgerline/meridian/nodekit/model"
)

// A new leader may command only the ranges that are fresh (P5). Having every range report again
// takes seconds, and nearly every report would repeat what the map already holds. So this is
// anti-entropy by hashes, like a Merkle tree of one level.
//
// A storage node that has stored the new fence divides the ranges that it leads into buckets, and
// sends one Digest with the sum of each bucket's fingerprints. The map keeps the same sums for the
// ranges that it believes each node to lead. Where a sum agrees, the node has in effect repeated
// every report in that bucket, and those ranges are confirmed, and so fresh. The ranges of the
// other buckets are compared one by one (itemize.go).
//
// It does not matter how the map came by a range, because an old or wrong one only makes its
// bucket's sum differ. A fingerprint leaves out two things that change all the time. The load
// counts as unknown until the range reports. For how long a replica has been down is replaced by a
// lower bound from the digest.
//
// A confirmation marks the bucket and not each of its ranges, so that its cost does not grow with
// their number. A range is fresh by confirmation if its bucket was confirmed in this term, and the
// range has not changed since. journal/takeover.md has the designs that were weighed.

// bucketID locates a bucket: the index of its node in Map.buckets, times Buckets, plus its number.
type bucketID uint32

// bucket has the ranges that one node leads and whose IDs hash to one value.
type bucket struct {
	sum   uint64
	slots []slotID
	// confirmedAt is the map's stamp at the bucket's last confirmation, and confirmedIn its term.
	// Lookups read these while the planner runs, so Map.bucket must not clear them.
	confirmedAt Stamp
	confirmedIn uint32
	// localTerm is the term to which fresh refers.
	localTerm uint32
	// fresh counts its fresh ranges, and toReview those for which needsReview is true.
	fresh, toReview int32
}

// bucket returns a bucket, after clearing what an earlier term has left in it. That is done lazily
// so that BeginTerm need not visit every bucket.
func (m *Map) bucket(id bucketID) *bucket {
	b := &m.buckets[id/Buckets][id%Buckets]
	if b.localTerm != m.localTerm {
		b.localTerm = m.localTerm
		b.fresh = 0
	}
	return b
}

// firstBucket returns the first of a node's buckets, and makes them if the node has never led a
// range. Ranges without a leader have the buckets from 0 on.
func (m *Map) firstBucket(leader NodeID) bucketID {
	if leader == 0 {
		return 0
	}
	n := m.nodeEntry(leader)
	if n.firstBucket == 0 {
		n.firstBucket = bucketID(len(m.buckets) * Buckets)
		m.buckets = append(m.buckets, new([Buckets]bucket))
	}
	return n.firstBucket
}

// isFresh says whether a range has been reported or confirmed in this term. It avoids Map.bucket,
// which writes, so that Range and Scan stay read-only.
func (m *Map) isFresh(s *slot) bool {
	if s.freshIn == m.localTerm {
		return true
	}
	b := &m.buckets[s.bucket/Buckets][s.bucket%Buckets]
	return b.confirmedIn == m.localTerm && s.stamp != 0 && s.stamp <= b.confirmedAt
}

// needsReview says whether a range should be passed to the planner when a digest confirms it. That
// is so if the planner has asked for it, or if it has a replica that is not a healthy voter.
func (m *Map) needsReview(s *slot) bool {
	return s.watched || slices.ContainsFunc(m.replicas.get(s.replicas()), isUnsound)
}

func isUnsound(r Replica) bool { return r.Condition() != 0 }

// bucketEntry is all that a bucket takes from a range.
type bucketEntry struct {
	fingerprint uint64
	leader      NodeID
	needsReview bool
}

func bucketEntryOf(r *Range, isWatched bool) bucketEntry {
	needsReview := isWatched || slices.ContainsFunc(r.Replicas, isUnsound)
	return bucketEntry{r.Fingerprint(), r.Leader, needsReview}
}

// enterBucket adds a slot to its leader's bucket. The slot must be filled in, and be in no bucket.
func (m *Map) enterBucket(at slotID) {
	r := m.rangeAt(at)
	m.enterBucketAs(at, bucketEntryOf(&r, m.slot(at).watched))
}

func (m *Map) enterBucketAs(at slotID, entry bucketEntry) {
	s := m.slot(at)
	s.bucket = m.firstBucket(entry.leader) + bucketID(model.BucketOf(s.id))
	b := m.bucket(s.bucket)
	s.bucketIndex = uint32(len(b.slots))
	b.slots = append(b.slots, at)
	b.sum += entry.fingerprint
	if entry.needsReview {
		b.toReview++
	}
}

// leaveBucket must be called before the slot's fields change, since it subtracts their fingerprint.
func (m *Map) leaveBucket(at slotID) {
	s := m.slot(at)
	b := m.bucket(s.bucket)
	if b.slots[s.bucketIndex] != at {
		panic("rangemap: a range is not where its bucket lists it")
	}
	last := b.slots[len(b.slots)-1]
	b.slots[s.bucketIndex] = last
	b.slots = b.slots[:len(b.slots)-1]
	m.slot(last).bucketIndex = s.bucketIndex
	r := m.rangeAt(at)
	b.sum -= r.Fingerprint()
	if m.needsReview(s) {
		b.toReview--
	}
	s.watched = false
}

// ConfirmDigest takes a digest that a node made after it had stored this term's fence. The ranges
// of every bucket whose sum agrees become fresh. It returns the other buckets, which the node must
// itemize or report.
func (m *Map) ConfirmDigest(
	id NodeID, d *Digest, now time.Duration,
) (differing BucketSet, _ error) {
	n := m.Node(id)
	if n == nil {
		return differing, unknownNode(id)
	}
	n.Confirmed = true
	n.Learners = d.Learners
	// A range on an unknown node must not become fresh. A report of it would be refused, but a sum
	// cannot show it. So while there is any such range, no bucket is confirmed.
	trusted := !m.namesUnknownNodes()
	first := m.firstBucket(id)
	for i, sum := range d.Sums {
		b := m.bucket(first + bucketID(i))
		if b.sum != sum || !trusted {
			differing.Add(i)
		} else if int(b.fresh) < len(b.slots) {
			m.confirmBucket(b, d)
			m.confirmedAt = now
			m.anyConfirmed = true
		}
	}
	return differing, nil
}

// confirmBucket makes a bucket's ranges fresh. It visits them only if some need review.
func (m *Map) confirmBucket(b *bucket, d *Digest) {
	for i := 0; b.toReview > 0 && i < len(b.slots); i++ {
		if s := m.slot(b.slots[i]); !m.isFresh(s) {
			m.passToPlanner(b, s, d.DownSeconds)
		}
	}
	m.freshLen += len(b.slots) - int(b.fresh)
	b.fresh = int32(len(b.slots))
	b.confirmedAt = m.Stamp()
	b.confirmedIn = m.localTerm
}

// passToPlanner queues a range that is being confirmed, if it needs review.
func (m *Map) passToPlanner(b *bucket, s *slot, downSeconds map[NodeID]uint32) {
	if !m.needsReview(s) {
		return
	}
	replicas := m.replicas.get(s.replicas())
	for k, replica := range replicas {
		if replica.Down() {
			replicas[k].DownSeconds = max(downSeconds[replica.Node], 1)
		}
	}
	m.markChanged(s)
	s.watched = false
	if !m.needsReview(s) {
		b.toReview--
	}
}

// namesUnknownNodes says whether some range has a replica on a node of which the consensus log has
// no record, as can happen after a recovery.
func (m *Map) namesUnknownNodes() bool {
	if len(m.nodes) == len(m.recorded) {
		return false
	}
	for _, n := range m.nodes {
		if !n.recorded && n.Totals.Replicas > 0 {
			return true
		}
	}
	return false
}

// LastConfirmed is when a digest last made ranges fresh in this term, if one has.
func (m *Map) LastConfirmed() (at time.Duration, ok bool) { return m.confirmedAt, m.anyConfirmed }

// Watch asks for a stale range to be returned by TakeChanged once it is fresh. Without that, a
// confirmation passes on only the ranges that have a replica which is not a healthy voter.
func (m *Map) Watch(id RangeID) {
	at := m.slotOf(id)
	if at == 0 || m.isFresh(m.slot(at)) {
		return
	}
	s := m.slot(at)
	if !m.needsReview(s) {
		m.bucket(s.bucket).toReview++
	}
	s.watched = true
}

// FreshReplicas counts, for each node, its replicas of fresh ranges. It does so by visiting the
// stale ones. While there are too many of those, it returns a lower bound instead, which leaves out
// the ranges that are fresh only by a digest.
func (m *Map) FreshReplicas() map[NodeID]int {
	const maxCountedStale = 16 << 10
	counts := map[NodeID]int{}
	if m.Len()-m.FreshLen() > maxCountedStale {
		for id, n := range m.nodes {
			counts[id] = n.Totals.FreshReplicas
		}
		return counts
	}
	for id, n := range m.nodes {
		counts[id] = n.Totals.Replicas
	}
	for r := range m.Stale() {
		for _, replica := range r.Replicas {
			counts[replica.Node]--
		}
	}
	return counts
}

// Stale yields the ranges that are not fresh. It skips the buckets that have none, so it is cheap
// when they are few. The map must not change meanwhile.
func (m *Map) Stale() iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for id := range bucketID(len(m.buckets) * Buckets) {
			b := m.bucket(id)
			for i := 0; int(b.fresh) < len(b.slots) && i < len(b.slots); i++ {
				if !m.isFresh(m.slot(b.slots[i])) && !yield(m.shownAt(b.slots[i])) {
					return
				}
			}
		}
	}
}
