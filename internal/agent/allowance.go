package agent

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/client"
)

const (
	// timestampsPerS is each caller's limit. The cluster rations a certificate's timestamps, and
	// makes all its requests wait once they are used up. This is a sixteenth of what it shares out.
	timestampsPerS  = 4_000_000
	timestampsBurst = 2 * client.MaxCount

	// Work is counted in units of about 0.2 µs of processor time, which is what an Ask costs among
	// others. So a caller can use about a fifth of a core, and a millisecond of it at a stretch.
	workPerS  = 1_000_000
	workBurst = 4096
	// frameWork is the cost of any other frame, and of each key in it. Each bytesPerWork of a frame
	// cost one more.
	frameWork    = 20
	bytesPerWork = 64

	// maxConnections bounds the agent's memory. maxPerProcess keeps a process that leaks
	// connections from shutting the others out.
	maxConnections = 4096
	maxPerProcess  = 256
)

var (
	errFull = fmt.Errorf("the agent has %d connections already: share one client in each process",
		maxConnections)
	errProcessFull = fmt.Errorf("this process has %d connections to the agent already: "+
		"share one client among its threads", maxPerProcess)
)

// allowance is what one caller may use, as two token buckets.
type allowance struct {
	timestamps, work *rate.Limiter
	// connections is guarded by the lock of callers.
	connections int
}

func newAllowance() *allowance {
	return &allowance{
		timestamps: rate.NewLimiter(timestampsPerS, timestampsBurst),
		work:       rate.NewLimiter(workPerS, workBurst),
	}
}

// spend waits until the caller may have so much work done, and so many timestamps.
func (a *allowance) spend(ctx context.Context, work, timestamps int) error {
	if err := a.work.WaitN(ctx, min(work, workBurst)); err != nil || timestamps == 0 {
		return err
	}
	return a.timestamps.WaitN(ctx, timestamps)
}

// callers has the allowance of each process that has lately been connected.
type callers struct {
	mu          sync.Mutex
	byProcess   map[int32]*allowance
	connections int
}

// join admits a connection. The process ID 0 stands for one in another PID namespace, such as
// another container. Those cannot be told apart, so each of their connections counts as a caller.
func (c *callers) join(process int32) (_ *allowance, leave func(), _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// An allowance outlasts its connections until it has refilled, so reconnecting gains nothing.
	maps.DeleteFunc(c.byProcess, func(_ int32, a *allowance) bool {
		return a.connections == 0 && a.timestamps.Tokens() >= timestampsBurst
	})
	a := c.byProcess[process]
	if a == nil {
		a = newAllowance()
	}
	switch {
	case c.connections >= maxConnections:
		return nil, nil, errFull
	case a.connections >= maxPerProcess:
		return nil, nil, errProcessFull
	}
	if c.byProcess == nil {
		c.byProcess = map[int32]*allowance{}
	}
	if process != 0 {
		c.byProcess[process] = a
	}
	c.connections++
	a.connections++
	return a, func() { c.leave(a) }, nil
}

func (c *callers) leave(a *allowance) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.connections--
	a.connections--
}
