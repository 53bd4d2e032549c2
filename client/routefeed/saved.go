package routefeed

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"slices"
	"sort"

	"github.com/ledgerline/meridian/client/timestamp"
)

// Save writes an edition's head, and then its blocks just as they travel, each as a string.
func (e Edition) Save(to io.Writer) error {
	out := bufio.NewWriterSize(to, fetchBytes)
	out.Write(appendBytes(nil, e.Head.Encode()))
	for level := range levelCount {
		// The blocks above the pages come first, since they are of most use if memory is short.
		for b := range e.Table.overlapping(levelCount-1-level, Span{}) {
			out.Write(appendNumber(out.AvailableBuffer(), len(b.encoded)))
			out.Write(b.encoded)
		}
	}
	return out.Flush() // It returns the first error of any write.
}

// SavedStrings yields what Save has written, up to the first damage that it can see, or until
// maxBytes have come. Give the first to NewSaved, and the others to ParseSaved.
func SavedStrings(from io.Reader, maxBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		in := bufio.NewReaderSize(from, fetchBytes)
		for room := maxBytes; room > 0; {
			size, err := binary.ReadUvarint(in)
			// A power cut can leave a file full of zeros, and no string is empty.
			if err != nil || size == 0 || size > maxBlockBytes {
				return
			}
			encoded := make([]byte, size)
			if _, err := io.ReadFull(in, encoded); err != nil || !yield(encoded) {
				return
			}
			room -= len(encoded) + blockOverheadBytes
		}
	}
}

// ParseSaved returns nil for what is no block. Most of a load's time is spent here, and any number
// of goroutines may call it.
func ParseSaved(encoded []byte) *Block {
	b, err := parseBlock(encoded)
	if err != nil {
		return nil
	}
	return b
}

// Saved is what is left of an edition that was saved. Nothing in it is believed. It only supplies
// blocks whose hashes a new head vouches for, so if it is damaged, old or of another cluster, that
// costs only fetches.
type Saved struct {
	date  timestamp.Timestamp
	table *Table
	// Spread, unless it is nil, calls do for each index below count, side by side, and waits.
	// rebuilt then has the changed pages of the last section that was supplied.
	Spread  func(count int, do func(i int))
	rebuilt []*Block

	// changes are those since its date, in order, as far as a server has sent them.
	changes [levelCount][]record
	// next is where they go on in that server's log, unless hasChanges is set.
	next       uint64
	hasChanges bool
	// room is how many more bytes of changes would be better than fetching every block.
	room     int
	lastName []byte
}

type record struct {
	key, value []byte
	isRemoval  bool
}

// NewSaved takes the first of SavedStrings, and the blocks of the others, of which some may be nil.
func NewSaved(head []byte, blocks []*Block) *Saved {
	table := new(Table)
	for _, b := range blocks {
		if b != nil {
			table.put(b)
		}
	}
	parsed, _ := parseHead(head) // Without a date, it gets every change that the server has.
	return newSaved(parsed, table)
}

func newSaved(head Head, table *Table) *Saved {
	return &Saved{date: head.Date, table: table, room: min(table.memoryBytes, 2*maxChangeBytes)}
}

// noteNewHead makes do with the changes so far, if there are any. Their index is void under another
// head, and over a slow link a fresh start under each might never end.
func (s *Saved) noteNewHead() { s.hasChanges = s.hasChanges || s.next > 0 }

func (s *Saved) request(of Contents) *Request {
	return &Request{Contents: of, WantsChanges: true, Since: s.date, From: s.next}
}

// takeChanges keeps those before anything that is wrong. A server of release 0.2.0 declines.
func (s *Saved) takeChanges(answer []byte) error {
	in, err := openAnswer(slices.Clone(answer))
	if errors.Is(err, ErrBusy) {
		return err
	}
	s.hasChanges = true
	if err != nil {
		return nil
	}
	const changeOverheadBytes = 64
	next := in.number()
	for len(in.rest) > 0 && s.room > 0 {
		shared := min(in.number(), uint64(len(s.lastName)))
		name := slices.Concat(s.lastName[:shared], in.bytes())
		size := in.number()
		r := record{value: in.take(max(size, 1) - 1), isRemoval: size == 0}
		if in.hasFailed || bytes.Compare(name, s.lastName) <= 0 || Level(name[0]) >= Nodes {
			return nil
		}
		r.key = name[1:]
		s.changes[name[0]] = append(s.changes[name[0]], r)
		s.lastName = name
		s.room -= changeOverheadBytes + len(name) + len(r.value)
	}
	// An honest answer goes on by at least so many changes, even if they have the longest keys.
	const leastStep = fetchBytes / (4 * MaxKeyBytes)
	s.hasChanges = s.room <= 0 || next < s.next+leastStep || next > maxChanges
	s.next = next
	return nil
}

