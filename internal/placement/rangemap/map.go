package rangemap

import (
	"bytes"
	"iter"
	"time"
)

const (
	slotsPerPage = 1 << 10
	// maxRanges is four times the 4 million that Meridian is designed for. Beyond it, reports of
	// new ranges are rejected.
	maxRanges = 16 << 20
)

// Map has all that one member knows of ranges and storage nodes. It is not safe for concurrent use.
type Map struct {
	// The ranges are stored in the slots of pages. tiling finds a slot by key, and index by ID.
	tiling   *tiling
	index    *slotIndex
	pages    []*[slotsPerPage]slot
	lastSlot slotID
	free     []slotID
	replicas arena[Replica]
	totals   Totals
	// sizeClasses counts the ranges by the number of bits in their size.
	sizeClasses [65]int
	evicted     evictions
	// highestID is the highest below MaxLearnedID that any range or replica here has had.
	highestID uint64

	// nodes has every node that is recorded or that a range names. recorded has those of which the
	// consensus log has a record, in order of ID.
	nodes    map[NodeID]*Node
	recorded []*Node
	// storing is recorded without the keepers.
	storing []*Node
	// unheardLen is the length of all their lists of unheard peers together.
	unheardLen int

	// localTerm counts the calls of BeginTerm, from 1. Slots and buckets note the value at which
	// they became fresh, so one increment makes them all stale.
	localTerm uint32
	termStart time.Duration
	// changed is the queue that TakeChanged empties.
	changed paged[RangeID]
	routes  routeLog

	freshLen int
	// buckets has those of the ranges without a leader, and then those of each node that has led
	// one.
	buckets      []*[Buckets]bucket
	confirmedAt  time.Duration
	anyConfirmed bool
}

// New returns an empty map.
func New() *Map {
	return &Map{
		tiling: newTiling(), index: newSlotIndex(), nodes: map[NodeID]*Node{}, localTerm: 1,
		routes:  routeLog{tombstones: map[Stamp]*tombstone{}},
		buckets: []*[Buckets]bucket{{}},
	}
}

// BeginTerm keeps all routes, but makes every range and node stale until it reports again or is
// confirmed. Its cost depends on the number of nodes, and not on that of ranges.
func (m *Map) BeginTerm(now time.Duration) {
	m.localTerm++
	m.termStart = now
	m.changed = paged[RangeID]{}
	m.freshLen = 0
	m.anyConfirmed = false
	m.clearUnheard()
	m.totals.FreshReplicas = 0
	m.totals.ReplicaLoad = Load{}
	for _, n := range m.nodes {
		n.Fresh = false
		n.HeardAt = now
		n.Confirmed = false
		n.Learners = nil
		n.Totals.FreshReplicas = 0
		n.Totals.LeaderLoad = Load{}
		n.Totals.ReplicaLoad = Load{}
	}
}

// MaxLearnedID limits how far the IDs in a storage node's reports can raise the ID allocator.
// Without a limit, one false report could use up all IDs. It is above any ID that an honest cluster
// reaches, and leaves all but one in 2,048 of the IDs to be allocated. A recovery restarts IDs at a
// million for each second since 2026, which takes 140 years to get here.
const MaxLearnedID = 1 << 52

// HighestID is the highest ID below MaxLearnedID that any range or replica in the map has had.
func (m *Map) HighestID() uint64 { return m.highestID }

func (m *Map) noteID(id uint64) {
	if id < MaxLearnedID {
		m.highestID = max(m.highestID, id)
	}
}

// TermStart is when this term began.
func (m *Map) TermStart() time.Duration { return m.termStart }

// Len is the number of ranges.
func (m *Map) Len() int { return m.index.len }

// FreshLen is the number of ranges that have reported, or been confirmed, in this term.
func (m *Map) FreshLen() int { return m.freshLen }

// Gaps is the number of spans of keys for which no range is known.
func (m *Map) Gaps() int { return m.tiling.gaps }

// AllFresh says whether every key is in a range that has been reported or confirmed in this term.
func (m *Map) AllFresh() bool { return m.Gaps() == 0 && m.FreshLen() == m.Len() }

// Bytes is the size of all ranges, each counted once.
func (m *Map) Bytes() int64 { return m.totals.Bytes }

// Range returns the range with this ID.
func (m *Map) Range(id RangeID) (Range, bool) { return m.withUnheard(m.Stored(id)) }

// Stored is Range without what the leader's node has said of its peers. It never allocates.
func (m *Map) Stored(id RangeID) (Range, bool) { return m.find(m.slotOf(id)) }

// At returns the range that holds key. At(r.End) is r's right neighbour, unless r.End is empty.
func (m *Map) At(key []byte) (Range, bool) {
	return m.withUnheard(m.find(m.tiling.tile(m.tiling.seek(key)).slot()))
}

// Before returns the left neighbour of the range that holds key.
func (m *Map) Before(key []byte) (Range, bool) {
	holder := m.tiling.seek(key)
	before, ok := m.tiling.previous(holder)
	if !ok || m.tiling.tile(holder).slot() == 0 {
		return Range{}, false
	}
	return m.withUnheard(m.find(m.tiling.tile(before).slot()))
}

