package kvapi_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestARetriedCommitsLocksOutliveTheirTransit(t *testing.T) {
	t.Parallel()
	const transit = 3500 * time.Millisecond
	s := newLockScene(t)
	reader := must(txn.Open(t.Context(), s.cluster.Addrs))
	defer reader.Close()
	key := []byte("a")
	slow := must(txn.Open(t.Context(), s.cluster.Addrs, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		switch request.(type) {
		case *kvrpcpb.PrewriteRequest:
			time.Sleep(transit)
			defer reader.Get(ctx, key)
		case *kvrpcpb.TxnHeartBeatRequest:
			<-ctx.Done() // It is stuck behind the prewrite.
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})))
	defer slow.Close()
	tries := 0
	labtest.Must(t, slow.Update(t.Context(), func(tx *txn.Txn) error {
		tries++
		if tries > 4 { // It takes two, unless the machine stalls.
			return errors.New("a reader rolls every try back")
		}
		tx.Put(key, make([]byte, 1<<20))
		return nil
	}))
}

func TestACommitThatItsCallerGivesUpLeavesNoPrimaryLock(t *testing.T) {
	s := newLockScene(t)
	caller, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	db := must(txn.Open(t.Context(), s.cluster.Addrs, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if _, isCommit := request.(*kvrpcpb.CommitRequest); isCommit {
			giveUp()
			return status.FromContextError(context.Canceled).Err()
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})))
	defer db.Close()
	if err := db.Put(caller, []byte("a"), []byte("paid")); !errors.Is(err, txn.ErrUndetermined) {
		t.Fatalf("the commit ended with %v", err)
	}
	labtest.Await(t, func() error {
		scan := &kvrpcpb.ScanLockRequest{Context: s.route("a"), MaxVersion: s.now()}
		if len(must(s.node.KvScanLock(t.Context(), scan)).Locks) > 0 {
			return errors.New("the lock is left to expire")
		}
		return nil
	})
}
