package rangemap

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/ledgerline/meridian/nodekit/model"
)

// leafLen is the most tiles that a leaf has. It is a variable so that tests can make leaves split
// with few ranges.
var leafLen = 128

// tile is the keys from start up to the next tile's start: one range, or a gap between ranges.
type tile struct {
	start span
	// slot is 0 in a gap.
	slot slotID
	// floor is, in a gap, the version of the range that its keys last belonged to. A key's version
	// only rises, so a report with a lower version is stale, and may not fill the gap.
	floor uint64
}

// leaf has consecutive tiles. All keys from first up to the next leaf's first have a common prefix,
// which is shared bytes long.
type leaf struct {
	first  []byte
	shared int
	// heads has, for each tile, the eight bytes of its key that follow the common prefix. A binary
	// search compares these first, and so avoids a cache miss for nearly every key that it passes.
	heads []uint64
	tiles []tile
	// reached is a version that all its keys are known to have reached. It may be too low.
	reached uint64
}

// tiling divides all keys into consecutive tiles, so ranges cannot overlap. There is always a tile
// that starts at the empty key. It is a sorted list of leaves, like a B+ tree of two levels. A
// library's tree would need four searches for a report, where this needs one.
type tiling struct {
	leaves []*leaf
	keys   arena[byte]
	gaps   int
}

// position locates a tile. It is valid until a tile is inserted or removed before it.
type position struct{ leaf, index int }

func newTiling() *tiling {
	return &tiling{leaves: []*leaf{{heads: []uint64{0}, tiles: []tile{{}}}}, gaps: 1}
}

func (t *tiling) tile(p position) *tile { return &t.leaves[p.leaf].tiles[p.index] }

func (t *tiling) key(p position) []byte { return t.keys.get(t.tile(p).start) }

func (l *leaf) head(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key[l.shared:])
	return binary.BigEndian.Uint64(head[:])
}

// seek finds the tile that holds key.
func (t *tiling) seek(key []byte) position {
	nextLeaf := sort.Search(len(t.leaves), func(i int) bool {
		return bytes.Compare(t.leaves[i].first, key) > 0
	})
	l := t.leaves[nextLeaf-1]
	head := l.head(key)
	nextTile := sort.Search(len(l.heads), func(i int) bool {
		return l.heads[i] > head ||
			(l.heads[i] == head && bytes.Compare(t.keys.get(l.tiles[i].start), key) > 0)
	})
	return position{nextLeaf - 1, nextTile - 1}
}

func (t *tiling) next(p position) (position, bool) {
	if p.index+1 < len(t.leaves[p.leaf].tiles) {
		return position{p.leaf, p.index + 1}, true
	}
	return position{p.leaf + 1, 0}, p.leaf+1 < len(t.leaves)
}

func (t *tiling) previous(p position) (position, bool) {
	if p.index > 0 || p.leaf == 0 {
		return position{p.leaf, p.index - 1}, p.index > 0
	}
	return position{p.leaf - 1, len(t.leaves[p.leaf-1].tiles) - 1}, true
}

// nextBefore is next, but only to a tile that begins before end.
func (t *tiling) nextBefore(p position, end []byte) (position, bool) {
	p, ok := t.next(p)
	return p, ok && model.BeforeEnd(t.key(p), end)
}

// vacate turns a range's tile into a gap.
func (t *tiling) vacate(p position, floor uint64) {
	t.tile(p).slot = 0
	t.tile(p).floor = floor
	t.gaps++
}

