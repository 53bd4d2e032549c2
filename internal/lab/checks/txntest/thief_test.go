package txntest

// The thief of a storage node's certificate is played here by changing that node's replies on their
// way into the client. Package safety has the scenes that need a real one.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A transaction has committed its primary key, and its other key is still locked. The leader of a
// third range shows a lock of that transaction, and names a key of its own as the primary.
func TestAFalseLockMisleadsOnlyItsAuthor(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: ranges, TLS: true})
	ctx := labtest.Context(t)
	secondary := keyIn(2, "b")
	thiefs := keyIn(4, "t")
	left := leaveLocks(t, c, "paid", keyIn(1, "a"), secondary)
	var falseLock atomic.Pointer[kvrpcpb.LockInfo]
	misled := labtest.DB(t, c, onWire(func(e exchange) error {
		err := e.send()
		if read, ok := e.reply.(*kvrpcpb.BatchGetResponse); ok && read.RegionError == nil {
			if lock := falseLock.Swap(nil); lock != nil {
				read.Pairs = []*kvrpcpb.KvPair{
					{Key: thiefs, Error: &kvrpcpb.KeyError{Locked: lock}},
				}
				return nil
			}
		}
		return err
	}))
	show := func(key []byte) error {
		falseLock.Store(&kvrpcpb.LockInfo{
			Key: key, PrimaryLock: keyIn(4, "primary"), LockVersion: uint64(left.StartTS()),
		})
		return second(misled.Get(ctx, thiefs))
	}
	if err := show(secondary); err == nil || !strings.Contains(err.Error(), "not asked for") {
		t.Errorf("a lock on a key of another range was taken: %v", err)
	}
	labtest.Must(t, show(thiefs))
	status, err := misled.TxnStatus(ctx, left.StartTS(), left.Primary())
	if status.State != txn.Committed {
		t.Errorf("the misled client denies the commit: %v, %v", status.State, err)
	}
	expectValue(t, misled, secondary, "paid")
}

func TestEveryKindOfReplyIsCheckedForForeignKeys(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, Ranges: ranges})
	ctx, giveUp := context.WithCancel(labtest.Context(t))
	defer giveUp()
	own := keyIn(1, "a")
	foreign := keyIn(3, "a")
	// A new cluster's first route covers all keys, until its node has refused it.
	labtest.Must(t, labtest.DB(t, c).Update(ctx, func(in *txn.Txn) error {
		for i := range ranges {
			in.Lock(keyIn(i, ""))
		}
		return nil
	}))
	forged := []*kvrpcpb.KvPair{{Key: foreign, Value: []byte("forged")}}
	lock := &kvrpcpb.LockInfo{Key: foreign, PrimaryLock: own, LockVersion: 1}
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		switch reply := e.reply.(type) {
		case *kvrpcpb.BatchGetResponse:
			reply.Pairs = forged
		case *kvrpcpb.ScanResponse:
			reply.Pairs = forged
		case *kvrpcpb.PrewriteResponse:
			reply.Errors = []*kvrpcpb.KeyError{{Locked: lock}}
		case *kvrpcpb.ScanLockResponse:
			reply.Locks = []*kvrpcpb.LockInfo{lock}
		default:
			t.Errorf("a key of another range was taken, and has led to %v", e.request)
			giveUp()
		}
		return nil
	}))
	now, err := db.Timestamp(ctx)
	labtest.Must(t, err)
	for name, err := range map[string]error{
		"a read":         second(db.Get(ctx, own)),
		"a scan":         second(db.Snapshot(now).Scan(ctx, own, nil, 1)),
		"a reverse scan": second(db.Snapshot(now).ReverseScan(ctx, nil, nil, 1)),
		"a prewrite":     db.Put(ctx, own, nil),
		"GC":             second(db.GC(ctx, now)),
	} {
		if err == nil || !strings.Contains(err.Error(), "not asked for") {
			t.Errorf("a key of another range was taken by %s: %v", name, err)
		}
	}
}

