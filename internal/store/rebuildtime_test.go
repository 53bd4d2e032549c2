package store

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/pdext"
)

// twoKeys is a transaction of two keys in the first range, which is sent one step at a time.
type twoKeys struct {
	*cluster
	primary, secondary []byte
	start              uint64
}

// prewriteTwoKeys begins a transaction at a time before the test.
func (c *cluster) prewriteTwoKeys(name string, start uint64) twoKeys {
	c.hasSlowOracle.Store(true)
	x := twoKeys{cluster: c, start: start}
	x.primary = []byte(name + "/primary")
	x.secondary = []byte(name + "/secondary")
	x.send(func(ctx context.Context, h *host, via *kvrpcpb.Context) bool {
		reply, err := h.kv.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: via, StartVersion: start, PrimaryLock: x.primary, LockTtl: 3000,
			Mutations: []*kvrpcpb.Mutation{{Key: x.primary}, {Key: x.secondary}},
		})
		return err == nil && reply.RegionError == nil && reply.Errors == nil
	})
	return x
}

func (x twoKeys) send(try func(context.Context, *host, *kvrpcpb.Context) (isAnswered bool)) {
	x.await("the request is answered", func() bool {
		r := x.routeTo(keycodec.Encode(x.primary))
		return try(x.t.Context(), x.hostOf(r.leader), r.via(r.leader))
	})
}

func (x twoKeys) commits(keys ...[]byte) (committed bool) {
	at := x.start + 1
	x.send(func(ctx context.Context, h *host, via *kvrpcpb.Context) bool {
		reply, err := h.kv.KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: via, StartVersion: x.start, CommitVersion: at, Keys: keys,
		})
		if expired := reply.GetError().GetCommitTsExpired(); expired != nil {
			// Someone has met the lock meanwhile, and a client would take a later timestamp too.
			at = expired.MinCommitTs
			return false
		}
		committed = reply.GetError() == nil
		return err == nil && reply.RegionError == nil
	})
	return committed
}

// timeOfARebuild is in the oracle's past, and leaves room for transactions on both sides.
func timeOfARebuild() uint64 {
	return uint64(timestamp.At(time.Now().Add(-time.Second).UnixMilli()))
}

func TestNoPrimaryKeyCommitsAcrossARebuildElsewhere(t *testing.T) {
	c := newCluster(t, 3, 1)
	rebuildTime := timeOfARebuild()
	undecided := c.prewriteTwoKeys("undecided", rebuildTime-10)
	decided := c.prewriteTwoKeys("decided", rebuildTime-20)
	if !decided.commits(decided.primary) {
		t.Fatal("a commit before the rebuild fails")
	}
	ballot := c.newID()
	for _, h := range c.hosts {
		h.survey(pdext.Survey{
			Ballot:      pdext.Ballot{Cluster: testCluster, Node: h.id(), Number: ballot},
			RebuildTime: rebuildTime,
		})
		h.cutPower()
		h.start()
	}

	if undecided.commits(undecided.secondary, undecided.primary) {
		t.Error("a transaction has committed across a rebuild")
	}
	if !decided.commits(decided.primary, decided.secondary) {
		t.Error("a transaction that had committed cannot finish")
	}
	later := c.prewriteTwoKeys("later", rebuildTime+10)
	if !later.commits(later.primary, later.secondary) {
		t.Error("a transaction from after the rebuild is refused")
	}
}

func TestANodeThatJoinsAfterARebuildKnowsItsTime(t *testing.T) {
	c := newCluster(t, 4, 1)
	rebuildTime := timeOfARebuild()
	undecided := c.prewriteTwoKeys("undecided", rebuildTime-10)
	c.rebuildTime.Store(rebuildTime)
	newcomer := c.hosts[3]
	newcomer.stop()
	newcomer.disk = vfs.NewCrashableMem()
	newcomer.start()
	key := keycodec.Encode(undecided.primary)
	c.grow(key, newcomer.id())
	c.lead(key, newcomer.id())
	if undecided.commits(undecided.primary) {
		t.Error("a transaction has committed across a rebuild, at a new node")
	}
}

func TestEachGuardOfARebuildsTimeIsMissedWhenRemoved(t *testing.T) {
	const elsewhere = "TestNoPrimaryKeyCommitsAcrossARebuildElsewhere"
	for name, m := range map[string]struct{ test, file, old, replacement string }{
		"check": {elsewhere, "rebuildtime.go", "commit.StartVersion < h.time",
			"commit == nil"},
		"rollback": {elsewhere, "kvapi/rebuildtime.go", "if primary != nil {", "if false {"},
		"disk": {elsewhere, "incarnate.go",
			"d.GetNumbers(engine.Key(engine.KeyRebuildTime), &n.rebuilds.time)", ""},
		"newcomer": {"TestANodeThatJoinsAfterARebuildKnowsItsTime", "incarnate.go",
			"n.rebuilds.raiseRebuildTime(st.rebuildTime, n.disk)", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/store/" + m.file, Old: m.old, New: m.replacement}
			mutant.Caught(t, "./internal/store", m.test, "has committed across a rebuild", edit)
		})
	}
}
