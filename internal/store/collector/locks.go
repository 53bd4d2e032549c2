package collector

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// reportInterval is how often the node asks what to collect and to search for, and reports what
	// it has found.
	reportInterval = 2 * time.Second
	// locksPerRead locks are resolved together.
	locksPerRead = 256
)

// lockSearch finds and resolves the locks below the safe point that the coordinator wants to clear.
type lockSearch struct {
	Config
	cleared *clearedPoint

	// searching is that safe point, or 0, and fence names that coordinator.
	searching uint64
	fence     leadership.Fence
	// resolves is as in protocol.Clearance.
	resolves bool
	// searched is how far each range has been searched for locks below searchedFor. It outlasts a
	// change of the coordinator's leader, which thus costs no reading.
	searched    map[protocol.Searched]*rangeSearch
	searchedFor uint64
	// oldest is the oldest lock that the last pass over the ranges has left.
	oldest protocol.OldLock
	own    ownLocks
	// nextOwn is nil unless a search of the whole disk is under way, and then gets its result.
	nextOwn chan ownLocks
	// hasMore says that the last pass has left a range only because its time was up.
	hasMore bool
}

type rangeSearch struct {
	// from is the key at which the search goes on.
	from []byte
	// clear says that the search has reached the end, and reportedTo is the last coordinator that
	// has counted that.
	clear      bool
	reportedTo leadership.Fence
	// isLong says that it has had to break off. It then passes over the locks that are not in its
	// way, even if they have expired.
	isLong bool
}

func (c *lockSearch) run(ctx context.Context) {
	for goesOn := true; goesOn; goesOn = c.hasMore || machine.Sleep(ctx, reportInterval) {
		if err := c.pass(ctx); err != nil {
			slog.Debug("the search for old locks was put off", "node", c.Node, "why", err)
		}
	}
	if c.nextOwn != nil {
		<-c.nextOwn // The disk is about to be closed.
	}
}

// searchOwnLocks says whether there is news of the node's own locks. That search normally ends at
// once, and so before the safe point is cleared. But a million locks have taken over 25 s, so
// after reportInterval it goes on in the background.
func (c *lockSearch) searchOwnLocks(ctx context.Context) (hasNews bool) {
	if c.nextOwn == nil {
		c.nextOwn = make(chan ownLocks, 1)
		go func(own ownLocks, safePoint uint64, result chan<- ownLocks) {
			own.search(ctx, &c.Config, safePoint)
			result <- own
		}(c.own, max(c.searching, c.cleared.Load()), c.nextOwn)
	} else if len(c.nextOwn) == 0 {
		return false
	}
	select {
	case found := <-c.nextOwn:
		hasNews = found.needsFrom != c.own.needsFrom
		c.own = found
		c.nextOwn = nil
		return hasNews
	case <-time.After(reportInterval):
		return false
	}
}

// pass goes over the ranges that this node leads, if the coordinator wants a search. A range that
// cannot be read, or that keeps an old lock, is left for the next pass.
func (c *lockSearch) pass(ctx context.Context) error {
	c.hasMore = false
	err := c.report(ctx, nil)
	if err == nil && c.searchOwnLocks(ctx) {
		err = c.report(ctx, nil)
	}
	if err != nil || c.searching == 0 {
		return err
	}
	led, err := c.ledRanges(ctx)
	if err != nil {
		return err
	}
	safePoint := c.searching
	generation := c.fence.Generation
	var clear []protocol.Searched
	var oldest protocol.OldLock
	reportAt := c.Now() + reportInterval
	for _, r := range led {
		id := idOf(r.Route)
		s := c.searched[id]
		lock := c.searchRange(ctx, s, r.Route)
		if lock != nil && (oldest.Range == 0 || lock.LockVersion < oldest.StartTS) {
			oldest = protocol.OldLock{Range: id.Range, StartTS: lock.LockVersion, Key: lock.Key}
		}
		if c.oldest.Range == 0 || c.oldest.Range == id.Range {
			c.oldest = oldest // The pass may take long, and its reports should be up to date.
		}
		if s.clear && s.reportedTo != c.fence {
			clear = append(clear, id)
		}
		if len(clear) == protocol.MaxSearched || c.Now() >= reportAt || ctx.Err() != nil {
			if err := c.report(ctx, clear); err != nil {
				return err
			}
			if c.searching != safePoint || c.fence.Generation != generation {
				return nil // The search that this pass was for is over.
			}
			clear = nil
			reportAt = c.Now() + reportInterval
		}
	}
	c.oldest = oldest
	if len(clear) == 0 {
		return nil
	}
	return c.report(ctx, clear)
}

