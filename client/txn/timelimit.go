package txn

// A time limit is meant for a node that does not answer. If it also cut off a large message on a
// slow link, every repeat would end at the same point. So the time that such a transfer takes does
// not count. A connection that has died meanwhile is ended by its keep-alives.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// timeLimit ends a context. Limits nest, and a transfer is excused from all that enclose it.
type timeLimit struct {
	outer *timeLimit
	// hasLostReply says that a reply to a call under this limit began to arrive, and never ended.
	hasLostReply atomic.Bool

	mu sync.Mutex
	// timer is nil once the limit has been stopped.
	timer  *time.Timer
	endsAt time.Time
}

type timeLimitKey struct{}

func limitOf(ctx context.Context) *timeLimit {
	limit, _ := ctx.Value(timeLimitKey{}).(*timeLimit)
	return limit
}

// withTimeLimit is like context.WithTimeout, but only the context's cause is DeadlineExceeded.
func withTimeLimit(ctx context.Context, d time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	l := &timeLimit{outer: limitOf(ctx), endsAt: time.Now().Add(d)}
	l.timer = time.AfterFunc(d, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, timeLimitKey{}, l), func() {
		cancel(nil)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.timer != nil {
			l.timer.Stop()
			l.timer = nil
		}
	}
}

// blameTimeLimit restates a cancellation that a limit has caused as the timeout that it is.
func blameTimeLimit(ctx context.Context, err error) error {
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return fmt.Errorf("%w: %v", context.DeadlineExceeded, err)
	}
	return err
}

// extend moves this limit and all that enclose it. A negative time takes an extension back.
func (l *timeLimit) extend(by time.Duration) {
	for ; l != nil; l = l.outer {
		l.mu.Lock()
		l.endsAt = l.endsAt.Add(by)
		if l.timer != nil {
			l.timer.Reset(time.Until(l.endsAt))
		}
		l.mu.Unlock()
	}
}
