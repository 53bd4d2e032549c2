package health

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// Counting 4 million ranges takes seconds, and longer in an outage, when an answer is needed most.
// So a count runs in the background, is shared by all who ask, and goes on when they give up. A
// caller that cannot have a new count at once gets the last one, less what may have changed since.

const (
	// censusReuseFactor limits the cost of counting ranges. A count is reused for this many times
	// as long as it took. So however many people watch a large cluster, counting takes a twentieth
	// of one core, while a small cluster is in effect counted afresh each time.
	censusReuseFactor = 20
	// unsureReuseFactor is for a count that left ranges unknown, as during a start. That changes
	// within seconds with no change in any node's state.
	unsureReuseFactor = 3
	// Fewer than manyRanges are counted in some tens of milliseconds, and callers wait for that.
	// With more they wait only until the count has run for countPatience.
	manyRanges    = 100_000
	countPatience = 500 * time.Millisecond
	// maxOverdue is for how long a count may stand in for its successor after it has expired.
	maxOverdue = 30 * time.Second
)

// situation is what the leader knew, at some time, of all but the single ranges.
type situation struct {
	fence                  leadership.Fence
	at                     time.Duration
	nodes                  availability.Nodes
	ranges                 int
	hasGaps, hasUnreported bool
}

// rangeCount sums up all ranges, as assessed in one situation.
type rangeCount struct {
	situation
	availability.Safety
	zones availability.ZoneTally
	// uncounted is how many of the unknown ranges are so only because this count is out of date.
	uncounted int
	// until is when it expires, and restUntil the earliest time for the next count of many ranges.
	until, restUntil time.Duration
}

// holdsIn is false under a new leader, and once any node's state or links have changed. Otherwise
// a silent node could be shown beside "every range has all its replicas".
func (c *rangeCount) holdsIn(now situation) bool {
	return c.fence == now.fence && now.at < c.until &&
		maps.EqualFunc(c.nodes, now.nodes, availability.Node.SameAs)
}

// carriedOverTo calls as many ranges unknown as may have been harmed since the count.
func (c *rangeCount) carriedOverTo(now situation) rangeCount {
	var carried rangeCount
	missed := now.ranges
	if c.fence == now.fence && now.at < c.until+maxOverdue {
		carried = *c
		missed = 0
		if c.hasGaps {
			missed = max(now.ranges-c.Served-c.Unavailable-c.Unknown, 0)
		}
	}
	doubtful := min(now.nodes.ReplicasOnWorse(c.nodes), carried.Served)
	carried.Served -= doubtful
	carried.uncounted = missed + doubtful
	carried.Unknown += carried.uncounted
	carried.zones.AddUnassessed(carried.uncounted)
	if carried.uncounted > 0 {
		carried.SpareVoters = 0
	}
	if carried.nodes == nil {
		carried.situation = now
	}
	return carried
}

// rangeCounter runs one count at a time, and keeps the last.
type rangeCounter struct {
	mu      sync.Mutex
	last    rangeCount
	running *runningCount
}

type runningCount struct {
	began time.Time
	// done is closed once result and err are set.
	done   chan struct{}
	result rangeCount
	err    error
}

// get returns a count for the present situation. It calls count, on another goroutine, if a new
// one is needed.
func (rc *rangeCounter) get(
	ctx context.Context, now situation, count func() (rangeCount, error),
) (rangeCount, error) {
	for {
		rc.mu.Lock()
		last := rc.last
		holds := last.holdsIn(now)
		mustRest := now.ranges >= manyRanges && now.at < last.restUntil
		isOwn := !holds && !mustRest && rc.running == nil
		if isOwn {
			rc.start(count)
		}
		running := rc.running
		rc.mu.Unlock()
		if holds {
			return last, nil
		}
		if running == nil {
			return last.carriedOverTo(now), nil
		}
		var tooLong <-chan time.Time
		if now.ranges >= manyRanges {
			tooLong = time.After(countPatience - time.Since(running.began))
		}
		select {
		case <-running.done:
			if isOwn {
				return running.result, running.err
			}
		case <-tooLong:
			return last.carriedOverTo(now), nil
		case <-ctx.Done():
			return rangeCount{}, ctx.Err()
		}
	}
}

// start needs rc.mu to be held.
func (rc *rangeCounter) start(count func() (rangeCount, error)) {
	running := &runningCount{began: time.Now(), done: make(chan struct{})}
	rc.running = running
	go func() {
		defer close(running.done)
		running.result, running.err = count()
		rc.mu.Lock()
		defer rc.mu.Unlock()
		rc.running = nil
		if running.err == nil {
			rc.last = running.result
		}
	}()
}
