package safety

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// A Router asks its seeds for as long as it lives. If it took the routes of another cluster that
// answers at one of them, a gateway would read and write that cluster's data.

// routingGateway has a Router. It ignores Route.Cluster, so that no storage node can make up for
// the Router's mistake. It puts its own field in its requests, which may be 0.
type routingGateway struct {
	*client.Router
	cluster uint64
}

// sendRouted sends a request as client/README.md shows.
func sendRouted(
	s *storage, router routingGateway, key string,
	send func(ctx context.Context, addr string, to *kvrpcpb.Context) error,
) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 20*time.Second)
	defer cancel()
	return router.Do(ctx, keycodec.Encode([]byte(key)), func(route *client.Route) error {
		leader := route.Replicas[0]
		epoch := &metapb.RegionEpoch{Version: route.Epoch.Version, ConfVer: route.Epoch.ConfVer}
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		err := send(attempt, leader.Addr, &kvrpcpb.Context{
			RegionId: route.Range, RegionEpoch: epoch,
			Peer:      &metapb.Peer{Id: leader.ID, StoreId: leader.Node},
			ClusterId: router.cluster,
		})
		if err != nil {
			return fmt.Errorf("%w: %w", client.ErrStaleRoute, err)
		}
		return nil
	})
}

func getRouted(s *storage, router routingGateway, key string) (value string, err error) {
	get := func(ctx context.Context, addr string, to *kvrpcpb.Context) error {
		found, err := s.keys().Get(ctx, s.replica(rawRoute{addr: addr, context: to}), []byte(key))
		value = string(found)
		return err
	}
	err = sendRouted(s, router, key, get)
	return value, err
}

func putRouted(s *storage, router routingGateway, key, value string) error {
	put := func(ctx context.Context, addr string, to *kvrpcpb.Context) error {
		at := s.replica(rawRoute{addr: addr, context: to})
		return s.keys().Put(ctx, at, []byte(key), []byte(value))
	}
	return sendRouted(s, router, key, put)
}

func retireASeed(t *testing.T, reuseAddress, namesCluster bool) {
	s := startStorage(t, cluster.Config{Members: 3, Stores: 3, Ranges: 1})
	routes, err := client.NewRouter(s.Addrs())
	s.must(err)
	defer routes.Close()
	router := routingGateway{Router: routes}
	if namesCluster {
		router.cluster = s.header.ClusterId
	}
	s.must(putRouted(s, router, "balance", "100"))

	// The leader's machine is retired, and its address is later given to a member of another
	// cluster. The gateway has not been restarted, as docs/recovery.md allows.
	retired := labtest.Leader(t, s.Cluster)
	retired.Kill()
	s.findLeader()
	s.mustRun("member", "remove", retired.Name, "--yes")
	other := labtest.New(t, cluster.Config{Members: 1, Stores: 1})
	if reuseAddress {
		member := other.Members[0]
		member.Addr = retired.Addr
		member.SetFlag("--listen", retired.Addr)
		member.SetFlag("--peers", member.Name+"="+retired.Addr)
		other.Stores[0].SetFlag("--addr", retired.Addr)
	}
	s.must(other.Start(labtest.Context(t)))
	s.awaitLog(other.Stores[0], "storage node is up", 1)
	time.Sleep(2 * time.Second)

	// Any change of a range's leader makes the Router look the key up again.
	s.Members = cluster.Except(s.Members, retired)
	_, route, peers := s.leaderOf("balance")
	s.mustRun("range", "transfer", fmt.Sprint(route.region.Id),
		"--to", fmt.Sprint(s.nodeID(peers[0])))

	got, err := getRouted(s, router, "balance")
	if err != nil || got != "100" {
		t.Errorf("the gateway reads the balance as %q (error: %v), but 100 was acknowledged",
			got, err)
	}
	s.must(putRouted(s, router, "balance", "200"))
	labtest.Await(t, func() error {
		got, err := s.read("balance")
		if err == nil && got != "200" {
			t.Fatalf("the gateway's write of 200 was acknowledged, but its cluster holds %q", got)
		}
		return err
	})
}

func TestRouterTakesNoRouteFromAnotherCluster(t *testing.T) { retireASeed(t, true, false) }

// The other cluster's storage node refuses this gateway. If the Router went on asking the address
// that answered last, no request would ever succeed again.
func TestRouterDoesNotStickToAnotherCluster(t *testing.T) { retireASeed(t, true, true) }

