package txn

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/stats"
)

// try makes one call that takes some time, and says whether it has ended within its limits.
func (l lanes) try(ctx context.Context, bytes int, call func(context.Context) error) bool {
	ctx, stop := withTimeLimit(ctx, callTimeout)
	defer stop()
	return l.carry(ctx, bytes, call) == nil
}

func beginReply(ctx context.Context) { replyWatcher{}.HandleRPC(ctx, new(stats.InHeader)) }

func TestOnlyATransferOutlastsTheTimeLimits(t *testing.T) {
	for name, c := range map[string]struct {
		bytes      int
		isAnswered bool
		takes      time.Duration
		succeeds   bool
	}{
		"a silent node":    {100, false, 2 * callTimeout, false},
		"a slow reply":     {100, true, 2 * patience, true},
		"a slow request":   {MaxValueBytes, false, 2 * patience, true},
		"an endless reply": {100, true, 2 * maxTransferTime, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := withTimeLimit(t.Context(), patience)
			defer stop()
			succeeded := newLanes().try(ctx, c.bytes, func(ctx context.Context) error {
				if c.isAnswered {
					beginReply(ctx)
				}
				sleep(ctx, c.takes)
				return ctx.Err()
			})
			if goesOn := succeeded && sleep(ctx, time.Second); goesOn != c.succeeds {
				t.Errorf("after %s, the request goes on: %v", name, goesOn)
			}
			sleep(ctx, patience)
			if err := blameTimeLimit(ctx, ctx.Err()); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a minute after %s, the limit gives: %v", name, err)
			}
		})
	}
}

func TestLargeMessagesTakeTurnsAndHoldUpNoSmallOnes(t *testing.T) {
	for bytes, want := range map[int]int64{6 << 20: 4, 100: repeatedRepliesAtOnce} {
		synctest.Test(t, func(t *testing.T) {
			l := newLanes()
			var underWay atomic.Int64
			var calls sync.WaitGroup
			for range 48 {
				calls.Go(func() {
					ctx, stop := withTimeLimit(t.Context(), patience)
					defer stop()
					l.try(ctx, 100, func(ctx context.Context) error {
						beginReply(ctx)
						return errors.New("the connection was closed")
					})
					succeeded := l.try(ctx, bytes, func(ctx context.Context) error {
						underWay.Add(1)
						sleep(ctx, 10*time.Second)
						return ctx.Err()
					})
					if !succeeded {
						t.Error("a call has failed while it waited for its turn")
					}
				})
			}
			synctest.Wait()
			for _, bytes := range []int{100, batchBytes} {
				l.try(t.Context(), bytes, context.Context.Err)
			}
			if got := underWay.Load(); got != want {
				t.Errorf("%d large calls went before the small ones, and not %d", got, want)
			}
			calls.Wait()
		})
	}
}
