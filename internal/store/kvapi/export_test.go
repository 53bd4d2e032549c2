package kvapi

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Collect is CollectSpan for all keys.
func Collect(ctx context.Context, ranges Ranges, local pebble.Reader, safePoint uint64) error {
	return CollectSpan(ctx, ranges, local, mvcc.GarbageSearch{SafePoint: safePoint})
}

// FindGarbage searches all keys.
func FindGarbage(data pebble.Reader, safePoint uint64, limit int) ([][]byte, error) {
	return mvcc.GarbageSearch{SafePoint: safePoint}.Find(context.Background(), data, limit)
}

// firstLock returns nil if no transaction that began below a timestamp has a lock.
func firstLock(data pebble.Reader, below uint64) *kvrpcpb.LockInfo {
	locks, _ := mvcc.FindLocks(data, mvcc.Range{}, nil, below, 1)
	return append(locks, nil)[0]
}
