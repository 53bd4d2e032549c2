package rangemap

import (
	"slices"
	"time"
)

// A node that leads 8,000 ranges has 31 in each bucket. If 5% of them have changed, 80% of the
// buckets differ. So a node lists the fingerprints of those buckets' ranges one by one, which is
// the second level of the Merkle tree, and then reports only the ranges that really differ.

// MaxItems bounds an Itemized, so that it takes under a millisecond to compare.
const MaxItems = 2048

// Itemized is some of the ranges that a node leads, each as a report made now would describe it.
type Itemized struct {
	Items []Item
	// DownSeconds is as in a Digest.
	DownSeconds map[NodeID]uint32
}

// An Item stands for a report that would tell the map nothing new.
type Item struct {
	Range       RangeID
	Fingerprint uint64
}

// Add enters a range.
func (z *Itemized) Add(r *Range) {
	z.Items = append(z.Items, Item{r.ID, r.fingerprint()})
	z.DownSeconds = withDownTimes(z.DownSeconds, r)
}

// ConfirmItems is ConfirmDigest for single ranges. It returns those that the node must report.
func (m *Map) ConfirmItems(
	node NodeID, z *Itemized, now time.Duration,
) (unconfirmed []RangeID, _ error) {
	if m.Node(node) == nil {
		return nil, unknownNode(node)
	}
	trusted := !m.namesUnknownNodes()
	var ids [PrefetchLen]RangeID
	for items := range slices.Chunk(z.Items, PrefetchLen) {
		for i, item := range items {
			ids[i] = item.Range
		}
		m.Prefetch(ids[:len(items)])
		for _, item := range items {
			at := m.slotOf[item.Range]
			// Anyone can compute a fingerprint, so a node may confirm only what it leads.
			r, _ := m.find(at)
			if !trusted || r.Leader != node || r.fingerprint() != item.Fingerprint {
				unconfirmed = append(unconfirmed, item.Range)
			} else if !r.Fresh {
				m.confirmSlot(m.slot(at), z.DownSeconds)
				m.confirmedAt = now
				m.anyConfirmed = true
			}
		}
	}
	return unconfirmed, nil
}

// confirmSlot makes a stale range fresh, until its fingerprint changes.
func (m *Map) confirmSlot(s *slot, downSeconds map[NodeID]uint32) {
	b := m.bucket(s.bucket)
	m.passToPlanner(b, s, downSeconds)
	s.confirmedIn = m.localTerm
	b.fresh++
	m.freshLen++
}
