package clienttest

// A fake is worth having only if it behaves like the real thing, so each test here runs on both.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fake"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

func TestTheFakeOracleBehavesLikeACluster(t *testing.T) {
	t.Run("fake", func(t *testing.T) {
		oracle := new(fake.Oracle)
		checkOracle(t, oracle, oracle.Pause, oracle.Resume)
	})
	t.Run("real", func(t *testing.T) {
		group := labtest.Start(t, cluster.Config{})
		loseMajority := func() {
			group.Members[0].Kill()
			group.Members[1].Kill()
		}
		regainMajority := func() { labtest.Must(t, group.Members[0].Start()) }
		checkOracle(t, dial(t, group.Addrs()), loseMajority, regainMajority)
	})
}

func checkOracle(t *testing.T, oracle client.Oracle, beginOutage, endOutage func()) {
	ctx := labtest.Context(t)
	mustBe := func(err, want error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Fatalf("got %v, and want %v", err, want)
		}
	}
	record := new(runRecord)
	var callers sync.WaitGroup
	for _, count := range []int{1, 1, 7, client.MaxCount} {
		callers.Go(func() {
			for range 20 {
				floor := record.floor()
				first, err := getRun(ctx, oracle, count)
				last := first + client.Timestamp(count-1)
				isNow := time.Since(first.Time()).Abs() < labtest.Timeout
				if err != nil || first.Millis() != last.Millis() || !isNow {
					t.Errorf("got %d to %d, and the error %v", first, last, err)
				}
				record.add(run{floor: floor, first: first, last: last})
			}
		})
	}
	callers.Wait()
	record.check(t)

	for _, count := range []int{0, client.MaxCount + 1} {
		_, err := oracle.Timestamps(ctx, count)
		mustBe(err, client.ErrBadCount)
	}
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	_, err := oracle.Timestamp(cancelled)
	mustBe(err, context.Canceled)

	// The channel has no room, so Request would hang if it called the receiver itself.
	done := make(failures)
	labtest.Must(t, oracle.Request(done, 1))
	mustBe(<-done, nil)

	beginOutage()
	done = make(failures, 1)
	labtest.Must(t, oracle.Request(done, 1))
	brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	_, err = oracle.Timestamp(brief)
	mustBe(err, context.DeadlineExceeded)
	if len(done) > 0 {
		t.Fatal("a request was answered during the outage")
	}
	endOutage()
	mustBe(<-done, nil)

	beginOutage()
	labtest.Must(t, oracle.Request(done, 1))
	labtest.Must(t, oracle.Close())
	mustBe(<-done, client.ErrClosed)
	mustBe(oracle.Request(done, 1), client.ErrClosed)
	_, err = oracle.Timestamp(ctx)
	mustBe(err, client.ErrClosed)
}

func TestTheFakeRouterBehavesLikeACluster(t *testing.T) {
	t.Run("fake", func(t *testing.T) {
		router := fake.NewRouter("a:1", "b:1", "c:1")
		checkLocator(t, router, func(key []byte) { router.Split(keycodec.Encode(key)) })
	})
	t.Run("real", func(t *testing.T) {
		group := labtest.Start(t, cluster.Config{Stores: 3})
		ctx := labtest.Context(t)
		pd, err := stock.PD(ctx, group.Addrs(), "")
		labtest.Must(t, err)
		defer pd.Close()
		checkLocator(t, newRouter(t, group.Addrs()), func(key []byte) {
			labtest.Await(t, func() error {
				split, err := pd.SplitRegions(ctx, [][]byte{keycodec.Encode(key)})
				if split.GetFinishedPercentage() != 100 {
					return fmt.Errorf("not split: %v", err)
				}
				return nil
			})
		})
	})
}

// checkLocator starts with one range. split divides it at a transactional key.
func checkLocator(t *testing.T, locator client.Locator, split func(key []byte)) {
	ctx := labtest.Context(t)
	locate := func(position []byte) *client.Route {
		route, err := locator.Locate(ctx, position)
		labtest.Must(t, err)
		return route
	}
	key := []byte("account/7")
	position := keycodec.Encode(key)
	whole := locate(position)
	split(key)
	if locate(position) != whole {
		t.Fatal("a route left the cache before it was forgotten")
	}

	var sent []*client.Route
	labtest.Must(t, locator.Do(ctx, position, func(route *client.Route) error {
		sent = append(sent, route)
		if route.Epoch.Version == whole.Epoch.Version {
			return fmt.Errorf("refused: %w", client.ErrStaleRoute)
		}
		return nil
	}))
	right := sent[len(sent)-1]
	if sent[0] != whole || !bytes.Equal(right.Start, position) || len(right.End) > 0 {
		t.Fatalf("Do began with %+v, and ended with %+v", sent[0], right)
	}
	locator.Forget(whole)
	if locate(position) != right {
		t.Fatal("forgetting an old route dropped its successor")
	}
	// This is why a transactional key must be encoded: as it is, it falls in the other range.
	if left := locate(key); left.Range == right.Range || !bytes.Equal(left.End, position) {
		t.Fatalf("the key without its encoding is in %+v", left)
	}

	errOther := errors.New("not about the route")
	if err := locator.Do(ctx, position, func(*client.Route) error {
		return errOther
	}); err != errOther {
		t.Fatalf("Do returned %v", err)
	}
	brief, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	err := locator.Do(brief, position, func(*client.Route) error { return client.ErrStaleRoute })
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("when every route is refused, Do returned %v", err)
	}
	checkScanAndNoteLeader(t, locator, position)
}

// checkScanAndNoteLeader starts with two ranges, which meet at position.
func checkScanAndNoteLeader(t *testing.T, locator client.Locator, position []byte) {
	var routes []*client.Route
	scan := func(end []byte) {
		routes = nil
		for route, err := range locator.Scan(labtest.Context(t), nil, end) {
			labtest.Must(t, err)
			routes = append(routes, route)
		}
	}
	labtest.Await(t, func() error {
		scan(nil)
		if len(routes) != 2 || len(routes[0].Replicas) < 2 {
			locator.Forget(routes[0])
			return fmt.Errorf("the scan gave %d routes, from %+v", len(routes), routes[0])
		}
		return nil
	})
	follower := routes[0].Replicas[1]
	locator.NoteLeader(routes[0], follower.Node)
	scan(position)
	if len(routes) != 1 || routes[0].Replicas[0] != follower {
		t.Fatalf("after a node's word, the scan gave %d routes, from %+v", len(routes), routes[0])
	}
}
