package upgrade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// rawScene is a cluster with raw keys, and a model of them.
type rawScene struct {
	rollout
	router *client.Router
	db     *txn.DB
	model  map[string]string
}

type rawReply interface{ GetRegionError() *errorpb.Error }

type rawCall func(context.Context, tikvpb.TikvClient, *kvrpcpb.Context) (rawReply, error)

// call repeats a request until the leader of key's range answers it.
func (s *rawScene) call(key string, send rawCall) (reply rawReply, served *client.Route) {
	s.t.Helper()
	ctx := labtest.Context(s.t)
	labtest.Must(s.t, s.router.Do(ctx, []byte(key), func(route *client.Route) error {
		to := route.Replicas[0]
		conn, err := s.Dialer().GRPC(to.Addr)
		if err != nil {
			return err
		}
		defer conn.Close()
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		reply, err = send(ctx, tikvpb.NewTikvClient(conn), &kvrpcpb.Context{
			RegionId:    route.Range,
			RegionEpoch: &metapb.RegionEpoch{Version: route.Epoch.Version},
			Peer:        &metapb.Peer{Id: to.ID, StoreId: to.Node},
		})
		isUnknown := strings.Contains(fmt.Sprint(reply), "outcome is unknown")
		if err != nil || reply.GetRegionError() != nil || isUnknown {
			return fmt.Errorf("%w: %v %v", client.ErrStaleRoute, reply, err)
		}
		served = route
		return nil
	}))
	return reply, served
}

// put returns the node's objection, if it has one.
func (s *rawScene) put(key, value string) string {
	reply, _ := s.call(key, func(
		ctx context.Context, node tikvpb.TikvClient, route *kvrpcpb.Context,
	) (rawReply, error) {
		return node.RawPut(ctx,
			&kvrpcpb.RawPutRequest{Context: route, Key: []byte(key), Value: []byte(value)})
	})
	objection := reply.(*kvrpcpb.RawPutResponse).Error
	if objection == "" {
		s.model[key] = value
	}
	return objection
}

// writeEveryKind leaves the keys that begin with prefix as three other kinds of write have changed
// them.
func (s *rawScene) writeEveryKind(prefix string) {
	key := func(i int) []byte { return fmt.Appendf(nil, "%s%02d", prefix, i) }
	for i := range 20 {
		s.put(string(key(i)), fmt.Sprint(i))
	}
	s.call(prefix, func(
		ctx context.Context, node tikvpb.TikvClient, route *kvrpcpb.Context,
	) (rawReply, error) {
		deletion := &kvrpcpb.RawDeleteRangeRequest{Context: route, StartKey: key(5), EndKey: key(7)}
		return node.RawDeleteRange(ctx, deletion)
	})
	s.call(prefix, func(
		ctx context.Context, node tikvpb.TikvClient, route *kvrpcpb.Context,
	) (rawReply, error) {
		return node.RawDelete(ctx, &kvrpcpb.RawDeleteRequest{Context: route, Key: key(7)})
	})
	s.call(prefix, func(
		ctx context.Context, node tikvpb.TikvClient, route *kvrpcpb.Context,
	) (rawReply, error) {
		return node.RawCompareAndSwap(ctx, &kvrpcpb.RawCASRequest{
			Context: route, Key: key(8), PreviousValue: []byte("8"), Value: []byte("swapped"),
		})
	})
	for i := 5; i <= 7; i++ {
		delete(s.model, string(key(i)))
	}
	s.model[string(key(8))] = "swapped"
}

// eachRange visits the ranges in order, with the raw keys of each.
func (s *rawScene) eachRange(visit func(*client.Route, []*kvrpcpb.KvPair)) {
	for start := ""; ; {
		reply, route := s.call(start, func(
			ctx context.Context, node tikvpb.TikvClient, route *kvrpcpb.Context,
		) (rawReply, error) {
			scan := &kvrpcpb.RawScanRequest{Context: route, StartKey: []byte(start), Limit: 1000}
			return node.RawScan(ctx, scan)
		})
		visit(route, reply.(*kvrpcpb.RawScanResponse).Kvs)
		start = string(route.End)
		if start == "" {
			return
		}
	}
}

func (s *rawScene) expectRawKeys(when string) {
	s.t.Helper()
	found := map[string]string{}
	s.eachRange(func(_ *client.Route, pairs []*kvrpcpb.KvPair) {
		for _, pair := range pairs {
			found[string(pair.Key)] = string(pair.Value)
		}
	})
	if !maps.Equal(found, s.model) {
		s.t.Fatalf("%s, the raw keys are\n%q, and not\n%q", when, found, s.model)
	}
}

func (s *rawScene) expectCopies(prefix string, want map[string]string) {
	s.t.Helper()
	t, err := s.db.Begin(labtest.Context(s.t))
	labtest.Must(s.t, err)
	pairs, err := t.Scan(labtest.Context(s.t), nil, nil, 0)
	labtest.Must(s.t, err)
	found := map[string]string{}
	for _, pair := range pairs {
		if key, isCopy := strings.CutPrefix(string(pair.Key), prefix); isCopy {
			found[key] = string(pair.Value)
		}
	}
	if !maps.Equal(found, want) {
		s.t.Fatalf("the keys under %q are\n%q, and not\n%q", prefix, found, want)
	}
}

func (s *rawScene) install(binary string, nodes ...*cluster.Node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Install(binary)
		labtest.Must(s.t, errors.Join(n.Stop(), n.Start()))
		labtest.Must(s.t, s.await(func() error { return s.Get(s.t.Context(), n, "/readyz", nil) }))
	}
}

