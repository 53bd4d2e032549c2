package mvcc

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// FindLocks returns up to limit of the range's locks, in order from the key start, whose
// transactions began below a timestamp.
func FindLocks(
	data pebble.Reader, r Range, start []byte, below uint64, limit int,
) (found []*kvrpcpb.LockInfo, _ error) {
	a := &access{data: data, Range: r}
	for l := range a.locks(start, nil) {
		if l.LockVersion < below {
			found = append(found, l.LockInfo)
		}
		if len(found) == limit {
			break
		}
	}
	return found, a.err
}

// locks yields the range's locks between two transactional keys. An empty end is no bound. It steps
// over every entry of the blocks that have a lock, which is many times faster than seeking.
func (a *access) locks(start, end []byte) iter.Seq[*lock] {
	if len(end) > 0 {
		end = keycodec.Encode(end)
	}
	lower, upper := a.span(keycodec.Encode(start), end)
	return func(yield func(*lock) bool) {
		a.iterate(lower, upper, func(entries *pebble.Iterator) {
			for ok := entries.First(); ok && a.goesOn(); ok = entries.Next() {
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
		}, blocksWithLocks())
	}
}
