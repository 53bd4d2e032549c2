package client

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// slowLeader has a range for each first byte of a key. A route's version is its frame's number.
type slowLeader struct {
	wait, backlog time.Duration
	// The frames up to refusals are refused.
	refusals                       uint64
	frames, keys, cancelled, calls atomic.Uint64
	lacksRoutes                    atomic.Bool
}

func (l *slowLeader) Backlog() time.Duration { return l.backlog }

func (l *slowLeader) LookUp(ctx context.Context, keys []byte) (routes []byte, _ error) {
	frame := l.frames.Add(1)
	if frame <= l.refusals {
		return nil, fastlane.Busy(nil)
	}
	select {
	case <-time.After(l.wait):
	case <-ctx.Done():
		l.cancelled.Add(1)
		return nil, ctx.Err()
	}
	for key := range fastlane.Keys(keys) {
		l.keys.Add(1)
		if l.lacksRoutes.Load() {
			routes = append(routes, fastlane.NoRoute)
			continue
		}
		routes = fastlane.AppendRoute(routes, 1, frame, 1, key[:1], []byte{key[0] + 1}, 1)
		routes = fastlane.AppendReplica(routes, 2, 3, "node:1")
	}
	return routes, nil
}

// router also reaches two followers, which answer at once.
func (l *slowLeader) router() *Router {
	r := routerThrough(3, func(q *http.Request) (*http.Response, error) {
		l.calls.Add(1)
		return answerAfter(q, 0, anyRoute)
	})
	empty, _ := newRouter(context.Background(), r.seeds, r.cluster)
	r.routes = empty.routes
	r.batches.waiting = map[lookupSession][]*wantedRoute{}
	r.batches.sessionWith = func(addr string) lookupSession {
		if addr != r.seeds[0] {
			return nil
		}
		return l
	}
	return r
}

func TestMissesAreMergedButARefreshGetsAFrameOfItsOwnTime(t *testing.T) {
	simulate(t, func(t *testing.T) {
		leader := &slowLeader{wait: 2 * time.Millisecond}
		r := leader.router()
		var callers sync.WaitGroup
		type method = func(context.Context, []byte) (*Route, error)
		expect := func(ask method, key string, frame uint64) {
			callers.Go(func() {
				route, err := ask(t.Context(), []byte(key))
				if err != nil || route.Epoch.Version != frame || !route.leadsTo([]byte(key)) {
					t.Errorf("the key %s has got %+v, %v", key, route, err)
				}
			})
		}
		expect(r.Locate, "a", 1)
		time.Sleep(time.Millisecond)
		expect(r.Refresh, "a", 2)
		for i := range 100 {
			expect(r.Locate, fmt.Sprint("a", i), 1)
			expect(r.Locate, "b", 2)
		}
		callers.Wait()
		if got := leader.keys.Load(); got != 3 {
			t.Errorf("%d keys were sent", got)
		}
	})
}

func TestALookupIsHedgedOnlyOnceTheLeadersBacklogNoLongerExplainsIt(t *testing.T) {
	for wait, hedges := range map[time.Duration]uint64{200 * time.Millisecond: 0, time.Hour: 1} {
		simulate(t, func(t *testing.T) {
			leader := &slowLeader{wait: wait, backlog: 100 * time.Millisecond}
			took := timeLookup(t, leader.router())
			time.Sleep(time.Millisecond)
			if took > time.Second/2 || leader.calls.Load() != hedges {
				t.Errorf("a lookup took %v, with %d hedges", took, leader.calls.Load())
			}
			if leader.cancelled.Load() != hedges {
				t.Error("the leader was not told that the caller has left")
			}
		})
	}
}

func TestALeaderThatHasLostALookupIsAskedAgainOnlyIfARosterNamesIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		leader := &slowLeader{wait: time.Hour}
		r := leader.router()
		follower := &slowLeader{wait: time.Millisecond}
		r.batches.sessionWith = func(addr string) lookupSession {
			if addr == r.seeds[0] {
				return leader
			}
			return follower
		}
		r.lookupOrder.hearLeader(r.seeds[0])
		for rosters := range uint64(2) {
			for range 3 {
				timeLookup(t, r)
				time.Sleep(2 * leaderRetryInterval)
			}
			if asked := leader.frames.Load(); asked != rosters+1 {
				t.Errorf("after %d rosters, the frozen leader was asked %d times", rosters+1, asked)
			}
			r.lookupOrder.hearLeader(r.seeds[0])
		}
	})
}

