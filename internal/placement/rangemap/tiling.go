package rangemap

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/ledgerline/meridian/nodekit/model"
)

// leafRoom makes a leaf 3,072 bytes, which is one of the sizes that Go allocates without waste.
const leafRoom = 127

// leafLen is the most tiles that a leaf has. It is a variable so that tests can make leaves split
// with few ranges.
var leafLen = leafRoom

// tile is the keys from its start up to the next tile's start: one range, or a gap between ranges.
// A range has a slot and a gap has a floor, so the two share a field, and a tile takes 16 bytes.
type tile struct {
	startAt uint32
	// startLen is the length of the first key, plus holdsRange unless the tile is a gap.
	startLen    uint32
	slotOrFloor uint64
}

const holdsRange = 1 << 31

func (t *tile) start() span { return span{t.startAt, t.startLen &^ holdsRange} }

// slot is 0 in a gap.
func (t *tile) slot() slotID {
	if t.startLen&holdsRange == 0 {
		return 0
	}
	return slotID(t.slotOrFloor)
}

// floor is, in a gap, the version of the range that its keys last belonged to. A key's version
// only rises, so a report with a lower version is stale, and may not fill the gap.
func (t *tile) floor() uint64 {
	if t.startLen&holdsRange != 0 {
		return 0
	}
	return t.slotOrFloor
}

func (t *tile) setRange(at slotID) {
	t.startLen |= holdsRange
	t.slotOrFloor = uint64(at)
}

func (t *tile) setGap(floor uint64) {
	t.startLen &^= holdsRange
	t.slotOrFloor = floor
}

// leaf has consecutive tiles. All keys from its first up to the next leaf's first have a common
// prefix, which is shared bytes long. It has no pointers.
type leaf struct {
	len, shared int
	// reached is a version that all its keys are known to have reached. It may be too low.
	reached uint64
	// heads has, for each tile, the eight bytes of its key that follow the common prefix. A binary
	// search compares these first, and so avoids a cache miss for nearly every key that it passes.
	heads [leafRoom]uint64
	room  [leafRoom]tile
}

func (l *leaf) tiles() []tile { return l.room[:l.len] }

// listedLeaf has a leaf's first key beside the pointer, so that a search visits only one leaf.
type listedLeaf struct {
	*leaf
	// first is in tiling.firstKeys.
	first span
}

// tiling divides all keys into consecutive tiles, so ranges cannot overlap. There is always a tile
// that starts at the empty key. It is a sorted list of leaves, like a B+ tree of two levels. A
// library's tree would need four searches for a report, where this needs one.
type tiling struct {
	leaves []listedLeaf
	// firstKeys has copies of the leaves' first keys, which are few enough to stay in the caches.
	keys, firstKeys arena[byte]
	gaps            int
	// lastSought is the leaf that seekNear found last, and expected has those that prefetchPlaces
	// found for the coming keys, the next one last. They are only hints.
	lastSought int
	expected   []int
}

// position locates a tile. It is valid until a tile is inserted or removed before it.
type position struct{ leaf, index int }

func newTiling() *tiling {
	return &tiling{leaves: []listedLeaf{{leaf: &leaf{len: 1}}}, gaps: 1}
}

func (t *tiling) tile(p position) *tile { return &t.leaves[p.leaf].tiles()[p.index] }

func (t *tiling) key(p position) []byte { return t.keys.get(t.tile(p).start()) }

func (l *leaf) head(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key[l.shared:])
	return binary.BigEndian.Uint64(head[:])
}

// seek finds the tile that holds key.
func (t *tiling) seek(key []byte) position { return t.seekIn(t.leafOf(key), key) }

// seekNear is seek for the way of a report, on which one key is sought three times. It writes, so
// it is not for those who read the map side by side.
func (t *tiling) seekNear(key []byte) position {
	// A batch of reports splits about two leaves, each of which moves those behind it by one.
	const mostMoved = 8
	at, isFound := t.leafFrom(t.lastSought, 1, key)
	if last := len(t.expected) - 1; !isFound && last >= 0 {
		at, isFound = t.leafFrom(t.expected[last], mostMoved, key)
		t.expected = t.expected[:last]
	}
	if !isFound {
		at = t.leafOf(key)
	}
	t.lastSought = at
	return t.seekIn(at, key)
}

// leafFrom looks for the leaf that holds key among count leaves from first on.
func (t *tiling) leafFrom(first, count int, key []byte) (leaf int, isFound bool) {
	if t.beginsAfter(first, key) {
		return 0, false
	}
	for leaf := first; leaf < first+count; leaf++ {
		if t.beginsAfter(leaf+1, key) {
			return leaf, true
		}
	}
	return 0, false
}

// beginsAfter says whether all keys of a leaf are above key. That is so of any beyond the last.
func (t *tiling) beginsAfter(leaf int, key []byte) bool {
	return leaf >= len(t.leaves) || bytes.Compare(t.firstKeys.get(t.leaves[leaf].first), key) > 0
}

func (t *tiling) leafOf(key []byte) int {
	return sort.Search(len(t.leaves), func(i int) bool { return t.beginsAfter(i, key) }) - 1
}