// leadAll has one node lead every range.
func (s *rawScene) leadAll(node uint64) {
	labtest.Must(s.t, s.await(func() (err error) {
		s.eachRange(func(route *client.Route, _ []*kvrpcpb.KvPair) {
			if route.Replicas[0].Node != node {
				_, failed := s.run(s.old,
					"range", "transfer", fmt.Sprint(route.Range), "--to", fmt.Sprint(node))
				err = fmt.Errorf("node %d did not lead range %d: %v", node, route.Range, failed)
			}
		})
		return err
	}))
}

func (s *rawScene) hasBound(bound string) (has bool) {
	s.eachRange(func(route *client.Route, _ []*kvrpcpb.KvPair) {
		has = has || string(route.Start) == bound
	})
	return has
}

func startRawScene(t *testing.T, config cluster.Config) *rawScene {
	c := labtest.Start(t, config)
	s := &rawScene{
		rollout: rollout{Cluster: c, t: t, old: config.Binary, next: labtest.Binary(t)},
		model:   map[string]string{},
	}
	s.connect()
	s.operate(s.old, "pause")
	return s
}

// connect gives the scene new clients.
func (s *rawScene) connect() {
	router, err := stock.Router(s.Addrs(), s.Certs(trust.Admin))
	labtest.Must(s.t, err)
	s.t.Cleanup(router.Close)
	s.router = router
	s.db = labtest.DBAs(s.t, s.Cluster, trust.Admin)
}

func TestRawKeysThroughAnUpgradeARollbackAndTheirConversion(t *testing.T) {
	t.Parallel()
	const rawBound = "accounts/5000"
	s := startRawScene(t,
		cluster.Config{Binary: labtest.Release011.Binary(t), TLS: true, Stores: 3, Ranges: 2})
	ctx := labtest.Context(t)
	for _, key := range []string{"\x00", "accounts/1000", "accounts/9000", "k00000001/x", "\xff"} {
		s.put(key, "1")
	}
	s.put("empty", "")
	s.operate(s.old, "range", "split", "--key", "raw:"+rawBound)

	t.Log("convert before the upgrade, and write a raw key afterwards")
	s.operate(s.next, "raw", "convert", "--prefix", "first/")
	s.expectCopies("first/", s.model)
	s.expectRefusal("still takes raw writes", s.next, "raw", "drop", "--yes")
	s.put("accounts/1000", "2")
	s.expectRefusal("have changed", s.next, "raw", "convert", "--prefix", "first/")

	t.Log("a node of this release applies raw writes from the log, and all are rolled back")
	s.leadAll(1)
	lagging := s.Stores[2]
	labtest.Must(t, lagging.Stop())
	s.writeEveryKind("missed/")
	s.restartAll(s.next)
	s.leadAll(3)
	s.expectRawKeys("at the node that lagged")
	if objection := s.put("late", "1"); !strings.Contains(objection, "meridian raw convert") {
		t.Fatalf("the upgraded node answers a raw write with %q", objection)
	}
	s.restartAll(s.old)
	s.leadAll(3)
	s.expectRawKeys("after the rollback")

	t.Log("upgrade everything")
	s.restartAll(s.next)
	s.expectRefusal("upgrade finalize", s.next, "raw", "drop", "--yes")
	s.operate(s.next, "upgrade", "finalize", "--yes")
	labtest.Must(t, s.await(func() error {
		if said, _ := s.run(s.next, "raw", "drop", "--yes"); !strings.Contains(said, "changed") {
			return fmt.Errorf("copies that are out of date are no reason to refuse: %s", said)
		}
		return nil
	}))

	t.Log("raw keys move with a split, a copy and a merge")
	s.operate(s.next, "range", "split", "--key", "g")
	spare, err := s.Add(cluster.Store)
	labtest.Must(t, err)
	s.install(s.next, spare)
	labtest.Must(t, s.await(func() error {
		said, _ := s.run(s.next, "node", "list")
		if !strings.Contains(said, spare.Addr) {
			return errors.New("the new node has not registered")
		}
		return nil
	}))
	s.operate(s.next, "range", "move", "--key", "h", "--from", "1")
	s.operate(s.next, "range", "merge", "--key", "f")
	s.expectRawKeys("after those")

	t.Log("transactions cross the raw bound")
	labtest.Must(t, errors.Join(s.db.Put(ctx, []byte("a"), nil), s.db.Put(ctx, []byte("b"), nil)))
	now, err := s.db.Timestamp(ctx)
	labtest.Must(t, err)
	up, errUp := s.db.Snapshot(now).Scan(ctx, []byte("a"), []byte("c"), 0)
	down, errDown := s.db.Snapshot(now).ReverseScan(ctx, []byte("a"), []byte("c"), 0)
	_, errGC := s.db.GC(ctx, now)
	if err := errors.Join(errUp, errDown, errGC); err != nil || len(up) != 2 || len(down) != 2 ||
		!s.hasBound(rawBound) {
		t.Fatalf("across the raw bound, scans found %q and %q: %v", up, down, err)
	}

	t.Log("convert again, and drop")
	s.expectRefusal("--start-over", s.next, "raw", "convert", "--prefix", "second/")
	s.operate(s.next, "raw", "convert", "--prefix", "second/", "--start-over")
	s.operate(s.next, "raw", "drop", "--yes")
	s.expectCopies("second/", s.model)
	clear(s.model)
	s.expectRawKeys("after the drop")
	s.operate(s.next, "resume")
	s.operate(s.next, "range", "merge", "--key", "raw:accounts/4999")
	labtest.Must(t, s.await(func() error {
		if s.hasBound(rawBound) {
			return errors.New("the raw bound is still there")
		}
		return nil
	}))
}
