package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// simulate is synctest.Test for lookups that run side by side. Go 1.26 fires a timer that is due at
// once on its caller's thread, but with the race detector's one state for the whole bubble. Two
// such threads crash the detector, so it gets one. It needs no second thread to find a race.
func simulate(t *testing.T, test func(*testing.T)) {
	if hasRaceDetector {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}

// routerThrough returns a Router whose every request goes to serve, once it has one of its
// address's connections. Its tests run on simulated time, so they may say how long things take.
func routerThrough(size int, serve roundTrip) *Router {
	r := &Router{scheme: "http"}
	conns := map[string]chan struct{}{}
	for i := range size {
		addr := fmt.Sprintf("m%d:1", i)
		r.seeds = append(r.seeds, addr)
		conns[addr] = make(chan struct{}, maxConnsPerAddr)
	}
	r.cluster = fastlane.NewClusterChoice(r.seeds)
	r.lookupOrder.first = r.seeds[0]
	r.members.Store(new([]string))
	r.http = &http.Client{Transport: roundTrip(func(q *http.Request) (*http.Response, error) {
		select {
		case conns[q.URL.Host] <- struct{}{}:
			defer func() { <-conns[q.URL.Host] }()
			return serve(q)
		case <-q.Context().Done():
			return nil, q.Context().Err()
		}
	})}
	return r
}

func answerAfter(q *http.Request, wait time.Duration, body string) (*http.Response, error) {
	select {
	case <-time.After(wait):
		text := io.NopCloser(strings.NewReader(body))
		return &http.Response{StatusCode: http.StatusOK, Body: text}, nil
	case <-q.Context().Done():
		return nil, q.Context().Err()
	}
}

const anyRoute = `{"id":1,"replicas":[{"id":2,"node":3,"addr":"a:1"}]}`

const patience = 10 * time.Second

// longestLookup begins 100 lookups a second for half a minute, whether or not they are answered.
func longestLookup(r *Router) (longest time.Duration) {
	var mu sync.Mutex
	var lookups sync.WaitGroup
	for range 3000 {
		lookups.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			began := time.Now()
			_, _ = r.fetch(ctx, routeQuery{key: []byte("k")}) // A failure shows as a long wait.
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
		time.Sleep(10 * time.Millisecond)
	}
	lookups.Wait()
	return longest
}

// Seven frontends share one processor, which the lookups would keep 60% busy without hedges. It
// also works on the requests that have been cancelled.
func TestHedgesDoNotOverloadASlowGroup(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var mu sync.Mutex
		var busyUntil time.Time
		r := routerThrough(7, func(q *http.Request) (*http.Response, error) {
			mu.Lock()
			wait := max(time.Until(busyUntil), 0) + 6*time.Millisecond
			busyUntil = time.Now().Add(wait)
			mu.Unlock()
			return answerAfter(q, wait+100*time.Millisecond, anyRoute)
		})
		if longest := longestLookup(r); longest >= patience {
			t.Errorf("a lookup had no answer within %v", longest)
		}
	})
}

// Later lookups keep every connection to the only live address busy.
func TestALookupLeavesADeadAddressForABusyOne(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := routerThrough(2, func(q *http.Request) (*http.Response, error) {
			if q.URL.Host == "m0:1" {
				return answerAfter(q, time.Hour, "")
			}
			return answerAfter(q, 10*time.Millisecond, anyRoute)
		})
		began := time.Now()
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				for time.Since(began) < 2*time.Second {
					asked := time.Now()
					_, err := r.fetch(t.Context(), routeQuery{key: []byte("k")})
					if took := time.Since(asked); err != nil || took > time.Second {
						t.Errorf("a lookup took %v, and gave the error %v", took, err)
					}
				}
			})
		}
		callers.Wait()
	})
}
