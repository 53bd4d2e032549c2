package txntest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// exchange is one call to a storage node.
type exchange struct {
	addr           string
	request, reply any
	// send delivers the request, and fills the reply in. It can be called at any later time too.
	send func() error
}

// onWire stands for the network between a client and the storage nodes, and for a node that lies.
func onWire(handle func(exchange) error) txn.Option {
	return txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		send := func() error {
			if ctx.Err() != nil {
				ctx = context.Background()
			}
			return invoke(ctx, method, request, reply, conn, options...)
		}
		addr := strings.TrimPrefix(conn.Target(), "passthrough:///")
		return handle(exchange{addr, request, reply, send})
	})
}

var errLost = errors.New("lost on the way")

func expectValue(t *testing.T, db *txn.DB, key []byte, want string) {
	t.Helper()
	if got, err := db.Get(labtest.Context(t), key); string(got) != want || err != nil {
		t.Fatalf("%s has %q, want %q: %v", key, got, want, err)
	}
}

func routeOf(t *testing.T, c *cluster.Cluster, key []byte) *client.Route {
	var options []client.Option
	if dir := c.Certs(trust.Gateway); dir != "" {
		certs, err := client.LoadCertificates(dir)
		labtest.Must(t, err)
		options = append(options, client.WithTLS(certs.CoordinatorTLS()))
	}
	router, err := client.NewRouter(c.Addrs(), options...)
	labtest.Must(t, err)
	defer router.Close()
	route, err := router.Locate(labtest.Context(t), keycodec.Encode(key))
	labtest.Must(t, err)
	return route
}

// leaveLocks has a gateway write keys, and die once it has committed the first. All are in ranges
// of their own.
func leaveLocks(t *testing.T, c *cluster.Cluster, value string, keys ...[]byte) *txn.Txn {
	ctx, die := context.WithCancel(labtest.Context(t))
	defer die()
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		if commit, ok := e.request.(*kvrpcpb.CommitRequest); ok {
			if !slices.Equal(commit.Keys[0], keys[0]) {
				die()
				return errLost
			}
		}
		return e.send()
	}))
	defer db.Close()
	in, err := db.Begin(ctx)
	labtest.Must(t, err)
	for _, key := range keys {
		in.Put(key, []byte(value))
	}
	err = in.Commit(ctx)
	if in.CommitTS() == 0 {
		t.Fatal(err)
	}
	if hasTLS := c.Certs(trust.Gateway) != ""; hasTLS && !errors.Is(err, txn.ErrUndetermined) {
		t.Fatalf("under TLS, a commit with keys still locked has ended in: %v", err)
	}
	return in
}

func TestAReaderFinishesWhatADeadGatewayHasCommitted(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, c *cluster.Cluster) {
		left := leaveLocks(t, c, "paid", keyIn(1, "a"), keyIn(2, "b"), keyIn(3, "c"))
		db := labtest.DB(t, c)
		status, err := db.TxnStatus(t.Context(), left.StartTS(), left.Primary())
		if status != (txn.Status{State: txn.Committed, CommitTS: left.CommitTS()}) {
			t.Errorf("the transaction is %+v: %v", status, err)
		}
		expectValue(t, db, keyIn(2, "b"), "paid")
		// GC must do the same before the primary's record can be collected.
		now, err := db.Timestamp(t.Context())
		labtest.Must(t, err)
		labtest.Must(t, second(labtest.DBAs(t, c, trust.Admin).GC(t.Context(), now)))
		var resolved atomic.Bool
		watched := labtest.DB(t, c, onWire(func(e exchange) error {
			if _, asks := e.request.(*kvrpcpb.CheckTxnStatusRequest); asks {
				resolved.Store(true)
			}
			return e.send()
		}))
		expectValue(t, watched, keyIn(3, "c"), "paid")
		if resolved.Load() {
			t.Error("GC has left a lock")
		}
	})
}

// A payment's commit is held back, and so are its answers. All its requests then arrive, twice.
func TestLateAndRepeatedRequestsUndoNothing(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	ctx := labtest.Context(t)
	key := []byte("balance")
	other := labtest.DB(t, c)
	labtest.Must(t, other.Put(ctx, key, []byte("100")))
	brief, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var sent []exchange
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		switch e.request.(type) {
		case *kvrpcpb.PrewriteRequest:
			sent = append(sent, e)
		case *kvrpcpb.CommitRequest:
			sent = append(sent, e)
			giveUp()
			return errLost
		}
		return e.send()
	}))
	in, err := db.Begin(ctx)
	labtest.Must(t, err)
	in.Put(key, []byte("90"))
	if err := in.Commit(brief); !errors.Is(err, txn.ErrUndetermined) {
		t.Fatalf("a commit that may still arrive has ended in: %v", err)
	}
	deliverAll := func(want string) {
		for _, e := range sent {
			labtest.Must(t, e.send())
		}
		expectValue(t, other, key, want)
	}
	expectValue(t, other, key, "100")
	deliverAll("100") // The read alone has settled it.
	labtest.Must(t, other.Put(ctx, key, []byte("105")))
	deliverAll("105")
	status, err := other.TxnStatus(ctx, in.StartTS(), in.Primary())
	if status.State != txn.RolledBack {
		t.Errorf("the transaction is %v: %v", status.State, err)
	}
}

