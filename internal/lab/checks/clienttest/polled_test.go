package clienttest

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// received takes each timestamp, which is zero if its request has failed.
type received chan client.Timestamp

func (r received) Receive(_ uint64, ts client.Timestamp, _ error) { r <- ts }

func TestAPolledClientReadsAndRetriesThroughAFrozenFrontend(t *testing.T) {
	group := labtest.Start(t, cluster.Config{})
	c := dial(t, group.Addrs(), client.Polled())
	labtest.Await(t, func() error { return knowsFrontends(c) })
	ctx := labtest.Context(t)
	var last client.Timestamp
	ask := func() {
		answers := make(received, 3)
		for range cap(answers) {
			labtest.Must(t, c.Request(answers, 0))
		}
		for isBusy := true; isBusy && ctx.Err() == nil; {
			var wait time.Duration
			wait, isBusy = c.Poll()
			time.Sleep(wait + 50*time.Microsecond)
		}
		// These requests have waited together, so they have no order among themselves.
		floor := last
		var got []client.Timestamp
		for range cap(answers) {
			select {
			case ts := <-answers:
				if ts <= floor || slices.Contains(got, ts) {
					t.Fatalf("%d came after %d, and beside %d", ts, floor, got)
				}
				got = append(got, ts)
				last = max(last, ts)
			case <-ctx.Done():
				t.Fatal("a request was never answered")
			}
		}
	}
	for range 100 {
		ask()
	}
	frozen := c.Stats().Frontend
	group.Members[slices.Index(group.Addrs(), frozen)].Freeze()
	for c.Stats().Frontend == frozen {
		ask()
	}
}
