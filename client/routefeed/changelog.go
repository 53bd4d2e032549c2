package routefeed

// A gateway that has saved an edition needs only the records that have changed since. Steps do not
// reach back that far, and the pages with those records would be most of the table. So an Archive
// also keeps a compacted log: the latest value of each record that has lately changed, with the
// date of that change. It serves a gateway of any age, and keeps no old page alive.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/client/timestamp"
)

const (
	// maxChanges take about 12 MB. A storage node's repair changes 24,000 routes at the design's
	// size, and the records of 12,000 pages. With long keys, maxChangeBytes is the limit.
	maxChanges     = 128 << 10
	maxChangeBytes = 16 << 20
	// One answer looks at changesPerAnswer, which takes about 0.2 ms.
	changesPerAnswer = 8 << 10
)

// change is one record, or its removal.
type change struct {
	// record is the level in one byte, the key, and then the value.
	record    string
	keyEnd    uint16
	isRemoval bool
	date      timestamp.Timestamp
}

// name is the level and the key, by which changes are ordered.
func (c change) name() string { return c.record[:c.keyEnd] }

// changeLog is never modified once an Archive has it. The zero changeLog is empty.
type changeLog struct {
	changes *btree.BTreeG[change]
	bytes   int
}

func newChangeLog() changeLog {
	byName := func(a, b change) bool { return a.name() < b.name() }
	return changeLog{changes: btree.NewBTreeG(byName)}
}

// with returns a log that also has the changes from one whole edition to the next. To keep within
// its limits it drops the older changes, or all of them.
func (l changeLog) with(old, next *Table, date timestamp.Timestamp) changeLog {
	if l.changes == nil {
		l = newChangeLog()
	}
	l.changes = l.changes.Copy()
	for _, b := range next.changedSince(old) {
		if b.level == Nodes {
			continue
		}
		b.compareWith(old, func(key, value []byte, isRemoval bool) {
			record := string([]byte{byte(b.level)}) + string(key) + string(value)
			l.add(change{record, uint16(1 + len(key)), isRemoval, date})
		})
		for l.changes.Len() > maxChanges || l.bytes > maxChangeBytes {
			l = l.newerHalf()
			if l.changes.Len() == 0 {
				return l
			}
		}
	}
	return l
}

func (l *changeLog) add(c change) {
	replaced, _ := l.changes.Set(c)
	l.bytes += len(c.record) - len(replaced.record)
}

// newerHalf keeps the changes that are later than the median.
func (l changeLog) newerHalf() changeLog {
	all := l.changes.Items()
	dates := make([]timestamp.Timestamp, len(all))
	for i, c := range all {
		dates[i] = c.date
	}
	slices.Sort(dates)
	kept := newChangeLog()
	for _, c := range all {
		if c.date > dates[len(dates)/2] {
			kept.add(c)
		}
	}
	return kept
}

// compareWith reports each record in the block's span that differs from an older table's.
func (b *Block) compareWith(old *Table, report func(key, value []byte, isRemoval bool)) {
	var key, oldKey []byte
	i := 0
	reportAdded := func(before func([]byte) bool) {
		for ; i < b.len(); i++ {
			key = b.appendKey(key[:0], i)
			if !before(key) {
				return
			}
			_, value := b.record(i)
			report(key, value, false)
		}
	}
	for was := range old.overlapping(b.level, b.Span) {
		for at, end := was.recordsIn(b.Span); at < end; at++ {
			oldKey = was.appendKey(oldKey[:0], at)
			reportAdded(func(key []byte) bool { return bytes.Compare(key, oldKey) < 0 })
			if i == b.len() || !bytes.Equal(key, oldKey) {
				report(oldKey, nil, true)
				continue
			}
			_, value := b.record(i)
			if _, oldValue := was.record(at); !bytes.Equal(value, oldValue) {
				report(key, value, false)
			}
			i++
		}
	}
	reportAdded(func([]byte) bool { return true })
}

// answer has some of the changes after a date, from an index in the log on.
func (l changeLog) answer(since timestamp.Timestamp, from uint64) Answer {
	var encoded []byte
	next := from
	if l.changes != nil && from < uint64(l.changes.Len()) {
		first, _ := l.changes.GetAt(int(from))
		var last []byte
		l.changes.Ascend(first, func(c change) bool {
			next++
			if c.date > since {
				encoded = c.append(encoded, last)
				last = append(last[:0], c.name()...)
			}
			return next-from < changesPerAnswer && len(encoded) < fetchBytes
		})
	}
	if l.changes == nil || next >= uint64(l.changes.Len()) {
		next = 0
	}
	return Answer{binary.AppendUvarint([]byte{answered}, next), encoded}
}

// append leaves out what the change's name shares with the last one (front coding).
func (c change) append(b, lastName []byte) []byte {
	shared := 0
	for shared < len(lastName) && shared < len(c.name()) && lastName[shared] == c.record[shared] {
		shared++
	}
	b = appendNumber(appendNumber(b, shared), len(c.name())-shared)
	b = append(b, c.name()[shared:]...)
	if c.isRemoval {
		return appendNumber(b, 0)
	}
	value := c.record[c.keyEnd:]
	return append(appendNumber(b, 1+len(value)), value...)
}
