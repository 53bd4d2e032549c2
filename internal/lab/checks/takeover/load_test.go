package takeover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

const (
	timestampEvery = 2 * time.Millisecond
	idEvery        = 10 * time.Millisecond
)

// loaded is a cluster whose every frontend is asked for timestamps, and every member for IDs.
type loaded struct {
	*cluster.Cluster
	t        *testing.T
	history  *history.History
	gateways []history.Client
	callers  sync.WaitGroup

	mu sync.Mutex
	// mostAhead is the most by which a timestamp has been ahead of the time at which it came.
	mostAhead time.Duration
}

func startLoaded(t *testing.T, config cluster.Config) *loaded {
	config.Faulty = true
	l := &loaded{Cluster: labtest.Start(t, config), t: t, history: history.New(io.Discard)}
	t.Cleanup(l.judge)
	for _, n := range cluster.Except(l.Nodes(), l.Stores...) {
		l.takeTimestamps(n)
	}
	for _, n := range l.Members {
		l.takeIDs(n)
	}
	l.awaitService()
	return l
}

func (l *loaded) judge() {
	l.callers.Wait()
	summary := l.history.Summary()
	for _, problem := range summary.Problems {
		l.t.Error(problem)
	}
	l.t.Logf("checked %d answers, of which none was over %v ahead", summary.Operations, l.mostAhead)
}

// keepCalling repeats a call until the test ends, and then closes its connection.
func (l *loaded) keepCalling(conn io.Closer, gap time.Duration, call func(context.Context)) {
	l.callers.Go(func() {
		defer conn.Close()
		for l.t.Context().Err() == nil {
			ctx, cancel := context.WithTimeout(l.t.Context(), 5*time.Second)
			call(ctx)
			cancel()
			time.Sleep(gap)
		}
	})
}

func (l *loaded) takeTimestamps(n *cluster.Node) {
	observe := func(o client.Observation) {
		if errors.Is(o.Err, proof.ErrForged) {
			l.history.Violate("P9", "an honest relay is accused: %v", o.Err)
		}
	}
	gateway, err := client.Dial(labtest.Context(l.t), []string{n.Addr}, client.Pinned(),
		client.WithTLS(l.Dialer().Identity.ClientTLS()), client.WithObserver(observe))
	labtest.Must(l.t, err)
	who := history.Client{Name: "gateway-" + n.Name, Frontend: n.Name}
	l.gateways = append(l.gateways, who)
	l.keepCalling(gateway, timestampEvery, func(ctx context.Context) {
		call := l.history.Begin(who)
		ts, err := gateway.Timestamp(ctx)
		if errors.Is(err, client.ErrWentBack) {
			l.history.Violate("P1", "%s: %v", who.Name, err)
		}
		if err != nil {
			return
		}
		call.Timestamps(uint64(ts), 1)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.mostAhead = max(l.mostAhead, time.Until(time.UnixMilli(ts.Millis())))
	})
}

func (l *loaded) takeIDs(n *cluster.Node) {
	conn, err := l.GRPC(n)
	labtest.Must(l.t, err)
	header := &pdpb.RequestHeader{ClusterId: labtest.Status(l.t, l.Cluster, n).Cluster}
	l.keepCalling(conn, idEvery, func(ctx context.Context) {
		call := l.history.Begin(history.Client{Name: "allocator-" + n.Name, Frontend: n.Name})
		answer, _ := pdpb.NewPDClient(conn).AllocID(ctx, &pdpb.AllocIDRequest{Header: header})
		if answer.GetId() != 0 {
			call.ID(answer.Id)
		}
	})
}

// awaitService waits until every gateway has had an answer to a new request.
func (l *loaded) awaitService() {
	l.t.Helper()
	since := l.history.Now()
	labtest.Await(l.t, func() error {
		for _, who := range l.gateways {
			if !l.history.Served(who, since) {
				return fmt.Errorf("%s gets no timestamps", who.Name)
			}
		}
		return nil
	})
}
