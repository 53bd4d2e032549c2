package clienttest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Callers ask for runs of all sizes, and some give up early, while leaders and a relay fail. The
// record checks P1 for every timestamp of every run. The cluster uses TLS, so the clients that are
// pinned to the relays get nothing without a proof.
//
//suite:real P1 keeps a scene on real processes.
func TestSeveralTimestampsKeepThePromiseThroughFailures(t *testing.T) {
	group := labtest.Start(t, cluster.Config{Relays: 2, TLS: true})
	record := new(runRecord)
	ctx, stop := context.WithCancel(labtest.Context(t))
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()

	relays := []string{group.Relays[0].Addr, group.Relays[1].Addr}
	secured := client.WithTLS(group.Dialer().Identity.ClientTLS())
	watched := client.WithObserver(func(o client.Observation) {
		if o.Err != nil {
			t.Errorf("an honest relay's answer was refused: %v", o.Err)
		}
	})
	clients := map[string]*client.Client{
		"any frontend": dial(t, group.Addrs(), secured, watched),
		"relays":       dial(t, relays, secured, watched, client.Pinned()),
		"relays over TCP": dial(t, relays, secured, watched, client.Pinned(),
			client.WithoutDatagrams()),
	}
	// Each caller has one largest count, and must itself be served after each fault.
	served := map[string]*atomic.Int64{}
	for name, c := range clients {
		for _, most := range []int{1, 3, 64, 5000, client.MaxCount} {
			answers := new(atomic.Int64)
			served[fmt.Sprint(name, ", up to ", most)] = answers
			callers.Go(func() { askForRuns(ctx, t, c, most, record, answers) })
		}
	}
	allServed := func() {
		for name, answers := range served {
			goal := answers.Load() + 20
			labtest.Await(t, func() error {
				if answers.Load() < goal && !t.Failed() {
					return fmt.Errorf("the caller for %s gets no timestamps", name)
				}
				return nil
			})
		}
	}
	allServed()
	for _, fault := range []func(*cluster.Node){(*cluster.Node).Kill, (*cluster.Node).Freeze} {
		for _, failRelay := range []bool{false, true} {
			node := labtest.Leader(t, group)
			if failRelay {
				node = group.Relays[0]
			}
			fault(node)
			allServed()
			labtest.Must(t, node.Revive())
			labtest.Must(t, group.Settle(ctx))
		}
	}
	stop()
	callers.Wait()
	record.check(t)
}

// run is the answer to one call. floor is the highest timestamp that any caller had received when
// the call was made.
type run struct{ floor, first, last client.Timestamp }

// runRecord checks P1. Package history would too, but it stores each timestamp by itself, which is
// too slow for runs of this length.
type runRecord struct {
	mu      sync.Mutex
	highest client.Timestamp
	runs    []run
}

func (r *runRecord) floor() client.Timestamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.highest
}

func (r *runRecord) add(got run) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.runs = append(r.runs, got)
	r.highest = max(r.highest, got.last)
}

func (r *runRecord) check(t *testing.T) {
	t.Logf("checking %d answers", len(r.runs))
	slices.SortFunc(r.runs, func(a, b run) int { return cmp.Compare(a.first, b.first) })
	for i, got := range r.runs {
		if got.first <= got.floor {
			t.Fatalf("%+v is not above what had been received before it was asked for", got)
		}
		if i > 0 && got.first <= r.runs[i-1].last {
			t.Fatalf("%+v overlaps %+v", got, r.runs[i-1])
		}
	}
}

// getRun uses Timestamp where it can. If every caller used Timestamps, a mistake that shifted all
// runs alike would cause no overlap.
func getRun(ctx context.Context, c client.Oracle, count int) (client.Timestamp, error) {
	if count == 1 {
		return c.Timestamp(ctx)
	}
	return c.Timestamps(ctx, count)
}

// askForRuns asks for up to most timestamps at a time, until the context ends. It abandons one call
// in eight early, which leaves a hole in a batch that has been sent.
func askForRuns(
	ctx context.Context, t *testing.T, c *client.Client, most int,
	record *runRecord, served *atomic.Int64,
) {
	for turn := 1; ctx.Err() == nil; turn++ {
		count := most
		if turn%2 == 0 {
			count = 1 + rand.IntN(most)
		}
		timeout := labtest.Timeout
		if rand.IntN(8) == 0 {
			timeout = rand.N(300 * time.Microsecond)
		}
		limited, cancel := context.WithTimeout(ctx, timeout)
		floor := record.floor()
		first, err := getRun(limited, c, count)
		if err == nil {
			record.add(run{floor: floor, first: first, last: first + client.Timestamp(count-1)})
			served.Add(1)
		} else if !errors.Is(err, limited.Err()) {
			t.Errorf("a call for %d timestamps failed: %v", count, err)
		}
		cancel()
		time.Sleep(time.Millisecond)
	}
}
