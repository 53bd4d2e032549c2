package safety

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/stockclient"
)

// These tests show bugs of client-go that need no fault.

func timestampOf(t *testing.T, txns *txnkv.Client) uint64 {
	ts, err := txns.GetTimestamp(t.Context())
	labtest.Must(t, err)
	return ts
}

// leavesSecondaries is the client of a gateway that stops once it has committed the key a1.
type leavesSecondaries struct{ tikv.Client }

func (c leavesSecondaries) SendRequest(
	ctx context.Context, addr string, request *tikvrpc.Request, timeout time.Duration,
) (*tikvrpc.Response, error) {
	if request.Type == tikvrpc.CmdCommit && string(request.Commit().Keys[0]) != "a1" {
		return &tikvrpc.Response{Resp: new(kvrpcpb.CommitResponse)}, nil
	}
	return c.Client.SendRequest(ctx, addr, request, timeout)
}

func TestASnapshotThatIsMovedBackSeesNoLaterCommit(t *testing.T) {
	c := reverseScanCluster(t)
	ctx := labtest.Context(t)
	txns, err := stock.Txn(ctx, c.Addrs(), "")
	labtest.Must(t, err)
	defer txns.Close()
	txns.SetTiKVClient(leavesSecondaries{txns.GetTiKVClient()})
	txn, err := txns.Begin()
	labtest.Must(t, err)
	for _, key := range []string{"a1", "b1", "c1"} {
		labtest.Must(t, txn.Set([]byte(key), []byte("new")))
	}
	earlier := timestampOf(t, txns)
	labtest.Must(t, txn.Commit(ctx))

	snapshot := txns.GetSnapshot(timestampOf(t, txns))
	_, err = snapshot.Get(ctx, []byte("b1"))
	labtest.Must(t, err)
	snapshot.SetSnapshotTS(earlier)
	found, err := snapshot.Get(ctx, []byte("c1"))
	labtest.Must(t, err)
	if string(found.Value) == "new" {
		t.Fatal("a transaction's write was read at a timestamp from before its commit")
	}
}

// endsAsRepliesCome is a context that ends just as the replies come for which an asynchronous
// BatchGet waits. All other parts of the client see it go on.
type endsAsRepliesCome struct {
	context.Context
	ended chan struct{}
}

func (c endsAsRepliesCome) Done() <-chan struct{} {
	caller, _, _, _ := runtime.Caller(1)
	if !strings.HasSuffix(runtime.FuncForPC(caller).Name(), "RunLoop).Exec") {
		return nil
	}
	if c.Err() == nil {
		time.Sleep(50 * time.Millisecond)
		close(c.ended)
	}
	return c.ended
}

func (c endsAsRepliesCome) Err() error {
	select {
	case <-c.ended:
		return context.DeadlineExceeded
	default:
		return nil
	}
}

func TestAnExpiredBatchGetHoldsUpNoLaterRead(t *testing.T) {
	knownbug.Expect(t, "async-batch-get-hangs", "a later read has no answer")
	expireBatchGets(t, func(*txnkv.Client) {})
}

func TestAGuardedClientsExpiredBatchGetHoldsUpNoLaterRead(t *testing.T) {
	labtest.Heavy(t) // It needs a process of its own, since it changes the global settings.
	expireBatchGets(t, stockclient.WrapTxn)
}

// The client chooses at random between a reply and the end of the context, so the scene is
// repeated.
func expireBatchGets(t *testing.T, wrap func(*txnkv.Client)) {
	c := reverseScanCluster(t)
	t.Cleanup(config.UpdateGlobal(func(c *config.Config) {
		c.EnableAsyncBatchGet = true
		c.TiKVClient.GrpcConnectionCount = 1
	}))
	ctx := labtest.Context(t)
	txns, err := txnkv.NewClient(c.Addrs())
	labtest.Must(t, err)
	defer txns.Close()
	wrap(txns)
	ts := timestampOf(t, txns)
	keys := [][]byte{[]byte("a1"), []byte("b1")}
	for range 256 {
		_, _ = txns.GetSnapshot(ts).BatchGet(endsAsRepliesCome{ctx, make(chan struct{})}, keys)
		patient, cancel := context.WithTimeout(ctx, 20*time.Second)
		_, err := txns.GetSnapshot(ts).BatchGet(patient, keys)
		cancel()
		if err != nil {
			t.Fatalf("a later read has no answer: %v", err)
		}
	}
}
