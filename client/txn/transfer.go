package txn

// A node closes a connection whose unfinished requests, or unread replies, take too much memory.
// HTTP/2 interleaves them, so none has arrived by then, and all would be repeated together. Large
// messages therefore wait here for their share of a connection.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/stats"
)

const (
	// A request of up to smallRequestBytes never waits.
	smallRequestBytes = 8 << 10
	// laneBytes may be under way in each of two lanes. A node allows a connection 128 MiB.
	laneBytes = 24 << 20
	// repeatedRepliesAtOnce of the largest size fit into the 384 MiB that a node allows.
	repeatedRepliesAtOnce = 2
	// A request may take timePerByte, which lets 16 share a link of 1 Mbit/s. No message may take
	// over maxTransferTime, in which that link carries the largest reply.
	timePerByte     = 128 * time.Microsecond
	maxTransferTime = 10 * time.Minute
	// usualCallTime of each transfer does count, so that a request which keeps being refused ends.
	usualCallTime = 2 * time.Second
)

// lanes bounds what is under way on one connection.
type lanes struct {
	// large is for requests with one huge value, so that no batch waits behind those.
	batches, large *semaphore.Weighted
	// repeatedReplies is for calls whose reply has been cut off before. Nothing else tells that a
	// reply will be large.
	repeatedReplies *semaphore.Weighted
}

func newLanes() lanes {
	return lanes{
		batches:         semaphore.NewWeighted(laneBytes),
		large:           semaphore.NewWeighted(laneBytes),
		repeatedReplies: semaphore.NewWeighted(repeatedRepliesAtOnce),
	}
}

// carry makes a call once there is room for it. ctx must have a time limit of the call's own.
func (l lanes) carry(ctx context.Context, bytes int, call func(context.Context) error) (err error) {
	t := &transfer{limit: limitOf(ctx)}
	defer func() { t.end(err) }()
	var lane *semaphore.Weighted
	share := int64(min(bytes, laneBytes))
	switch tries := t.limit.outer; {
	case bytes > 2*batchBytes:
		lane = l.large
	case tries != nil && tries.hasLostReply.Load():
		lane = l.repeatedReplies
		share = 1
		bytes = maxReplyBytes
	case bytes > smallRequestBytes:
		lane = l.batches
	}
	if lane != nil {
		t.allow(min(time.Duration(bytes)*timePerByte, maxTransferTime))
		if err := lane.Acquire(ctx, share); err != nil {
			return err
		}
		defer lane.Release(share)
	}
	return call(context.WithValue(ctx, transferKey{}, t))
}

// transfer is the part of a call that is excused from time limits. It is the whole call if that
// takes a lane, and otherwise begins with the reply's headers.
type transfer struct {
	limit      *timeLimit
	isAnswered atomic.Bool

	mu    sync.Mutex
	began time.Time
	// allowed is how far the limits have been extended.
	allowed  time.Duration
	hasEnded bool
}

type transferKey struct{}

func (t *transfer) allow(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.hasEnded {
		return
	}
	if t.allowed == 0 {
		t.began = time.Now()
	}
	t.allowed += d
	t.limit.extend(d)
}

// end takes back the time that was not needed. A failure is excused nothing, or its repeats would
// never end.
func (t *transfer) end(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hasEnded = true
	var excused time.Duration
	if err == nil {
		excused = min(max(time.Since(t.began)-usualCallTime, 0), t.allowed)
	} else if t.isAnswered.Load() && t.limit.outer != nil {
		t.limit.outer.hasLostReply.Store(true)
	}
	t.limit.extend(excused - t.allowed)
}

// replyWatcher is a stats.Handler that tells each transfer when its reply begins to arrive.
type replyWatcher struct{}

func (replyWatcher) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if _, isHeader := event.(*stats.InHeader); isHeader {
		if t, ok := ctx.Value(transferKey{}).(*transfer); ok {
			t.isAnswered.Store(true)
			t.allow(maxTransferTime)
		}
	}
}

func (replyWatcher) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

func (replyWatcher) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return ctx
}

func (replyWatcher) HandleConn(context.Context, stats.ConnStats) {}

// transitOfCommit is the part of the commit that has just ended which a slow link can explain. A
// lock that takes longer to arrive than it lives would be rolled back by any reader.
func (t *Txn) transitOfCommit() time.Duration {
	const timePerByteAlone = timePerByte / 16
	var bytes int
	for key, write := range t.writes {
		bytes += len(key) + len(write.Value)
	}
	return min(time.Since(t.began)-t.worked, time.Duration(bytes)*timePerByteAlone, patience)
}