// ledRanges also forgets the searches of ranges that are no longer led here. The list is in the
// order of keys, so that the spans which all nodes report soon join. With 4 million ranges, the
// coordinator then keeps 136,000 spans at most, and not a million.
func (c *lockSearch) ledRanges(ctx context.Context) ([]Replica, error) {
	led, err := c.Replicas(ctx)
	if err != nil {
		return nil, err
	}
	led = slices.DeleteFunc(led, func(r Replica) bool { return r.Route == nil })
	slices.SortFunc(led, func(a, b Replica) int { return bytes.Compare(a.Start, b.Start) })
	kept := make(map[protocol.Searched]*rangeSearch, len(led))
	for _, r := range led {
		kept[idOf(r.Route)] = cmp.Or(c.searched[idOf(r.Route)], new(rangeSearch))
	}
	c.searched = kept
	return led, nil
}

func idOf(route kvapi.Route) protocol.Searched {
	return protocol.Searched{Range: route.RegionId, Version: route.RegionEpoch.Version}
}

// searchRange goes on with the search of one range, and returns the lock that stops it, if any.
// It breaks off after reportInterval, since a million locks take minutes, for which neither the
// reports nor the other ranges may wait.
func (c *lockSearch) searchRange(
	ctx context.Context, s *rangeSearch, route kvapi.Route,
) (inTheWay *kvrpcpb.LockInfo) {
	until := c.Now() + reportInterval
	for reads := 1; !s.clear && ctx.Err() == nil; reads++ {
		var locks []*kvrpcpb.LockInfo
		var work *pace
		read := func(data pebble.Reader, r mvcc.Range) (err error) {
			work = c.beginWork()
			locks, err = mvcc.FindLocks(data, r, s.from, math.MaxUint64, locksPerRead)
			if err != nil {
				slog.Warn("a range could not be searched for old locks",
					"node", c.Node, "range", route.RegionId, "why", err)
			}
			return err
		}
		if c.Read(kvapi.WithRequestTime(ctx, c.searchedFor), route, read) != nil {
			return inTheWay
		}
		old := s.advance(locks, c.searchedFor)
		if old != nil && (!c.resolves || isSameLock(old, inTheWay)) {
			return old
		}
		// Only a second read shows whether the search gets anywhere.
		if reads > 1 && !s.clear && c.Now() >= until {
			c.hasMore = true
			s.isLong = true
			return old
		}
		inTheWay = old
		if c.resolves && len(locks) > 0 && (old != nil || !s.isLong) {
			if err := kvapi.Settle(ctx, c.Ranges, c.Issued, route, locks); err != nil {
				slog.Debug("old locks were left for the next time", "node", c.Node, "why", err)
			}
		}
		work.rest(ctx)
	}
	return inTheWay
}

// advance takes the locks that one read has found, and returns the first that is below the safe
// point. The search never moves past such a lock: only a later read can show that it has gone.
func (s *rangeSearch) advance(locks []*kvrpcpb.LockInfo, safePoint uint64) *kvrpcpb.LockInfo {
	for _, lock := range locks {
		if lock.LockVersion < safePoint {
			s.from = lock.Key
			return lock
		}
	}
	s.clear = len(locks) < locksPerRead
	if !s.clear {
		s.from = append(slices.Clone(locks[len(locks)-1].Key), 0)
	}
	return nil
}

func isSameLock(a, b *kvrpcpb.LockInfo) bool {
	return b != nil && a.LockVersion == b.LockVersion && slices.Equal(a.Key, b.Key)
}

// report tells the coordinator of ranges that are clear, and takes its answer.
func (c *lockSearch) report(ctx context.Context, clear []protocol.Searched) error {
	answer, err := c.Report(ctx, protocol.LockReport{
		Node: c.Node, SafePoint: c.searchedFor, Clear: clear, Oldest: c.oldest,
		NeedsFrom: c.own.needsFrom, Generation: c.fence.Generation,
	})
	if err != nil {
		return err
	}
	fence, fenced := protocol.FenceOf(answer.Header)
	if !fenced {
		// PD makes no search. As with TiKV, whoever moves its safe point must resolve the locks.
		c.cleared.Store(answer.SafePoint)
		return nil
	}
	clearance := protocol.ClearanceOf(answer)
	c.cleared.stalled.Store(clearance.Stalled)
	c.cleared.set(clearance.Cleared, clearance.KeepFrom)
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
		c.searched = map[protocol.Searched]*rangeSearch{}
		c.searchedFor = clearance.Searching
		c.oldest = protocol.OldLock{}
	}
	c.searching = clearance.Searching
	c.resolves = clearance.Resolves
	c.fence = fence
	return nil
}
