package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// runAll calls run for each job, and starts them in their order as far as these rules allow.
//
// Most tests of real processes wait, so many run at once: as many as their expected load fits the
// cores. Simulators fill the same cores a second time, at the lowest priority, so that they use the
// idle time and delay nobody. The quiet tests come last, when all of that has ended.
func runAll(ctx context.Context, jobs []job, cores int, run func(job)) (ends groupEnds) {
	without := func(drop func(job) bool) []job {
		return slices.DeleteFunc(slices.Clone(jobs), drop)
	}
	ordinary := without(func(j job) bool { return j.yields() || j.isQuiet() })
	yielding := without(func(j job) bool { return !j.yields() })
	quietOnes := without(func(j job) bool { return !j.isQuiet() })

	began := time.Now()
	runUntil := func(ended *time.Duration, jobs []job) {
		fill(ctx, jobs, cores, run)
		*ended = time.Since(began)
	}
	var both sync.WaitGroup
	both.Go(func() { runUntil(&ends.ordinary, ordinary) })
	both.Go(func() { runUntil(&ends.yielding, yielding) })
	both.Wait()
	runUntil(&ends.quiet, quietOnes)
	return ends
}

// groupEnds says when the last job of each group ended, which shows what bounds a run.
type groupEnds struct{ ordinary, yielding, quiet time.Duration }

func (e groupEnds) String() string {
	return fmt.Sprintf("ordinary tests ended after %.0f s, simulations after %.0f s, "+
		"and quiet tests after %.0f s",
		e.ordinary.Seconds(), e.yielding.Seconds(), e.quiet.Seconds())
}

// fill starts each job as soon as there are cores for it. One that needs more than there are runs
// alone.
func fill(ctx context.Context, jobs []job, cores int, run func(job)) {
	const sharesPerCore = 100
	free := semaphore.NewWeighted(int64(cores) * sharesPerCore)
	var running sync.WaitGroup
	for _, j := range jobs {
		shares := int64(min(j.cores, float64(cores)) * sharesPerCore)
		if free.Acquire(ctx, shares) != nil {
			break
		}
		running.Go(func() {
			defer free.Release(shares)
			run(j)
		})
	}
	running.Wait()
}
