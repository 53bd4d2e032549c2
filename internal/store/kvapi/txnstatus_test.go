package kvapi_test

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"

	"github.com/ledgerline/meridian/stockclient"
)

// A thief leads the range of key "t". It answers a read with a lock on that very key, which has the
// start timestamp of a transaction in another range. It then says how that transaction has ended.
func TestAFalseLockDoesNotChangeWhatTxnStatusSays(t *testing.T) {
	for name, commits := range map[string]bool{"committed": true, "never written": false} {
		t.Run(name, func(t *testing.T) {
			s := newLockScene(t)
			stockclient.WrapTxn(s.txns)
			primary := []byte("a")
			thiefs := []byte("t")
			txn := must(s.txns.Begin())
			startTS := txn.StartTS()
			lie := new(kvrpcpb.CheckTxnStatusResponse)
			if commits {
				ok(txn.Set(primary, []byte("paid")))
				ok(txn.Commit(t.Context()))
			} else {
				lie.CommitVersion = s.now()
			}
			lock := &kvrpcpb.LockInfo{Key: thiefs, PrimaryLock: thiefs, LockVersion: startTS}
			misled := s.txns.GetSnapshot(s.now())
			misled.SetRPCInterceptor(showFalseOutcome(lock, lie))
			_, _ = misled.Get(t.Context(), thiefs) // That key has no value.

			cached := must(s.txns.GetLockResolver().GetTxnStatus(startTS, 0, primary))
			if cached.IsCommitted() == commits {
				t.Fatal("control: the client was not misled")
			}
			outcome := must(stockclient.TxnStatus(s.txns, startTS, primary))
			if outcome.IsCommitted() != commits || outcome.IsRolledBack() == commits {
				t.Errorf("the misled client repeats the lie: %v", outcome)
			}
		})
	}
}

// showFalseOutcome answers reads with a lock, until it has answered a question about that with lie.
func showFalseOutcome(
	lock *kvrpcpb.LockInfo, lie *kvrpcpb.CheckTxnStatusResponse,
) interceptor.RPCInterceptor {
	var hasLied bool
	wrap := func(next interceptor.RPCInterceptorFunc) interceptor.RPCInterceptorFunc {
		return func(to string, request *tikvrpc.Request) (*tikvrpc.Response, error) {
			switch {
			case request.Type == tikvrpc.CmdCheckTxnStatus:
				hasLied = true
				return &tikvrpc.Response{Resp: lie}, nil
			case request.Type == tikvrpc.CmdGet && !hasLied:
				reply := &kvrpcpb.GetResponse{Error: &kvrpcpb.KeyError{Locked: lock}}
				return &tikvrpc.Response{Resp: reply}, nil
			}
			return next(to, request)
		}
	}
	return interceptor.NewRPCInterceptor("false outcome", wrap)
}
