package drill

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/pd/client/clients/router"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/bench/reports"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// The nodes that reported are gone, so only the members can know the routes.
//
//suite:smoke
func TestRoutesOutliveTheLeaderAndThenTheWholeGroup(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	ctx := labtest.Context(t)
	const ranges = 5000
	config := reports.Config{
		Addrs:    c.Addrs(),
		Dialer:   port.Dialer{Machine: machine.Real()},
		Stores:   8,
		Ranges:   ranges,
		Progress: func(string) {},
	}
	for _, config.Plain = range []bool{true, false} {
		labtest.Await(t, func() error { _, err := reports.Run(ctx, config); return err })
	}
	pd, err := stock.PD(ctx, c.Addrs(), "")
	labtest.Must(t, err)
	defer pd.Close()
	allThere := func() {
		t.Helper()
		var routes []*router.Region
		labtest.Await(t, func() (err error) {
			routes, err = pd.BatchScanRegions(ctx, []router.KeyRange{{}}, 0)
			return err
		})
		if len(routes) != ranges || routes[ranges-1].Meta.RegionEpoch.Version < 3 {
			t.Fatalf("the first answer had %d routes, or those of the first run", len(routes))
		}
	}
	labtest.Leader(t, c).Kill()
	allThere()
	for _, m := range c.Members {
		m.Kill()
	}
	for _, m := range c.Members {
		labtest.Must(t, m.Start())
	}
	allThere()
}

//suite:smoke
func TestRouterRecoversFromASplitADeadNodeAndAFailover(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 3})
	ctx := labtest.Context(t)
	routes, err := client.NewRouter(c.Addrs())
	labtest.Must(t, err)
	defer routes.Close()
	gateway, err := client.Dial(ctx, c.Addrs())
	labtest.Must(t, err)
	defer gateway.Close()
	keys := onekey.New(func(ctx context.Context) (uint64, error) {
		ts, err := gateway.Timestamp(ctx)
		return uint64(ts), err
	})
	key := keycodec.Encode([]byte("k00000001/z"))
	put := func() (first, last *client.Route) {
		t.Helper()
		labtest.Must(t, routes.Do(ctx, key, func(route *client.Route) error {
			last = route
			if first == nil {
				first = route
			}
			return putAlong(ctx, keys, route, onekey.KeyAt(key))
		}))
		return first, last
	}
	_, before := put()

	pd, err := stock.PD(ctx, c.Addrs(), "")
	labtest.Must(t, err)
	defer pd.Close()
	labtest.Await(t, func() error {
		split, err := pd.SplitRegions(ctx, [][]byte{keycodec.Encode([]byte("k00000001/m"))})
		if split.GetFinishedPercentage() != 100 {
			return fmt.Errorf("not split: %v", err)
		}
		return nil
	})
	cached, split := put()
	if cached != before || split.Epoch.Version <= before.Epoch.Version {
		t.Fatalf("began with %+v, and ended with %+v", cached, split)
	}

	labtest.Leader(t, c).Kill()
	for _, n := range c.Stores {
		if n.Addr == split.Replicas[0].Addr {
			n.Kill()
		}
	}
	if _, moved := put(); moved.Replicas[0].Node == split.Replicas[0].Node {
		t.Fatalf("a dead node took a write: %+v", moved)
	}
}

func putAlong(ctx context.Context, keys *onekey.Client, route *client.Route, key []byte) error {
	leader := route.Replicas[0]
	conn, err := port.Dialer{Machine: machine.Real()}.GRPC(leader.Addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	at := onekey.Replica{Node: tikvpb.NewTikvClient(conn), Route: &kvrpcpb.Context{
		RegionId: route.Range,
		RegionEpoch: &metapb.RegionEpoch{
			Version: route.Epoch.Version,
			ConfVer: route.Epoch.ConfVer,
		},
		Peer: &metapb.Peer{Id: leader.ID, StoreId: leader.Node},
	}}
	if err := keys.Put(ctx, at, key, []byte("v")); err != nil {
		return fmt.Errorf("%w: %w", client.ErrStaleRoute, err)
	}
	return nil
}