// Scan yields the ranges that overlap [start, end), in order. The map must not change meanwhile.
func (m *Map) Scan(start, end []byte) iter.Seq[Range] { return m.scan(start, end, m.shownAt) }

// ScanStored is to Scan as Stored is to Range. Only such ranges may be saved or passed on.
func (m *Map) ScanStored(start, end []byte) iter.Seq[Range] { return m.scan(start, end, m.rangeAt) }

func (m *Map) scan(start, end []byte, read func(slotID) Range) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		if len(end) > 0 && bytes.Compare(start, end) >= 0 {
			return
		}
		// A scan prefetches as many tiles as it has passed, so a short one pays little for that.
		var passed, prefetched int
		for p, ok := m.tiling.seek(start), true; ok; p, ok = m.tiling.nextBefore(p, end) {
			if passed >= max(prefetched, 2) {
				prefetched = passed + m.prefetchTiles(p, passed)
			}
			passed++
			if at := m.tiling.tile(p).slot(); at != 0 && !yield(read(at)) {
				return
			}
		}
	}
}

// A Batch holds copies of ranges without their keys, which can be read while the map changes.
type Batch struct {
	Ranges   []Range
	replicas []Replica
	// last is the slot after which the next batch begins.
	last slotID
}

// NextBatch refills a batch from the next size slots, and says whether there were any. Going by
// slot reads memory in sequence, and is several times as fast as Scan. A range whose bounds change
// between two calls may be missed, or come twice.
func (m *Map) NextBatch(b *Batch, size int) bool {
	b.Ranges = b.Ranges[:0]
	b.replicas = b.replicas[:0]
	first := b.last + 1
	b.last = min(b.last+slotID(size), m.lastSlot)
	for at := first; at <= b.last; at++ {
		if m.slot(at).id == 0 {
			continue
		}
		r := m.shownAt(at)
		b.replicas = append(b.replicas, r.Replicas...)
		r.Replicas = b.replicas[len(b.replicas)-len(r.Replicas):]
		r.Start = nil
		r.End = nil
		b.Ranges = append(b.Ranges, r)
	}
	return first <= b.last
}

// TakeChanged returns up to limit ranges that the planner should review, the oldest first, and
// takes them off the queue. A range is queued when it reports in this term, when it needs review at
// its confirmation, and when it stops being fresh or is evicted while fresh. It is in the queue
// once, however often that happens.
func (m *Map) TakeChanged(limit int) []RangeID {
	taken := make([]RangeID, min(limit, m.changed.len()))
	for i := range taken {
		taken[i] = m.changed.shift()
	}
	m.Prefetch(taken)
	for _, id := range taken {
		if at := m.slotOf(id); at != 0 {
			m.slot(at).queuedIn = 0
		}
	}
	return taken
}

// Backlog is the number of ranges that TakeChanged has yet to return.
func (m *Map) Backlog() int { return m.changed.len() }

func (m *Map) markChanged(s *slot) {
	if s.queuedIn != m.localTerm {
		s.queuedIn = m.localTerm
		m.changed.push(s.id)
	}
}

func (m *Map) slot(at slotID) *slot { return &m.pages[at/slotsPerPage][at%slotsPerPage] }

func (m *Map) newSlot() slotID {
	if n := len(m.free); n > 0 {
		at := m.free[n-1]
		m.free = m.free[:n-1]
		return at
	}
	m.lastSlot++
	if int(m.lastSlot/slotsPerPage) == len(m.pages) {
		m.pages = append(m.pages, new([slotsPerPage]slot))
	}
	return m.lastSlot
}

func (m *Map) find(at slotID) (Range, bool) {
	if at == 0 {
		return Range{}, false
	}
	return m.rangeAt(at), true
}

// rangeAt makes a Range of a slot that is in use.
func (m *Map) rangeAt(at slotID) Range {
	s := m.slot(at)
	var load Load
	if m.hasReported(s) {
		load = s.load.expand()
	}
	replicas := m.replicas.get(s.replicas())
	return Range{
		ID: s.id, Start: m.tiling.keys.get(s.start), End: m.tiling.keys.get(s.end), Epoch: s.epoch,
		Term: s.term, Leader: s.leaderAmong(replicas), Replicas: replicas,
		Bytes: s.bytes, Load: load, Fresh: m.isFresh(s), Stamp: s.routeStamp,
	}
}

// hasReported says whether a range has reported in this term.
func (m *Map) hasReported(s *slot) bool { return s.freshIn == m.localTerm && s.isFreshByReport }

// MaxRangeBytes is at least the size of the largest range, and less than twice that.
func (m *Map) MaxRangeBytes() int64 {
	for class := len(m.sizeClasses) - 1; class > 0; class-- {
		if m.sizeClasses[class] > 0 {
			return 1<<min(class, 62) - 1
		}
	}
	return 0
}