// The writer has its commit timestamp when a reader with a later one meets its locks.
func TestAReaderDoesNotWaitForALiveLockAndKeepsItsSnapshot(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, c *cluster.Cluster) {
		ctx := labtest.Context(t)
		keys := [][]byte{keyIn(1, "a"), keyIn(2, "b")}
		reader := labtest.DB(t, c)
		labtest.Must(t, reader.Put(ctx, keys[1], []byte("old")))
		var snapshot *txn.Snapshot
		read := func() {
			if value, err := snapshot.Get(ctx, keys[1]); string(value) != "old" {
				t.Errorf("the snapshot has %q: %v", value, err)
			}
		}
		var once sync.Once
		writer := labtest.DB(t, c, onWire(func(e exchange) error {
			if _, commits := e.request.(*kvrpcpb.CommitRequest); commits {
				once.Do(func() {
					now, _ := reader.Timestamp(ctx)
					snapshot = reader.Snapshot(now)
					read()
				})
			}
			return e.send()
		}))
		labtest.Must(t, writer.Update(ctx, func(in *txn.Txn) error {
			in.Put(keys[0], []byte("new"))
			in.Put(keys[1], []byte("new"))
			return nil
		}))
		read()
		expectValue(t, reader, keys[1], "new")
	})
}

func TestASlowCommitKeepsItsLocks(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, Ranges: ranges})
	ctx := labtest.Context(t)
	var longestLifeMillis atomic.Uint64
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		prewrite, _ := e.request.(*kvrpcpb.PrewriteRequest)
		isSecondary := prewrite != nil &&
			!slices.Equal(prewrite.Mutations[0].Key, prewrite.PrimaryLock)
		if isSecondary && longestLifeMillis.Load() < 5000 {
			return errLost
		}
		err := e.send()
		if renewed, ok := e.reply.(*kvrpcpb.TxnHeartBeatResponse); ok && err == nil {
			longestLifeMillis.Store(renewed.LockTtl)
		}
		return err
	}))
	labtest.Must(t, db.Update(ctx, func(in *txn.Txn) error {
		in.Put(keyIn(1, "a"), nil)
		in.Put(keyIn(2, "b"), nil)
		return nil
	}))
}

func TestASnapshotOfTheFutureIsRefused(t *testing.T) {
	db := labtest.DB(t, labtest.Start(t, cluster.Config{Members: 1, Stores: 1}))
	now, err := db.Timestamp(t.Context())
	labtest.Must(t, err)
	if _, err := db.Snapshot(now+1<<40).Get(t.Context(), []byte("a")); err == nil {
		t.Error("a snapshot was read that can still change")
	}
}

// With client-go, a call that ends early can spoil a later timestamp, or stop a connection.
func TestCallsThatEndEarlySpoilNoLaterOne(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, Ranges: ranges})
	ctx := labtest.Context(t)
	db := labtest.DB(t, c)
	keys := [][]byte{keyIn(1, "a"), keyIn(2, "b")}
	labtest.Must(t, db.Put(ctx, keys[1], []byte("v")))
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			var last client.Timestamp
			for range 100 {
				brief, cancel := context.WithTimeout(ctx, rand.N(time.Millisecond))
				_, _ = db.Snapshot(last).BatchGet(brief, keys)
				cancel()
				brief, cancel = context.WithTimeout(ctx, rand.N(300*time.Microsecond))
				hurried, _ := db.Timestamp(brief)
				cancel()
				ts, err := db.Timestamp(ctx)
				isOld := (hurried != 0 && hurried <= last) || ts <= max(last, hurried)
				found, readErr := db.Snapshot(ts).BatchGet(ctx, keys)
				if err := errors.Join(err, readErr); err != nil || isOld || len(found) != 1 {
					t.Errorf("%d and %d follow %d, and %q was read: %v",
						hurried, ts, last, found, err)
					return
				}
				last = ts
			}
		})
	}
	callers.Wait()
}

