package client

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// 500 cold Routers, with one lookup each at a time, share a leader that serves 2,000 a second. It
// also works on the requests that have been cancelled.
func TestColdRoutersDoNotMultiplyTheirLoad(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const (
			work     = 500 * time.Microsecond
			duration = 10 * time.Second
		)
		var mu sync.Mutex
		var busyUntil time.Time
		serve := func(q *http.Request) (*http.Response, error) {
			mu.Lock()
			wait := max(time.Until(busyUntil), 0) + work
			busyUntil = time.Now().Add(wait)
			mu.Unlock()
			return answerAfter(q, wait, anyRoute)
		}
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var routes atomic.Int64
		var gateways sync.WaitGroup
		for range 500 {
			r := routerThrough(3, serve)
			gateways.Go(func() {
				for ctx.Err() == nil {
					if _, err := r.fetch(ctx, routeQuery{key: []byte("k")}); err == nil {
						routes.Add(1)
					}
				}
			})
		}
		gateways.Wait()
		share := 100 * routes.Load() / int64(duration/work)
		t.Logf("%d%% of the leader's work was of use", share)
		if share < 70 {
			t.Error("hedges took too much of the leader")
		}
	})
}

// silentFirst returns a Router whose hedges have been spent on an election, and whose first address
// then falls silent. The others answer in a millisecond.
func silentFirst(t *testing.T) *Router {
	elected := time.Now().Add(2 * time.Second)
	r := routerThrough(3, func(q *http.Request) (*http.Response, error) {
		if wait := time.Until(elected); wait > 0 {
			return answerAfter(q, wait, anyRoute)
		}
		if q.URL.Host == "m0:1" {
			return answerAfter(q, time.Hour, "")
		}
		return answerAfter(q, time.Millisecond, anyRoute)
	})
	timeLookup(t, r)
	r.lookupOrder.first = "m1:1"
	timeLookup(t, r)
	r.lookupOrder.first = "m0:1"
	return r
}

func timeLookup(t *testing.T, r *Router) time.Duration {
	began := time.Now()
	if _, err := r.fetch(t.Context(), routeQuery{key: []byte("k")}); err != nil {
		t.Error(err)
	}
	return time.Since(began)
}

func TestTheBudgetLetsLookupsGetRoundASilentFrontend(t *testing.T) {
	for _, burst := range []int{1, 12} {
		simulate(t, func(t *testing.T) {
			r := silentFirst(t)
			var lookups sync.WaitGroup
			for range burst {
				lookups.Go(func() {
					if took := timeLookup(t, r); took > 60*time.Millisecond {
						t.Errorf("one of %d lookups took %v", burst, took)
					}
				})
			}
			lookups.Wait()
		})
	}
}

func TestALookupWithoutTokensStillHedges(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := silentFirst(t)
		r.hedgeBudget.spent = startTokens
		if took := timeLookup(t, r); took > 150*time.Millisecond {
			t.Errorf("the lookup took %v", took)
		}
	})
}

func TestTheRetriesOfErrandsArePaidForAsHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget hedgeBudget
		retried := 0
		for range 10 {
			if budget.forErrand().IsAllowed() {
				retried++
			}
		}
		if retried != startTokens/hedgeCost {
			t.Errorf("%d errands were retried at once", retried)
		}
		unpaid := budget.forErrand()
		time.Sleep(minUnpaidDelay)
		if !unpaid.IsAllowed() {
			t.Error("without tokens, an errand is never retried")
		}
	})
}

func TestASlowAnswerOfLongAgoDelaysNoHedge(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := silentFirst(t)
		r.hedgeBudget.spent = startTokens
		r.hedgeBudget.learn(200 * time.Millisecond)
		time.Sleep(time.Second)
		if took := timeLookup(t, r); took > 150*time.Millisecond {
			t.Errorf("the lookup took %v", took)
		}
	})
}
