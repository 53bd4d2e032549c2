package rangemap

import (
	"bytes"
	"math"
	"slices"

	"github.com/ledgerline/meridian/nodekit/model"
)

// A range that has been evicted still proves two things: its keys have reached its version, and its
// ID has reached its epoch. Another member's map that never held the range may hold something older
// for those keys. If only live routes were sent to it, none of them might displace that, and it
// would give the older route out. So the route log carries a tombstone for each evicted range, for
// as long as no live route proves the same.

// tombstone is what is left of an evicted range. It is encoded as a range without replicas.
type tombstone struct {
	id         RangeID
	epoch      Epoch
	start, end []byte
}

func (m *Map) logTombstone(r *Range) {
	t := &tombstone{r.ID, r.Epoch, slices.Clone(r.Start), slices.Clone(r.End)}
	stamp := m.nextStamp()
	m.routes.entries.push(entryOf(stamp, 0))
	m.routes.tombstones[stamp] = t
}

// isNeeded says whether a tombstone proves something that none of the map's live routes does.
func (m *Map) isNeeded(t *tombstone) bool {
	if m.slotOf(t.id) == 0 && m.evicted.epochOf(t.id) == t.epoch {
		return true
	}
	if m.Gaps() == 0 {
		return false
	}
	for p, ok := m.tiling.seek(t.start), true; ok; p, ok = m.tiling.nextBefore(p, t.end) {
		if tile := m.tiling.tile(p); tile.slot() == 0 && tile.floor() == t.epoch.Version {
			return true
		}
	}
	return false
}

// learnTombstone evicts every route that is older than r, and keeps such routes out from now on.
func (m *Map) learnTombstone(r *Range) {
	if r.ID == 0 || !model.BeforeEnd(r.Start, r.End) {
		return
	}
	if stored, ok := m.Stored(r.ID); ok && stored.Epoch.Before(r.Epoch) {
		m.evict(m.tiling.seek(stored.Start))
	}
	changed := m.raiseFloors(r.Start, r.End, r.Epoch.Version)
	if m.slotOf(r.ID) == 0 && m.evicted.epochOf(r.ID).Before(r.Epoch) {
		m.evicted.add(r.ID, r.Epoch)
		changed = true
	}
	if changed {
		m.logTombstone(r)
	}
}

// raiseFloors turns every part of [start, end) that is below version into a gap with that floor. It
// reports whether any floor rose.
func (m *Map) raiseFloors(start, end []byte, version uint64) (changed bool) {
	t := m.tiling
	for p, ok := t.seek(start), true; ok; p, ok = t.nextBefore(p, end) {
		if l := t.leaves[p.leaf].leaf; p.index == 0 && m.hasReached(l, version) {
			p.index = l.len - 1
			continue
		}
		if at := t.tile(p).slot(); at != 0 && m.slot(at).epoch.Version < version {
			m.evict(p)
		}
		floor := t.tile(p).floor()
		if t.tile(p).slot() != 0 || floor >= version {
			continue
		}
		if bytes.Compare(t.key(p), start) < 0 {
			p = t.insertGap(p, start, floor)
		}
		next, hasNext := t.next(p)
		if len(end) > 0 && (!hasNext || bytes.Compare(end, t.key(next)) < 0) {
			p, _ = t.previous(t.insertGap(p, end, floor))
		}
		t.tile(p).setGap(version)
		changed = true
	}
	return changed
}

// hasReached says that none of a leaf's keys is below a version. A table that grows at one end
// leaves an old route for each split, which covers all later ranges. Visiting those for each would
// take quadratic time.
func (m *Map) hasReached(l *leaf, version uint64) bool {
	if l.reached < version {
		l.reached = math.MaxUint64
		for _, t := range l.tiles() {
			if t.slot() == 0 {
				l.reached = min(l.reached, t.floor())
			} else {
				l.reached = min(l.reached, m.slot(t.slot()).epoch.Version)
			}
		}
	}
	return l.reached >= version
}

// Forget drops the routes that overlap [start, end), so that any report of those keys is accepted.
// It also drops all floors and all memory of evicted ranges, because a false report may have left
// its epoch anywhere among them. This is the only way in which a map goes back.
func (m *Map) Forget(start, end []byte) {
	for p, ok := m.tiling.seek(start), true; ok; p, ok = m.tiling.nextBefore(p, end) {
		m.vacate(p)
	}
	for _, leaf := range m.tiling.leaves {
		leaf.reached = 0
		for i, t := range leaf.tiles() {
			if t.slot() == 0 {
				leaf.room[i].setGap(0)
			}
		}
	}
	m.evicted = evictions{}
	clear(m.routes.tombstones)
	m.routes.forgotten++
}

// Widen extends [start, end) over the whole of the routes that Forget would drop.
func (m *Map) Widen(start, end []byte) (wideStart, wideEnd []byte) {
	if first, ok := m.At(start); ok {
		start = slices.Clone(first.Start)
	}
	if last, ok := m.At(end); ok && bytes.Compare(last.Start, end) < 0 {
		end = slices.Clone(last.End)
	}
	return start, end
}

// Forgotten counts the calls of Forget, which the list of changes does not show.
func (m *Map) Forgotten() int { return m.routes.forgotten }
