package atlas

import (
	"bytes"
	"iter"
	"time"
)

const (
	slotsPerPage = 1 << 10
	// maxRanges is eight times the design's headroom. Beyond it, reports of new ranges are rejected.
	maxRanges = 16 << 20
)

// slotID locates a slot. Zero locates none.
type slotID uint32

// slot is a Range without pointers: two million of them cost the collector nothing.
type slot struct {
	id RangeID
	// start and end belong to the tiling, where this range's tile and the next begin.
	start, end span
	replicas   span
	epoch      Epoch
	term       uint64
	leader     NodeID
	bytes      int64
	load       Load
	// stamp is when the route last changed, and 0 in a free slot.
	stamp Stamp
	// freshIn and queuedIn equal View.era while the range is fresh, and while it waits in View.changed.
	freshIn, queuedIn uint32
}

// View is everything known of ranges and nodes. It is not safe for concurrent use.
type View struct {
	tiling   *tiling
	slotOf   map[RangeID]slotID
	pages    []*[slotsPerPage]slot
	lastSlot slotID
	free     []slotID
	replicas arena[Replica]
	totals   Totals
	evicted  evictions

	nodes    map[NodeID]*Node
	recorded []*Node

	// era counts calls of BeginTerm, from 1, so that one addition makes every range stale.
	era     uint32
	began   time.Duration
	changed []RangeID
	routes  routeLog
}

// NewView returns a view that knows nothing.
func NewView() *View {
	return &View{tiling: newTiling(), slotOf: map[RangeID]slotID{}, nodes: map[NodeID]*Node{}, era: 1}
}

// BeginTerm keeps all routes, but makes every range and node stale until it reports again.
func (v *View) BeginTerm(now time.Duration) {
	v.era++
	v.began, v.changed, v.totals.FreshReplicas = now, nil, 0
	for _, n := range v.nodes {
		n.Fresh, n.Heard, n.Totals.FreshReplicas = false, now, 0
	}
}

// Began is when this term began.
func (v *View) Began() time.Duration { return v.began }

// Len is the number of ranges.
func (v *View) Len() int { return len(v.slotOf) }

// FreshLen is the number of ranges that have reported in this term.
func (v *View) FreshLen() int { return v.totals.FreshReplicas }

// Gaps is the number of spans of keys for which no range is known.
func (v *View) Gaps() int { return v.tiling.gaps }

// Whole says whether every key is in a range that has reported in this term.
func (v *View) Whole() bool { return v.Gaps() == 0 && v.FreshLen() == v.Len() }

// Bytes is the size of all ranges, each counted once.
func (v *View) Bytes() int64 { return v.totals.Bytes }

// Range returns the range with this ID.
func (v *View) Range(id RangeID) (Range, bool) { return v.find(v.slotOf[id]) }

// At returns the range that holds key. At(r.End) is r's right neighbour, unless r.End is empty.
func (v *View) At(key []byte) (Range, bool) { return v.find(v.tiling.tile(v.tiling.seek(key)).slot) }

// Before returns the left neighbour of the range that holds key.
func (v *View) Before(key []byte) (Range, bool) {
	holder := v.tiling.seek(key)
	before, ok := v.tiling.previous(holder)
	if !ok || v.tiling.tile(holder).slot == 0 {
		return Range{}, false
	}
	return v.find(v.tiling.tile(before).slot)
}

// Scan yields the ranges that overlap [start, end), in order. The view must not change meanwhile.
func (v *View) Scan(start, end []byte) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		if len(end) > 0 && bytes.Compare(start, end) >= 0 {
			return
		}
		for p, ok := v.tiling.seek(start), true; ok; p, ok = v.tiling.nextBefore(p, end) {
			if at := v.tiling.tile(p).slot; at != 0 && !yield(v.load(at)) {
				return
			}
		}
	}
}

// TakeChanged returns up to limit ranges that have reported in this term, or have then gone stale or been
// evicted, since they were last taken; oldest first. A range waits there once, however often it reports.
func (v *View) TakeChanged(limit int) []RangeID {
	n := min(limit, len(v.changed))
	taken := v.changed[:n:n]
	if v.changed = v.changed[n:]; len(v.changed) == 0 {
		v.changed = nil
	}
	for _, id := range taken {
		if at := v.slotOf[id]; at != 0 {
			v.slot(at).queuedIn = 0
		}
	}
	return taken
}

// Backlog is the number of ranges that TakeChanged has yet to return.
func (v *View) Backlog() int { return len(v.changed) }

func (v *View) queue(s *slot) {
	if s.queuedIn != v.era {
		s.queuedIn = v.era
		v.changed = append(v.changed, s.id)
	}
}

func (v *View) slot(at slotID) *slot { return &v.pages[at/slotsPerPage][at%slotsPerPage] }

func (v *View) newSlot() slotID {
	if n := len(v.free); n > 0 {
		at := v.free[n-1]
		v.free = v.free[:n-1]
		return at
	}
	v.lastSlot++
	if int(v.lastSlot/slotsPerPage) == len(v.pages) {
		v.pages = append(v.pages, new([slotsPerPage]slot))
	}
	return v.lastSlot
}

func (v *View) find(at slotID) (Range, bool) {
	if at == 0 {
		return Range{}, false
	}
	return v.load(at), true
}

func (v *View) load(at slotID) Range {
	s := v.slot(at)
	return Range{
		ID: s.id, Start: v.tiling.keys.get(s.start), End: v.tiling.keys.get(s.end), Epoch: s.epoch,
		Term: s.term, Leader: s.leader, Replicas: v.replicas.get(s.replicas),
		Bytes: s.bytes, Load: s.load, Fresh: s.freshIn == v.era, Stamp: s.stamp,
	}
}
