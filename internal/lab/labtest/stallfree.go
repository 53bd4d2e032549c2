package labtest

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
)

// StallFreeClock leaves out the times when this process does not run. While it gets a core whenever
// it needs one, this is the real clock.
type StallFreeClock struct {
	mu      sync.Mutex
	readAt  time.Time
	elapsed time.Duration
}

const longestClockStep = 50 * time.Millisecond

// StartStallFreeClock returns a clock that shows start, and runs until ctx ends.
func StartStallFreeClock(ctx context.Context, start time.Duration) *StallFreeClock {
	c := &StallFreeClock{readAt: time.Now(), elapsed: start}
	go func() {
		for machine.Sleep(ctx, longestClockStep/5) {
			c.Now()
		}
	}()
	return c
}

// Now reads the clock.
func (c *StallFreeClock) Now() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	readAt := time.Now()
	c.elapsed += min(readAt.Sub(c.readAt), longestClockStep)
	c.readAt = readAt
	return c.elapsed
}

// Sleep returns once the process has run for a while, however long it stalls meanwhile.
func (c *StallFreeClock) Sleep(length time.Duration) {
	until := c.Now() + length
	for c.Now() < until {
		time.Sleep(longestClockStep / 5)
	}
}
