package stock_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// endingContext ends when it is consulted for the nth time. PD's client consults a call's context
// once before it queues the request, and once after.
type endingContext struct {
	context.Context
	cancel context.CancelFunc
	left   atomic.Int32
}

func endingAt(parent context.Context, n int32) *endingContext {
	c := new(endingContext)
	c.Context, c.cancel = context.WithCancel(parent)
	c.left.Store(n)
	return c
}

func (c *endingContext) Done() <-chan struct{} {
	if c.left.Add(-1) == 0 {
		c.cancel()
	}
	return c.Context.Done()
}

func TestACancelledCallDoesNotSpoilALaterOne(t *testing.T) {
	addrs := standin.Start(t).Addrs
	pd, err := stock.PD(t.Context(), addrs, "")
	labtest.Must(t, err)
	defer pd.Close()
	txns, err := stock.Txn(t.Context(), addrs, "")
	labtest.Must(t, err)
	defer txns.Close()

	for name, get := range map[string]func(context.Context) (uint64, error){
		"PD's client": func(ctx context.Context) (uint64, error) {
			physical, logical, err := pd.GetTS(ctx)
			return oracle.ComposeTS(physical, logical), err
		},
		"PD's client, asynchronously": func(ctx context.Context) (uint64, error) {
			physical, logical, err := pd.GetTSAsync(ctx).Wait()
			return oracle.ComposeTS(physical, logical), err
		},
		"PD's client, for the lowest": func(ctx context.Context) (uint64, error) {
			physical, logical, err := pd.GetMinTS(ctx)
			return oracle.ComposeTS(physical, logical), err
		},
		"client-go": txns.GetTimestamp,
		"client-go, asynchronously": func(ctx context.Context) (uint64, error) {
			return txns.GetOracle().GetTimestampAsync(ctx, new(oracle.Option)).Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			var last uint64
			for i := range int32(600) {
				ending := endingAt(t.Context(), 1+i%3)
				_, _ = get(ending)
				ending.cancel()
				// A round trip gives the cancelled request time to complete.
				_, err := pd.GetRegion(t.Context(), []byte("k"))
				labtest.Must(t, err)
				ts, err := get(t.Context())
				labtest.Must(t, err)
				if ts <= last {
					t.Fatalf("after %d cancelled calls, timestamp %d follows %d", i+1, ts, last)
				}
				last = ts
			}
		})
	}
}
