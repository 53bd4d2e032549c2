package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// A node has hundreds of gigabytes and few locks, and there is no index of them. So each block of a
// table records whether it has the key of a lock, as a Pebble block property, and a search of the
// whole node skips the other blocks. Tables that release 0.1.0 wrote lack the property, and are
// read in full.

const lockProperty = "meridian.locks"

// NewLockCollector belongs in the BlockPropertyCollectors of a node's database.
func NewLockCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(lockProperty, lockMapper{}, nil)
}

// lockMapper goes by the key alone. A block that deletes a lock is then never skipped either.
type lockMapper struct{}

func (lockMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if !isLockKey(key.UserKey) {
		return sstable.BlockInterval{}, nil
	}
	return sstable.BlockInterval{Lower: 0, Upper: 1}, nil
}

func (lockMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func blocksWithLocks() pebble.BlockPropertyFilter {
	return sstable.NewBlockIntervalFilter(lockProperty, 0, 1, nil)
}

func isLockKey(key []byte) bool {
	if !bytes.HasSuffix(key, []byte{kindLock}) {
		return false
	}
	_, kind, err := parseKey(key)
	return err == nil && kind == kindLock
}

// SearchLocks visits the locks of all of a node's replicas, in order. It asks goOn before each
// entry that it reads. If that says no, it returns the position from which the rest is unsearched.
func SearchLocks(
	data pebble.Reader, goOn func() bool, visit func(position []byte, l *kvrpcpb.LockInfo),
) (stoppedAt []byte, isComplete bool, _ error) {
	lower, upper := Span(nil, nil)
	filter := blocksWithLocks()
	entries, err := data.NewIter(&pebble.IterOptions{
		LowerBound: lower, UpperBound: upper, PointKeyFilters: []pebble.BlockPropertyFilter{filter},
	})
	if err != nil {
		return nil, false, err
	}
	a := &access{data: data}
	ok := entries.First()
	for ; ok && a.err == nil && goOn(); ok = entries.Next() {
		if !isLockKey(entries.Key()) {
			continue
		}
		position, _, _ := parseKey(entries.Key())
		if l := a.lockAt(position); l != nil {
			visit(position, l.LockInfo)
		}
	}
	if ok {
		stoppedAt, _, err = parseKey(entries.Key())
		a.fail(err)
	}
	a.fail(entries.Close())
	return stoppedAt, !ok, a.err
}