// This is the control.
func TestRouterOutlivesASeedThatStaysEmpty(t *testing.T) { retireASeed(t, false, false) }

func TestAGatewayWhoseClusterIsDownTakesNoOther(t *testing.T) {
	own := labtest.Start(t, cluster.Config{Members: 3})
	other := labtest.Start(t, cluster.Config{Members: 1})
	seeds := append(other.Addrs(), own.Addrs()...)
	for _, member := range own.Members {
		member.Kill()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	gateway, err := client.Dial(ctx, seeds)
	if err == nil {
		gateway.Close()
		t.Fatal("a gateway took the other cluster, which has one of its four addresses")
	}
	if !strings.Contains(err.Error(), "list only addresses that answer") {
		t.Errorf("the error names no remedy: %v", err)
	}
}

// One address of two answers, so the cluster must speak for a removed member or a dead relay.
func TestAGatewayStartsWhereMostAddressesAreItsClustersFormerOnes(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 3, Stores: 1, Relays: 2})
	retired := aFollower(t, s.Cluster)
	retired.Kill()
	s.mustRun("member", "remove", retired.Name, "--yes")
	s.Members = cluster.Except(s.Members, retired)
	time.Sleep(3 * time.Second) // The relays are in every roster by then.
	s.Relays[0].Kill()
	time.Sleep(3 * time.Second) // And this one is in none.
	ctx := labtest.Context(t)
	for _, alive := range []*cluster.Node{s.Members[0], s.Relays[1]} {
		for _, dead := range []*cluster.Node{retired, s.Relays[0]} {
			seeds := []string{dead.Addr, alive.Addr}
			gateway, err := client.Dial(ctx, seeds)
			s.must(err)
			gateway.Close()
			router, err := client.NewRouter(seeds)
			s.must(err)
			_, err = router.Locate(ctx, []byte("k"))
			router.Close()
			s.must(err)
		}
	}
	_, err := labtest.Run(t, "pause", "--addr", retired.Addr+","+s.Members[0].Addr)
	s.must(err)
}

// The addresses name two clusters, and the other one answers first. One of the three members is
// dead, so that neither cluster has most of the addresses until it is started again.
func TestNobodyWhoStartsAmongTwoClustersTakesTheFirstToAnswer(t *testing.T) {
	own := startStorage(t, cluster.Config{Members: 3, Stores: 1})
	other := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	own.awaitLog(other.Stores[0], "storage node is up", 1)
	seeds := append(other.Addrs(), own.Addrs()...)
	ctx := labtest.Context(t)
	late := own.Members[0]
	late.Kill()

	var newcomers []*cluster.Node
	for _, role := range []cluster.Role{cluster.Relay, cluster.Store} {
		n, err := own.Add(role)
		own.must(err)
		n.SetFlag("--addr", strings.Join(seeds, ","))
		own.must(n.Start())
		newcomers = append(newcomers, n)
	}
	router, err := client.NewRouter(seeds)
	own.must(err)
	defer router.Close()
	briefly, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if route, err := router.Locate(briefly, []byte("k")); err == nil {
		t.Errorf("a Router took %+v from one of two clusters", route)
	}
	briefly, cancel = context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if gateway, err := client.Dial(briefly, seeds); err == nil {
		gateway.Close()
		t.Error("a client took one of two clusters")
	}
	if _, err := labtest.Run(t, "pause", "--addr", strings.Join(seeds, ",")); err == nil {
		t.Error("a command acted on one of two clusters")
	}

	own.must(late.Start())
	route, err := router.Locate(ctx, []byte("k"))
	own.must(err)
	if route.Cluster != own.header.ClusterId {
		t.Errorf("a Router took the route %+v of the other cluster", route)
	}
	throughRelay, err := client.NewRouter([]string{newcomers[0].Addr})
	own.must(err)
	defer throughRelay.Close()
	route, err = throughRelay.Locate(ctx, []byte("k"))
	own.must(err)
	if route.Cluster != own.header.ClusterId {
		t.Errorf("a relay gave the route %+v of the other cluster", route)
	}
	labtest.Await(t, func() error {
		all, err := own.pd.GetAllStores(ctx, &pdpb.GetAllStoresRequest{Header: own.header})
		if err == nil && len(all.Stores) != 2 {
			err = fmt.Errorf("the new storage node has not joined its own cluster: %v", all.Stores)
		}
		return err
	})
}
