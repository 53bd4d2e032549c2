// Package collector is a storage node's part in garbage collection. It searches the ranges that the
// node leads for old locks, and resolves them. It removes old versions only at a safe point that
// the coordinator has cleared, which means that no range in the cluster has a lock below it. The
// comment of package internal/gc has the argument.
//
// Both jobs take one range at a time, and rest in between. They read without waking the range, and
// skip the blocks that have no lock or no recent version. So a range at rest costs two quorum
// checks for each safe point.
package collector

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// Each job rests for restFactor times as long as it has worked, and so takes at most a quarter
	// of a core. On a busy node the work takes longer, and the rests with it.
	restFactor = 3
	// minRest spreads out the quorum checks of ranges that have nothing to do.
	minRest = 2 * time.Millisecond
	// maxRest keeps a timeout or a pause from being taken for work.
	maxRest = time.Second
	// A job also rests for queueFactor times as long as a read has waited in queues. The fastest
	// read is forgotten over about fastestMemory reads.
	queueFactor   = 8
	fastestMemory = 256
)

// Replica is one of the node's replicas.
type Replica struct {
	// Route is nil unless the node believes that it leads the range.
	Route kvapi.Route
	// Start and End are the range's bounds.
	Start, End []byte
}

// Config is what the collector needs of its node. All of it runs outside the node's loop.
type Config struct {
	Node   uint64
	Now    func() time.Duration
	Ranges kvapi.Ranges
	Issued *kvapi.Issued
	// Replicas lists the node's replicas.
	Replicas func(context.Context) ([]Replica, error)
	// Read is kvapi.Ranges.Read, but does not count towards the node's load or latency.
	Read func(context.Context, kvapi.Route, func(pebble.Reader, mvcc.Range) error) error
	// Disk has the data of all those replicas. CheckCurrent fails if one of them may be behind.
	Disk         pebble.Reader
	CheckCurrent func(context.Context) error
	// Report calls the coordinator. Ranges.SafePoint must then be at least that of the answer.
	Report func(context.Context, protocol.LockReport) (*pdpb.GetGCSafePointResponse, error)
}

// Run does both jobs until ctx ends.
func Run(ctx context.Context, config Config) {
	cleared := &clearedPoint{moved: make(chan struct{}, 1)}
	var jobs sync.WaitGroup
	jobs.Go(func() { (&lockSearch{Config: config.yielding(), cleared: cleared}).run(ctx) })
	jobs.Go(func() { (&removal{Config: config.yielding(), cleared: cleared}).run(ctx) })
	jobs.Wait()
}

// yielding makes one job rest after a read whose quorum check was slow. For a range at rest that
// check is nearly all the cost, and it is paid by the loops of many nodes. As in LEDBAT, only the
// delay above the fastest recent check counts, since that is queueing and the rest is distance.
func (c Config) yielding() Config {
	read := c.Read
	fastest := maxRest
	c.Read = func(
		ctx context.Context, route kvapi.Route, use func(pebble.Reader, mvcc.Range) error,
	) error {
		askedAt := c.Now()
		var queued time.Duration
		err := read(ctx, route, func(data pebble.Reader, r mvcc.Range) error {
			took := c.Now() - askedAt
			fastest = min(took, fastest+fastest/fastestMemory+1)
			queued = took - fastest
			return use(data, r)
		})
		machine.Sleep(ctx, min(queued*queueFactor, maxRest))
		return err
	}
	return c
}

// clearedPoint is the safe point at which versions may be removed. It is all that the jobs share.
type clearedPoint struct {
	atomic.Uint64
	// keepFrom is an mvcc.KeepFrom. It is set first.
	keepFrom atomic.Uint64
	// stalled is as in protocol.Clearance.
	stalled atomic.Uint64
	moved   chan struct{}
}

func (c *clearedPoint) set(safePoint, keepFrom uint64) {
	keptFrom := c.keepFrom.Swap(keepFrom)
	former := c.Swap(safePoint)
	if (former < safePoint || keptFrom != keepFrom) && len(c.moved) == 0 {
		c.moved <- struct{}{}
	}
}

// pace makes one job rest in proportion to its work.
type pace struct {
	now          func() time.Duration
	workingSince time.Duration
}

func (c *Config) beginWork() *pace { return &pace{c.Now, c.Now()} }

func (p *pace) rest(ctx context.Context) {
	worked := min(p.now()-p.workingSince, maxRest/restFactor)
	machine.Sleep(ctx, max(worked*restFactor, minRest))
	p.workingSince = p.now()
}
