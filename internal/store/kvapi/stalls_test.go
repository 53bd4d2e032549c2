package kvapi_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/standin"
)

// One gateway's payments write an account, and a receipt in a range that it cannot reach.
func TestAGatewayThatIsCutFromOneRangeFreesItsOtherKeys(t *testing.T) {
	t.Parallel()
	cluster := standin.Start(t)
	cluster.SplitAt(keycodec.Encode([]byte("m")))
	account := []byte("account")
	receipt := []byte("receipt")
	var accountLocks atomic.Int64
	var lastFailedStart atomic.Uint64
	cut := must(txn.Open(t.Context(), cluster.Addrs, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if prewrite, isPrewrite := request.(*kvrpcpb.PrewriteRequest); isPrewrite {
			if string(prewrite.Mutations[0].Key) == string(receipt) {
				lastFailedStart.Store(prewrite.StartVersion)
				return status.Error(codes.Unavailable, "the link is cut")
			}
			defer accountLocks.Add(1)
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})))
	defer cut.Close()
	var payments sync.WaitGroup
	defer payments.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	beginToPay := func() {
		tx := must(cut.Begin(ctx))
		tx.Put(account, nil)
		tx.Put(receipt, nil)
		start := uint64(tx.StartTS())
		payments.Go(func() { _ = tx.Commit(ctx) })
		labtest.Await(t, func() error {
			if lastFailedStart.Load() != start || accountLocks.Load() == 0 {
				return errors.New("the payment has not met the cut")
			}
			return nil
		})
	}

	beginToPay()
	beforeItGivesUp, stop := context.WithTimeout(ctx, 45*time.Second)
	defer stop()
	other := openDB(t, cluster)
	labtest.Must(t, other.Put(beforeItGivesUp, account, nil))

	locks := accountLocks.Load()
	beginToPay()
	labtest.Must(t, other.Put(ctx, account, nil))
	if accountLocks.Load() != locks {
		t.Error("the next payment locked the account before the receipt's range had answered")
	}
}

// The gateway cannot reach the primary key of a lock that it has met, and that lock then goes.
func TestACommitLooksAgainAtALockThatItCannotAskAbout(t *testing.T) {
	t.Parallel()
	cluster := standin.Start(t)
	key := []byte("account")
	locked := make(chan struct{})
	asked := make(chan struct{})
	noteLocked := sync.OnceFunc(func() { close(locked) })
	noteAsked := sync.OnceFunc(func() { close(asked) })
	db := must(txn.Open(t.Context(), cluster.Addrs, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		switch request.(type) {
		case *kvrpcpb.CommitRequest:
			noteLocked()
			<-asked
		case *kvrpcpb.CheckTxnStatusRequest:
			noteAsked()
			return status.Error(codes.Unavailable, "the link is cut")
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})))
	defer db.Close()
	first := make(chan error, 1)
	go func() { first <- db.Put(t.Context(), key, nil) }()
	<-locked
	labtest.Must(t, db.Put(t.Context(), key, nil))
	labtest.Must(t, <-first)
}