// The client has an old route to a range that has since left the thief's node.
func TestANodeDecidesNothingInARangeThatHasLeftIt(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 4, Racks: 4, Ranges: ranges, TLS: true})
	ctx := labtest.Context(t)
	labtest.Await(t, func() error { return second(operate(t, c, "pause")) })
	primary := keyIn(1, "a")
	var isRobbed atomic.Bool
	var old *client.Route
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		_, asks := e.request.(*kvrpcpb.CheckTxnStatusRequest)
		if asks && isRobbed.Load() && e.addr == old.Replicas[0].Addr {
			return nil // An empty answer says that the transaction was rolled back.
		}
		return e.send()
	}))
	in, err := db.Begin(ctx)
	labtest.Must(t, err)
	in.Put(primary, []byte("paid"))
	labtest.Must(t, in.Commit(ctx))

	old = routeOf(t, c, primary)
	spare := slices.DeleteFunc([]uint64{1, 2, 3, 4}, func(node uint64) bool {
		return slices.ContainsFunc(old.Replicas,
			func(r client.Replica) bool { return r.Node == node })
	})
	labtest.Await(t, func() error {
		if !slices.Contains(routeOf(t, c, primary).Replicas, old.Replicas[0]) {
			return nil
		}
		_, err := operate(t, c, "range", "move", "--key", string(primary),
			"--from", fmt.Sprint(old.Replicas[0].Node), "--to", fmt.Sprint(spare[0]))
		return fmt.Errorf("the replica had not moved: %v", err)
	})
	isRobbed.Store(true)
	status, err := db.TxnStatus(ctx, in.StartTS(), primary)
	if status.State != txn.Committed {
		t.Errorf("a former replica was believed: the transaction is %v: %v", status.State, err)
	}
}

func TestARevokedStorageNodeIsNotCalled(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, TLS: true})
	var refusal atomic.Pointer[error]
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		err := e.send()
		if err != nil && strings.Contains(err.Error(), c.Stores[0].Name+`\" has been revoked`) {
			refusal.Store(&err)
		}
		return err
	}))
	labtest.Must(t, db.Put(t.Context(), []byte("a"), nil))
	// Once its only keeper is revoked, a pause of the member stops the timestamps.
	before, err := db.Begin(t.Context())
	labtest.Must(t, err)
	// That is the only keeper of the roll, and it may be cut off before it has stored this.
	_, err = operate(t, c,
		"cert", "revoke", "--role", "store", "--name", c.Stores[0].Name, "--yes")
	if err != nil && !strings.Contains(err.Error(), "are in force, but") {
		t.Fatalf("the revocation ends with: %v", err)
	}
	labtest.Await(t, func() error {
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := db.Snapshot(before.StartTS()).Get(brief, []byte("a")); refusal.Load() == nil {
			return fmt.Errorf("the revoked node is still called: %v", err)
		}
		return nil
	})
}

// The client has an old route to a range that has since left the thief's node. The thief confirms
// writes as if it still led that range, so the client never looks the route up again.
func TestANodeTakesNoWriteForARangeThatHasLeftIt(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 4, Racks: 4, Ranges: ranges, TLS: true})
	ctx := labtest.Context(t)
	labtest.Await(t, func() error { return second(operate(t, c, "pause")) })
	key := keyIn(1, "a")
	var robbed atomic.Pointer[string]
	var served atomic.Pointer[string]
	db := labtest.DB(t, c, onWire(func(e exchange) error {
		if thief := robbed.Load(); thief != nil && e.addr == *thief {
			return nil // An empty answer is a success.
		}
		if _, commits := e.request.(*kvrpcpb.CommitRequest); commits {
			served.Store(&e.addr)
		}
		return e.send()
	}))
	labtest.Must(t, db.Put(ctx, key, []byte("old")))

	thief := served.Load()
	labtest.Await(t, func() error {
		replicas := routeOf(t, c, key).Replicas
		at := slices.IndexFunc(replicas, func(r client.Replica) bool { return r.Addr == *thief })
		if at < 0 {
			return nil
		}
		_, err := operate(t, c, "range", "move", "--key", string(key),
			"--from", fmt.Sprint(replicas[at].Node))
		return fmt.Errorf("the replica had not moved: %v", err)
	})
	robbed.Store(thief)
	labtest.Must(t, db.Put(ctx, key, []byte("new")))
	value, err := labtest.DB(t, c).Get(ctx, key)
	labtest.Must(t, err)
	if string(value) != "new" {
		t.Errorf("a confirmed write is lost: the key holds %q", value)
	}
}
