package txntest

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestALocksLifeDoesNotIncludeTheWaitOfBegin(t *testing.T) {
	t.Parallel()
	const lockLife = 3 * time.Second
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1})
	var lifeMillis atomic.Uint64
	db := labtest.DB(t, c, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		call grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if prewrite, ok := request.(*kvrpcpb.PrewriteRequest); ok {
			lifeMillis.Store(prewrite.LockTtl)
		}
		return call(ctx, method, request, reply, conn, options...)
	}))
	key := []byte("account")
	labtest.Await(t, func() error { return db.Delete(t.Context(), key) })

	c.Members[0].Freeze()
	time.AfterFunc(2*time.Second, c.Members[0].Thaw)
	payment, err := db.Begin(t.Context())
	labtest.Must(t, err)
	stamped := time.Now()
	payment.Put(key, []byte("paid"))
	labtest.Must(t, payment.Commit(t.Context()))
	life := time.Duration(lifeMillis.Load()) * time.Millisecond
	if age := time.Since(stamped); life > age+lockLife+time.Second {
		t.Errorf("at an age of %v, the lock was to live until %v", age, life)
	}
}
