package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	callersPerGateway = 4
	callEvery         = 2 * time.Millisecond
	transfersPerS     = 100
)

// load is checked traffic from the present release's clients: timestamps from one gateway at each
// member and relay, and a bank that uses the stock client on the storage nodes.
type load struct {
	history *history.History
	// answers counts the timestamps of each gateway, and commits the bank's transfers.
	answers []atomic.Int64
	commits atomic.Int64
	// failure is the first error that a gateway has met.
	failure atomic.Pointer[error]

	stop    chan struct{}
	running sync.WaitGroup
	report  bank.Report
	bankErr error
}

func startLoad(t *testing.T, c *cluster.Cluster) *load {
	frontends := cluster.Except(c.Nodes(), c.Stores...)
	l := &load{
		history: history.New(io.Discard),
		answers: make([]atomic.Int64, len(frontends)),
		stop:    make(chan struct{}),
	}
	for i, n := range frontends {
		options := []client.Option{client.WithTLS(c.Dialer().Identity.ClientTLS())}
		if n.Role == cluster.Relay {
			options = append(options, client.Pinned()) // So every answer must have a proof.
		}
		gateway, err := client.Dial(labtest.Context(t), []string{n.Addr}, options...)
		labtest.Must(t, err)
		t.Cleanup(func() { gateway.Close() })
		for range callersPerGateway {
			l.running.Go(func() { l.takeTimestamps(t.Context(), gateway, &l.answers[i]) })
		}
	}
	l.running.Go(func() {
		l.report, l.bankErr = bank.Run(t.Context(), bank.Config{
			Addrs:    c.Addrs(),
			Certs:    c.Certs(trust.Gateway),
			Rate:     transfersPerS,
			Workers:  4,
			Accounts: 100,
			Commit:   func(time.Duration) { l.commits.Add(1) },
			Until:    l.stop,
		})
	})
	t.Cleanup(l.running.Wait)
	return l
}

func (l *load) takeTimestamps(ctx context.Context, gateway *client.Client, answers *atomic.Int64) {
	for pace := time.Tick(callEvery); ctx.Err() == nil; {
		select {
		case <-l.stop:
			return
		case <-pace:
		}
		call := l.history.Begin(history.Client{})
		ts, err := gateway.Timestamp(ctx)
		if err != nil {
			l.failure.CompareAndSwap(nil, &err)
			continue
		}
		call.Timestamps(uint64(ts), 1)
		answers.Add(1)
	}
}

// progressed returns a check that passes once every gateway and the bank have been served since.
func (l *load) progressed() func() error {
	commits := l.commits.Load()
	answers := make([]int64, len(l.answers))
	for i := range answers {
		answers[i] = l.answers[i].Load()
	}
	return func() error {
		for i, before := range answers {
			// The answers that were already on their way show nothing.
			if l.answers[i].Load() <= before+callersPerGateway {
				return fmt.Errorf("gateway %d gets no timestamps", i)
			}
		}
		if l.commits.Load() < commits+transfersPerS/10 {
			return errors.New("the bank commits nothing")
		}
		return nil
	}
}

// finish stops the load, and fails the test if any answer was wrong, or a gateway saw an error.
func (l *load) finish(t *testing.T) {
	close(l.stop)
	l.running.Wait()
	for _, problem := range append(l.history.Summary().Problems, l.report.Problems...) {
		t.Error(problem)
	}
	if err := l.failure.Load(); err != nil {
		t.Errorf("a gateway saw an error: %v", *err)
	}
	if l.bankErr != nil {
		t.Errorf("the bank: %v", l.bankErr)
	}
	var answers int64
	for i := range l.answers {
		answers += l.answers[i].Load()
	}
	t.Logf("checked %d timestamps, %d transfers and %d snapshots",
		answers, l.report.Commits, l.report.Snapshots)
}
