package store

// Raft drops a write once a range has maxLogBytes of uncommitted entries. The client is then told
// to look for the leader, so it sends the whole value to each follower, and to the leader again.
// Those repeats take the link from the writes that were accepted. So large writes wait here until
// their range has room. The port has charged them, and bounds how many can wait.
//
// The port's charge ends with the call, but a write stays in Raft's log until it has an outcome. So
// it keeps its room until then, and all ranges together have a limit too.

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/meridian/internal/machine"
)

const (
	// A write of up to smallWriteBytes does not wait, so commits never queue behind values.
	smallWriteBytes = 64 << 10
	// largeWritesBytes leaves some of a range's log to the small writes.
	largeWritesBytes = maxLogBytes - 8*smallWriteBytes
	// maxAbandonedStay is how long a write keeps its room without a caller. A replica that is cut
	// off may never learn the outcome.
	maxAbandonedStay = 2 * maxExtraTimeout
)

// writeQueues has a queue for each range that has large writes under way. The zero value is ready.
type writeQueues struct {
	mu      sync.Mutex
	byRange map[uint64]*writeQueue
	// all is for the whole node. It is set with the first queue.
	all *semaphore.Weighted
}

type writeQueue struct {
	bytes *semaphore.Weighted
	// writes counts those that wait or are under way. writeQueues.mu guards it.
	writes int
}

// enter waits until a range and the node have room for a write. Unless it fails, the caller must
// call leave once the write has an outcome. Further calls of it do nothing.
func (qs *writeQueues) enter(ctx context.Context, id uint64, bytes int) (leave func(), err error) {
	if bytes <= smallWriteBytes {
		return func() {}, nil
	}
	weight := int64(min(bytes, largeWritesBytes))
	q := qs.count(id, 1)
	if err := acquireRoom(ctx, q.bytes, weight); err != nil {
		qs.count(id, -1)
		return nil, err
	}
	leaveRange := func() {
		q.bytes.Release(weight)
		qs.count(id, -1)
	}
	if err := acquireRoom(ctx, qs.all, weight); err != nil {
		leaveRange()
		return nil, err
	}
	return sync.OnceFunc(func() {
		qs.all.Release(weight)
		leaveRange()
	}), nil
}

// acquireRoom looks at ctx only if it has to wait.
func acquireRoom(ctx context.Context, room *semaphore.Weighted, bytes int64) error {
	if room.TryAcquire(bytes) {
		return nil
	}
	return room.Acquire(ctx, bytes)
}

// nodeWritesBytes is as much as the port serves at once, so writes whose callers wait seldom meet
// it. No one range can fill it.
func nodeWritesBytes() int64 { return max(int64(machine.MemoryBytes()/24), 3*maxLogBytes) }

// count changes the number of a range's writes, and returns its queue.
func (qs *writeQueues) count(id uint64, change int) *writeQueue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.byRange == nil {
		qs.byRange = map[uint64]*writeQueue{}
		qs.all = semaphore.NewWeighted(nodeWritesBytes())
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
