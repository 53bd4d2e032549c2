package load

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/reports"
	"github.com/ledgerline/meridian/internal/machine"
)

const (
	// maxLookups is the most lookups that wait in one worker. Each has a goroutine. Further ones
	// are not made, which shows in the rate of routes.
	maxLookups = 8192
	// retryPause separates the attempts of a lookup or a dial that fails.
	retryPause = 100 * time.Millisecond
)

// locator is a gateway that can look up routes.
type locator interface {
	// locate asks the cluster for the route of range i, and returns the answer if it is wrong.
	locate(ctx context.Context, routes reports.Layout, i int) (wrong any, err error)
}

func (g *ownGateway) locate(ctx context.Context, routes reports.Layout, i int) (any, error) {
	route, err := g.router.Refresh(ctx, routes.Key(i))
	switch {
	case err != nil:
		return nil, err
	case routes.Stores == 0 && holds(route.Start, route.End, routes.Key(i)),
		routes.Stores > 0 && routes.IsRoute(i, route):
		return nil, nil
	}
	return route, nil
}

func (g *stockGateway) locate(ctx context.Context, routes reports.Layout, i int) (any, error) {
	route, err := g.client.GetRegion(ctx, routes.Key(i))
	switch {
	case err != nil:
		return nil, err
	case route == nil:
		return nil, errNoRoute
	case routes.Stores == 0 && holds(route.Meta.StartKey, route.Meta.EndKey, routes.Key(i)),
		routes.Stores > 0 && routes.IsRegion(i, route.Meta, route.Leader):
		return nil, nil
	}
	return route, nil
}

func holds(start, end, key []byte) bool {
	return bytes.Compare(start, key) <= 0 && (len(end) == 0 || bytes.Compare(key, end) < 0)
}

// lookUpIfDue is called for each request, so that lookups are as uneven and as bursty as requests
// are. The caller holds scheduleMu.
func (w *worker) lookUpIfDue(g gateway, due time.Duration) {
	plan := &w.share.Plan
	w.lookupsDue += plan.RouteRate / plan.Rate
	if w.lookupsDue < 1 {
		return
	}
	w.lookupsDue--
	if plan.Routes.Ranges == 0 || w.lookups.Load() >= maxLookups {
		return
	}
	w.lookups.Add(1)
	w.background.Go(func() {
		defer w.lookups.Add(-1)
		if w.lookUp(g.(locator)) && due >= 0 {
			w.note(func(t *tick) { t.RouteWaits.add(time.Since(w.start) - due) })
		}
	})
}

// lookUp asks for one route until it gets an answer, and checks that. It returns false if the
// worker is closed first.
func (w *worker) lookUp(g locator) bool {
	routes := w.share.Plan.Routes
	i := popularRange(routes.Ranges)
	for {
		wrong, err := g.locate(w.life, routes, i)
		if wrong != nil {
			w.note(func(t *tick) { t.violate("the route of range %d was %+v", i, wrong) })
		}
		if err == nil {
			return true
		}
		w.note(func(t *tick) { t.fail(err) })
		if !machine.Sleep(w.life, retryPause) {
			return false
		}
	}
}

// popularRange draws one of n ranges by Zipf's law. A large prime scatters the popular ones.
func popularRange(n int) int {
	const prime = 2_147_483_647
	rank := int(math.Pow(float64(n+1), rand.Float64()))
	return rank * prime % n
}

// note changes the current tick.
func (w *worker) note(change func(*tick)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(w.current)
}
