package safety

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// visitAsAFleet opens sessions with a member until that reports a large fleet, and closes them.
func visitAsAFleet(t *testing.T, c *cluster.Cluster, member *cluster.Node) {
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	var isLarge atomic.Bool
	caller := fastlane.Caller{
		Dial: guest(t, c, trust.Gateway, "crowd").Dial, MaxBackoff: time.Second, IsPatient: true,
		CheckCluster: func(uint64) error { return nil },
		Changed:      func(*fastlane.Link, error) {},
		Receive: func(_ *fastlane.Link, f fastlane.Frame) {
			if f.Kind == fastlane.Roster && gateway.Fleet(f.Serial).IsLarge() {
				isLarge.Store(true)
			}
		},
	}
	var last *fastlane.Link
	for range gateway.LargeFleet + 20 {
		last = caller.Link(ctx, member.Addr)
	}
	labtest.Await(t, func() error {
		last.Check(nil)
		if !isLarge.Load() {
			return errors.New("the member reports no large fleet")
		}
		return nil
	})
}

// P8. The simulated fleets of package gateway count the messages. This shows the parts together.
func TestAGatewayOfALargeFleetIsServedWithTheRelaysAndWithout(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 4, Stores: 1, TLS: true})
	readRoutes(t, c).await(1)
	for _, member := range c.Members {
		visitAsAFleet(t, c, member)
	}
	ctx := labtest.Context(t)
	var servedBy atomic.Value
	config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
	g, err := client.Dial(ctx, c.Addrs(), client.WithTLS(config), client.WithRouteFeed(),
		client.WithObserver(func(o client.Observation) { servedBy.Store(o.Frontend) }))
	labtest.Must(t, err)
	defer g.Close()
	router := g.NewRouter()
	awaitServiceBy := func(nodes []*cluster.Node) {
		t.Helper()
		for inARow := 0; inARow < 100; inARow++ {
			_, err := g.Timestamp(ctx)
			labtest.Must(t, err)
			hasServed := func(n *cluster.Node) bool { return n.Addr == servedBy.Load() }
			if !slices.ContainsFunc(nodes, hasServed) {
				inARow = 0
			}
		}
		_, err := router.Refresh(ctx, []byte("k"))
		labtest.Must(t, err)
	}
	awaitServiceBy(c.Relays)
	labtest.Must(t, router.AwaitFeed(ctx))
	labtest.Leader(t, c).Kill()
	awaitServiceBy(c.Relays)
	for _, relay := range c.Relays {
		relay.Freeze()
	}
	awaitServiceBy(c.Members)
	for _, relay := range c.Relays {
		relay.Thaw()
	}
	awaitServiceBy(c.Relays)
	for _, relay := range c.Relays {
		relay.Kill()
	}
	awaitServiceBy(c.Members)
}
