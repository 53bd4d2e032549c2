// The bug that this test provokes is a data race in PD's client, for which the detector would fail
// every test that runs at the time.
//go:build !race

package safety

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// unwrappedEnding is a context that ends when it is consulted for the second time. For PD's client
// that is just after the request was queued, which is where a deadline can fall by chance.
type unwrappedEnding struct {
	context.Context
	cancel    context.CancelFunc
	consulted atomic.Int32
}

func (c *unwrappedEnding) Done() <-chan struct{} {
	if c.consulted.Add(1) == 2 {
		c.cancel()
	}
	return c.Context.Done()
}

// After one call was cancelled, PD's client can start another caller's transaction at timestamp 0.
// No oracle issues that, so a storage node can refuse it. An error passes this test.
func TestATransactionThatStartsAtZeroIsNotToldThatAKeyIsMissing(t *testing.T) {
	t.Parallel()
	for name, cancels := range map[string]bool{"control": false, "after a cancelled call": true} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{
				Members: 1, Stores: 3, Ranges: 1, AdmitsClientGo: true,
			})
			s.assumedTransact("balance", "100")
			stock.Hush()
			client, err := txnkv.NewClient(s.Addrs())
			s.must(err)
			defer client.Close()
			for i := range 300 {
				ending := new(unwrappedEnding)
				ending.Context, ending.cancel = context.WithCancel(t.Context())
				if cancels {
					_, _ = client.GetTimestamp(ending)
				}
				ending.cancel()
				time.Sleep(5 * time.Millisecond)
				txn, err := client.Begin()
				if err != nil {
					continue
				}
				if _, err := txn.Get(t.Context(), []byte("balance")); tikverr.IsErrNotFound(err) {
					t.Fatalf("wrong answer: balance=100 is committed, and transaction %d, which "+
						"starts at %d, is told that the key does not exist", i+1, txn.StartTS())
				}
				_ = txn.Rollback()
			}
		})
	}
}
