package clienttest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/bench/reports"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

func startMadeUpNodes(t *testing.T, c *cluster.Cluster, ranges int) *reports.Fleet {
	machine := func(node int) (m reports.Machine, err error) {
		m.Dialer = c.Dialer()
		if m.Dialer.Identity != nil {
			m.Dialer, err = c.DialerAs(trust.Caller{Role: trust.Store, Name: fmt.Sprint("s", node)})
			labtest.Must(t, err)
		}
		m.Port, err = c.Listen(m.Dialer.Identity)
		return m, err
	}
	nodes, err := reports.Start(labtest.Context(t), reports.Config{
		Addrs: c.Addrs(), Dialer: c.Dialer(), Stores: 6, Ranges: ranges, Machines: machine,
		Progress: func(string) {},
	})
	labtest.Must(t, err)
	t.Cleanup(nodes.Close)
	return nodes
}

// awaitFed waits until the feed alone has brought every route. It uses no lookup.
func awaitFed(t *testing.T, router *client.Router, nodes *reports.Fleet) {
	t.Helper()
	labtest.Must(t, router.AwaitFeed(labtest.Context(t)))
	labtest.Await(t, func() error {
		if stats := router.FeedStats(); stats.Routes != nodes.Ranges {
			return fmt.Errorf("the feed is at %+v", stats)
		}
		return nil
	})
}

// awaitLeaders waits until a Router that has all routes names these leaders.
func awaitLeaders(t *testing.T, router *client.Router, nodes *reports.Fleet, of map[int]uint64) {
	t.Helper()
	for i, leader := range of {
		labtest.Await(t, func() error {
			route, err := router.Locate(labtest.Context(t), nodes.Key(i))
			if err == nil && route.Replicas[0].Node != leader {
				err = fmt.Errorf("range %d is at %v, with %+v", i, route, router.FeedStats())
			}
			return err
		})
	}
}

func TestTheFeedBringsRoutesAndChangesThroughFollowersAndRelays(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			c := labtest.Start(t, cluster.Config{TLS: secure, Relays: 1})
			nodes := startMadeUpNodes(t, c, 3000)
			options := c.GatewayOptions(c.Dialer().Identity.ClientTLS())
			options = append(options, client.WithRouteFeed())
			routers := []*client.Router{
				dial(t, c.Addrs(), options...).NewRouter(),
				dial(t, []string{c.Relays[0].Addr}, append(options, client.Pinned())...).
					NewRouter(),
			}
			for _, router := range routers {
				awaitFed(t, router, nodes)
			}

			moved := map[int]uint64{}
			for node, i := range nodes.LastTakenOver() {
				moved[i] = node
			}
			labtest.Leader(t, c).Kill()
			nodes.LoseZone()
			for _, router := range routers {
				awaitLeaders(t, router, nodes, moved)
			}

			for _, member := range c.Members {
				member.Kill()
			}
			for _, router := range routers {
				i := 0
				for route, err := range router.Scan(labtest.Context(t), nil, nil) {
					if err != nil || !nodes.IsRoute(i, route) {
						t.Fatalf("range %d has the route %v: %v", i, route, err)
					}
					i++
				}
				if i != nodes.Ranges {
					t.Fatalf("the scan ended after %d routes", i)
				}
			}
		})
	}
}

func TestTheFeedGivesNothingWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1})
	nodes := startMadeUpNodes(t, c, 300)
	leader := labtest.Leader(t, c)
	var gateways []*client.Client
	for _, n := range []*cluster.Node{leader, c.Relays[0]} {
		gateway := dial(t, []string{n.Addr}, client.Pinned(), client.WithRouteFeed())
		awaitFed(t, gateway.NewRouter(), nodes)
		gateways = append(gateways, gateway)
	}
	others := cluster.Except(c.Members, leader)
	for _, member := range others {
		member.Kill()
	}
	var routers []*client.Router
	for _, gateway := range gateways {
		routers = append(routers, gateway.NewRouter())
	}
	briefly, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for _, router := range routers {
		if router.AwaitFeed(briefly) == nil || router.FeedStats().Routes > 0 {
			t.Fatalf("a minority has fed a new Router: %+v", router.FeedStats())
		}
	}
	for _, member := range others {
		labtest.Must(t, member.Start())
	}
	for _, router := range routers {
		awaitFed(t, router, nodes)
	}
}

func TestAFollowerThatIsCutOffFromTheLeaderGetsTheFeedFromTheOther(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Faulty: true})
	nodes := startMadeUpNodes(t, c, 300)
	leader := labtest.Leader(t, c)
	follower := cluster.Except(c.Members, leader)[0]
	cluster.Partition([]*cluster.Node{leader}, []*cluster.Node{follower})
	gateway := dial(t, []string{follower.Addr}, client.Pinned(), client.WithRouteFeed())
	awaitFed(t, gateway.NewRouter(), nodes)
}
