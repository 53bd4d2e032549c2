package rangemap

import (
	"hash/maphash"
)

// indexShards is how many parts of the index grow by themselves. At the limit of ranges, one that
// grows moves 65,000 entries, which takes under a millisecond.
const indexShards = 256

// slotIndex finds the slot of a range by its ID. It is a hash table with linear probing, which
// leaves the IDs in the slots. Go's map took 38 bytes for a range where this takes 13, and three
// cache misses in a row, which no loop could overlap (journal/memory-and-first-reports.md).
type slotIndex struct {
	// seed keeps a storage node from choosing IDs that collide. No result depends on it.
	seed   maphash.Seed
	shards [indexShards]indexShard
	len    int
}

// indexShard is at most three quarters full, so that every search meets an empty entry soon.
type indexShard struct {
	entries []indexEntry
	used    int
}

// indexEntry is empty if at is 0.
type indexEntry struct {
	hash uint32
	at   slotID
}

func newSlotIndex() *slotIndex { return &slotIndex{seed: maphash.MakeSeed()} }

func (x *slotIndex) shardOf(id RangeID) (_ *indexShard, hash uint32) {
	whole := maphash.Comparable(x.seed, id)
	return &x.shards[whole%indexShards], uint32(whole >> 32)
}

// home is where the search for a hash begins.
func (s *indexShard) home(hash uint32) int {
	return int(uint64(hash) * uint64(len(s.entries)) >> 32)
}

func (s *indexShard) next(i int) int {
	if i+1 == len(s.entries) {
		return 0
	}
	return i + 1
}

// slotOf returns 0 if the map has no such range.
func (m *Map) slotOf(id RangeID) slotID {
	s, hash := m.index.shardOf(id)
	for i := s.home(hash); s.used > 0 && s.entries[i].at != 0; i = s.next(i) {
		if e := s.entries[i]; e.hash == hash && m.slot(e.at).id == id {
			return e.at
		}
	}
	return 0
}

// add takes a range that is not there yet.
func (x *slotIndex) add(id RangeID, at slotID) {
	s, hash := x.shardOf(id)
	if 4*(s.used+1) > 3*len(s.entries) {
		s.resize(len(s.entries) + len(s.entries)/2 + 2)
	}
	s.place(indexEntry{hash, at})
	s.used++
	x.len++
}

// reserve makes room for about so many ranges in all.
func (x *slotIndex) reserve(ranges int) {
	for i := range x.shards {
		s := &x.shards[i]
		if size := ranges / indexShards * 3 / 2; size > len(s.entries) {
			s.resize(size)
		}
	}
}

func (s *indexShard) resize(size int) {
	old := s.entries
	s.entries = make([]indexEntry, size)
	clear(s.entries) // New memory is written before it is read, which saves a page fault.
	for _, e := range old {
		if e.at != 0 {
			s.place(e)
		}
	}
}

func (s *indexShard) place(e indexEntry) {
	i := s.home(e.hash)
	for s.entries[i].at != 0 {
		i = s.next(i)
	}
	s.entries[i] = e
}

// remove takes a range that is there. The entries behind it are placed again, since their searches
// would otherwise end at the hole.
func (x *slotIndex) remove(id RangeID, at slotID) {
	s, hash := x.shardOf(id)
	i := s.home(hash)
	for s.entries[i].at != at {
		i = s.next(i)
	}
	s.entries[i] = indexEntry{}
	for i = s.next(i); s.entries[i].at != 0; i = s.next(i) {
		behind := s.entries[i]
		s.entries[i] = indexEntry{}
		s.place(behind)
	}
	s.used--
	x.len--
}

// guess overwrites slots with those that up to PrefetchLen ranges probably have, or with 0. It
// reads no slot, and waits for the entries of all the ranges at once.
//
//go:noinline
func (x *slotIndex) guess(ids []RangeID, slots []slotID) {
	var shards [PrefetchLen]*indexShard
	var hashes [PrefetchLen]uint32
	for i, id := range ids {
		shards[i], hashes[i] = x.shardOf(id)
	}
	clear(slots)
	for i, s := range shards[:len(ids)] {
		if s.used > 0 {
			slots[i] = s.entries[s.home(hashes[i])].at
		}
	}
	for i, s := range shards[:len(ids)] {
		if slots[i] == 0 {
			continue
		}
		k := s.home(hashes[i])
		for s.entries[k].at != 0 && s.entries[k].hash != hashes[i] {
			k = s.next(k)
		}
		slots[i] = s.entries[k].at
	}
}