func (t *tiling) seekIn(leaf int, key []byte) position {
	l := t.leaves[leaf].leaf
	head := l.head(key)
	nextTile := sort.Search(l.len, func(i int) bool {
		return l.heads[i] > head ||
			(l.heads[i] == head && bytes.Compare(t.keys.get(l.room[i].start()), key) > 0)
	})
	return position{leaf, nextTile - 1}
}

func (t *tiling) next(p position) (position, bool) {
	if p.index+1 < t.leaves[p.leaf].len {
		return position{p.leaf, p.index + 1}, true
	}
	return position{p.leaf + 1, 0}, p.leaf+1 < len(t.leaves)
}

func (t *tiling) previous(p position) (position, bool) {
	if p.index > 0 || p.leaf == 0 {
		return position{p.leaf, p.index - 1}, p.index > 0
	}
	return position{p.leaf - 1, t.leaves[p.leaf-1].len - 1}, true
}

// nextBefore is next, but only to a tile that begins before end.
func (t *tiling) nextBefore(p position, end []byte) (position, bool) {
	p, ok := t.next(p)
	return p, ok && model.BeforeEnd(t.key(p), end)
}

// vacate turns a range's tile into a gap.
func (t *tiling) vacate(p position, floor uint64) {
	t.tile(p).setGap(floor)
	t.gaps++
}

// assign makes [start, end) one tile with this slot, and returns where its bounds are stored. All
// those keys must be in gaps, the first of which is at p.
func (t *tiling) assign(p position, start, end []byte, slot slotID) (startAt, endAt span) {
	lastFloor := t.tile(p).floor()
	for inner, ok := t.nextBefore(p, end); ok; inner, ok = t.nextBefore(p, end) {
		lastFloor = t.tile(inner).floor()
		t.removeGap(inner)
	}
	if !bytes.Equal(t.key(p), start) {
		p = t.insertGap(p, start, 0)
	}
	t.tile(p).setRange(slot)
	startAt = t.tile(p).start()
	t.gaps--
	if len(end) == 0 {
		return startAt, span{}
	}
	next, ok := t.next(p)
	if !ok || !bytes.Equal(t.key(next), end) {
		next = t.insertGap(p, end, lastFloor)
	}
	return startAt, t.tile(next).start()
}

// appendRange is assign for a slot whose bounds are in the arena already. It returns false unless
// all its keys are in the last tile, and that is a gap.
func (t *tiling) appendRange(s *slot, at slotID) bool {
	p := position{len(t.leaves) - 1, t.leaves[len(t.leaves)-1].len - 1}
	order := bytes.Compare(t.key(p), t.keys.get(s.start))
	if t.tile(p).slot() != 0 || order > 0 {
		return false
	}
	if order < 0 {
		p = t.insertGapAt(p, s.start, 0)
	}
	s.start = t.tile(p).start()
	t.tile(p).setRange(at)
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
	if l := t.leaves[p.leaf].leaf; l.len == leafLen {
		half := leafLen / 2
		if p.leaf == len(t.leaves)-1 && p.index == leafLen-1 {
			half = leafLen - max(leafLen/8, 1) // Keys come in order, so few will go left.
		}
		right := &leaf{len: l.len - half}
		copy(right.room[:], l.tiles()[half:])
		l.len = half
		t.leaves = slices.Insert(t.leaves, p.leaf+1, listedLeaf{leaf: right})
		t.reindex(p.leaf + 1)
		t.reindex(p.leaf)
		if p.index >= half {
			p = position{p.leaf + 1, p.index - half}
		}
	}
	p.index++
	l := t.leaves[p.leaf].leaf
	copy(l.room[p.index+1:], l.room[p.index:l.len])
	copy(l.heads[p.index+1:], l.heads[p.index:l.len])
	l.len++
	l.room[p.index] = tile{startAt: key.at, startLen: key.len, slotOrFloor: floor}
	l.heads[p.index] = l.head(t.keys.get(key))
	t.gaps++
	return p
}

// removeGap gives a gap's keys to the tile before it.
func (t *tiling) removeGap(p position) {
	l := t.leaves[p.leaf]
	t.keys.drop(t.tile(p).start())
	copy(l.room[p.index:], l.room[p.index+1:l.len])
	copy(l.heads[p.index:], l.heads[p.index+1:l.len])
	l.len--
	t.gaps--
	if p.index > 0 {
		return
	}
	if l.len == 0 {
		t.firstKeys.drop(l.first)
		t.leaves = slices.Delete(t.leaves, p.leaf, p.leaf+1)
	} else {
		t.reindex(p.leaf)
	}
	t.reindex(p.leaf - 1)
}

// reindex computes a leaf's other fields from its tiles, and from the first key of the next leaf.
func (t *tiling) reindex(at int) {
	l := &t.leaves[at]
	first := t.key(position{at, 0})
	t.firstKeys.drop(l.first)
	l.first = t.firstKeys.put(first)
	l.shared = 0
	l.reached = 0
	if at+1 < len(t.leaves) {
		next := t.firstKeys.get(t.leaves[at+1].first)
		for l.shared < len(first) && first[l.shared] == next[l.shared] {
			l.shared++
		}
	}
	for i := range l.len {
		l.heads[i] = l.head(t.keys.get(l.room[i].start()))
	}
}