func TestARefusedLookupStaysAwayFromEveryFrontend(t *testing.T) {
	simulate(t, func(t *testing.T) {
		leader := &slowLeader{refusals: 2}
		took := timeLookup(t, leader.router())
		if took < fastlane.RetryAfter || leader.calls.Load() > 0 {
			t.Errorf("two refusals took %v, and caused %d calls", took, leader.calls.Load())
		}
	})
}

func FuzzAnswerToALookup(f *testing.F) {
	route := fastlane.AppendRoute(nil, 1, 2, 3, []byte("a"), nil, 1)
	f.Add(fastlane.AppendReplica(route, 4, 5, "node:1"), []byte("k"))
	f.Fuzz(func(t *testing.T, answer, key []byte) {
		r := new(slowLeader).router()
		routes := make([]*Route, 1)
		_, _ = r.rememberAnswer(answer, [][]byte{key}, routes)
		if r.fromCache(key) != routes[0] || (routes[0] == nil && r.routes.entries.Len() > 0) {
			t.Fatalf("%+v is not the route to %q", routes[0], key)
		}
	})
}

func TestLookupsOfUnreportedKeysShareOneFrameASecond(t *testing.T) {
	simulate(t, func(t *testing.T) {
		leader := &slowLeader{wait: time.Millisecond}
		leader.lacksRoutes.Store(true)
		r := leader.router()
		var callers sync.WaitGroup
		for i := range byte(50) {
			callers.Go(func() {
				if _, err := r.Locate(t.Context(), []byte{i}); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(37 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		before := leader.frames.Load()
		time.Sleep(10 * time.Second)
		// The first key of each round may leave before the others have joined it.
		if frames := leader.frames.Load() - before; frames > 20 || leader.calls.Load() > 0 {
			t.Errorf("10 s took %d frames, and %d calls to followers", frames, leader.calls.Load())
		}
		leader.lacksRoutes.Store(false)
		callers.Wait()
	})
}

// Each look costs about 2 µs, and the busiest gateway has 8,000 lookups after an outage of 8 s.
func TestALookupThatWaitsLongLooksForAHedgeOnlyRarely(t *testing.T) {
	simulate(t, func(t *testing.T) {
		leader := &slowLeader{wait: time.Hour}
		r := leader.router()
		var looks atomic.Int64
		r.batches.sessionWith = func(string) lookupSession { return leader }
		r.detours.areBarred = func() bool { return looks.Add(1) > 0 }
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := r.Refresh(ctx, []byte("k")); err == nil || looks.Load() > 30 {
			t.Errorf("a lookup has looked for a hedge %d times in 3 s: %v", looks.Load(), err)
		}
	})
}

// The busiest of 10,000 gateways makes a tenth of all lookups. After a pause of the leader, it has
// more of them waiting than it can send within a lookup's time limit.
func TestABusyGatewayCatchesUpWithItsLookups(t *testing.T) {
	simulate(t, func(t *testing.T) {
		leader := &slowLeader{wait: 80 * time.Millisecond}
		r := leader.router()
		var callers sync.WaitGroup
		var late atomic.Int64
		for i := range 20_000 {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				query := routeQuery{key: fmt.Append(nil, i)}
				if _, err := r.batches.await(ctx, r.enqueue(r.seeds[0], query)); err != nil {
					late.Add(1)
				}
			})
			if i > 8000 {
				time.Sleep(time.Millisecond)
			}
		}
		callers.Wait()
		if late.Load() > 0 {
			t.Errorf("%d lookups waited for over 5 s", late.Load())
		}
	})
}

// A frame that had no room for a ticket could not go through a relay. In a large fleet it would
// wait for seconds, for the gateway's turn at the members.
func TestAFullFrameHasRoomForATicket(t *testing.T) {
	for _, keyBytes := range []int{4, 18, 100, 500} {
		var frame lookupFrame
		for hasRoom := true; hasRoom; {
			key := fmt.Appendf(nil, "%0*d", keyBytes, len(frame.keys))
			hasRoom = frame.add(&wantedRoute{routeQuery: routeQuery{key: key}})
		}
		if !fastlane.HasRoomForTicket(frame.body) || len(frame.keys) >= fastlane.MaxLookupKeys {
			t.Errorf("%d keys of %d bytes leave no room", len(frame.keys), keyBytes)
		}
	}
	longest := routeQuery{key: make([]byte, maxBatchedKeyBytes)}
	if !new(lookupFrame).add(&wantedRoute{routeQuery: longest}) {
		t.Error("the longest key does not fit into a frame of its own")
	}
}
