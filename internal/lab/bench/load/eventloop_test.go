package load

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestStagesAddUpToTheWait(t *testing.T) {
	const us = time.Microsecond
	m := milestones{
		due: 10 * us, made: 11 * us, sent: 16 * us, arrived: 25 * us, delivered: 31 * us,
		late: 3 * us, held: 5 * us,
	}
	if got := m.stages(); got != [Stages]int32{1, 2, 3, 4, 5, 6} {
		t.Errorf("the stages are %v", got)
	}
	// This request was made when its batch was overdue already.
	m.late = 9 * us
	if got := m.stages(); got != [Stages]int32{1, 0, 5, 4, 5, 6} {
		t.Errorf("with a late batch, the stages are %v", got)
	}
}

func TestABreakdownSaysWhatTheSlowestHadInCommon(t *testing.T) {
	traces := make([]Trace, 200)
	for i := range traces {
		traces[i] = Trace{Worker: int16(i % 2), Micros: [Stages]int32{InBatch: 100}}
	}
	for _, i := range []int{7, 9} {
		traces[i].WasRetried = true
		traces[i].Micros[Held] = 50_000
	}
	b := BreakDown([]Moment{{traces: traces[:100]}, {traces: traces[100:]}})
	if b.Slowest.Retried != 1 || b.Slowest.OneWorker != 1 || b.Slowest.MeanMs[Held] != 50 ||
		math.Abs(b.All.OneWorker-0.5) > 1e-9 || b.Whole.P90Ms != 0.1 || b.Whole.LastMs < 50 {
		t.Fatalf("%+v", b)
	}
}

func TestASpellShowsInItsOwnSecond(t *testing.T) {
	moments := make([]Moment, 25)
	moments[13].WorstMs = 300
	want := []Second{{Index: 0}, {Index: 1, WorstMs: 300}, {Index: 2}}
	if got := BySecond(moments); !slices.Equal(got, want) {
		t.Fatalf("%+v", got)
	}
}

// Requests that were sent to the frozen member are answered only if the loop fires the clients'
// timers. Restarted gateways reuse the numbers of closed sockets.
func TestPolledGatewaysAreServedAndTracedThroughAFreezeAndARestart(t *testing.T) {
	group := labtest.Start(t, cluster.Config{})
	ctx, stop := context.WithCancel(labtest.Context(t))
	timeline := NewTimeline()
	orders := make(chan Order, 1)
	ended := make(chan *Result, 1)
	go func() {
		defer stop()
		result, err := Run(ctx, Plan{
			Addrs: group.Addrs(), Client: PolledClient, Gateways: 12, Rate: 2000,
			KeepsTraces: true, Watch: timeline.Add, Orders: orders,
		})
		if err != nil {
			t.Error(err)
		}
		ended <- result
	}()
	defer func() {
		stop()
		if result := <-ended; result != nil && result.Err() != nil {
			t.Error(result.Err())
		}
	}()
	awaitTraceAfter := func(then time.Time) {
		t.Helper()
		labtest.Must(t, timeline.Await(ctx, then.Add(MomentLength), func(m Moment) bool {
			isWhole := func(t Trace) bool { return t.Took(Held) > 0 && t.Took(Unread) > 0 }
			return Flowing(m) && m.Starting == 0 && slices.ContainsFunc(m.traces, isWhole)
		}))
	}
	awaitTraceAfter(time.Time{})
	latest := timeline.All()
	for len(latest[len(latest)-1].traces) == 0 {
		latest = latest[:len(latest)-1]
	}
	inUse := group.Members[latest[len(latest)-1].traces[0].Frontend]
	inUse.Freeze()
	awaitTraceAfter(time.Now().Add(time.Second))
	inUse.Thaw()
	restartAt := time.Now().Add(time.Second)
	orders <- Order{Restart: true, From: time.Now(), Until: restartAt}
	awaitTraceAfter(restartAt)
	if all := timeline.All(); Starts(all[:1]).LastMs == 0 || Sum(all).MessagesPerS == 0 {
		t.Errorf("starts or messages were not counted: %+v", Sum(all))
	}
}
