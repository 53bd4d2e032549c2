package safety

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// send makes one request to the range of a key, as a client that has stalled since it built it.
func (s gcOutcomeScene) send(key string, command tikvrpc.CmdType, request any) (reply any) {
	labtest.Await(s.T, func() error {
		backoff := tikv.NewBackoffer(s.Context(), 5000)
		at, err := s.payer.GetRegionCache().LocateKey(backoff, []byte(key))
		if err != nil {
			return err
		}
		answer, err := s.payer.SendReq(
			backoff, tikvrpc.NewRequest(command, request), at.Region, 10*time.Second)
		if err != nil {
			return err
		}
		if refusal, _ := answer.GetRegionError(); refusal != nil {
			return errors.New(refusal.String())
		}
		reply = answer.Resp
		return nil
	})
	return reply
}

// The range of "a" has collected a commit, and so cannot tell it from five transactions that never
// committed. Their prewrites then reach the range of "z", which another node leads.
func TestLateLocksAreRemovedAlthoughNoResolverIsToldOfARollback(t *testing.T) {
	t.Parallel()
	s := newGCOutcomeSceneOn(t, cluster.Config{Stores: 6, Ranges: 2})
	ctx := labtest.Context(t)
	primary := []byte("a")
	late := map[string]uint64{}
	for _, key := range []string{"z-get", "z-batch", "z-scan", "z-write", "z-gc"} {
		late[key] = s.now()
	}
	paid, err := s.payer.Begin()
	labtest.Must(t, err)
	labtest.Must(t, paid.Set(primary, []byte("90")))
	labtest.Must(t, paid.Commit(ctx))
	s.collect(s.stockGC)
	labtest.Await(t, func() error {
		question := &kvrpcpb.CheckTxnStatusRequest{
			PrimaryKey: primary, LockTs: paid.StartTS(), CurrentTs: s.now(),
		}
		reply := s.send("a", tikvrpc.CmdCheckTxnStatus, question).(*kvrpcpb.CheckTxnStatusResponse)
		if reply.CommitVersion != 0 {
			return errors.New("the outcome is still kept, for a node that has yet to report")
		}
		return nil
	})

	for _, question := range []*kvrpcpb.CheckTxnStatusRequest{
		{CurrentTs: s.now()},
		{CurrentTs: s.now(), RollbackIfNotExist: true},
		{CurrentTs: ^uint64(0), RollbackIfNotExist: true},
	} {
		question.PrimaryKey = primary
		question.LockTs = paid.StartTS()
		reply := s.send("a", tikvrpc.CmdCheckTxnStatus, question).(*kvrpcpb.CheckTxnStatusResponse)
		if reply.Error == nil {
			t.Fatalf("about a collected commit, the question %v got %v", question, reply)
		}
	}
	outcome, err := s.other.GetLockResolver().GetTxnStatus(paid.StartTS(), 0, primary)
	if !strings.Contains(fmt.Sprint(err), "the outcome is unknown") {
		t.Fatalf("after those resolvers, GetTxnStatus got %v, %v", outcome, err)
	}

	// All are locked before any is removed. A removal leaves garbage, and once the range has
	// collected that, it rightly refuses prewrites as old as these.
	for key, startTS := range late {
		reply := s.send(key, tikvrpc.CmdPrewrite, &kvrpcpb.PrewriteRequest{
			PrimaryLock: primary, StartVersion: startTS, LockTtl: 1,
			Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("late")}},
		}).(*kvrpcpb.PrewriteResponse)
		if len(reply.Errors) > 0 {
			t.Fatalf("%q was not locked: %v", key, reply)
		}
	}
	value, err := s.other.GetSnapshot(s.now()).Get(ctx, []byte("z-get"))
	if !tikverr.IsErrNotFound(err) {
		t.Errorf("a read got %v, %v", value, err)
	}
	found, err := s.other.GetSnapshot(s.now()).BatchGet(ctx, [][]byte{[]byte("z-batch")})
	if err != nil || len(found) > 0 {
		t.Errorf("a batch of reads got %v, %v", found, err)
	}
	rows, err := s.other.GetSnapshot(s.now()).Iter([]byte("z-scan"), []byte("z-write"))
	if err != nil || rows.Valid() {
		t.Errorf("a scan found a row, or failed: %v", err)
	}
	if err := s.write(s.other, "z-write", "new"); err != nil {
		t.Errorf("a write got %v", err)
	}
	labtest.Must(t, s.stockGC(s.now()))
}
