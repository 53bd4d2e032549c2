package workgate

// A fixed budget is not enough. If timestamps or other processes leave less than that, work queues
// in the schedulers and never at the gate. So the budget follows how late an ordinary goroutine
// runs, by additive increase and multiplicative decrease (AIMD).

import (
	"context"
	"runtime"
	"time"
)

const (
	// These bound the budget, as shares of the processors. On 10 cores the least carries the
	// target's ordinary lookups and heartbeats nearly twice over.
	leastShare = 0.05
	mostShare  = 0.6
	// startingShare is the least while gateways wait to start, since those get no timestamps at
	// all. At the peak every sample is late, and under leastShare the target's fleet took 10 s.
	// With this it takes 5 s, and more gains nothing (journal/fleet-start.md).
	startingShare = 0.25
	// leastCores keeps a small or crowded machine from starving its storage nodes.
	leastCores = 0.25

	// The schedulers are sampled every sampleEvery, or every idleSampleEvery while next to no work
	// comes.
	sampleEvery     = 2 * time.Millisecond
	idleSampleEvery = 20 * time.Millisecond
	// tooLate is above the millisecond to which an idle Go process rounds a sleep up.
	tooLate = 1500 * time.Microsecond
	// The budget grows from nothing to its most in so many timely samples.
	growthSamples = 250
)

// processors is read before any frontend adds some for its loops.
var processors = float64(runtime.GOMAXPROCS(0))

// ForProcess returns a gate whose budget follows the machine's load, until ctx ends.
func ForProcess(ctx context.Context) *Gate {
	bounds := budgetBounds{max(leastShare*processors, leastCores), mostShare * processors}
	g := New(bounds.least)
	go func() {
		for pause := idleSampleEvery; ctx.Err() == nil; {
			began := time.Now()
			time.Sleep(pause)
			runtime.Gosched() // A goroutine that a timer wakes would otherwise pass all others.
			pause = g.adapt(bounds, time.Since(began)-pause)
		}
	}()
	return g
}

// budgetBounds is in cores.
type budgetBounds struct{ least, most float64 }

// adapt takes one sample, and returns the pause before the next. The budget grows only while it is
// used up, and otherwise shrinks, so that a storm always begins with a small one.
func (g *Gate) adapt(bounds budgetBounds, lateBy time.Duration) (pause time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	isUsedUp := g.isDraining || g.hasParked
	g.hasParked = false
	switch {
	case lateBy > tooLate:
		g.cores *= max(float64(tooLate)/float64(lateBy), 0.5) * 0.9
	case isUsedUp:
		g.cores += bounds.most / growthSamples
	default:
		g.cores -= bounds.most / growthSamples / 4
	}
	least := bounds.least
	if g.queue.classes[Handshakes].cost+g.queue.classes[Admissions].cost > 0 {
		least = max(least, bounds.most*startingShare/mostShare)
	}
	g.cores = min(max(g.cores, least), bounds.most)
	if isUsedUp || g.cores > bounds.least {
		return sampleEvery
	}
	return idleSampleEvery
}