// supply returns the block that is referred to, if it was saved or can be made from the changes.
// What it was made from is no longer kept.
func (s *Saved) supply(ref reference) *Block {
	b := s.table.find(ref)
	if i := slices.IndexFunc(s.rebuilt, ref.names); i >= 0 {
		b = s.rebuilt[i]
		s.rebuilt = s.rebuilt[i+1:]
	}
	if b == nil && s.hasChanges && ref.level != Nodes {
		b = ParseSaved(s.rebuild(ref))
	}
	if !ref.names(b) {
		return nil
	}
	if old := s.table.holder(ref.level, ref.Start); old != nil && old.Equal(ref.Span) {
		s.table.drop(old)
	}
	if ref.level == Section && s.hasChanges && s.Spread != nil {
		s.rebuildPagesOf(b)
	}
	return b
}

// rebuildPagesOf does ahead of time what supply would do for each page. A node's repair changes
// most pages, and hashing them takes as long as loading the file.
func (s *Saved) rebuildPagesOf(section *Block) {
	s.rebuilt = make([]*Block, section.len())
	s.Spread(section.len(), func(i int) {
		if ref := section.child(i); s.table.find(ref) == nil {
			s.rebuilt[i] = ParseSaved(s.rebuild(ref))
		}
	})
}

// rebuild merges the saved records of a span with the changes.
func (s *Saved) rebuild(ref reference) []byte {
	changes := s.changes[ref.level]
	changes = changes[sort.Search(len(changes), func(i int) bool {
		return bytes.Compare(changes[i].key, ref.Start) >= 0
	}):]
	prefixLen := len(ref.prefix())
	parts := [][]byte{appendBytes(appendBytes(appendNumber(nil, ref.level), ref.Start), ref.End)}
	takeChange := func() {
		if c := changes[0]; !c.isRemoval {
			parts = append(parts, appendBytes(appendBytes(nil, c.key[prefixLen:]), c.value))
		}
		changes = changes[1:]
	}
	for old := range s.table.overlapping(ref.level, ref.Span) {
		at, end := old.recordsIn(ref.Span)
		for len(changes) > 0 && ref.EndsAfter(changes[0].key) && old.EndsAfter(changes[0].key) {
			changed, isThere := old.indexFrom(changes[0].key)
			parts = append(parts, old.encodeRecords(at, changed, prefixLen))
			at = changed
			if isThere {
				at++
			}
			takeChange()
		}
		parts = append(parts, old.encodeRecords(at, end, prefixLen))
	}
	for len(changes) > 0 && ref.EndsAfter(changes[0].key) {
		takeChange()
	}
	return slices.Concat(parts...)
}

// indexFrom returns the index of the first record whose key is not below key.
func (b *Block) indexFrom(key []byte) (_ int, isEqual bool) {
	switch {
	case bytes.Compare(key, b.Start) < 0:
		return 0, false
	case !b.EndsAfter(key):
		return b.len(), false
	}
	i := b.search(key)
	if suffix, _ := b.record(i); bytes.Equal(suffix, key[len(b.prefix()):]) {
		return i, true
	}
	return i + 1, false
}

// recordsIn returns the indexes of the records whose keys are in a span.
func (b *Block) recordsIn(span Span) (first, end int) {
	first, _ = b.indexFrom(span.Start)
	end = b.len()
	if len(span.End) > 0 {
		end, _ = b.indexFrom(span.End)
	}
	return first, end
}

// encodeRecords returns some records as they are in a block whose prefix has another length.
func (b *Block) encodeRecords(first, end, prefixLen int) (encoded []byte) {
	if prefixLen == len(b.prefix()) {
		return b.encoded[b.offsets[first]:b.offsets[end]]
	}
	for i := first; i < end; i++ {
		_, value := b.record(i)
		encoded = appendBytes(appendBytes(encoded, b.key(i)[prefixLen:]), value)
	}
	return encoded
}
