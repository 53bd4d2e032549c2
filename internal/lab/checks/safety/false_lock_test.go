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
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// A transaction has committed its primary key, and its other keys are still locked. The leader of a
// third range answers a read with such a lock, but names a key of its own as the primary. The test
// plays that leader by replacing one reply inside the client.
func TestAFalseLockUndoesNoCommitInOtherRanges(t *testing.T) {
	labtest.Heavy(t)
	showFalseLock(t, func(*txnkv.KVSnapshot) {})
}

// The misled client also tells the honest node to pass over the lock when it reads the key. If it
// got the old value, it would go on to overwrite the confirmed write.
func TestAFalseLockHidesNoCommitInOtherRanges(t *testing.T) {
	labtest.Heavy(t)
	showFalseLock(t, func(misled *txnkv.KVSnapshot) {
		if _, err := misled.Get(labtest.Context(t), []byte("d")); err != nil {
			t.Errorf("the transaction was committed, but the misled reader gets: %v", err)
		}
	})
}

func showFalseLock(t *testing.T, afterwards func(misled *txnkv.KVSnapshot)) {
	c := labtest.Start(t, cluster.Config{Stores: 3, TLS: true, AdmitsClientGo: true})
	ctx := labtest.Context(t)
	primary := []byte("a")
	secondary := []byte("c")
	thiefs := []byte("t")
	connect := func() *txnkv.Client {
		client, err := stock.Txn(ctx, c.Addrs(), c.Certs(trust.Admin))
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
	for _, key := range [][]byte{primary, secondary, []byte("d")} {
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
	afterwards(misled)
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
