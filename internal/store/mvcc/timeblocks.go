package mvcc

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Once a key has been collected at one safe point, it has garbage at a later one only if it has a
// version between the two, or a rollback record. Most of a node's keys have neither. So each block
// of a table records the span of its commit timestamps, as a Pebble block property, and the search
// skips the other blocks. Tables that release 0.1.1 wrote lack the property, and are read in full.

const timeProperty = "meridian.times"

// NewTimeCollector belongs in the BlockPropertyCollectors of a node's database.
func NewTimeCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(timeProperty, timeMapper{}, nil)
}

type timeMapper struct{}

// MapPointKey does not decode the key, since it runs for each entry of each compaction. It may thus
// take a lock or a raw key for a version, which only has a block read in vain.
func (timeMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	kindAt := len(key.UserKey) - 9
	if kindAt <= 0 || key.UserKey[0] != dataPrefix {
		return sstable.BlockInterval{}, nil
	}
	switch key.UserKey[kindAt] {
	case kindVersion:
		ts := min(timeOf(key.UserKey), math.MaxUint64-1)
		return sstable.BlockInterval{Lower: ts, Upper: ts + 1}, nil
	case kindRollback:
		// A transaction can be rolled back long after the safe point has passed it.
		return sstable.BlockInterval{Lower: timeOf(key.UserKey), Upper: math.MaxUint64}, nil
	}
	return sstable.BlockInterval{}, nil
}

func (timeMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// blocksWrittenIn selects the blocks with a version from since up to but excluding until, or with a
// rollback record below until.
func blocksWrittenIn(since, until uint64) pebble.BlockPropertyFilter {
	return sstable.NewBlockIntervalFilter(timeProperty, since, until, nil)
}