// assign makes [start, end) one tile with this slot, and returns where its bounds are stored. All
// those keys must be in gaps, the first of which is at p.
func (t *tiling) assign(p position, start, end []byte, slot slotID) (startAt, endAt span) {
	lastFloor := t.tile(p).floor
	for inner, ok := t.nextBefore(p, end); ok; inner, ok = t.nextBefore(p, end) {
		lastFloor = t.tile(inner).floor
		t.removeGap(inner)
	}
	if !bytes.Equal(t.key(p), start) {
		p = t.insertGap(p, start, 0)
	}
	t.tile(p).slot = slot
	startAt = t.tile(p).start
	t.gaps--
	if len(end) == 0 {
		return startAt, span{}
	}
	next, ok := t.next(p)
	if !ok || !bytes.Equal(t.key(next), end) {
		next = t.insertGap(p, end, lastFloor)
	}
	return startAt, t.tile(next).start
}

// appendRange is assign for a slot whose bounds are in the arena already. It returns false unless
// all its keys are in the last tile, and that is a gap.
func (t *tiling) appendRange(s *slot, at slotID) bool {
	p := position{len(t.leaves) - 1, len(t.leaves[len(t.leaves)-1].tiles) - 1}
	order := bytes.Compare(t.key(p), t.keys.get(s.start))
	if t.tile(p).slot != 0 || order > 0 {
		return false
	}
	if order < 0 {
		p = t.insertGapAt(p, s.start, 0)
	}
	s.start = t.tile(p).start
	t.tile(p).slot = at
	t.gaps--
	if s.end.len > 0 {
		t.insertGapAt(p, s.end, 0)
	}
	return true
}

// insertGap ends the tile at p at key, and returns the position of a new gap that takes the rest of
// its keys. It splits the leaf first if that is full.
func (t *tiling) insertGap(p position, key []byte, floor uint64) position {
	return t.insertGapAt(p, t.keys.put(key), floor)
}

func (t *tiling) insertGapAt(p position, key span, floor uint64) position {
	if l := t.leaves[p.leaf]; len(l.tiles) == leafLen {
		half := leafLen / 2
		if p.leaf == len(t.leaves)-1 && p.index == leafLen-1 {
			half = leafLen - max(leafLen/8, 1) // Keys come in order, so few will go left.
		}
		right := &leaf{
			heads: make([]uint64, 0, leafLen),
			tiles: append(make([]tile, 0, leafLen), l.tiles[half:]...),
		}
		l.tiles = l.tiles[:half]
		t.leaves = slices.Insert(t.leaves, p.leaf+1, right)
		t.reindex(p.leaf + 1)
		t.reindex(p.leaf)
		if p.index >= half {
			p = position{p.leaf + 1, p.index - half}
		}
	}
	p.index++
	l := t.leaves[p.leaf]
	l.tiles = slices.Insert(l.tiles, p.index, tile{start: key, floor: floor})
	l.heads = slices.Insert(l.heads, p.index, l.head(t.keys.get(key)))
	t.gaps++
	return p
}

// removeGap gives a gap's keys to the tile before it.
func (t *tiling) removeGap(p position) {
	l := t.leaves[p.leaf]
	t.keys.drop(l.tiles[p.index].start)
	l.tiles = slices.Delete(l.tiles, p.index, p.index+1)
	l.heads = slices.Delete(l.heads, p.index, p.index+1)
	t.gaps--
	if p.index > 0 {
		return
	}
	if len(l.tiles) == 0 {
		t.leaves = slices.Delete(t.leaves, p.leaf, p.leaf+1)
	} else {
		t.reindex(p.leaf)
	}
	t.reindex(p.leaf - 1)
}

// reindex computes a leaf's other fields from its tiles, and from the first key of the next leaf.
func (t *tiling) reindex(at int) {
	l := t.leaves[at]
	l.first = slices.Clone(t.key(position{at, 0}))
	l.shared = 0
	l.reached = 0
	l.heads = l.heads[:0]
	if at+1 < len(t.leaves) {
		next := t.leaves[at+1].first
		for l.shared < len(l.first) && l.first[l.shared] == next[l.shared] {
			l.shared++
		}
	}
	for _, each := range l.tiles {
		l.heads = append(l.heads, l.head(t.keys.get(each.start)))
	}
}
