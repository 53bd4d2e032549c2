package collector

import (
	"context"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

func TestACollectionKeepsTheOutcomesThatANodeMayNeed(t *testing.T) {
	r, config := newOneRange(t)
	var keys [][]byte
	for _, startTS := range []uint64{10, 20, 30} {
		keys = r.lock(startTS, "k", 1)
		r.write(&kvrpcpb.CommitRequest{
			Keys: keys, StartVersion: startTS, CommitVersion: startTS + 1,
		})
	}
	c := &removal{Config: config, cleared: new(clearedPoint)}
	c.known = inherit(nil, []Replica{{Route: new(kvrpcpb.Context)}})
	collect := func(safePoint, keepFrom uint64, want map[uint64]uint64) {
		t.Helper()
		c.cleared.keepFrom.Store(keepFrom)
		c.pass(t.Context(), safePoint)
		for startTS, commitTS := range want {
			outcome, err := mvcc.OutcomeAt(r.db, r.state, keys[0], startTS)
			labtest.Must(t, err)
			if outcome.CommitTS != commitTS {
				t.Errorf("the commit is at %d, and not at %d", outcome.CommitTS, commitTS)
			}
		}
	}
	collect(40, 20, map[uint64]uint64{10: 0, 20: 21, 30: 31})
	old, err := mvcc.Read(r.db, mvcc.Range{}, &kvrpcpb.GetRequest{Key: keys[0], Version: 25}, 1<<20)
	if err != nil || !old.Reply.(*kvrpcpb.GetResponse).NotFound {
		t.Errorf("the old value was kept too: %v", err)
	}
	r.proposals = 0
	collect(50, 20, map[uint64]uint64{20: 21})
	if r.proposals > 0 {
		t.Error("a range was woken for an outcome that is kept")
	}
	collect(50, 50, map[uint64]uint64{20: 0, 30: 31})
}

func TestANodeNeedsTheOutcomeOfItsOldestLock(t *testing.T) {
	r, config := newOneRange(t)
	r.lock(safePoint-10, "a", 1)
	r.lock(safePoint-20, "b", 1)
	behind := config
	behind.CheckCurrent = func(context.Context) error { return errDown }
	var own ownLocks
	own.search(t.Context(), &behind, safePoint)
	if own.needsFrom != 0 {
		t.Errorf("a node that is behind needs outcomes only from %d", own.needsFrom)
	}
	own.search(t.Context(), &config, safePoint)
	if own.needsFrom != safePoint-20 {
		t.Errorf("the node needs outcomes from %d", own.needsFrom)
	}
}
