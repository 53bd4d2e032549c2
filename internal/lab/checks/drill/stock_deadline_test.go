package drill

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// expiresOnceQueued is a context whose deadline passes at the worst moment. PD's client consults a
// call's context before it queues the request, and again after. This one has ended at that second
// look only, so the client's wait then always takes the branch that recycles the request.
type expiresOnceQueued struct {
	context.Context
	looks atomic.Int32
}

func (c *expiresOnceQueued) Done() <-chan struct{} {
	if c.looks.Add(1) != 2 {
		return nil
	}
	ended := make(chan struct{})
	close(ended)
	return ended
}

func (c *expiresOnceQueued) Err() error {
	if c.looks.Load() < 2 {
		return nil
	}
	return context.DeadlineExceeded
}

//suite:real Its callers run flat out, which is real load.
func TestWrappedTimestampsRiseWhenCallsHaveDeadlines(t *testing.T) {
	t.Parallel()
	client := openPD(t, stock.PD)
	checkTimestampsAfterExpiredCalls(t, client)
	checkConcurrentCallers(t, client,
		func() time.Duration { return rand.N(300 * time.Microsecond) })
}

// This is the control: the client needs no wrapper as long as no deadline passes.
func TestStockTimestampsRiseWhenNoCallExpires(t *testing.T) {
	t.Parallel()
	checkConcurrentCallers(t, openPD(t, stock.BarePD), func() time.Duration { return time.Hour })
}

func checkConcurrentCallers(t *testing.T, client pd.Client, deadline func() time.Duration) {
	var callers sync.WaitGroup
	end := time.Now().Add(15 * time.Second)
	for range 16 {
		callers.Go(func() {
			var last uint64
			for time.Now().Before(end) && !t.Failed() {
				ctx, cancel := context.WithTimeout(t.Context(), deadline())
				physical, logical, err := client.GetTS(ctx)
				cancel()
				ts := oracle.ComposeTS(physical, logical)
				if err == nil && ts <= last {
					t.Errorf("timestamp %d follows %d, with no error", ts, last)
				}
				last = max(last, ts)
			}
		})
	}
	callers.Wait()
}

func openPD(
	t *testing.T, open func(context.Context, []string, string) (pd.Client, error),
) pd.Client {
	c := labtest.Start(t, cluster.Config{})
	client, err := open(context.Background(), c.Addrs(), "")
	labtest.Must(t, err)
	t.Cleanup(client.Close)
	return client
}

// The first expired call normally spoils the next. The scene is repeated only because a sync.Pool
// may drop a request, or hand out another.
func checkTimestampsAfterExpiredCalls(t *testing.T, client pd.Client) {
	var last uint64
	for range 200 {
		_, _, _ = client.GetTS(&expiresOnceQueued{Context: context.Background()})
		time.Sleep(20 * time.Millisecond) // The request that is left in the queue completes.
		physical, logical, err := client.GetTS(t.Context())
		ts := oracle.ComposeTS(physical, logical)
		if err == nil && ts <= last {
			t.Fatalf("timestamp %d follows %d, with no error", ts, last)
		}
		last = max(last, ts)
	}
	if last == 0 {
		t.Fatal("no call has succeeded")
	}
}
