package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// BlockingPlan is the load of one gateway that has this whole process to itself, and is written as
// real ones are. Each request gets a goroutine, which computes for a while and then blocks on a
// timestamp. Its answer must then wait for Go's scheduler, which the other load cannot show.
type BlockingPlan struct {
	Rate float64 // Requests a second.
	// Busy is the share of the process's cores that the requests' own computing takes.
	Busy     float64
	Duration time.Duration
	Ask      func(context.Context) (uint64, error)
}

// BlockingResult has the waits of the call alone, and of the whole request from when it was due.
type BlockingResult struct {
	Busy       float64 `json:"busy"`
	P50Ms      float64 `json:"p50_ms"`
	P99Ms      float64 `json:"p99_ms"`
	WholeP99Ms float64 `json:"whole_request_p99_ms"`
	// CPUMicros and Sleeps are the process's processor time and its threads' sleeps, for each
	// request. They include the request's arrival and its computing.
	CPUMicros float64 `json:"cpu_us"`
	Sleeps    float64 `json:"sleeps"`
	Counts
}

func (r BlockingResult) String() string {
	return fmt.Sprintf("%2.0f%% busy: p50 %.3f ms, p99 %.3f ms; whole request: p99 %.1f ms, "+
		"%.0f µs of CPU, %.1f sleeps; %d wrong answers in %d, %d errors",
		100*r.Busy, r.P50Ms, r.P99Ms, r.WholeP99Ms, r.CPUMicros, r.Sleeps,
		r.Violations, r.Answered, r.Errors)
}

// maxBlocked bounds the goroutines of a blocking load. Further requests begin late.
const maxBlocked = 1 << 16

// RunBlocking plays the plan after a warm-up, and checks every timestamp.
func RunBlocking(ctx context.Context, plan BlockingPlan) (BlockingResult, error) {
	// The timer is read through Go's network poller, as a request from a socket would be.
	timer, err := newPreciseTimer(false)
	if err != nil {
		return BlockingResult{}, err
	}
	defer timer.close()
	ctx, cancel := context.WithTimeout(ctx, WarmUp+plan.Duration+drainTimeout)
	defer cancel()
	meanWork := plan.Busy * float64(runtime.GOMAXPROCS(0)) / plan.Rate * float64(time.Second)
	callers := blockingCallers{ask: plan.Ask, start: time.Now().Add(WarmUp)}
	var running errgroup.Group
	running.SetLimit(maxBlocked)
	cpuBefore, sleepsBefore := OwnUsage()
	var requests float64
	for s := newSchedule([]float64{plan.Rate}, -WarmUp); s.next() < plan.Duration; requests++ {
		due, _ := s.take()
		if early := due - time.Since(callers.start); early > 0 {
			err = timer.sleep(early)
		}
		if err != nil || ctx.Err() != nil {
			break
		}
		running.Go(func() error {
			compute(time.Duration(rand.ExpFloat64() * meanWork))
			callers.call(ctx, due)
			return nil
		})
	}
	_ = running.Wait()
	cpu, sleeps := OwnUsage()
	result := callers.result()
	result.Busy = plan.Busy
	result.CPUMicros = float64((cpu - cpuBefore).Microseconds()) / max(requests, 1)
	result.Sleeps = float64(sleeps-sleepsBefore) / max(requests, 1)
	return result, err
}

func compute(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
		// Go cannot preempt a goroutine while it reads the clock, so it mostly does something else.
		for range 200 {
		}
	}
}

// OwnUsage returns the processor time of this process so far, and how often its threads have slept.
func OwnUsage() (cpu time.Duration, sleeps int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Nvcsw
}

type blockingCallers struct {
	ask   func(context.Context) (uint64, error)
	start time.Time

	mu            sync.Mutex
	highest       uint64
	seen          seenSet
	calls, wholes durations
	counts        Counts
}

func (b *blockingCallers) call(ctx context.Context, due time.Duration) {
	b.mu.Lock()
	floor := b.highest
	b.mu.Unlock()
	askedAt := time.Since(b.start)
	ts, err := b.ask(ctx)
	answeredAt := time.Since(b.start)

	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case err != nil:
		b.counts.fail(err)
		return
	case ts <= floor:
		b.counts.violate("timestamp %d answered a request sent after %d had been received",
			ts, floor)
	case !b.seen.add(ts):
		b.counts.violate("timestamp %d was given twice", ts)
	}
	b.highest = max(b.highest, ts)
	if due >= 0 {
		b.counts.Answered++
		b.calls.add(answeredAt - askedAt)
		b.wholes.add(answeredAt - due)
	}
}

func (b *blockingCallers) result() BlockingResult {
	percentile := func(of *durations, percent float64) float64 {
		counted := newHistogram()
		_ = of.countInto(counted) // Only a saved histogram can be damaged.
		return percentileMs(counted, percent)
	}
	return BlockingResult{
		P50Ms: percentile(&b.calls, 50), P99Ms: percentile(&b.calls, 99),
		WholeP99Ms: percentile(&b.wholes, 99), Counts: b.counts,
	}
}
