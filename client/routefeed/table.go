package routefeed

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

// Contents names an edition by the hashes of its two top blocks.
type Contents struct{ Root, Nodes Hash }

// Position is a block's place in an edition: the index of its section in the root, and that of its
// page in the section, so far as it has those.
type Position struct {
	Level         Level
	Section, Page uint64
}

// Table holds some or all blocks of one edition. Where it lacks one, it may hold older blocks. Two
// blocks of one level never overlap. The zero Table is empty.
//
// Any number of goroutines may read a Table that this package has returned.
type Table struct {
	contents Contents
	// blocks has those of each level by their Start.
	blocks      [levelCount]btree.Map[string, *Block]
	routes      int
	memoryBytes int
}

// Contents names the table's edition.
func (t *Table) Contents() Contents { return t.contents }

// Routes counts the routes in the table's pages.
func (t *Table) Routes() int { return t.routes }

// MemoryBytes estimates the memory that the table takes.
func (t *Table) MemoryBytes() int { return t.memoryBytes }

// clone takes constant time, by copy on write. It counts as a write to t.
func (t *Table) clone() *Table {
	clone := &Table{contents: t.contents, routes: t.routes, memoryBytes: t.memoryBytes}
	for level := range t.blocks {
		clone.blocks[level] = *t.blocks[level].Copy()
	}
	return clone
}

// holder returns the block whose span has key, or nil.
func (t *Table) holder(level Level, key []byte) (found *Block) {
	t.blocks[level].Descend(string(key), func(_ string, b *Block) bool {
		if b.EndsAfter(key) {
			found = b
		}
		return false
	})
	return found
}

func (t *Table) overlapping(level Level, span Span) iter.Seq[*Block] {
	return func(yield func(*Block) bool) {
		from := span.Start
		if first := t.holder(level, from); first != nil {
			from = first.Start
		}
		t.blocks[level].Ascend(string(from), func(_ string, b *Block) bool {
			return span.EndsAfter(b.Start) && yield(b)
		})
	}
}

// find returns nil unless the table holds the very block that is referred to.
func (t *Table) find(ref reference) *Block {
	if b, _ := t.blocks[ref.level].Get(string(ref.Start)); ref.names(b) {
		return b
	}
	return nil
}

// referenceAt fails unless the edition has that position, and the table the blocks above it.
func (t *Table) referenceAt(p Position) (_ reference, isKnown bool) {
	if p.Level == Nodes {
		return reference{level: Nodes, hash: t.contents.Nodes}, true
	}
	ref := reference{level: Root, hash: t.contents.Root}
	for _, index := range [...]uint64{p.Section, p.Page} {
		if ref.level == p.Level {
			break
		}
		parent := t.find(ref)
		if parent == nil || index >= uint64(parent.len()) {
			return reference{}, false
		}
		ref = parent.child(int(index))
	}
	return ref, true
}

// put adds a block in place of those that it overlaps.
func (t *Table) put(b *Block) {
	for _, old := range slices.Collect(t.overlapping(b.level, b.Span)) {
		t.drop(old)
	}
	t.blocks[b.level].Set(string(b.Start), b)
	t.routes += b.routes
	t.memoryBytes += b.memoryBytes
}

func (t *Table) drop(b *Block) {
	t.blocks[b.level].Delete(string(b.Start))
	t.routes -= b.routes
	t.memoryBytes -= b.memoryBytes
}

// putAll is for a table that others may be reading, and which therefore cannot be cloned.
func (t *Table) putAll(from *Table) {
	for level := range levelCount {
		for b := range from.overlapping(level, Span{}) {
			t.put(b)
		}
	}
}

// changedSince yields the blocks of a whole edition that another whole edition lacks.
func (t *Table) changedSince(old *Table) iter.Seq2[Position, *Block] {
	return func(yield func(Position, *Block) bool) {
		isGoing := true
		t.walk(func(at Position, ref reference) *Block {
			if !isGoing || old.find(ref) != nil {
				return nil
			}
			b := t.find(ref)
			isGoing = yield(at, b)
			return b
		})
	}
}

// walk visits the references of the table's edition, in the order in which their blocks are needed.
// It goes on to the children of each block that visit returns.
func (t *Table) walk(visit func(Position, reference) *Block) {
	visit(Position{Level: Nodes}, reference{level: Nodes, hash: t.contents.Nodes})
	root := visit(Position{Level: Root}, reference{level: Root, hash: t.contents.Root})
	for i := 0; root != nil && i < root.len(); i++ {
		section := visit(Position{Level: Section, Section: uint64(i)}, root.child(i))
		for j := 0; section != nil && j < section.len(); j++ {
			visit(Position{Page, uint64(i), uint64(j)}, section.child(j))
		}
	}
}
