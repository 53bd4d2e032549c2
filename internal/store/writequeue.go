package store

// Raft drops a write once a range has maxLogBytes of uncommitted entries. The client is then told
// to look for the leader, so it sends the whole value to each follower, and to the leader again.
// Those repeats take the link from the writes that were accepted. So large writes wait here until
// their range has room. The port has charged them, and bounds how many can wait.

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// A write of up to smallWriteBytes does not wait, so commits never queue behind values.
	smallWriteBytes = 64 << 10
	// largeWritesBytes leaves some of a range's log to the small writes.
	largeWritesBytes = maxLogBytes - 8*smallWriteBytes
)

// writeQueues has a queue for each range that has large writes under way. The zero value is ready.
type writeQueues struct {
	mu      sync.Mutex
	byRange map[uint64]*writeQueue
}

type writeQueue struct {
	bytes *semaphore.Weighted
	// writes counts those that wait or are under way. writeQueues.mu guards it.
	writes int
}

// enter waits until a range has room for a write. Unless it fails, the caller must call leave once
// the write has an outcome.
func (qs *writeQueues) enter(ctx context.Context, id uint64, bytes int) (leave func(), err error) {
	if bytes <= smallWriteBytes {
		return func() {}, nil
	}
	weight := int64(min(bytes, largeWritesBytes))
	q := qs.count(id, 1)
	if !q.bytes.TryAcquire(weight) {
		err = q.bytes.Acquire(ctx, weight)
	}
	if err != nil {
		qs.count(id, -1)
		return nil, err
	}
	return func() {
		q.bytes.Release(weight)
		qs.count(id, -1)
	}, nil
}

// count changes the number of a range's writes, and returns its queue.
func (qs *writeQueues) count(id uint64, change int) *writeQueue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.byRange == nil {
		qs.byRange = map[uint64]*writeQueue{}
	}
	q := qs.byRange[id]
	if q == nil {
		q = &writeQueue{bytes: semaphore.NewWeighted(largeWritesBytes)}
		qs.byRange[id] = q
	}
	q.writes += change
	if q.writes == 0 {
		delete(qs.byRange, id)
	}
	return q
}
