package rangemap

import "sort"

// StampSpan is the changes after one stamp, up to and including another.
type StampSpan struct{ After, Through Stamp }

// Len is the number of changes.
func (s StampSpan) Len() int { return int(s.Through - s.After) }

// routeLog lists the ranges in the order of their last change. It is a compacted log: any number of
// readers, however far behind, can each catch up at a cost that depends only on what they missed,
// and the map keeps nothing for each reader.
type routeLog struct {
	last Stamp
	// lastReshaped is the latest stamp at which a range got other keys, nodes or another epoch.
	lastReshaped Stamp
	// entries are in order of stamp. One is obsolete if its slot has a later stamp by now, or if
	// its tombstone is no longer needed. At most about half are obsolete.
	entries paged[routeEntry]
	// tombstones belong to the entries that have no slot.
	tombstones map[Stamp]*tombstone
	// live is how many entries were left after the last compaction.
	live int
	// forgotten counts the calls of Map.Forget.
	forgotten int
}

// routeEntry has its stamp in halves, so that it takes 12 bytes and is not padded to 16.
type routeEntry struct {
	stampLow, stampHigh uint32
	slot                slotID
}

func entryOf(stamp Stamp, at slotID) routeEntry {
	return routeEntry{uint32(stamp), uint32(stamp >> 32), at}
}

func (e routeEntry) stamp() Stamp { return Stamp(e.stampLow) | Stamp(e.stampHigh)<<32 }

func (m *Map) restamp(at slotID) {
	stamp := m.nextStamp()
	m.slot(at).stamp = stamp
	m.routes.entries.push(entryOf(stamp, at))
}

func (m *Map) nextStamp() Stamp {
	m.routes.last++
	return m.routes.last
}

// compact removes the obsolete entries if there are many. It reads the slots and the tiling, so it
// must not be called in the middle of a change.
func (m *Map) compact() {
	log := &m.routes
	if log.entries.len() > 2*max(m.Len(), log.live)+slotsPerPage {
		log.entries.deleteFunc(m.isObsolete)
		log.live = log.entries.len()
	}
}

// isObsolete says whether an entry can be dropped. If the entry is a tombstone, it also frees that.
func (m *Map) isObsolete(e routeEntry) bool {
	if e.slot != 0 {
		return m.slot(e.slot).stamp != e.stamp()
	}
	if t := m.routes.tombstones[e.stamp()]; t != nil && m.isNeeded(t) {
		return false
	}
	delete(m.routes.tombstones, e.stamp())
	return true
}

// Stamp returns the stamp of the latest change.
func (m *Map) Stamp() Stamp { return m.routes.last }

// EpochStamp is a stamp at which the map already had a route of its own in all but its leader and
// its term. Amid a flood of elections, that is much earlier than the route's Stamp.
func (m *Map) EpochStamp(route *Range) Stamp { return min(route.Stamp, m.routes.lastReshaped) }

// AppendRoutes encodes the ranges that changed after since, until buffer has about limitBytes. It
// returns the stamp to go on from.
//
// It leaves out the routes whose stamps are in the redundant spans, which must be in order.
// Tombstones in those spans are still sent. They describe what this map held before, which the
// reader may not have from anywhere else.
func (m *Map) AppendRoutes(
	buffer []byte, since Stamp, limitBytes int, redundant ...StampSpan,
) ([]byte, Stamp) {
	entries := &m.routes.entries
	first := sort.Search(entries.len(), func(i int) bool { return entries.at(i).stamp() > since })
	for i := first; i < entries.len(); i++ {
		e := *entries.at(i)
		if len(buffer) >= limitBytes {
			return buffer, e.stamp() - 1
		}
		for len(redundant) > 0 && redundant[0].Through < e.stamp() {
			redundant = redundant[1:]
		}
		isRedundant := len(redundant) > 0 && redundant[0].After < e.stamp()
		if (i-first)%PrefetchLen == 0 && !isRedundant {
			m.prefetchEntries(i)
		}
		if (isRedundant && e.slot != 0) || m.isObsolete(e) {
			continue
		}
		var r Range
		if e.slot != 0 {
			r = m.rangeAt(e.slot)
		} else {
			t := m.routes.tombstones[e.stamp()]
			r = Range{ID: t.id, Start: t.start, End: t.end, Epoch: t.epoch}
		}
		buffer = r.Append(buffer)
	}
	return buffer, m.routes.last
}
