package rangemap

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
)

// Learning 4 million routes one by one takes a core 7 s even in the order of their keys, under the
// map's lock. Build makes the same map by bulk loading. The keys are divided into parts. Each part
// is merged, decoded and laid out in memory on any core, and the parts are joined in order, with
// one core for each of the map's three indexes.
//
// Build settles no conflict but that between two descriptions of one range with the same bounds. A
// route that overlaps another or repeats its ID is left over, as is a tombstone. The caller learns
// those as usual, which gives the same map, since the newer route wins in any order.

// partLen is about how many routes make a part. It is a variable so that tests can have many parts.
var partLen = 1 << 16

// A Part is the slots of some consecutive ranges, with arenas of their own.
type Part struct {
	pages    []*[slotsPerPage]slot
	keys     arena[byte]
	replicas arena[Replica]
	// entries has one for each slot, and nodes has each node that they name.
	entries  []bucketEntry
	nodes    []NodeID
	isNamed  map[NodeID]bool
	leftOver []byte
	// first is where the map has its first slot, and joined lists those that were not left over.
	first  slotID
	joined []slotID
}

func (p *Part) slot(i int) *slot { return &p.pages[i/slotsPerPage][i%slotsPerPage] }

// Build joins so many parts, in the order of their shares. It returns a map for Adopt, and the
// encoded routes that were left over. together must call its arguments, which it may do side by
// side, and wait for them.
func Build(
	parts iter.Seq[*Part], count int, together func(...func()),
) (built *Map, leftOver []byte) {
	built = New()
	built.pages = append(built.pages, new([slotsPerPage]slot)) // Slot 0 is never used.
	// The nodes and the buckets follow one part behind, since they take only what has been joined.
	last := new(Part)
	fillNodes := func() { built.fillNodes(last) }
	fillBuckets := func() { built.fillBuckets(last) }
	for p := range parts {
		if built.Len() == 0 {
			built.index.reserve(len(p.entries) * count)
		}
		built.takeOver(p)
		together(func() { built.join(p) }, fillNodes, fillBuckets)
		leftOver = append(leftOver, p.leftOver...)
		last = p
	}
	together(fillNodes, fillBuckets)
	return built, leftOver
}

// LayOut uses up one share from DivideRuns. Several calls may run at once.
func LayOut(runs []*SortedRun) *Part {
	p := &Part{isNamed: map[NodeID]bool{}}
	// held is the last route, which a later description of its range may still replace.
	var held Range
	var replicas [MaxReplicas]Replica
	hold := func(r *Range) {
		held = *r
		held.Replicas = replicas[:copy(replicas[:], r.Replicas)]
	}
	mergeRuns(runs, func(r *Range) {
		isSame := r.ID == held.ID && bytes.Equal(r.Start, held.Start) &&
			bytes.Equal(r.End, held.End)
		overlaps := !isSame && held.ID != 0 && held.EndsAfter(r.Start)
		switch {
		case r.Check() != nil, overlaps && !held.Epoch.Before(r.Epoch):
			p.leftOver = r.Append(p.leftOver)
		case overlaps:
			// It has been split, and would otherwise have all its descendants left over.
			p.leftOver = held.Append(p.leftOver)
			hold(r)
		case !isSame:
			p.add(&held)
			hold(r)
		case newerThan(r, &held), r.Term == held.Term && r.SameRoute(&held):
			r.Term = max(r.Term, held.Term) // These are the rules of LearnLatest.
			hold(r)
		}
	})
	p.add(&held)
	return p
}

func (p *Part) add(r *Range) {
	if r.ID == 0 {
		return
	}
	i := len(p.entries)
	if i%slotsPerPage == 0 {
		p.pages = append(p.pages, new([slotsPerPage]slot))
	}
	var start span
	if i > 0 && bytes.Equal(p.keys.get(p.slot(i-1).end), r.Start) {
		start = p.slot(i - 1).end
	} else {
		start = p.keys.put(r.Start)
	}
	*p.slot(i) = slot{
		id: r.ID, start: start, end: p.keys.put(r.End),
		epoch: r.Epoch, term: r.Term, leaderPlace: leaderPlaceOf(r), bytes: r.Bytes,
	}
	p.slot(i).setReplicas(p.replicas.put(r.Replicas))
	p.entries = append(p.entries, bucketEntryOf(r, false))
	for _, replica := range r.Replicas {
		if !p.isNamed[replica.Node] {
			p.isNamed[replica.Node] = true
			p.nodes = append(p.nodes, replica.Node)
		}
	}
}

