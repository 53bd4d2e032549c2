package kvapi_test

import (
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/store/kvapi"
)

func TestACommitWhoseRecordWasCollectedHasAnUnknownOutcome(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	keys := [][]byte{[]byte("a")}
	startTS := must(txns.GetTimestamp(ctx))
	must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
		Context: route, PrimaryLock: keys[0], StartVersion: startTS, LockTtl: 1000,
		Mutations: []*kvrpcpb.Mutation{{Key: keys[0]}},
	}))
	commit := &kvrpcpb.CommitRequest{
		Context: route, Keys: keys,
		StartVersion: startTS, CommitVersion: must(txns.GetTimestamp(ctx)),
	}
	must(node.KvCommit(ctx, commit))
	commitAll(t, txns, keys, []byte("later"))
	ok(kvapi.Collect(ctx, cluster, cluster.DB, must(txns.GetTimestamp(ctx))))
	if reply, err := node.KvCommit(ctx, commit); status.Code(err) != codes.Unavailable {
		t.Errorf("the repeated commit got %v, %v", reply, err)
	}

	// A resolver that saw the lock long ago leaves a rollback record, which must not be believed.
	must(node.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
		Context: route, PrimaryKey: keys[0], LockTs: startTS, RollbackIfNotExist: true,
	}))
	if reply, err := node.KvCommit(ctx, commit); status.Code(err) != codes.Unavailable {
		t.Errorf("after a late resolver, the repeated commit got %v, %v", reply, err)
	}

	// No version at or above the safe point is collected, so this one was never written.
	commit.CommitVersion = must(txns.GetTimestamp(ctx))
	says(t, "run it again", must(node.KvCommit(ctx, commit)))
}

// GetTxnStatus is how an application finds out how an undetermined commit has ended.
func TestACommitWhoseRecordWasCollectedIsNotCalledRolledBack(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	key := []byte("a")
	txn := must(txns.Begin())
	ok(txn.Set(key, []byte("paid")))
	ok(txn.Commit(ctx))
	if !must(txns.GetLockResolver().GetTxnStatus(txn.StartTS(), 0, key)).IsCommitted() {
		t.Fatal("the transaction has not committed")
	}
	commitAll(t, txns, [][]byte{key}, []byte("later"))
	ok(kvapi.Collect(ctx, cluster, cluster.DB, must(txns.GetTimestamp(ctx))))

	// The first client has cached the outcome. The first question leaves a rollback record.
	other := must(txnkv.NewClient(cluster.Addrs))
	defer other.Close()
	for range 2 {
		outcome, err := other.GetLockResolver().GetTxnStatus(txn.StartTS(), 0, key)
		says(t, "the outcome is unknown", outcome, err)
	}
	says(t, "txn_not_found", must(node.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
		Context: route, PrimaryKey: key, LockTs: txn.StartTS(),
	})))
}

// A transaction from below the safe point can still lock a key in a range that has collected
// nothing. Its primary's range knows nothing of it, and must let the lock be removed all the same.
func TestALockOfAForgottenTransactionCanBeResolved(t *testing.T) {
	for _, resolver := range []string{"a reader", "a writer", "the collector"} {
		t.Run(resolver, func(t *testing.T) {
			cluster, txns, _ := start(t)
			cluster.SplitAt(keycodec.Encode([]byte("m")))
			node, _ := direct(t, cluster)
			ctx := t.Context()
			primary := []byte("a")
			key := []byte("z")
			startTS := must(txns.GetTimestamp(ctx))
			commitAll(t, txns, [][]byte{primary}, []byte("old"))
			commitAll(t, txns, [][]byte{primary}, []byte("new"))
			ok(kvapi.Collect(ctx, cluster, cluster.DB, must(txns.GetTimestamp(ctx))))
			route, _ := cluster.Leading(keycodec.Encode(key))
			must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
				Context: route, PrimaryLock: primary, StartVersion: startTS, LockTtl: 1,
				Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("late")}},
			}))
			locks := func() int {
				scan := &kvrpcpb.ScanLockRequest{Context: route, MaxVersion: startTS}
				return len(must(node.KvScanLock(ctx, scan)).Locks)
			}
			if locks() != 1 {
				t.Fatal("the key was not locked")
			}
			now := must(txns.GetTimestamp(ctx))
			switch resolver {
			case "a reader":
				if value, err := txns.GetSnapshot(now).Get(ctx, key); !tikverr.IsErrNotFound(err) {
					t.Errorf("the read got %v, %v", value, err)
				}
			case "a writer":
				commitAll(t, txns, [][]byte{key}, []byte("new"))
			case "the collector":
				must(txns.GC(ctx, now))
			}
			labtest.Await(t, func() error { // A reader resolves in the background.
				if locks() != 0 {
					return errors.New("the key is still locked")
				}
				return nil
			})
		})
	}
}

// forget commits a transaction on key, has its version collected, and returns its start timestamp.
func forget(t *testing.T, cluster *standin.Cluster, txns *txnkv.Client, key []byte) uint64 {
	ctx := t.Context()
	txn := must(txns.Begin())
	ok(txn.Set(key, []byte("paid")))
	ok(txn.Commit(ctx))
	commitAll(t, txns, [][]byte{key}, []byte("later"))
	ok(kvapi.Collect(ctx, cluster, cluster.DB, must(txns.GetTimestamp(ctx))))
	return txn.StartTS()
}

func TestARollbackOfACollectedCommitIsNotConfirmed(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	paid := []byte("a")
	locked := []byte("b")
	abandoned := must(txns.GetTimestamp(ctx))
	must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
		Context: route, PrimaryLock: locked, StartVersion: abandoned, LockTtl: 1000,
		Mutations: []*kvrpcpb.Mutation{{Key: locked}},
	}))
	committed := forget(t, cluster, txns, paid)
	rollBack := func(startTS uint64, keys ...[]byte) *kvrpcpb.KeyError {
		return must(node.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{
			Context: route, StartVersion: startTS, Keys: keys,
		})).Error
	}
	for range 2 { // The first leaves a rollback record.
		says(t, "the outcome is unknown", rollBack(committed, paid))
	}
	if err := rollBack(abandoned, locked, paid); err != nil {
		t.Errorf("the rollback of an old transaction that has its lock got %v", err)
	}
	if err := rollBack(must(txns.GetTimestamp(ctx)), paid); err != nil {
		t.Errorf("the rollback of a recent transaction got %v", err)
	}
}

// The resolver met a lock before the transaction was finished and collected, and then stalled.
func TestAStalledResolverIsNotToldThatACollectedCommitWasRolledBack(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	key := []byte("a")
	question := &kvrpcpb.CheckTxnStatusRequest{
		Context: route, PrimaryKey: key, LockTs: forget(t, cluster, txns, key),
		CurrentTs: must(txns.GetTimestamp(t.Context())),
	}
	must(node.KvCheckTxnStatus(t.Context(), question))
	question.RollbackIfNotExist = true
	reply := must(node.KvCheckTxnStatus(t.Context(), question))
	if reply.RegionError == nil && reply.Error == nil && reply.CommitVersion == 0 {
		t.Errorf("a committed transaction was called rolled back: %v", reply)
	}
}
