package store

import (
	"context"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/coord"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// A node collects old versions only at a safe point that the coordinator has cleared, which means
// that no range in the cluster has a lock below it. This file is the node's part in finding that
// out. placement/clearance.go has the argument.

const (
	// clearanceInterval is how often the node asks what to collect and to search for, and reports
	// what it has found.
	clearanceInterval = 2 * time.Second
	// collectInterval is how soon a collection that has failed is tried again.
	collectInterval = 10 * time.Second
)

// collector runs outside the node's loop.
type collector struct {
	process *process
	// cleared is the safe point at which versions may be collected, and moved signals a change.
	cleared atomic.Uint64
	moved   chan struct{}

	// The rest belongs to the goroutine that searches. searching is the safe point below which the
	// coordinator wants locks found, or 0, and fence names that coordinator.
	searching uint64
	fence     leadership.Fence
	// searched is how far each range has been searched for locks below searchedFor. It outlasts a
	// change of the coordinator's leader, which thus costs no reading.
	searched    map[pdext.Searched]*rangeSearch
	searchedFor uint64
	// oldest is the oldest lock that the last pass over the ranges has met.
	oldest pdext.OldLock
}

type rangeSearch struct {
	// from is the locked key at which the search has stopped, and will go on.
	from []byte
	// clear says that the search has reached the end, and reportedTo is the last coordinator that
	// has counted that.
	clear      bool
	reportedTo leadership.Fence
}

// collect removes old versions from the ranges that this node leads, as the safe point allows.
func (p *process) collect(ctx context.Context, ranges *ranges) {
	c := &collector{process: p, moved: make(chan struct{}, 1)}
	p.background.Go(func() {
		_ = every(ctx, clearanceInterval, nil, func(ctx context.Context) error {
			if err := c.search(ctx); err != nil {
				slog.Debug("the search for old locks was put off", "node", p.id, "why", err)
			}
			return nil
		})
	})
	var collected uint64
	_ = every(ctx, collectInterval, c.moved, func(ctx context.Context) error {
		safePoint := c.cleared.Load()
		if safePoint <= collected {
			return nil
		}
		// PD takes any safe point, and one in the future would block every transaction for good.
		if err := p.coordinator.Issued.Check(ctx, safePoint); err != nil {
			slog.Warn("the GC safe point was not applied", "node", p.id, "why", err)
			return nil
		}
		if err := kvapi.Collect(ctx, ranges, p.volume.DB, safePoint); err != nil {
			slog.Debug("old versions were left for the next time", "node", p.id, "why", err)
		} else {
			collected = safePoint
		}
		return nil
	})
}

// search makes one pass over the ranges that this node leads, if the coordinator wants a search. A
// range that cannot be read, or that has an old lock, is left for the next pass.
func (c *collector) search(ctx context.Context) error {
	p := c.process
	if err := c.report(ctx, nil); err != nil || c.searching == 0 {
		return err
	}
	routes, err := p.ledRoutes(ctx)
	if err != nil {
		return err
	}
	maps.DeleteFunc(c.searched, func(id pdext.Searched, _ *rangeSearch) bool {
		return routes[id] == nil
	})
	safePoint := c.searching
	var clear []pdext.Searched
	var oldest pdext.OldLock
	reportAt := p.Machine.Now() + clearanceInterval
	for id, route := range routes {
		lock := c.searchRange(ctx, id, route)
		if lock != nil && (oldest.Range == 0 || lock.LockVersion < oldest.StartTS) {
			oldest = pdext.OldLock{Range: id.Range, StartTS: lock.LockVersion, Key: lock.Key}
		}
		if s := c.searched[id]; s.clear && s.reportedTo != c.fence {
			clear = append(clear, id)
		}
		if len(clear) == pdext.MaxSearched || p.Machine.Now() >= reportAt || ctx.Err() != nil {
			if err := c.report(ctx, clear); err != nil || c.searching != safePoint {
				return err
			}
			clear = nil
			reportAt = p.Machine.Now() + clearanceInterval
		}
	}
	c.oldest = oldest
	if len(clear) == 0 {
		return nil
	}
	return c.report(ctx, clear)
}

// searchRange goes on with the search of one range, and returns the lock that stops it, if any.
func (c *collector) searchRange(
	ctx context.Context, id pdext.Searched, route kvapi.Route,
) *kvrpcpb.LockInfo {
	if c.searched[id] == nil {
		c.searched[id] = new(rangeSearch)
	}
	s := c.searched[id]
	if s.clear {
		return nil
	}
	// This is a client's read, except that it does not count towards the node's load or latency.
	v := c.process.readSnapshot(kvapi.WithRequestTime(ctx, c.searchedFor), route)
	if v.err != nil {
		return nil
	}
	defer v.snapshot.Close()
	if !c.process.bans.Await(ctx, v.check, v.region) {
		return nil
	}
	lock, err := mvcc.FindLock(v.snapshot, v.data, s.from, c.searchedFor)
	if err != nil {
		slog.Warn("a range could not be searched for old locks",
			"node", c.process.id, "range", id.Range, "why", err)
		return nil
	}
	s.from = lock.GetKey()
	s.clear = lock == nil
	return lock
}

// report tells the coordinator of ranges that are clear, and takes its answer.
func (c *collector) report(ctx context.Context, clear []pdext.Searched) error {
	leader := c.process.coordinator.Leader()
	request := &pdpb.GetGCSafePointRequest{Header: leader.Header()}
	pdext.SetLockReport(request, pdext.LockReport{
		Node: c.process.id, SafePoint: c.searchedFor, Clear: clear, Oldest: c.oldest,
	})
	answer, err := coord.Call(ctx, leader.PD.GetGCSafePoint, request)
	if err != nil {
		return err
	}
	c.process.safePoint.Store(max(c.process.safePoint.Load(), answer.SafePoint))
	fence, fenced := pdext.FenceOf(answer.Header)
	if !fenced {
		// PD makes no search. As with TiKV, whoever moves its safe point must resolve the locks.
		c.cleared.Store(answer.SafePoint)
		return nil
	}
	clearance := pdext.ClearanceOf(answer)
	if c.cleared.Swap(clearance.Cleared) < clearance.Cleared {
		signal(c.moved)
	}
	unmatched := map[uint64]bool{}
	for _, id := range clearance.Unmatched {
		unmatched[id] = true
	}
	for _, id := range clear {
		if !unmatched[id.Range] {
			c.searched[id].reportedTo = fence
		}
	}
	// A restored coordinator may issue a safe point for the second time.
	isRestored := fence.Generation != c.fence.Generation
	if isRestored || (clearance.Searching != 0 && clearance.Searching != c.searchedFor) {
		c.searched = map[pdext.Searched]*rangeSearch{}
		c.searchedFor = clearance.Searching
		c.oldest = pdext.OldLock{}
	}
	c.searching = clearance.Searching
	c.fence = fence
	return nil
}

// ledRoutes returns the routes to the ranges that this node believes that it leads.
func (p *process) ledRoutes(ctx context.Context) (map[pdext.Searched]kvapi.Route, error) {
	routes := map[pdext.Searched]kvapi.Route{}
	err := p.call(ctx, func(n *node) {
		for id, r := range n.replicas {
			if r.leads() {
				epoch := r.Region.RegionEpoch
				route := &kvrpcpb.Context{RegionId: id, RegionEpoch: epoch, Peer: r.self}
				routes[pdext.Searched{Range: id, Version: epoch.Version}] = route
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return routes, nil
}
