package mvcc

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// FindLock returns the range's first lock, at or after the key start, of a transaction that began
// below safePoint. It returns nil if there is none.
func FindLock(
	data pebble.Reader, r Range, start []byte, safePoint uint64,
) (*kvrpcpb.LockInfo, error) {
	a := &access{data: data, Range: r}
	var found *kvrpcpb.LockInfo
	for l := range a.locks(start, nil) {
		if l.LockVersion < safePoint {
			found = l.LockInfo
			break
		}
	}
	return found, a.err
}

// locks yields the range's locks between two transactional keys. An empty end is no bound. It steps
// over every entry, which is many times faster than a seek and a lookup for each key.
func (a *access) locks(start, end []byte) iter.Seq[*lock] {
	if len(end) > 0 {
		end = keycodec.Encode(end)
	}
	lower, upper := a.span(keycodec.Encode(start), end)
	return func(yield func(*lock) bool) {
		a.iterate(lower, upper, func(entries *pebble.Iterator) {
			for ok := entries.First(); ok; ok = entries.Next() {
				key := entries.Key()
				if key[len(key)-1] != kindLock {
					continue
				}
				position, kind, err := parseKey(key)
				a.fail(err)
				if kind != kindLock {
					continue // A timestamp has happened to end in that byte.
				}
				if l := a.lockAt(position); l != nil && !yield(l) {
					return
				}
			}
		})
	}
}