func (p *Part) leaveAllOver() {
	for i := range p.entries {
		s := p.slot(i)
		r := Range{
			ID: s.id, Start: p.keys.get(s.start), End: p.keys.get(s.end), Epoch: s.epoch,
			Term: s.term, Replicas: p.replicas.get(s.replicas()), Bytes: s.bytes,
		}
		r.Leader = s.leaderAmong(r.Replicas)
		p.leftOver = r.Append(p.leftOver)
	}
}

// takeOver gives the map a part's memory, and all else that the three indexes share.
func (m *Map) takeOver(p *Part) {
	if len(m.tiling.keys.chunks)+len(p.keys.chunks) >= maxChunks {
		p.leaveAllOver()
		return
	}
	p.first = slotID(len(m.pages) * slotsPerPage)
	m.pages = append(m.pages, p.pages...)
	keysAt := m.tiling.keys.takeOver(&p.keys)
	replicasAt := m.replicas.takeOver(&p.replicas)
	p.joined = make([]slotID, 0, len(p.entries))
	for i := range p.entries {
		s := p.slot(i)
		s.start.at += keysAt
		s.end.at += keysAt
		s.replicasAt += replicasAt
		p.joined = append(p.joined, p.first+slotID(i))
	}
	for _, id := range p.nodes {
		m.firstBucket(id)
	}
}

// join enters a part's ranges by ID and by key. They must begin after those of the map.
func (m *Map) join(p *Part) {
	for some := range slices.Chunk(p.joined, PrefetchLen) {
		var ids [PrefetchLen]RangeID
		var guesses [PrefetchLen]slotID
		for i, at := range some {
			ids[i] = m.slot(at).id
		}
		m.index.guess(ids[:len(some)], guesses[:]) // It serves only as a prefetch.
		for _, at := range some {
			if !m.appendSlot(at) {
				r := m.rangeAt(at)
				p.leftOver = r.Append(p.leftOver)
				*m.slot(at) = slot{}
			}
		}
	}
	p.joined = slices.DeleteFunc(p.joined, func(at slotID) bool { return m.slot(at).id == 0 })
}

func (m *Map) fillNodes(p *Part) {
	for _, at := range p.joined {
		m.listOnNodes(at)
	}
}

func (m *Map) fillBuckets(p *Part) {
	for _, at := range p.joined {
		m.enterBucketAs(at, p.entries[at-p.first])
	}
}

// appendSlot enters a slot after all others, unless its ID or some of its keys are taken.
func (m *Map) appendSlot(at slotID) bool {
	s := m.slot(at)
	if m.slotOf(s.id) != 0 || m.Len() >= maxRanges || !m.tiling.appendRange(s, at) {
		return false
	}
	for m.lastSlot++; m.lastSlot < at; m.lastSlot++ {
		m.free = append(m.free, m.lastSlot)
	}
	m.index.add(s.id, at)
	m.restamp(at)
	s.routeStamp = s.stamp
	return true
}

// listOnNodes is addToNodes and addToTotals, for a stale range whose replicas are in the arena.
func (m *Map) listOnNodes(at slotID) {
	s := m.slot(at)
	r := Range{Replicas: m.replicas.get(s.replicas()), Bytes: s.bytes}
	r.Leader = s.leaderAmong(r.Replicas)
	m.noteID(uint64(s.id))
	m.totals.add(&r, +1)
	m.sizeClasses[bits.Len64(uint64(r.Bytes))]++
	for i, replica := range r.Replicas {
		m.noteID(replica.ID)
		n := m.nodeEntry(replica.Node)
		r.Replicas[i].NodeIndex = uint16(len(n.slots))
		n.slots = append(n.slots, at)
		n.Totals.addReplica(&r, replica, +1)
	}
}

// Adopt takes over the ranges of a map from Build, which must not be used again. It returns false,
// and changes nothing, if this map has ever had a route.
func (m *Map) Adopt(built *Map) bool {
	if m.Stamp() != 0 {
		return false
	}
	m.tiling = built.tiling
	m.index = built.index
	m.pages = built.pages
	m.lastSlot = built.lastSlot
	m.free = built.free
	m.replicas = built.replicas
	m.totals = built.totals
	m.sizeClasses = built.sizeClasses
	m.highestID = built.highestID
	m.routes.last = built.routes.last
	m.routes.lastReshaped = built.routes.last
	m.routes.entries = built.routes.entries
	m.buckets = built.buckets
	for _, n := range m.nodes {
		n.firstBucket = 0
	}
	for id, from := range built.nodes {
		n := m.nodeEntry(id)
		n.Totals = from.Totals
		n.slots = from.slots
		n.firstBucket = from.firstBucket
	}
	return true
}
