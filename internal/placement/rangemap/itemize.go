package rangemap

import (
	"slices"
	"time"
)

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
			at := m.slotOf(item.Range)
			// Anyone can compute a fingerprint, so a node may confirm only what it leads.
			r, _ := m.find(at)
			if !trusted || r.Leader != node || r.Fingerprint() != item.Fingerprint {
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
	s.freshIn = m.localTerm
	s.isFreshByReport = false
	b.fresh++
	m.freshLen++
}
