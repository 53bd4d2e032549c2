package workgate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/trust"
)

func workBy(name string, class Class, cost time.Duration) Work {
	return Work{class, trust.Owner{Host: name}, cost}
}

// shares has 100 callers repeat each kind of work for a second of simulated time, and returns the
// percentage of one core that each kind has got.
func shares(g *Gate, kinds ...Work) []int {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	// The bucket starts full, and that burst would go to whichever goroutines happen to run first.
	_ = g.Admit(ctx, workBy("first", Lookups, minBurst))
	used := make([]atomic.Int64, len(kinds))
	var callers sync.WaitGroup
	for i, work := range kinds {
		for range 100 {
			callers.Go(func() {
				for g.Await(ctx, work) == nil && used[i].Load() < int64(2*time.Second) {
					used[i].Add(int64(work.Cost))
				}
			})
		}
	}
	callers.Wait()
	time.Sleep(time.Second)
	percents := make([]int, len(kinds))
	for i := range kinds {
		const percent = time.Second / 100
		percents[i] = int(time.Duration(used[i].Load()).Round(percent) / percent)
	}
	return percents
}

func TestTheBudgetIsSharedByWeightAndThenByIdentity(t *testing.T) {
	const small = 100 * time.Microsecond
	for want, kinds := range map[string][]Work{
		"[60]":    {workBy("a", Lookups, small)},
		"[30 30]": {workBy("a", Lookups, small), workBy("thief", Lookups, maxCost)},
		"[56 4]":  {workBy("thief", Heartbeats, small), workBy("a", Lookups, small)},
		"[40 10 10]": {
			workBy("a", Reports, small), workBy("a", Lookups, small), workBy("b", Lookups, small),
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := fmt.Sprint(shares(New(0.6), kinds...)); got != want {
				t.Errorf("the shares are %s, not %s", got, want)
			}
		})
	}
}

type job struct{ hasLeft atomic.Bool }

func (j *job) HasLeft() bool { return j.hasLeft.Load() }
func (j *job) Start()        {}

// fill submits work until it is refused, and returns how much was taken.
func fill(g *Gate, work Work, j Job) (taken time.Duration) {
	for taken < time.Minute {
		if _, err := g.Submit(work, j); err != nil {
			break
		}
		taken += work.Cost
	}
	return taken.Round(time.Second / 10)
}

func TestAFullQueueRefusesOnlyThoseWhoFillIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour)
		g := New(1)
		for i, want := range []time.Duration{time.Second, time.Second, 0} {
			if got := fill(g, workBy(fmt.Sprint(i), Lookups, maxCost), new(job)); got != want {
				t.Errorf("identity %d has queued %v of work", i, got)
			}
		}
		began := time.Now()
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.RemoteAddr = "0:1"
		answer := httptest.NewRecorder()
		g.AdmitRequest(answer, request, Lookups, maxCost)
		if answer.Code != http.StatusTooManyRequests || answer.Header().Get("Retry-After") != "1" {
			t.Errorf("the refusal is %v", answer)
		}
		err := errors.Join(g.Admit(t.Context(), workBy("modest", Lookups, maxCost)),
			g.Admit(t.Context(), workBy("0", Heartbeats, maxCost)))
		if took := time.Since(began); err != nil || took > 20*maxCost {
			t.Errorf("other work has waited for %v, and got %v", took, err)
		}
		if err := g.Await(t.Context(), workBy("0", Lookups, maxCost)); err != nil {
			t.Errorf("a stream was refused: %v", err)
		}
	})
}

func TestWorkWhoseCallerHasLeftCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(1)
		work := workBy("fleet", Lookups, time.Millisecond)
		departed := new(job)
		for range 500 {
			_, _ = g.Submit(work, departed)
		}
		if wait, _ := g.Submit(work, departed); wait.Round(time.Second/10) != time.Second/2 {
			t.Errorf("the wait is estimated at %v", wait)
		}
		departed.hasLeft.Store(true)
		began := time.Now()
		if err := g.Admit(t.Context(), work); err != nil || time.Since(began) > 2*maxCost {
			t.Errorf("departed callers have held one up for %v: %v", time.Since(began), err)
		}
	})
}

func TestTheBudgetGrowsOnlyWhileItIsUsedUpAndTheProcessIsOnTime(t *testing.T) {
	bounds := budgetBounds{least: 1, most: 6}
	g := New(bounds.least)
	expect := func(what string, samples int, isUsedUp bool, lateBy time.Duration, want float64) {
		for range samples {
			g.hasParked = isUsedUp
			g.adapt(bounds, lateBy)
		}
		if g.cores != want {
			t.Errorf("after %s, the budget is %v cores", what, g.cores)
		}
	}
	expect("a storm on an idle machine", growthSamples, true, 0, bounds.most)
	expect("a few late samples", 3, true, 10*time.Millisecond, bounds.least)
	expect("the load has gone", growthSamples, true, 0, bounds.most)
	expect("the storm", 4*growthSamples, false, 0, bounds.least)
}

func TestALateProcessKeepsMoreOfItsBudgetWhileGatewaysWaitToStart(t *testing.T) {
	bounds := budgetBounds{least: 0.5, most: 6}
	for class, want := range map[Class]float64{Lookups: 0.5, Admissions: 2.5, Handshakes: 2.5} {
		g := New(bounds.least)
		g.queue.add(parked{Work: Work{Class: class, Cost: AdmissionCost}})
		g.adapt(bounds, time.Second)
		if g.cores != want {
			t.Errorf("while %v wait, the budget is %v cores", class, g.cores)
		}
	}
}
