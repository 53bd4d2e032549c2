package drill

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// traffic is one client that asks for timestamps until the test ends, when the test fails if any
// was wrong.
type traffic struct {
	t       *testing.T
	history *history.History
	failure atomic.Pointer[error] // the latest
	// answers counts the timestamps of each caller.
	answers [4]atomic.Int64
}

type ask func(context.Context) (uint64, error)

func ownClient(t *testing.T, c *cluster.Cluster) ask { return ownClientAt(t, c.Addrs()) }

func ownClientAt(t *testing.T, addrs []string, options ...client.Option) ask {
	own, err := client.Dial(labtest.Context(t), addrs, options...)
	labtest.Must(t, err)
	t.Cleanup(func() { own.Close() })
	return func(ctx context.Context) (uint64, error) {
		ts, err := own.Timestamp(ctx)
		return uint64(ts), err
	}
}

func stockClient(t *testing.T, c *cluster.Cluster) ask { return stockClientAt(t, c, c.Addrs()...) }

func stockClientAt(t *testing.T, c *cluster.Cluster, addrs ...string) ask {
	theirs, err := stock.PD(t.Context(), addrs, c.Certs(trust.Gateway))
	labtest.Must(t, err)
	t.Cleanup(theirs.Close)
	return func(ctx context.Context) (uint64, error) {
		physical, logical, err := theirs.GetTS(ctx)
		return oracle.ComposeTS(physical, logical), err
	}
}

func startTraffic(t *testing.T, ask ask) *traffic {
	tr := &traffic{t: t, history: history.New(io.Discard)}
	var callers sync.WaitGroup
	for i := range tr.answers {
		callers.Go(func() {
			for pace := time.Tick(2 * time.Millisecond); t.Context().Err() == nil; <-pace {
				call := tr.history.Begin(history.Client{})
				if ts, err := ask(t.Context()); err == nil {
					call.Timestamps(ts, 1)
					tr.answers[i].Add(1)
				} else {
					tr.failure.Store(&err)
				}
			}
		})
	}
	t.Cleanup(func() {
		callers.Wait()
		for _, problem := range tr.history.Summary().Problems {
			t.Error(problem)
		}
	})
	tr.forgetFailures()
	return tr
}

// forgetFailures first waits until every caller has been served, since one that was kept from its
// processor may have yet to note an old failure.
func (tr *traffic) forgetFailures() {
	tr.t.Helper()
	tr.awaitService()
	for i := range tr.answers {
		before := tr.answers[i].Load()
		labtest.Await(tr.t, func() error {
			if tr.answers[i].Load() == before {
				return fmt.Errorf("a caller gets no timestamp; the last error was: %v", tr.err())
			}
			return nil
		})
	}
	tr.failure.Store(nil)
}

// awaitService waits for the answer to a request that has yet to be sent.
func (tr *traffic) awaitService() {
	tr.t.Helper()
	since := tr.history.Now()
	labtest.Await(tr.t, func() error {
		if !tr.history.Served(history.Client{}, since) {
			return fmt.Errorf("the client gets no timestamp; its last error was: %v", tr.err())
		}
		return nil
	})
}

// expectUnnoticed fails the test if the client has met an error, or is no longer served.
func (tr *traffic) expectUnnoticed() {
	tr.t.Helper()
	tr.awaitService()
	if err := tr.err(); err != nil {
		tr.t.Fatalf("another client noticed: %v", err)
	}
}

func (tr *traffic) err() error {
	if err := tr.failure.Load(); err != nil {
		return *err
	}
	return nil
}
