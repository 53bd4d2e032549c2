package safety

import (
	"context"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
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
