package rangemap

import (
	"slices"

	"github.com/ledgerline/meridian/nodekit/model"
)

// With millions of ranges, most of the time for a report goes to cache misses: for its ID, its
// slot, its replicas, its keys and its bucket, each of which is found through an earlier one. The
// processor can wait for many misses at once, but only in a short loop. So for a batch of ranges
// each of those steps is first taken in a loop of its own (group prefetching).

// PrefetchLen is how many ranges are best prefetched together.
const PrefetchLen = 128

// Prefetch brings ranges into the processor's caches, before they are read or reported one by one.
// It changes nothing.
func (m *Map) Prefetch(ids []RangeID) {
	var buffer [PrefetchLen]slotID
	for some := range slices.Chunk(ids, PrefetchLen) {
		slots := buffer[:len(some)]
		m.index.guess(some, slots)
		m.prefetchSlots(slots)
	}
}

// prefetchSlots may overwrite its argument. It returns a number without meaning, so that the
// compiler keeps its reads.
//
//go:noinline
func (m *Map) prefetchSlots(slots []slotID) (sum uint64) {
	slots = slices.DeleteFunc(slots, func(at slotID) bool { return at == 0 })
	for _, at := range slots {
		s := m.slot(at) // It spans two or three cache lines.
		sum += uint64(s.id) + uint64(s.bytes) + uint64(s.bucket)
	}
	for _, at := range slots {
		s := m.slot(at)
		sum += m.buckets[s.bucket/Buckets][s.bucket%Buckets].sum
		if replicas := m.replicas.get(s.replicas()); len(replicas) > 0 {
			sum += replicas[0].ID + replicas[len(replicas)-1].ID
		}
	}
	for _, at := range slots {
		s := m.slot(at)
		if s.start.len > 0 && s.end.len > 0 {
			sum += uint64(m.tiling.keys.get(s.start)[0] + m.tiling.keys.get(s.end)[0])
		}
	}
	return sum
}

// prefetchEntries is for the route log's entries from first on.
func (m *Map) prefetchEntries(first int) {
	slots := make([]slotID, 0, PrefetchLen)
	for i := first; i < min(first+PrefetchLen, m.routes.entries.len()); i++ {
		slots = append(slots, m.routes.entries.at(i).slot)
	}
	m.prefetchSlots(slots)
}

// prefetchTiles is for up to limit tiles of one leaf, from p on. It returns their number.
func (m *Map) prefetchTiles(p position, limit int) int {
	var buffer [PrefetchLen]slotID
	tiles := m.tiling.leaves[p.leaf].tiles()[p.index:]
	slots := buffer[:min(len(tiles), limit, PrefetchLen)]
	for i := range slots {
		slots[i] = tiles[i].slot()
	}
	m.prefetchSlots(slots)
	return len(slots)
}

// PrefetchReports is Prefetch for ranges that are about to be reported or learned.
func (m *Map) PrefetchReports(reports []Range) {
	var ids [PrefetchLen]RangeID
	var slots [PrefetchLen]slotID
	for some := range slices.Chunk(reports, PrefetchLen) {
		for i := range some {
			ids[i] = some[i].ID
		}
		m.index.guess(ids[:len(some)], slots[:])
		newKeys := make([][]byte, 0, PrefetchLen)
		for i := range some {
			if slots[i] == 0 {
				newKeys = append(newKeys, some[i].Start)
			}
		}
		m.prefetchSlots(slots[:len(some)])
		m.prefetchNewBuckets(some)
		m.tiling.prefetchPlaces(newKeys)
	}
}

// prefetchPlaces is for up to PrefetchLen keys that are about to be inserted.
//
//go:noinline
func (t *tiling) prefetchPlaces(keys [][]byte) (sum uint64) {
	const (
		headsPerCacheLine = 8
		tilesPerCacheLine = 4
	)
	var buffer [PrefetchLen]position
	places := buffer[:len(keys)]
	// The binary searches of all the keys take each step together.
	for left := len(t.leaves); left > 1; left -= left / 2 {
		for _, p := range places {
			sum += uint64(t.firstKeys.get(t.leaves[p.leaf+left/2].first)[0])
		}
		for i, p := range places {
			if !t.beginsAfter(p.leaf+left/2, keys[i]) {
				places[i].leaf += left / 2
			}
		}
	}
	t.expected = t.expected[:0]
	for i, p := range slices.Backward(places) {
		if i == 0 || p.leaf != places[i-1].leaf { // Otherwise seekNear is in that leaf already.
			t.expected = append(t.expected, p.leaf)
		}
	}
	for _, p := range places {
		l := t.leaves[p.leaf].leaf
		for i := 0; i < leafRoom; i += headsPerCacheLine {
			sum += l.heads[i]
		}
	}
	for i, p := range places {
		l := t.leaves[p.leaf].leaf
		index, _ := slices.BinarySearch(l.heads[:l.len], l.head(keys[i]))
		places[i].index = min(index, l.len-1)
	}
	for _, p := range places {
		l := t.leaves[p.leaf].leaf
		for i := max(p.index-1, 0); i < l.len; i += tilesPerCacheLine {
			sum += l.room[i].slotOrFloor
		}
	}
	for _, p := range places {
		for i := max(p.index-1, 0); i <= p.index; i++ {
			if key := t.key(position{p.leaf, i}); len(key) > 0 {
				sum += uint64(key[0])
			}
		}
	}
	return sum
}

//go:noinline
func (m *Map) prefetchNewBuckets(reports []Range) (sum slotID) {
	buckets := make([]*bucket, 0, PrefetchLen)
	for i := range reports {
		if n := m.nodes[reports[i].Leader]; n != nil {
			buckets = append(buckets,
				&m.buckets[n.firstBucket/Buckets][model.BucketOf(reports[i].ID)])
		}
	}
	for _, b := range buckets {
		if len(b.slots) > 0 {
			sum += b.slots[len(b.slots)-1]
		}
	}
	return sum
}

// DecodeAhead is Decode for routes that visit puts into this map.
func (m *Map) DecodeAhead(encoded []byte, visit func(Range)) error {
	batch := make([]Range, 0, PrefetchLen)
	var replicas []Replica
	flush := func() {
		m.PrefetchReports(batch)
		for _, r := range batch {
			visit(r)
		}
		batch = batch[:0]
		replicas = replicas[:0]
	}
	err := model.Decode(encoded, func(r Range) {
		replicas = append(replicas, r.Replicas...)
		r.Replicas = replicas[len(replicas)-len(r.Replicas):]
		batch = append(batch, r)
		if len(batch) == PrefetchLen {
			flush()
		}
	})
	flush()
	return err
}
