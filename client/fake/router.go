package fake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
)

// retryPause keeps Do from spinning while every attempt is refused.
const retryPause = time.Millisecond

// Router is a client.Locator in memory. It has both the true ranges, which Split and Move change,
// and a cache of them. Like a real Router, it goes on returning a cached route until that is
// forgotten, so a test can show that its gateway copes with stale routes. It is safe for concurrent
// use.
type Router struct {
	mu sync.Mutex
	// ranges cover all keys. A Route is replaced and never changed, because callers share it.
	ranges []*client.Route
	cache  []*client.Route
	// noted has, for some cached routes, the copies that NoteLeader has made, the latest last.
	noted map[*client.Route][]*client.Route
	// nodes holds the ID of the storage node at each address.
	nodes  map[string]uint64
	lastID uint64
}

var _ client.Locator = (*Router)(nil)

// NewRouter starts with one range for all keys, which has a replica at each address. The first
// replica leads.
func NewRouter(leader string, followers ...string) *Router {
	r := &Router{nodes: map[string]uint64{}, noted: map[*client.Route][]*client.Route{}}
	all := &client.Route{Range: r.newID()}
	all.Replicas = r.newReplicas(append([]string{leader}, followers...))
	all.Epoch.Version = 1
	all.Epoch.ConfVer = 1
	r.ranges = []*client.Route{all}
	return r
}

// Locate is like client.Router.Locate.
func (r *Router) Locate(_ context.Context, key []byte) (*client.Route, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := indexOf(r.cache, key); i >= 0 {
		if noted := r.noted[r.cache[i]]; len(noted) > 0 {
			return noted[len(noted)-1], nil
		}
		return r.cache[i], nil
	}
	// Each lookup returns a copy, so that Forget can tell it from a later lookup's.
	route := *r.ranges[indexOf(r.ranges, key)]
	r.cache = append(r.cache, &route)
	return &route, nil
}

// Forget is like client.Router.Forget.
func (r *Router) Forget(route *client.Route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cache = slices.DeleteFunc(r.cache, func(cached *client.Route) bool {
		return cached == route || slices.Contains(r.noted[cached], route)
	})
}

// NoteLeader is like client.Router.NoteLeader.
func (r *Router) NoteLeader(route *client.Route, node uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := indexOf(r.cache, route.Start)
	at := slices.IndexFunc(route.Replicas, func(r client.Replica) bool { return r.Node == node })
	if i < 0 || at < 0 || r.cache[i].Range != route.Range || r.cache[i].Epoch != route.Epoch {
		return
	}
	led := *route
	led.Replicas = slices.Concat(led.Replicas[at:at+1], led.Replicas[:at], led.Replicas[at+1:])
	r.noted[r.cache[i]] = append(r.noted[r.cache[i]], &led)
}

// Scan is like client.Router.Scan.
func (r *Router) Scan(ctx context.Context, start, end []byte) iter.Seq2[*client.Route, error] {
	return func(yield func(*client.Route, error) bool) {
		for key := start; (client.Span{End: end}).EndsAfter(key); {
			route, _ := r.Locate(ctx, key)
			if !yield(route, nil) || len(route.End) == 0 {
				return
			}
			key = route.End
		}
	}
}

// Do is like client.Router.Do.
func (r *Router) Do(ctx context.Context, key []byte, send func(*client.Route) error) error {
	for {
		route, _ := r.Locate(ctx, key)
		err := send(route)
		if !errors.Is(err, client.ErrStaleRoute) {
			return err
		}
		r.Forget(route)
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		}
	}
}

// Check does what a storage node does with the route of a request. It returns an error that wraps
// client.ErrStaleRoute if the range has been split or moved since the route was looked up. Call it
// from the test's fake storage node.
func (r *Router) Check(route *client.Route) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	current := r.ranges[indexOf(r.ranges, route.Start)]
	if current.Range != route.Range || current.Epoch != route.Epoch {
		return fmt.Errorf("%w: range %d has changed", client.ErrStaleRoute, route.Range)
	}
	return nil
}

// Split makes a range start at key, unless one does. Both halves stay on the same storage nodes.
func (r *Router) Split(key []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := indexOf(r.ranges, key)
	left := *r.ranges[i]
	if bytes.Equal(left.Start, key) {
		return
	}
	left.Epoch.Version++
	right := left
	right.Range = r.newID()
	right.Start = bytes.Clone(key)
	right.Replicas = slices.Clone(left.Replicas)
	for j := range right.Replicas {
		right.Replicas[j].ID = r.newID()
	}
	left.End = right.Start
	r.ranges = slices.Replace(r.ranges, i, i+1, &left, &right)
}

// Move puts the range that holds key on the storage nodes at these addresses.
func (r *Router) Move(key []byte, leader string, followers ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := indexOf(r.ranges, key)
	moved := *r.ranges[i]
	moved.Epoch.ConfVer++
	moved.Replicas = r.newReplicas(append([]string{leader}, followers...))
	r.ranges[i] = &moved
}

func (r *Router) newID() uint64 {
	r.lastID++
	return r.lastID
}

func (r *Router) newReplicas(addrs []string) []client.Replica {
	var replicas []client.Replica
	for _, addr := range addrs {
		if r.nodes[addr] == 0 {
			r.nodes[addr] = r.newID()
		}
		replicas = append(replicas, client.Replica{ID: r.newID(), Node: r.nodes[addr], Addr: addr})
	}
	return replicas
}

// indexOf returns the index of the route that holds key, or -1.
func indexOf(routes []*client.Route, key []byte) int {
	return slices.IndexFunc(routes, func(route *client.Route) bool {
		endsAfter := len(route.End) == 0 || bytes.Compare(key, route.End) < 0
		return bytes.Compare(route.Start, key) <= 0 && endsAfter
	})
}
