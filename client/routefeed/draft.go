package routefeed

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

const (
	// A page ends at one key in meanPageRoutes, and a section at one in meanSectionPages of those.
	// With 4 million routes, all three levels then have blocks of 4 to 10 KiB. A change costs each
	// gateway a copy and a hash of one block at each level.
	meanPageRoutes   = 256
	meanSectionPages = 128
	// A page or a section also ends once it has maxRecords, or fullBytes.
	maxRecords = 1024
	fullBytes  = 64 << 10
	// maxAddrBytes is the longest address of a storage node that an edition has.
	maxAddrBytes = 300
)

// ErrTooLarge says that the root of an edition does not fit into a block.
var ErrTooLarge = errors.New("the ranges have too many long bounds for the route feed")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// endsAt says whether a block of that level ends at key, whatever its size. A CRC is linear, so
// keys that count upwards need the multiplication to scatter them (Fibonacci hashing).
func endsAt(level Level, key []byte) bool {
	scattered := (uint64(crc32.Checksum(key, castagnoli)) + 1) * 0x9e3779b97f4a7c15 >> 40
	if level == Page {
		return scattered%meanPageRoutes == 0
	}
	return scattered%(meanPageRoutes*meanSectionPages) == 0
}

// Draft is the leader's next edition. Its owner says which pages are outdated, writes each page
// that NextPage asks for, and then calls Seal.
type Draft struct {
	// EndsAt decides where pages and sections end. A simulator replaces it, to get tiny ones.
	EndsAt func(level Level, key []byte) bool

	table Table
	// due has the keys from which a page, or a section, must be cut again.
	due [Root]btree.Set[string]
	// records are those of the block that is being written, with their whole keys.
	records []byte
	count   int
	// value and encoded are buffers.
	value, encoded []byte
}

// NewDraft starts from the blocks of a whole edition, or from an empty table. All pages are
// outdated.
func NewDraft(from *Table) *Draft {
	d := &Draft{EndsAt: endsAt}
	d.table.putAll(from)
	d.due[Page].Insert("")
	d.due[Section].Insert("")
	d.Outdate(Span{})
	return d
}

// Table has the pages so far. It is valid until the draft next changes.
func (d *Draft) Table() *Table { return &d.table }

// Outdate marks the pages that overlap a span.
func (d *Draft) Outdate(span Span) { d.outdate(Page, span) }

func (d *Draft) outdate(level Level, span Span) {
	for b := range d.table.overlapping(level, span) {
		d.due[level].Insert(string(b.Start))
	}
}

// NextPage returns the key from which a page must be written, and the page that is there, if any.
func (d *Draft) NextPage() (start []byte, old *Block, isDue bool) {
	key, isDue := d.due[Page].Min()
	old, _ = d.table.blocks[Page].Get(key)
	return []byte(key), old, isDue
}

// AddRoute continues a page with a route that starts at a key.
func (d *Draft) AddRoute(start []byte, route *Route) {
	d.value = route.append(d.value[:0])
	d.add(start, d.value)
}

// AddGap continues a page with keys that have no route.
func (d *Draft) AddGap(start []byte) { d.add(start, nil) }

func (d *Draft) add(key, value []byte) {
	d.records = appendBytes(appendBytes(d.records, key), value)
	d.count++
}

// PageEndsAt says whether the page should end with its last route, which ends at key.
func (d *Draft) PageEndsAt(key []byte) bool { return d.shouldEnd(Page, key) }

func (d *Draft) shouldEnd(level Level, key []byte) bool {
	isFull := d.count >= maxRecords || len(d.records) >= fullBytes
	return len(key) == 0 || (level != Root && (isFull || d.EndsAt(level, key)))
}

// EndPage returns the page that has been written. Give PutPage either that or the old one.
func (d *Draft) EndPage(span Span) (*Block, error) { return d.end(Page, span) }

func (d *Draft) end(level Level, span Span) (*Block, error) {
	encoded := appendNumber(d.encoded[:0], level)
	encoded = appendBytes(appendBytes(encoded, span.Start), span.End)
	prefixLen := len(span.prefix())
	for in := (reader{rest: d.records}); len(in.rest) > 0; {
		encoded = appendBytes(encoded, in.bytes()[prefixLen:])
		encoded = appendBytes(encoded, in.bytes())
	}
	d.encoded = encoded
	d.records = d.records[:0]
	d.count = 0
	if len(encoded) > maxBlockBytes {
		return nil, ErrTooLarge
	}
	return parseBlock(slices.Clone(encoded))
}

// PutPage takes the page that NextPage has asked for.
func (d *Draft) PutPage(page *Block) {
	d.put(page)
	d.outdate(Section, page.Span)
}

// put makes the next block due too, unless this one ends where an old one starts.
func (d *Draft) put(b *Block) {
	d.table.put(b)
	due := &d.due[b.level]
	for due.Len() > 0 {
		if first, _ := due.Min(); !b.EndsAfter([]byte(first)) {
			break
		}
		due.PopMin()
	}
	if _, isFollowed := d.table.blocks[b.level].Get(string(b.End)); !isFollowed {
		due.Insert(string(b.End))
	}
}

// Seal returns the edition, once no page is due. It takes the storage nodes' addresses in the order
// of their IDs.
func (d *Draft) Seal(addrs iter.Seq2[uint64, string]) (*Table, error) {
	for d.due[Section].Len() > 0 {
		start, _ := d.due[Section].Min()
		section, err := d.cutParent(Section, []byte(start))
		if err != nil {
			return nil, err
		}
		d.put(section)
	}
	root, err := d.cutParent(Root, nil)
	if err != nil {
		return nil, err
	}
	for id, addr := range addrs {
		// The routes to a node that is left out need lookups.
		if len(addr) <= maxAddrBytes && len(d.records) < maxBlockBytes-2*maxAddrBytes {
			d.value = binary.BigEndian.AppendUint64(d.value[:0], id)
			d.add(d.value, []byte(addr))
		}
	}
	nodes, err := d.end(Nodes, Span{})
	if err != nil {
		return nil, err
	}
	d.table.put(root)
	d.table.put(nodes)
	d.table.contents = Contents{root.hash, nodes.hash}
	return d.table.clone(), nil
}

func (d *Draft) cutParent(level Level, start []byte) (*Block, error) {
	span := Span{Start: start}
	for child := range d.table.overlapping(level-1, span) {
		d.add(child.Start, child.hash[:])
		span.End = child.End
		if d.shouldEnd(level, child.End) {
			break
		}
	}
	return d.end(level, span)
}
