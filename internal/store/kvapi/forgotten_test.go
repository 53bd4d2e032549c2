package kvapi_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
