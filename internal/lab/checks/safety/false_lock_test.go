package safety

import (
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A transaction has committed its primary key, and its other key is still locked. The leader of a
// third range answers a read with that lock, but names a key of its own as the primary. The test
// plays that leader by replacing one reply inside the client.
func TestAFalseLockUndoesNoCommitInOtherRanges(t *testing.T) {
	knownbug.Expect(t, "false-lock", "was committed, but")
	c := labtest.Start(t, cluster.Config{Stores: 3})
	ctx := labtest.Context(t)
	primary := []byte("a")
	secondary := []byte("c")
	thiefs := []byte("t")
	connect := func() *txnkv.Client {
		client, err := txnkv.NewClient(c.Addrs())
		labtest.Must(t, err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	client := connect()
	labtest.Await(t, func() error {
		_, err := client.SplitRegions(ctx, [][]byte{[]byte("b"), []byte("s")}, false, nil)
		return err
	})
	now := func() uint64 {
		ts, err := client.GetTimestamp(ctx)
		labtest.Must(t, err)
		return ts
	}
	send := func(key []byte, kind tikvrpc.CmdType, request any) {
		labtest.Await(t, func() error {
			backoff := tikv.NewBackofferWithVars(ctx, 20000, nil)
			at, err := client.GetRegionCache().LocateKey(backoff, key)
			labtest.Must(t, err)
			wrapped := tikvrpc.NewRequest(kind, request)
			reply, err := client.SendReq(backoff, wrapped, at.Region, 5*time.Second)
			labtest.Must(t, err)
			if refusal, _ := reply.GetRegionError(); refusal != nil {
				return fmt.Errorf("%v", refusal)
			}
			return nil
		})
	}
	start := now()
	for _, key := range [][]byte{primary, secondary} {
		send(key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
			StartVersion: start, PrimaryLock: primary, LockTtl: 3000,
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("paid")}},
		})
	}
	send(primary, tikvrpc.CmdCommit, &kvrpcpb.CommitRequest{
		StartVersion: start, CommitVersion: now(), Keys: [][]byte{primary},
	})

	misled := client.GetSnapshot(now())
	misled.SetRPCInterceptor(
		showOnce(&kvrpcpb.LockInfo{Key: secondary, PrimaryLock: thiefs, LockVersion: start}))
	_, _ = misled.Get(ctx, thiefs) // That key has no value.
	time.Sleep(time.Second)        // The client resolves the lock in the background.
	reader := connect().GetSnapshot(now())
	_, err := reader.Get(ctx, primary)
	labtest.Must(t, err)
	if _, err := reader.Get(ctx, secondary); err != nil {
		t.Errorf("the transaction was committed, but a read of its other key gets: %v", err)
	}
}

// showOnce answers the first Get with a lock.
func showOnce(lock *kvrpcpb.LockInfo) interceptor.RPCInterceptor {
	var isShown bool
	wrap := func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(to string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			if request.Type != tikvrpc.CmdGet || isShown {
				return next(to, request)
			}
			isShown = true
			reply := &kvrpcpb.GetResponse{Error: &kvrpcpb.KeyError{Locked: lock}}
			return &tikvrpc.Response{Resp: reply}, nil
		}
	}
	return interceptor.NewRPCInterceptor("false lock", wrap)
}
