package kvapi_test

import (
	"context"
	"errors"
	"io"
	"net"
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

// The owner of the lock commits once the reader has tried to ask about it.
func TestAReaderLooksAgainAtALockThatItCannotAskAbout(t *testing.T) {
	t.Parallel()
	cluster := standin.Start(t)
	key := []byte("account")
	locked := make(chan struct{})
	asked := make(chan struct{})
	noteLocked := sync.OnceFunc(func() { close(locked) })
	noteAsked := sync.OnceFunc(func() { close(asked) })
	labtest.Must(t, openDB(t, cluster).Put(t.Context(), key, []byte("old")))
	db := openDB(t, cluster, txn.WithInterceptor(func(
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
	}))
	written := make(chan error, 1)
	go func() { written <- db.Put(t.Context(), key, []byte("new")) }()
	<-locked // The commit has its timestamp, so the reader must see it.
	if value, err := db.Get(t.Context(), key); string(value) != "new" {
		t.Errorf("the reader has found %q: %v", value, err)
	}
	labtest.Must(t, <-written)
}

// linkTo returns an address that leads to addr until cut is called.
func linkTo(t *testing.T, addr string) (_ string, cut func()) {
	ctx, cancel := context.WithCancel(t.Context())
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(ctx, func() { listener.Close() })
	var carriers sync.WaitGroup
	carry := func(to, from net.Conn) {
		context.AfterFunc(ctx, func() { from.Close() })
		_, _ = io.Copy(to, from) // It ends in an error when the link is cut.
	}
	carriers.Go(func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", addr); err == nil {
				carriers.Go(func() { carry(far, near) })
				carriers.Go(func() { carry(near, far) })
			}
		}
	})
	return listener.Addr().String(), func() {
		cancel()
		carriers.Wait()
	}
}

// A gateway loses the coordinator just as it has locked an account. After a split, it still needs
// the route of its receipt. Otherwise it needs only its commit timestamp.
func TestAGatewayThatIsCutFromTheCoordinatorFreesItsKeys(t *testing.T) {
	t.Parallel()
	for need, splits := range map[string]bool{"a timestamp": false, "a route": true} {
		t.Run(need, func(t *testing.T) {
			t.Parallel()
			cluster := standin.Start(t)
			account := []byte("account")
			addr, cutLink := linkTo(t, cluster.Addrs[0])
			locked := make(chan struct{})
			noteLocked := sync.OnceFunc(func() { close(locked) })
			cut := must(txn.Open(t.Context(), []string{addr}, txn.WithInterceptor(func(
				ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
				invoke grpc.UnaryInvoker, options ...grpc.CallOption,
			) error {
				err := invoke(ctx, method, request, reply, conn, options...)
				prewrite, isPrewrite := reply.(*kvrpcpb.PrewriteResponse)
				if isPrewrite && err == nil && prewrite.RegionError == nil {
					cutLink()
					noteLocked()
				}
				return err
			})))
			defer cut.Close()
			must(cut.Get(t.Context(), account)) // The gateway now has the route.
			if splits {
				cluster.SplitAt(keycodec.Encode([]byte("m")))
			}

			var payments sync.WaitGroup
			defer payments.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			tx := must(cut.Begin(ctx))
			tx.Put(account, nil)
			tx.Put([]byte("receipt"), nil)
			payments.Go(func() {
				if tx.Commit(ctx) == nil {
					t.Error("the payment has not met the cut")
				}
			})
			<-locked
			beforeItGivesUp, stop := context.WithTimeout(ctx, 45*time.Second)
			defer stop()
			labtest.Must(t, openDB(t, cluster).Put(beforeItGivesUp, account, nil))
		})
	}
}

// A gateway's payments write an account, and a receipt with a lock that it cannot ask about.
func TestAPaymentLocksNothingElseBehindALockThatItCannotAskAbout(t *testing.T) {
	t.Parallel()
	cluster := standin.Start(t)
	cluster.SplitAt(keycodec.Encode([]byte("m")))
	account := []byte("account")
	receipt := []byte("receipt")
	locked := make(chan struct{})
	noteLocked := sync.OnceFunc(func() { close(locked) })
	holding, release := context.WithCancel(t.Context())
	defer release()
	owner := openDB(t, cluster, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if _, isCommit := request.(*kvrpcpb.CommitRequest); isCommit {
			noteLocked()
			<-holding.Done()
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}))
	written := make(chan error, 1)
	go func() { written <- owner.Put(t.Context(), receipt, nil) }()
	<-locked

	var accountLocks, looks atomic.Int64
	cut := openDB(t, cluster, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if _, isQuestion := request.(*kvrpcpb.CheckTxnStatusRequest); isQuestion {
			return status.Error(codes.Unavailable, "the link is cut")
		}
		prewrite, isPrewrite := request.(*kvrpcpb.PrewriteRequest)
		if isPrewrite && string(prewrite.Mutations[0].Key) == string(account) {
			accountLocks.Add(1)
		}
		err := invoke(ctx, method, request, reply, conn, options...)
		if isPrewrite && len(reply.(*kvrpcpb.PrewriteResponse).Errors) > 0 {
			looks.Add(1)
		}
		return err
	}))
	payInVain := func() {
		var payment sync.WaitGroup
		defer payment.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		looks.Store(0)
		tx := must(cut.Begin(ctx))
		tx.Put(account, nil)
		tx.Put(receipt, nil)
		payment.Go(func() { _ = tx.Commit(ctx) })
		labtest.Await(t, func() error {
			if looks.Load() < 2 {
				return errors.New("no question has been overdue")
			}
			return nil
		})
	}

	payInVain()
	labtest.Must(t, cut.Put(t.Context(), []byte("same range as the receipt"), nil))
	accountLocks.Store(0)
	payInVain()
	if accountLocks.Load() != 0 {
		t.Error("the next payment locked the account while it could not lock the receipt")
	}
	release()
	labtest.Must(t, <-written)
	labtest.Must(t, cut.Put(t.Context(), receipt, nil))
}
