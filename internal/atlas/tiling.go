package atlas

import (
	"bytes"
	"math"

	"github.com/tidwall/btree"
)

// tile is the keys from start up to the next tile's start: one range, or a gap between ranges.
type tile struct {
	start span
	// slot is 0 in a gap.
	slot slotID
	// floor is the version of the range that a gap was last part of. A key's version only rises, so a late
	// report from before that cannot slip into the gap.
	floor uint64
}

// tiling divides all keys into tiles, so ranges cannot overlap. There is always a tile at the empty key.
type tiling struct {
	tiles *btree.BTreeG[tile]
	keys  arena[byte]
	gaps  int
	// sought is the key of the probe, the one tile whose key is not in the arena.
	sought []byte
	hint   btree.PathHint
}

var probe = tile{start: span{at: math.MaxUint32, len: math.MaxUint32}}

func newTiling() *tiling {
	t := &tiling{gaps: 1}
	less := func(a, b tile) bool { return bytes.Compare(t.key(a), t.key(b)) < 0 }
	t.tiles = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
	t.tiles.Set(tile{})
	return t
}

func (t *tiling) key(of tile) []byte {
	if of.start == probe.start {
		return t.sought
	}
	return t.keys.get(of.start)
}

// downFrom visits the tile that holds key, and then those before it, until visit returns false.
func (t *tiling) downFrom(key []byte, visit func(tile) bool) {
	t.sought = key
	t.tiles.DescendHint(probe, visit, &t.hint)
}

func (t *tiling) at(key []byte) (found tile) {
	t.downFrom(key, func(first tile) bool { found = first; return false })
	return found
}

// upFrom visits first, and then the tiles after it, until visit returns false.
func (t *tiling) upFrom(first tile, visit func(tile) bool) { t.tiles.AscendHint(first, visit, &t.hint) }

// under appends the tiles that overlap [start, end) to buffer, and returns the next one too, if any.
func (t *tiling) under(start, end []byte, buffer []tile) (under []tile, next tile) {
	t.upFrom(t.at(start), func(each tile) bool {
		if !beforeEnd(t.key(each), end) {
			next = each
			return false
		}
		buffer = append(buffer, each)
		return true
	})
	return buffer, next
}

// lay gives [start, end) to slot, and returns where the bounds are kept. under and next are what under
// returned, with every range among them already turned into a gap.
func (t *tiling) lay(start, end []byte, slot slotID, under []tile, next tile) (startAt, endAt span) {
	first, last := under[0], under[len(under)-1]
	for _, inner := range under[1:] {
		t.tiles.DeleteHint(inner, &t.hint)
		t.keys.drop(inner.start)
		t.gaps--
	}
	startAt, endAt = first.start, next.start
	if !bytes.Equal(t.key(first), start) {
		startAt = t.keys.put(start)
	}
	t.set(tile{start: startAt, slot: slot})
	if !bytes.Equal(t.key(next), end) {
		endAt = t.keys.put(end)
		t.set(tile{start: endAt, floor: last.floor})
	}
	return startAt, endAt
}

func (t *tiling) set(to tile) {
	if old, replaced := t.tiles.SetHint(to, &t.hint); replaced && old.slot == 0 {
		t.gaps--
	}
	if to.slot == 0 {
		t.gaps++
	}
}
