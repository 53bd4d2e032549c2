package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/kvapi"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	collectInterval   = 10 * time.Second
	// listTicks is how often the nodes are listed while one has yet to register, or is silent and may have moved.
	listTicks = 5 * ticksPerSecond
	// slowSync is the time for a synced write at which a node calls itself slow: a score of 100, in PD's terms.
	slowSync = 100 * time.Millisecond
	// minFreeBytes is the real space below which a node calls itself full, whatever its ranges declare.
	minFreeBytes = 256 << 20
)

// session is a node's dealings with one leader of the coordinator. None of it runs in the node's loop.
type session struct {
	*contact
	node    *node
	stream  pdpb.PD_RegionHeartbeatClient
	beatNow chan struct{}
}

// keepInTouch holds a session with whichever member leads, and collects old versions as it allows.
func (n *node) keepInTouch(ctx context.Context, ranges *ranges) error {
	n.errands.Go(func() { n.collect(ctx, ranges) })
	return n.coordinator.persist(ctx, n.Cluster, func(c *contact) error {
		tasks, ctx := errgroup.WithContext(ctx)
		s := &session{contact: c, node: n, beatNow: make(chan struct{}, 1)}
		tasks.Go(func() error { return every(ctx, heartbeatInterval, s.beatNow, s.beat) })
		tasks.Go(func() error { return every(ctx, sweepInterval, nil, s.sweep) })
		tasks.Go(func() (err error) {
			if s.stream, err = c.pd.RegionHeartbeat(ctx); err != nil {
				return err
			}
			tasks.Go(func() error { return s.takeCommands(ctx) })
			return s.sendReports(ctx)
		})
		return tasks.Wait()
	})
}

// every does something now, then at each interval or signal, until it fails.
func every(ctx context.Context, interval time.Duration, signal <-chan struct{}, do func(context.Context) error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		if err := do(ctx); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-signal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func signal(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

// beat takes its figures from the loop, so a node whose disk hangs falls silent.
func (s *session) beat(ctx context.Context) error {
	n := s.node
	var request pdpb.StoreHeartbeatRequest
	var known leadership.Fence
	var mustList bool
	if err := n.call(ctx, func() { known, request.Stats, mustList = n.fence, n.stats(), n.mustListNodes() }); err != nil {
		return err
	}
	request.Header = s.fencedHeader(known)
	stats := request.Stats
	stats.UsedSize += storedBytes(n.disk.db, nil, nil)
	if space, err := n.Machine.FS.GetDiskUsage(n.Dir); err == nil && space.AvailBytes < minFreeBytes {
		stats.UsedSize = max(stats.UsedSize, stats.Capacity)
	}
	stats.Available = stats.Capacity - min(stats.UsedSize, stats.Capacity)
	answer, err := ask(ctx, s.pd.StoreHeartbeat, &request)
	if fence, fenced := pdext.FenceOf(answer.GetHeader()); fenced && fence.Generation < known.Generation {
		return fmt.Errorf("%s leads a group that has been replaced by generation %d: stop its members", s.addr, known.Generation)
	}
	switch {
	case errors.Is(err, errRefused): // A coordinator that was restored from a backup may not know this node.
		return s.register(ctx, n.describe(n.identity))
	case errors.Is(err, errNotBootstrapped): // Or even that there are ranges. Any one will do, since all will report.
		var first *metapb.Region
		if err := n.call(ctx, func() { first = n.anyRegion() }); err != nil || first == nil {
			return err
		}
		return s.bootstrap(ctx, n.describe(n.identity), first)
	case errors.Is(err, errRemoved):
		return err
	case err != nil:
		// A leader that is merely busy keeps its session: a new one would send it every report again.
		if leader, lost := s.findLeader(ctx); lost != nil || leader.addr != s.addr {
			return err
		}
		return nil
	}
	if mustList {
		s.relistNodes(ctx)
	}
	return s.noteFence(ctx, answer.Header)
}

func (s *session) relistNodes(ctx context.Context) {
	if nodes, err := s.listNodes(ctx); err == nil {
		_ = s.node.post(ctx, func() { s.node.learnNodes(nodes) })
	}
}

func (n *node) anyRegion() *metapb.Region {
	if r, ok := n.byStart.Min(); ok {
		return r.Region
	}
	return nil
}

func (s *session) noteFence(ctx context.Context, header *pdpb.ResponseHeader) error {
	fence, _ := pdext.FenceOf(header)
	return s.node.post(ctx, func() {
		if s.node.fence.Before(fence) {
			signal(s.beatNow)
		}
		s.node.raiseFence(fence)
	})
}

func (n *node) stats() *pdpb.StoreStats {
	now := uint64(n.Machine.Wall().Unix())
	stats := &pdpb.StoreStats{
		StoreId: n.id, Capacity: n.CapacityBytes, UsedSize: n.declared, RegionCount: uint32(len(n.replicas)),
		SendingSnapCount: uint32(n.copiesOut), ReceivingSnapCount: uint32(len(n.copiesIn)),
		SlowScore: uint64(min(max(100*n.syncTime/slowSync, 1), 100)),
		Interval:  &pdpb.TimeInterval{StartTimestamp: now - uint64(loadWindow.Seconds()), EndTimestamp: now},
	}
	total := n.meter.total()
	stats.BytesRead, stats.KeysRead, stats.BytesWritten, stats.KeysWritten = total.readBytes, total.readKeys, total.writeBytes, total.writeKeys
	pdext.SetNode(stats, pdext.Node{
		Latency: n.meter.latency(), CopyBytesPerS: n.CopyBytesPerS, HighestTimestamp: n.highestTimestamp, HighestID: n.highestID,
		Watches: true,
	})
	return stats
}

// mustListNodes is true at once for a node that was never asked about. Hundreds may be waiting for the same
// late one, so further lists come ever more rarely.
func (n *node) mustListNodes() bool {
	due := n.now-n.listedAt > min(n.now/4, listTicks)
	for node := range n.shared {
		if registered, asked := n.registered[node]; !asked || due && (!registered || n.silent[node]) {
			return true
		}
	}
	return false
}

func (n *node) learnNodes(nodes []*metapb.Store) {
	for node := range n.shared {
		n.registered[node] = false
	}
	for _, node := range nodes {
		n.registered[node.Id] = true
		if node.State == metapb.StoreState_Tombstone || node.PhysicallyDestroyed {
			n.mesh.GiveUp(node.Id)
		}
		if node.State == metapb.StoreState_Tombstone {
			n.mesh.SetAddr(node.Id, "")
		} else if node.Id != n.id {
			n.mesh.SetAddr(node.Id, node.Address)
		}
	}
	n.listedAt = n.now
	n.retryReports()
}

// collect removes old versions from the ranges that this node leads, whenever the safe point has moved.
func (n *node) collect(ctx context.Context, ranges *ranges) {
	var collected uint64
	_ = every(ctx, collectInterval, nil, func(ctx context.Context) error {
		c := n.coordinator.leader()
		answer, err := ask(ctx, c.pd.GetGCSafePoint, &pdpb.GetGCSafePointRequest{Header: c.header()})
		if err != nil || answer.SafePoint <= collected {
			return nil
		}
		if err := kvapi.Collect(ctx, ranges, n.disk.db, answer.SafePoint); err != nil {
			slog.Debug("old versions were left for the next time", "node", n.id, "why", err)
		} else {
			collected = answer.SafePoint
		}
		return nil
	})
}
