package routefeed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
)

const (
	// MaxKeyBytes is the longest bound in a block. A route with a longer one needs a lookup.
	MaxKeyBytes = 1 << 10
	// maxBlockBytes lets an answer with such a block stay below what a gateway takes from a relay.
	maxBlockBytes = 512 << 10
	// blockOverheadBytes estimates the memory of a Block's fields, and of its place in a Table.
	blockOverheadBytes = 320
)

var errMalformed = errors.New("a message of the route feed is malformed")

// Hash is the first 160 bits of a block's SHA-256. Each change of a route sends two to every
// gateway, and they are most of its size.
type Hash [20]byte

func hashOf(encoded []byte) Hash {
	sum := sha256.Sum256(encoded)
	return Hash(sum[:])
}

// Level says what the records of a block are.
type Level uint8

const (
	Page    Level = iota // A record has a route, or nothing for keys that have none.
	Section              // A record has the hash of a page.
	Root                 // A record has the hash of a section.
	Nodes                // A record's key is a storage node's ID, and its value the address.
	levelCount
)

// Span is the keys from Start up to but not including End. An empty End is the end of all keys.
type Span struct{ Start, End []byte }

// EndsAfter says whether key comes before the span's end.
func (s Span) EndsAfter(key []byte) bool { return len(s.End) == 0 || bytes.Compare(key, s.End) < 0 }

// Overlaps says whether two spans, neither of which is empty, share a key.
func (s Span) Overlaps(other Span) bool {
	return s.EndsAfter(other.Start) && other.EndsAfter(s.Start)
}

// Equal says whether two spans have the same bounds.
func (s Span) Equal(other Span) bool {
	return bytes.Equal(s.Start, other.Start) && bytes.Equal(s.End, other.End)
}

// prefix is what all the span's keys begin with.
func (s Span) prefix() []byte { return s.Start[:sharedPrefixLen(s.Start, s.End)] }

func sharedPrefixLen(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// Block is a list of records in the order of their keys. It is searched as it is encoded, which is
// why a route takes so little memory. It is never modified.
//
// Except among Nodes, the records divide the block's span: each runs up to the key of the next.
type Block struct {
	Span
	level   Level
	hash    Hash
	encoded []byte
	// offsets says where each record begins, and then where the last one ends.
	offsets []uint32
	// bounds has the whole key of each record, and then End, in a root or a section.
	bounds [][]byte
	// addrs has the records of Nodes.
	addrs map[uint64]string
	// routes counts a page's records that are no gaps.
	routes int
	// memoryBytes estimates all that the block takes.
	memoryBytes int
}

// parseBlock keeps encoded.
func parseBlock(encoded []byte) (*Block, error) {
	in := reader{rest: encoded}
	level := in.number()
	b := &Block{Span: Span{in.bytes(), in.bytes()}, level: Level(level), encoded: encoded}
	prefix := b.prefix()
	var room [maxRecords + 2]uint32
	offsets := room[:0]
	var last []byte
	for len(in.rest) > 0 {
		offsets = append(offsets, uint32(len(encoded)-len(in.rest)))
		suffix := in.bytes()
		value := in.bytes()
		isInOrder := len(offsets) == 1 || bytes.Compare(last, suffix) < 0
		lacksHash := b.hasChildren() && len(value) != len(Hash{})
		if !isInOrder || lacksHash || len(prefix)+len(suffix) > MaxKeyBytes {
			return nil, errMalformed
		}
		if b.level == Page && len(value) > 0 {
			b.routes++
		}
		last = suffix
	}
	if in.hasFailed || level >= uint64(levelCount) || len(encoded) > maxBlockBytes {
		return nil, errMalformed
	}
	b.offsets = slices.Concat(offsets, []uint32{uint32(len(encoded))})
	if b.level != Nodes && !b.isDividedByRecords() {
		return nil, errMalformed
	}
	b.hash = hashOf(encoded)
	b.memoryBytes = blockOverheadBytes + len(b.Start) + cap(encoded) + 4*cap(b.offsets)
	return b, b.decodeKeys()
}

// Hash names the block.
func (b *Block) Hash() Hash { return b.hash }

func (b *Block) hasChildren() bool { return b.level == Root || b.level == Section }

func (b *Block) isDividedByRecords() bool {
	return b.len() > 0 && bytes.Equal(b.key(0), b.Start) && b.EndsAfter(b.key(b.len()-1))
}

// decodeKeys sets bounds or addrs. Such blocks are few, and are read often.
func (b *Block) decodeKeys() error {
	const entryBytes = 48
	switch {
	case b.hasChildren():
		b.bounds = make([][]byte, b.len()+1)
		for i := range b.bounds {
			b.bounds[i] = b.key(i)
			b.memoryBytes += entryBytes + len(b.bounds[i])
		}
	case b.level == Nodes:
		b.addrs = make(map[uint64]string, b.len())
		for i := range b.len() {
			id, addr := b.record(i)
			if len(id) != 8 {
				return errMalformed
			}
			b.addrs[binary.BigEndian.Uint64(id)] = string(addr)
			b.memoryBytes += entryBytes + len(addr)
		}
	}
	return nil
}

func (b *Block) len() int { return len(b.offsets) - 1 }

// record returns a record's key without the block's prefix, and its value.
func (b *Block) record(i int) (suffix, value []byte) {
	in := reader{rest: b.encodedRecord(i)}
	return in.bytes(), in.bytes()
}

func (b *Block) encodedRecord(i int) []byte { return b.encoded[b.offsets[i]:b.offsets[i+1]] }

// key returns a copy of a record's key, or of End for the index after the last.
func (b *Block) key(i int) []byte { return b.appendKey(nil, i) }

func (b *Block) appendKey(key []byte, i int) []byte {
	if i == b.len() {
		return append(key, b.End...)
	}
	prefix := b.prefix()
	suffix, _ := b.record(i)
	key = slices.Grow(key, len(prefix)+len(suffix))
	return append(append(key, prefix...), suffix...)
}

// search returns the index of the record that holds a key of the block's span.
func (b *Block) search(key []byte) int {
	wanted := key[len(b.prefix()):]
	return sort.Search(b.len(), func(i int) bool {
		suffix, _ := b.record(i)
		return bytes.Compare(suffix, wanted) > 0
	}) - 1
}

// reference is what a parent says of a block.
type reference struct {
	Span
	level Level
	hash  Hash
}

func (b *Block) child(i int) reference {
	_, hash := b.record(i)
	return reference{Span{b.bounds[i], b.bounds[i+1]}, b.level - 1, Hash(hash)}
}

func (ref reference) names(b *Block) bool {
	return b != nil && b.hash == ref.hash && b.level == ref.level && b.Equal(ref.Span)
}
