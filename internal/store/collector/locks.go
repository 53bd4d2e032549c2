package collector

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/locksearch"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// locksPerRead locks are resolved together.
const locksPerRead = 256

// lockSearch finds and resolves the locks below the safe point that the coordinator wants to clear.
type lockSearch struct {
	Config
	cleared *clearedPoint

	search search
	own    ownLocks
	// nextOwn is nil unless a search of the whole disk is under way, and then gets its result.
	nextOwn chan ownLocks
	// hasMore says that the last pass has left a range only because its time was up.
	hasMore bool
}

type search = locksearch.Search[rangeSearch]

type rangeSearch struct {
	// from is the key at which the search goes on.
	from []byte
	// clear says that the search has reached the end.
	clear bool
	// isLong says that it has had to break off. It then passes over the locks that are not in its
	// way, even if they have expired.
	isLong bool
}

func (c *lockSearch) run(ctx context.Context) {
	for goesOn := true; goesOn; goesOn = c.hasMore || machine.Sleep(ctx, locksearch.Interval) {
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
// after locksearch.Interval it goes on in the background.
func (c *lockSearch) searchOwnLocks(ctx context.Context) (hasNews bool) {
	if c.nextOwn == nil {
		c.nextOwn = make(chan ownLocks, 1)
		go func(own ownLocks, safePoint uint64, result chan<- ownLocks) {
			own.search(ctx, &c.Config, safePoint)
			result <- own
		}(c.own, max(c.search.Wanted, c.cleared.Load()), c.nextOwn)
	} else if len(c.nextOwn) == 0 {
		return false
	}
	select {
	case found := <-c.nextOwn:
		hasNews = found.needsFrom != c.own.needsFrom
		c.own = found
		c.nextOwn = nil
		return hasNews
	case <-time.After(locksearch.Interval):
		return false
	}
}

// pass goes over the ranges that this node leads, if the coordinator wants a search. A range that
// cannot be read, or that keeps an old lock, is left for the next pass.
func (c *lockSearch) pass(ctx context.Context) error {
	c.hasMore = false
	err := c.search.Ask(ctx, c.node())
	if err == nil && c.searchOwnLocks(ctx) {
		err = c.search.Ask(ctx, c.node())
	}
	if err != nil || c.search.Wanted == 0 {
		return err
	}
	replicas, err := c.Replicas(ctx)
	if err != nil {
		return err
	}
	var led []locksearch.Range[rangeSearch]
	for _, r := range replicas {
		if r.Route != nil {
			led = append(led, c.searchable(r))
		}
	}
	return c.search.Pass(ctx, c.node(), led)
}

func (c *lockSearch) node() locksearch.Node {
	return locksearch.Node{
		ID: c.Node, Now: c.Now, Report: c.Report, NeedsFrom: c.own.needsFrom,
		Cleared: func(clearance protocol.Clearance, isFromPD bool) {
			if isFromPD {
				c.cleared.Store(clearance.Cleared)
				return
			}
			c.cleared.stalled.Store(clearance.Stalled)
			c.cleared.set(clearance.Cleared, clearance.KeepFrom)
		},
	}
}

func (c *lockSearch) searchable(r Replica) locksearch.Range[rangeSearch] {
	id := protocol.Searched{Range: r.Route.RegionId, Version: r.Route.RegionEpoch.Version}
	goOn := func(ctx context.Context, s *rangeSearch) (bool, *protocol.OldLock) {
		lock := c.searchRange(ctx, s, r.Route)
		if lock == nil {
			return s.clear, nil
		}
		return s.clear, &protocol.OldLock{Range: id.Range, StartTS: lock.LockVersion, Key: lock.Key}
	}
	return locksearch.Range[rangeSearch]{ID: id, Start: r.Start, Search: goOn}
}

// searchRange goes on with the search of one range, and returns the lock that stops it, if any.
// It breaks off after locksearch.Interval, since a million locks take minutes, for which neither
// the reports nor the other ranges may wait.
func (c *lockSearch) searchRange(
	ctx context.Context, s *rangeSearch, route kvapi.Route,
) (inTheWay *kvrpcpb.LockInfo) {
	until := c.Now() + locksearch.Interval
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
		if c.Read(kvapi.WithRequestTime(ctx, c.search.Below), route, read) != nil {
			return inTheWay
		}
		old := s.advance(locks, c.search.Below)
		if old != nil && (!c.search.Resolves || isSameLock(old, inTheWay)) {
			return old
		}
		// Only a second read shows whether the search gets anywhere.
		if reads > 1 && !s.clear && c.Now() >= until {
			c.hasMore = true
			s.isLong = true
			return old
		}
		inTheWay = old
		if c.search.Resolves && len(locks) > 0 && (old != nil || !s.isLong) {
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
