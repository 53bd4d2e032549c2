package torture

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// maxRouterLife is the longest that one Router follows the feed, before a cold one takes its place.
const maxRouterLife = 6 * time.Second

// watchFeed keeps taking the route feed from one member or relay. Its absence is never wrong.
func (r *run) watchFeed(ctx context.Context, from *cluster.Node) {
	gateway, err := client.Dial(ctx, []string{from.Addr},
		client.Pinned(), client.WithRouteFeed(), r.clientTLS())
	if err != nil {
		return
	}
	defer gateway.Close()
	for ctx.Err() == nil {
		life, cancel := context.WithTimeout(ctx, rand.N(maxRouterLife))
		r.watchRouter(life, gateway, from)
		cancel()
	}
}

// watchRouter checks that a new Router's first edition needs a majority, that none of its routes is
// older than one which was given out before it was made, and that none goes back afterwards.
func (r *run) watchRouter(ctx context.Context, gateway *client.Client, from *cluster.Node) {
	call := r.history.Begin(history.Client{Name: "feed@" + from.Name, Frontend: from.Name})
	madeAt := r.history.Now()
	router := gateway.NewRouter()
	defer router.Close()
	if router.AwaitFeed(ctx) != nil {
		return
	}
	call.Route(0)
	r.countOperations("feeds", 1)
	// The Router's own lookups overtake the feed, and it must then not return to an older page.
	var key []byte
	newest := map[string]rangemap.Epoch{}
	check := func(route *client.Route) {
		epoch := rangemap.Epoch(route.Epoch)
		r.checkRoute(from, madeAt, rangemap.Range{ID: rangemap.RangeID(route.Range), Epoch: epoch})
		if before := newest[string(key)]; epoch.Before(before) {
			r.history.Violate("routes", "a Router that is fed by %s went from epoch %v to %v at %q",
				from.Name, before, epoch, key)
		}
		newest[string(key)] = epoch
	}
	for ; ctx.Err() == nil; machine.Sleep(ctx, rand.N(2*scanRoutesEvery)) {
		key = nil
		for route, err := range router.Scan(ctx, nil, nil) {
			if err != nil {
				break
			}
			check(route)
			if rand.IntN(16) == 0 {
				if fresh, err := router.Refresh(ctx, key); err == nil {
					check(fresh)
					router.Forget(fresh)
				}
			}
			key = route.End
		}
	}
}
