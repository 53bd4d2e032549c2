package kvapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

func TestNoTransactionReadsOrWritesAtTimestampZero(t *testing.T) {
	cluster, _, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	keys := numbered(1)
	for _, reply := range []any{
		must(node.KvGet(ctx, &kvrpcpb.GetRequest{Context: route, Key: keys[0]})),
		must(node.KvBatchGet(ctx, &kvrpcpb.BatchGetRequest{Context: route, Keys: keys})),
		must(node.KvScan(ctx, &kvrpcpb.ScanRequest{Context: route, Limit: 1})),
		must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: route, PrimaryLock: keys[0], Mutations: []*kvrpcpb.Mutation{{Key: keys[0]}},
		})),
		must(node.KvTxnHeartBeat(ctx, &kvrpcpb.TxnHeartBeatRequest{Context: route})),
		must(node.KvCommit(ctx, &kvrpcpb.CommitRequest{Context: route, StartVersion: 1})),
		must(node.KvCommit(ctx, &kvrpcpb.CommitRequest{Context: route, CommitVersion: 1})),
		must(node.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{Context: route, Keys: keys})),
	} {
		if !strings.Contains(fmt.Sprint(reply), "timestamp 0: start a new transaction") {
			t.Errorf("%T: %v", reply, reply)
		}
	}
}

// PD's client can put together a timestamp from the time 0 and the counter of a true answer.
func TestClientGoReadsNothingAtATimestampWithoutATime(t *testing.T) {
	_, txns, _ := start(t)
	key := numbered(1)[0]
	txn := must(txns.Begin())
	ok(txn.Set(key, []byte("committed")))
	ok(txn.Commit(t.Context()))
	for _, counter := range []uint64{1, timestamp.MaxCount} {
		_, err := txns.GetSnapshot(counter).Get(t.Context(), key)
		if !strings.Contains(fmt.Sprint(err), "timestamp 0: start a new transaction") {
			t.Errorf("a read at %d ends in %v", counter, err)
		}
	}
}

// Version 0.1.0 accepted a prewrite at 0, and its lock must not block the key for good.
func TestALockAtTimestampZeroIsCleared(t *testing.T) {
	cluster, txns, _ := start(t)
	_, route := direct(t, cluster)
	keys := numbered(2)
	must(cluster.Propose(t.Context(), route, must(mvcc.Command(&kvrpcpb.PrewriteRequest{
		PrimaryLock: keys[0], LockTtl: 3000,
		Mutations: []*kvrpcpb.Mutation{{Key: keys[0]}, {Key: keys[1]}},
	}))))
	txn := must(txns.Begin())
	ok(txn.Set(keys[1], []byte("new")))
	if err := txn.Commit(t.Context()); err != nil {
		t.Fatal(err)
	}
}
