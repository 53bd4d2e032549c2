package load

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/reports"
)

// routing is a scripted gateway whose lookups all give one answer.
type routing struct {
	scripted
	wrong any
}

func (r routing) locate(context.Context, reports.Layout, int) (any, error) { return r.wrong, nil }

// planWithRoutes counts its gateways' dials.
func planWithRoutes(wrong any, dials *atomic.Int64) Plan {
	var last atomic.Uint64
	plan := planFor(nil)
	plan.Routes.Ranges = 10
	plan.RouteRate = plan.Rate / 10
	plan.dial = func(_ context.Context, _ []string, w *worker) (gateway, error) {
		dials.Add(1)
		serve := func(tag uint64) error {
			w.answer(tag, last.Add(1), nil)
			return nil
		}
		return routing{serve, wrong}, nil
	}
	return plan
}

// runUntil runs a plan until it has seen a moment that is wanted.
func runUntil(t *testing.T, plan Plan, isWanted func(Moment) bool) *Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	plan.Duration = 0
	plan.Watch = func(m Moment) {
		if isWanted(m) {
			cancel()
		}
	}
	result, err := Run(ctx, plan)
	if err != nil || ctx.Err() != context.Canceled {
		t.Fatalf("the moment never came: %v", err)
	}
	return result
}

func TestAWrongRouteFailsTheRun(t *testing.T) {
	t.Parallel()
	plan := planWithRoutes("elsewhere", new(atomic.Int64))
	r := runUntil(t, plan, func(m Moment) bool { return m.Violations > 0 })
	if r.Err() == nil || !strings.HasSuffix(r.FirstViolation, "was elsewhere") {
		t.Fatalf("%v: %s", r.Err(), r.FirstViolation)
	}
}

func TestARestartDialsEachGatewayOnceMore(t *testing.T) {
	t.Parallel()
	var dials atomic.Int64
	plan := planWithRoutes(nil, &dials)
	orders := make(chan Order, 1)
	orders <- Order{Restart: true, From: time.Now(), Until: time.Now().Add(WarmUp + tickLength)}
	plan.Orders = orders
	r := runUntil(t, plan, func(m Moment) bool { return m.Starting == 0 && Flowing(m) })
	if r.Err() != nil || dials.Load() != int64(2*plan.Gateways) {
		t.Fatalf("%d dials: %v", dials.Load(), r.Err())
	}
}

func TestAChangeOfRateLastsAsLongAsOrdered(t *testing.T) {
	const rate = 100_000
	for _, factor := range []float64{0, 3} {
		s := newSchedule([]float64{rate}, 0)
		s.change = rateChange{fromS: 1, untilS: 2, factor: factor}
		var perSecond [3]float64
		for s.next() < 3*time.Second {
			due, _ := s.take()
			perSecond[due/time.Second]++
		}
		for second, want := range []float64{rate, factor * rate, rate} {
			if got := perSecond[second]; got < 0.95*want || got > 1.05*want+1 {
				t.Errorf("with a factor of %v, second %d had %v requests", factor, second, got)
			}
		}
	}
}

func TestABlockingLoadCatchesARepeatedTimestamp(t *testing.T) {
	t.Parallel()
	var last atomic.Uint64
	ask := func(context.Context) (uint64, error) {
		if next := last.Add(1); next != 50 {
			return next, nil
		}
		return 49, nil
	}
	r, err := RunBlocking(t.Context(), BlockingPlan{Rate: 1000, Duration: tickLength, Ask: ask})
	if err != nil || r.Violations != 1 {
		t.Fatalf("%v: %v", r, err)
	}
}
