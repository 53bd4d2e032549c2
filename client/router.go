package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
)

const (
	// maxRoutes are cached. Beyond that each new one pushes out another at random.
	maxRoutes = 1 << 21
	// A member has firstPatience to answer, and twice that after each timeout, up to lastPatience.
	firstPatience, lastPatience = 250 * time.Millisecond, 4 * time.Second
	firstPause, lastPause       = 2 * time.Millisecond, 250 * time.Millisecond
	maxRouteBytes               = 1 << 20
)

// ErrStaleRoute tells Router.Do that a storage node refused a route, or could not be reached by it.
var ErrStaleRoute = errors.New("stale route")

// Route says where a range of keys was, when the coordinator was asked. It is shared, and must not be changed.
type Route struct {
	Range uint64 `json:"id"`
	// Start is inclusive and End exclusive. An empty End is the end of all keys.
	Start, End []byte
	// Epoch goes with each request to a storage node, which refuses one that is out of date.
	Epoch struct {
		Version uint64
		ConfVer uint64 `json:"conf_ver"`
	}
	// Replicas has the leader first, if one is known.
	Replicas []Replica
}

// Replica is one copy of a range.
type Replica struct {
	ID, Node uint64
	Addr     string
}

func (r *Route) endsAfter(key []byte) bool { return len(r.End) == 0 || bytes.Compare(key, r.End) < 0 }

// Router finds the range that holds a key, and remembers it. It is safe for concurrent use.
//
// Keys are those of range bounds: a raw key as it is, and a transactional key in its memcomparable encoding.
type Router struct {
	seeds  []string
	scheme string
	http   *http.Client
	// leader is the member that last answered.
	leader atomic.Pointer[string]

	mu sync.RWMutex
	// routes never overlap.
	routes *btree.BTreeG[*Route]
}

// NewRouter returns a Router that asks the cluster at addrs. It connects when first used. Of the options,
// only WithTLS applies.
func NewRouter(addrs []string, opts ...Option) (*Router, error) {
	var o options
	for _, option := range opts {
		option(&o)
	}
	seeds, err := parseAddrs(addrs)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: o.tls, MaxIdleConnsPerHost: 4, MaxConnsPerHost: 16, IdleConnTimeout: time.Minute}
	byStart := func(a, b *Route) bool { return bytes.Compare(a.Start, b.Start) < 0 }
	r := &Router{
		seeds: seeds, scheme: "http", http: &http.Client{Transport: transport},
		routes: btree.NewBTreeGOptions(byStart, btree.Options{NoLocks: true}),
	}
	if o.tls != nil {
		r.scheme = "https"
	}
	r.leader.Store(&seeds[0])
	return r, nil
}

// Close releases the connections.
func (r *Router) Close() { r.http.CloseIdleConnections() }

// Do calls send with the route to key. While send returns an error that wraps ErrStaleRoute, Do forgets that
// route, finds the current one and calls send again, until the context ends.
func (r *Router) Do(ctx context.Context, key []byte, send func(*Route) error) error {
	for pause := time.Duration(0); ; pause = min(max(2*pause, firstPause), lastPause) {
		route, err := r.Locate(ctx, key)
		if err != nil {
			return err
		}
		if err = send(route); !errors.Is(err, ErrStaleRoute) {
			return err
		}
		r.Forget(route)
		// The coordinator hears of a change a moment after the storage node that refused us.
		if !sleep(ctx, pause) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// Locate returns the route to key, from the cache if it is there. Otherwise it asks until the context ends.
func (r *Router) Locate(ctx context.Context, key []byte) (*Route, error) {
	r.mu.RLock()
	route := r.cached(key)
	r.mu.RUnlock()
	if route != nil {
		return route, nil
	}
	route, err := r.fetch(ctx, key)
	if err == nil {
		r.remember(route)
	}
	return route, err
}

// Forget drops a route that has proved stale. A newer one that has since taken its place stays.
func (r *Router) Forget(route *Route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cached(route.Start) == route {
		r.routes.Delete(route)
	}
}

func (r *Router) cached(key []byte) (found *Route) {
	r.routes.Descend(&Route{Start: key}, func(route *Route) bool {
		if route.endsAfter(key) {
			found = route
		}
		return false
	})
	return found
}

// remember caches a route in place of those that it overlaps, unless one of them is newer: answers can
// overtake each other.
func (r *Router) remember(route *Route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var overlapped []*Route
	r.routes.Ascend(cmp.Or(r.cached(route.Start), route), func(old *Route) bool {
		if route.endsAfter(old.Start) {
			overlapped = append(overlapped, old)
		}
		return route.endsAfter(old.Start)
	})
	for _, old := range overlapped {
		if cmp.Or(cmp.Compare(old.Epoch.Version, route.Epoch.Version), cmp.Compare(old.Epoch.ConfVer, route.Epoch.ConfVer)) > 0 {
			return
		}
	}
	for _, old := range overlapped {
		r.routes.Delete(old)
	}
	if r.routes.Len() >= maxRoutes {
		r.routes.DeleteAt(rand.IntN(maxRoutes))
	}
	r.routes.Set(route)
}

// fetch tries the last leader, then whom that names, and else each seed in turn.
func (r *Router) fetch(ctx context.Context, key []byte) (*Route, error) {
	addr, patience, pause := *r.leader.Load(), firstPatience, time.Duration(0)
	for try := 0; ; try++ {
		route, leader, err := r.ask(ctx, addr, key, patience)
		if err == nil {
			r.leader.Store(&addr)
			return route, nil
		}
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, errForbidden) {
			return nil, err
		}
		if errors.Is(err, context.DeadlineExceeded) {
			patience = min(2*patience, lastPatience)
		}
		if !sleep(ctx, pause) {
			return nil, fmt.Errorf("no route: %w (last: %v)", ctx.Err(), err)
		}
		addr, pause = cmp.Or(leader, r.seeds[try%len(r.seeds)]), min(max(2*pause, firstPause), lastPause)
	}
}

var errForbidden = errors.New("forbidden")

// ask returns a route, or an error and perhaps the leader's address.
func (r *Router) ask(ctx context.Context, addr string, key []byte, patience time.Duration) (route *Route, leader string, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s://%s/route/v1?key=%x", r.scheme, addr, key), nil)
	if err != nil {
		return nil, "", err
	}
	answer, err := r.http.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxRouteBytes))
	switch why := strings.TrimSpace(string(body)); {
	case err != nil:
		return nil, "", err
	case answer.StatusCode == http.StatusForbidden:
		return nil, "", fmt.Errorf("%w: %s", errForbidden, why)
	case answer.StatusCode != http.StatusOK:
		return nil, answer.Header.Get("Meridian-Leader"), fmt.Errorf("%s: %s", addr, why)
	}
	route, err = parseRoute(body, key)
	return route, "", err
}

func parseRoute(body, key []byte) (*Route, error) {
	route := new(Route)
	if err := json.Unmarshal(body, route); err != nil {
		return nil, err
	}
	if len(route.Replicas) == 0 || bytes.Compare(route.Start, key) > 0 || !route.endsAfter(key) {
		return nil, errors.New("the answer is no route to this key")
	}
	return route, nil
}

// sleep waits for half of pause to all of it, so that gateways do not come back together. It returns false
// if the context has ended.
func sleep(ctx context.Context, pause time.Duration) bool {
	select {
	case <-time.After(pause/2 + rand.N(pause/2+1)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