// A scan has read the last range, and has the route of the one before, when that one is merged.
func TestAReverseScanOutlivesAMerge(t *testing.T) {
	for name, mergedKey := range map[string]string{"into the first": "a", "with the last": "b"} {
		t.Run(name, func(t *testing.T) {
			c := labtest.Start(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
			ctx := labtest.Context(t)
			mustOperate := func(args ...string) {
				labtest.Await(t, func() error { return second(operate(t, c, args...)) })
			}
			mustOperate("pause") // Or the planner merges the ranges by itself.
			var once sync.Once
			db := labtest.DB(t, c, onWire(func(e exchange) error {
				if scan, ok := e.request.(*kvrpcpb.ScanRequest); ok && len(scan.StartKey) > 0 {
					once.Do(func() { mustOperate("range", "merge", "--key", mergedKey) })
				}
				return e.send()
			}))
			for _, key := range []string{"a1", "a2", "b1", "b2", "c1"} {
				labtest.Must(t, db.Put(ctx, []byte(key), nil))
			}
			mustOperate("range", "split", "--key", "b")
			mustOperate("range", "split", "--key", "c")
			in, err := db.Begin(ctx)
			labtest.Must(t, err)
			pairs, err := in.ReverseScan(ctx, nil, nil, 0)
			once.Do(func() { t.Error("the scan has met only one range") })
			if got := fmt.Sprintf("%s", pairs); got != "[{c1 } {b2 } {b1 } {a2 } {a1 }]" {
				t.Errorf("the scan has returned %s: %v", got, err)
			}
		})
	}
}

func TestTransactionsOutliveEachRelayThatWasGiven(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 2, Stores: 1, Ranges: ranges})
	ctx := labtest.Context(t)
	db, err := txn.Open(ctx, []string{c.Relays[0].Addr, c.Relays[1].Addr})
	labtest.Must(t, err)
	defer db.Close()
	for i, relay := range c.Relays {
		relay.Kill()
		labtest.Must(t, db.Put(ctx, keyIn(i+1, "a"), nil))
		labtest.Must(t, relay.Start())
	}
}

func TestTransactionsOutliveTheLeaderOfTheirRange(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	ctx := labtest.Context(t)
	db := labtest.DB(t, c)
	key := []byte("a")
	for _, n := range c.Stores {
		labtest.Must(t, db.Put(ctx, key, []byte("before")))
		n.Freeze()
		// A frozen node may take the commit and never answer, and its successor then must.
		labtest.Must(t, db.Put(ctx, key, []byte(n.Name)))
		expectValue(t, db, key, n.Name)
		n.Thaw()
	}
}

func TestACallFindsASuccessorThatItsRouteDoesNotName(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 5, Racks: 5, Ranges: 1})
	ctx := labtest.Context(t)
	labtest.Must(t, second(operate(t, c, "pause")))
	db := labtest.DB(t, c)
	key := []byte("a")
	labtest.Must(t, db.Put(ctx, key, []byte("before")))
	old := routeOf(t, c, key)
	followers := old.Replicas[1:]
	for node := uint64(1); node <= 5; node++ {
		if slices.ContainsFunc(old.Replicas, isOn(node)) {
			continue
		}
		from := followers[0].Node
		followers = followers[1:]
		labtest.Await(t, func() error {
			if !slices.ContainsFunc(routeOf(t, c, key).Replicas, isOn(from)) {
				return nil
			}
			said, _ := operate(t, c, "range", "move", fmt.Sprint(old.Range),
				"--from", fmt.Sprint(from), "--to", fmt.Sprint(node))
			return fmt.Errorf("node %d still has its replica: %s", from, said)
		})
	}
	nodeOf(c, old.Replicas[0])[0].Freeze()
	// After 10 s, the connection's keepalive would end the call too.
	beforeKeepalive, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	labtest.Must(t, db.Put(beforeKeepalive, key, []byte("after")))
}

func TestGCSparesATransactionThatBeganAtTheSafePoint(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3})
	admin := labtest.DB(t, c)
	var in *txn.Txn
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		if _, commits := e.request.(*kvrpcpb.CommitRequest); commits {
			atZero := second(admin.GC(t.Context(), 0))
			if err := errors.Join(atZero, second(admin.GC(t.Context(), in.StartTS()))); err != nil {
				t.Error(err)
			}
		}
		return e.send()
	}))
	in, err := db.Begin(t.Context())
	labtest.Must(t, err)
	in.Put([]byte("a"), []byte("paid"))
	labtest.Must(t, in.Commit(t.Context()))
}

func TestGCSparesATransactionThatAHoldProtects(t *testing.T) {
	t.Parallel()
	// PD's protocol also gives the second name to the safe point itself, if there is no hold.
	for _, name := range []string{"nightly", "gc_worker"} {
		t.Run(name, func(t *testing.T) { collectBesideHold(t, name) })
	}
}

func collectBesideHold(t *testing.T, name string) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	admin := labtest.DB(t, c)
	held := put(t, admin, []byte("a"), "1")
	awaitGC(t, c, name, "hold", name, fmt.Sprint(uint64(held)), "--for", "1h")
	finish := stallCommit(t, c, []byte("b"), []byte("c"))
	safePoint, err := admin.GC(t.Context(), put(t, admin, []byte("a"), "2"))
	if err := errors.Join(err, finish()); err != nil || safePoint != held {
		t.Errorf("the safe point is %d, and the hold %d: %v", safePoint, held, err)
	}

	awaitGC(t, c, "no service has a hold", "release", name) // The first try ends it.
	now := put(t, admin, []byte("a"), "3")
	safePoint, err = admin.GC(t.Context(), now)
	if err != nil || safePoint <= held {
		t.Errorf("the safe point is %d, though the hold at %d has ended: %v", safePoint, held, err)
	}
}
