// Package pinned keeps the routes that the coordinator has pinned for a storage node, and renews
// their delegation. Package pins says what that promises.
package pinned

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/pins"
)

const (
	// renewAfter lets two renewals in a row be lost.
	renewAfter = pins.DelegationMillis * time.Millisecond / 4
	// idleRenewals is how often the delegation is renewed after the last question of a gateway.
	idleRenewals = 16
	// maxPins is ten times the replicas of a full node. Beyond it, all are asked for again.
	maxPins = 1 << 18
)

// Routes is safe for concurrent use.
type Routes struct {
	// callDue has room for one signal.
	callDue chan struct{}

	mu         sync.Mutex
	delegation pdext.Delegation
	endsMillis int64
	pinned     map[pdext.RouteVersion]bool
	// wanted is for the next call, and answered is closed when that has ended.
	wanted       map[pdext.RouteVersion]bool
	answered     chan struct{}
	renewalsLeft int
}

// New returns routes of which none is pinned.
func New() *Routes {
	return &Routes{
		callDue: make(chan struct{}, 1), answered: make(chan struct{}),
		pinned: map[pdext.RouteVersion]bool{}, wanted: map[pdext.RouteVersion]bool{},
	}
}

// Check says of each route whether it is pinned under a delegation that covers a time of the
// oracle. If any is not, it first waits for one call to the coordinator, or until ctx ends.
func (r *Routes) Check(ctx context.Context, routes []pdext.RouteVersion, millis int64) []bool {
	isPinned := r.look(routes, millis)
	if !slices.Contains(isPinned, false) {
		return isPinned
	}
	select {
	case <-r.want(routes):
	case <-ctx.Done():
	}
	return r.look(routes, millis)
}

func (r *Routes) look(routes []pdext.RouteVersion, millis int64) []bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renewalsLeft = idleRenewals
	isPinned := make([]bool, len(routes))
	for i, route := range routes {
		isPinned[i] = r.pinned[route] && millis <= r.endsMillis
	}
	return isPinned
}

// want asks for the routes that are pinned too, since the answer may bring another delegation.
func (r *Routes) want(routes []pdext.RouteVersion) (answered <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, route := range routes {
		if len(r.wanted) < pdext.MaxRoutesToPin {
			r.wanted[route] = true
		}
	}
	select {
	case r.callDue <- struct{}{}:
	default: // A call is due already.
	}
	return r.answered
}

// Serve makes one call at a time until ctx ends, with a pause after each. call returns false if it
// has failed.
func (r *Routes) Serve(
	ctx context.Context, pause func() time.Duration,
	call func([]pdext.RouteVersion) (pdext.Pins, bool),
) {
	var renewal <-chan time.Time
	for {
		select {
		case <-r.callDue:
		case <-renewal:
		case <-ctx.Done():
			return
		}
		renewal = nil
		routes, answered, isInUse := r.beginCall()
		if isInUse {
			renewal = time.After(renewAfter)
		}
		if granted, ok := call(routes); ok {
			r.take(routes, granted)
		}
		close(answered)
		machine.Sleep(ctx, pause())
	}
}

func (r *Routes) beginCall() (routes []pdext.RouteVersion, answered chan struct{}, isInUse bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	routes = slices.Collect(maps.Keys(r.wanted))
	clear(r.wanted)
	answered = r.answered
	r.answered = make(chan struct{})
	r.renewalsLeft--
	return routes, answered, r.renewalsLeft > 0
}

func (r *Routes) take(routes []pdext.RouteVersion, granted pdext.Pins) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if granted.Delegation != r.delegation || len(r.pinned) > maxPins {
		r.pinned = map[pdext.RouteVersion]bool{}
	}
	r.delegation = granted.Delegation
	r.endsMillis = granted.EndsMillis
	for i, route := range routes {
		if granted.IsPinned[i] {
			r.pinned[route] = true
		}
	}
}
