package reports

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

// Fleet is the made-up storage nodes of one cluster. Its methods must not be called concurrently.
type Fleet struct {
	Layout

	config Config
	// conn and leader call the member at leaderAddr, which led when the fleet started.
	leaderAddr string
	conn       *grpc.ClientConn
	leader     pdpb.PDClient
	clusterID  uint64
	nodes      []*node

	life    context.Context
	stop    context.CancelFunc
	running *errgroup.Group
	// ready gets one value from each node that has prepared its first reports. They are sent once
	// flood is closed.
	ready, flood chan struct{}
	floodAt      time.Time

	// listsUnheard is set once the leader is known to take health by node.
	listsUnheard atomic.Bool

	packed   atomic.Bool
	eras     atomic.Uint64
	changes  atomic.Uint64
	commands atomic.Int64
	// changingEvery is 0 until Spread has been called.
	changingEvery atomic.Uint64
}

// Start registers the nodes, and returns as they all begin to report. They run until Close, or
// until ctx ends.
func Start(ctx context.Context, config Config) (_ *Fleet, err error) {
	f := &Fleet{
		Layout: Layout{Stores: config.Stores, Ranges: config.Ranges},
		config: config,
		ready:  make(chan struct{}, config.Stores),
		flood:  make(chan struct{}),
	}
	f.conn, f.clusterID, err = f.findLeader(ctx)
	if err != nil {
		return nil, err
	}
	f.leader = pdpb.NewPDClient(f.conn)
	ctx, f.stop = context.WithCancel(ctx)
	f.running, f.life = errgroup.WithContext(ctx)
	if err := f.start(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Fleet) start() error {
	for i := range f.Stores {
		n := &node{Fleet: f, index: i, dialer: f.config.Dialer, changed: make(chan struct{}, 1)}
		n.announceReady = sync.OnceFunc(func() { f.ready <- struct{}{} })
		addr := fmt.Sprintf("n%d.%s:20160", i+1, fakeHost)
		if f.config.Machines != nil {
			home, err := f.config.Machines(i)
			if err != nil {
				return err
			}
			n.dialer = home.Dialer
			n.process = startProcess(home, f.clusterID, n.id())
			addr = home.Port.Addr().String()
		}
		f.nodes = append(f.nodes, n)
		f.Addrs = append(f.Addrs, addr)
	}
	if err := f.register(f.life); err != nil {
		return err
	}
	for range f.Stores {
		select {
		case <-f.ready:
		case <-f.life.Done():
			return context.Cause(f.life)
		}
	}
	f.config.Progress(fmt.Sprintf("reporting %d ranges", f.Ranges))
	f.floodAt = time.Now()
	close(f.flood)
	return nil
}

// ReportTimes says how long the first reports took, for each node that has had receipts for all.
func (f *Fleet) ReportTimes() (times []time.Duration) {
	for _, n := range f.nodes {
		if took := n.reportedAfter.Load(); took > 0 {
			times = append(times, time.Duration(took))
		}
	}
	return times
}

func (f *Fleet) era() era { return era(f.eras.Load()) }

// LoseZone silences a third of the nodes until mend is called. The others take over the ranges that
// those led, report the replicas there as down, and keep asking for the list of nodes. It
// needs at least three nodes.
func (f *Fleet) LoseZone() (mend func()) {
	for i := doomedZone; i < f.Stores; i += zones {
		f.nodes[i].halt()
	}
	f.eras.Add(1)
	return func() {
		f.eras.Add(1)
		for i := doomedZone; i < f.Stores; i += zones {
			f.nodes[i].launch()
		}
	}
}

// LastTakenOver returns, for each node that takes over ranges when the zone is lost, the last of
// them by key. Nodes report in no order, so these are a sample. The map's keys are node IDs.
func (f *Fleet) LastTakenOver() map[uint64]int {
	const zoneIsDead era = 1
	last := map[uint64]int{}
	for _, n := range f.nodes {
		for i := range f.led(n.index, zoneIsDead) {
			if f.holder(i, 0) != n.index {
				last[n.id()] = i
			}
		}
	}
	return last
}

// Commands counts the planner's commands, which the nodes drop since they have no data to move.
func (f *Fleet) Commands() int64 { return f.commands.Load() }

// Close stops the nodes.
func (f *Fleet) Close() {
	f.stop()
	_ = f.running.Wait() // A node fails only before Start returns.
	f.conn.Close()
	for _, n := range f.nodes {
		if n.process != nil {
			n.process.close()
		}
	}
}
