package routecheck

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client"
)

// Check is the check of one request's route. It can be abandoned at any time.
type Check struct {
	checker *Checker
	route   *client.Route
	called  client.Replica
	// wantsPins says that too many replicas were silent when it began.
	wantsPins bool
	// verdicts has room for two of each replica. Of the awaited ones, awaitedPins may bring a pin.
	verdicts             chan verdict
	awaited, awaitedPins int
	// agreed has the nodes that have been counted, and needed is how many more must agree.
	agreed []uint64
	needed int
}

// others yields the nodes of all replicas but the called one.
func (c *Check) others(yield func(node) bool) {
	for _, other := range c.route.Replicas {
		if other != c.called && !yield(node{c.route.Cluster, other.Node, other.Addr}) {
			return
		}
	}
}

// Await returns nil once the route is shown to have held at some moment since Begin. answeredBy is
// the certificate name of the node that has answered the request.
//
// Unless the replicas agree promptly or have a pin, it also runs askCoordinator, and returns its
// result if that comes first. The replicas still count meanwhile, as the coordinator may be down.
func (c *Check) Await(
	ctx context.Context, answeredBy string, askCoordinator func(context.Context) error,
) error {
	if !c.wantsPins {
		if c.holdsWithin(ctx, patience, answeredBy, c.mayYetHold) {
			return nil
		}
		// If all have answered and none agrees, the route is stale, and no node would pin it.
		if len(c.agreed) > 0 || c.awaited > 0 {
			c.checker.askForPins(c)
		}
	}
	if c.holdsWithin(ctx, pinPatience, answeredBy, c.awaitsPin) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	coordinatorsWord := make(chan error, 1)
	go func() {
		coordinatorsWord <- askCoordinator(ctx)
		cancel()
	}()
	// Pins would need a timestamp, and so are of no use while it is down.
	for ; !c.holds(ctx, answeredBy, c.mayYetHold); c = c.checker.begin(c.route, c.called, false) {
		select {
		case err := <-coordinatorsWord:
			return err
		case <-time.After(repeatAfter):
		}
	}
	return nil
}

func (c *Check) awaitsPin() bool  { return c.awaitedPins > 0 }
func (c *Check) mayYetHold() bool { return c.awaited-c.awaitedPins >= c.needed }

func (c *Check) holdsWithin(
	ctx context.Context, limit time.Duration, answeredBy string, isWorthWaiting func() bool,
) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return c.holds(ctx, answeredBy, isWorthWaiting)
}

// holds counts verdicts until they suffice, no more are worth waiting for, or the context ends.
func (c *Check) holds(ctx context.Context, answeredBy string, isWorthWaiting func() bool) bool {
	for c.needed > 0 && isWorthWaiting() {
		select {
		case v := <-c.verdicts:
			c.awaited--
			if v.from.wantsPins {
				c.awaitedPins--
			}
			if v.name != answeredBy {
				c.count(v)
			}
		case <-ctx.Done():
			return false
		}
	}
	return c.needed == 0
}

func (c *Check) count(v verdict) {
	switch {
	case v.bits&Pinned != 0 && v.from.wantsPins:
		c.needed = 0
	case v.bits&Agreed != 0 && !slices.Contains(c.agreed, v.from.id):
		c.agreed = append(c.agreed, v.from.id)
		c.needed--
	}
}
