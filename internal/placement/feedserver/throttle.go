package feedserver

// The work gate watches only the processors. But a fleet that starts wants gigabytes of pages, and
// TCP would fill whatever queue the network has, in which timestamps and Raft's messages then wait
// too. So pages also have a limit in bytes a second, which yields to delay as LEDBAT does. The
// delay is that of a timestamp through this server's own frontend, whose quorum check crosses the
// network.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// These are in bytes a second. At the most, two followers send 640,000 routes to each of 2,500
	// gateways in a minute.
	leastRate = 2e6
	firstRate = 16e6
	mostRate  = 400e6
	// A queue delays every probe, but a busy server's jitter only some. So it takes lateRun late
	// probes in a row, and then each multiplies the rate by slowDown. Each timely one afterwards
	// raises it by a larger share than the last.
	lateRun    = 2
	slowDown   = 0.8
	growthStep = 0.01
	maxGrowth  = 0.2

	// The delay is probed every probeEvery while pages are sent, and for drainTime afterwards.
	probeEvery = 10 * time.Millisecond
	drainTime  = time.Second
	// A probe is late after twice the usual delay, plus delaySlack.
	delaySlack    = time.Millisecond
	maxUsualDelay = 250 * time.Millisecond

	// byteTime converts bytes into a gate's costs. Its least burst is then two answers.
	byteTime = 8 * time.Nanosecond
)

// throttle uses a gate of its own, for the fair and bounded queue.
type throttle struct {
	queue   *workgate.Gate
	wasUsed atomic.Bool
	// firstUse holds one signal at most.
	firstUse chan struct{}
}

func newThrottle() *throttle {
	queue := workgate.New(firstRate * byteTime.Seconds())
	return &throttle{queue: queue, firstUse: make(chan struct{}, 1)}
}

// submit starts a job that sends so many bytes now or later, unless the queue is full.
func (t *throttle) submit(work workgate.Work, bytes int, job workgate.Job) error {
	t.wasUsed.Store(true)
	select {
	case t.firstUse <- struct{}{}:
	default: // A signal is pending already.
	}
	work.Cost = time.Duration(bytes) * byteTime
	_, err := t.queue.Submit(work, job)
	return err
}

// run adapts the rate until ctx ends.
func (t *throttle) run(ctx context.Context, probe func(context.Context)) {
	rate := firstRate
	growth := maxGrowth
	usualDelay := timeOf(ctx, probe, maxUsualDelay)
	var usedAt time.Time
	lateProbes := 0
	for ctx.Err() == nil {
		t.queue.SetCores(rate * byteTime.Seconds())
		if time.Since(usedAt) > drainTime {
			t.awaitUse(ctx)
		}
		machine.Sleep(ctx, probeEvery)
		limit := 2*usualDelay + delaySlack
		delay := timeOf(ctx, probe, limit)
		lateProbes++
		if delay < limit {
			lateProbes = 0
		}
		wasUsed := t.wasUsed.Swap(false)
		if wasUsed {
			usedAt = time.Now()
		}
		isIdle := time.Since(usedAt) > drainTime
		if isIdle || rate == leastRate || delay < usualDelay/16 {
			// Either pages cannot be the cause of this delay, or the estimate is far too high.
			usualDelay = min(usualDelay+(delay-usualDelay)/16, maxUsualDelay)
		}
		switch {
		case isIdle:
			rate = firstRate
			growth = maxGrowth
		case lateProbes >= lateRun:
			rate = max(rate*slowDown, leastRate)
			growth = 0
		case wasUsed && lateProbes == 0:
			growth = min(growth+growthStep, maxGrowth)
			rate = min(rate*(1+growth), mostRate)
		}
	}
}

// awaitUse returns after editionEvery at the latest, so that the usual delay stays known.
func (t *throttle) awaitUse(ctx context.Context) {
	select {
	case <-t.firstUse:
	case <-time.After(editionEvery):
	case <-ctx.Done():
	}
}

func timeOf(ctx context.Context, probe func(context.Context), limit time.Duration) time.Duration {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	probe(ctx)
	return min(time.Since(began), limit)
}
