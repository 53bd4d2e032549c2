package placement

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// The version of a transaction's primary key is the only record that it committed. If that were
// collected while another of its keys is still locked, the next reader would roll that key back. PD
// trusts whoever moves the safe point to have resolved all older locks. Meridian checks it: storage
// nodes collect only at a safe point that is cleared.
//
// To clear a safe point, the leader names it to the nodes. Each range's leader then looks for a
// lock of a transaction that began below it, with a linearizable read. The safe point is cleared
// once the spans of keys that had no such lock cover all keys.
//
// That is enough, although locks go on being made. A collection removes only versions that were
// committed below the safe point. Such a transaction had locked all its keys before it took its
// commit timestamp, and so before the search began. The search thus finds each of its locks that is
// left. A repeated prewrite cannot bring one back: it meets either the committed version or, once
// that is collected, the range's horizon.
//
// What the search learns of a span stays true, whichever range or node holds those keys later. So
// splits, merges and copies do no harm, and a range that is down, or has no route, only makes the
// search wait. A search is not stored, so a new leader asks the nodes again.

const (
	// searchInterval is the least time between the starts of two searches, each of which costs
	// every range a quorum check.
	searchInterval = 10 * time.Second
	// lockPatience is how long one lock may hold up a search before operators are told. A live
	// transaction normally ends far sooner. After as long without progress, old values are dropped.
	lockPatience = 15 * time.Second
	// searchPatience is how long a search may make no progress before operators are told.
	searchPatience = time.Minute
)

// clearance is the state of the search for locks. Its lock is taken before the map lock.
type clearance struct {
	// resolves is as in protocol.Clearance.
	resolves atomic.Bool

	mu sync.Mutex
	// cleared is the last safe point for which a search has ended. search is nil between searches.
	cleared uint64
	search  *lockSearch
	// nextSearchAt is the earliest time for another search.
	nextSearchAt time.Duration
}

type lockSearch struct {
	safePoint uint64
	clear     spanSet
	// progressAt is when the search began, or last gained some keys.
	progressAt time.Duration
	// locks has the oldest lock that each node reports.
	locks map[rangemap.NodeID]reportedLock
}

type reportedLock struct {
	protocol.OldLock
	firstAt, lastAt time.Duration
}

// ReportLocks takes what a storage node has found, and tells it what to collect and to search for.
func (c *collector) ReportLocks(
	ctx context.Context, report protocol.LockReport,
) (protocol.Clearance, error) {
	points, err := c.safePoints()
	if err != nil {
		return protocol.Clearance{}, c.log.Confirmed(ctx, err)
	}
	if err := c.log.awaitShownSaved(ctx); err != nil {
		return protocol.Clearance{}, err
	}
	if report.Generation != 0 && report.Generation != c.fence.Generation {
		report = protocol.LockReport{Node: report.Node} // The answer has the node start again.
	}
	spans, unmatched, err := c.searchedSpans(trust.CallerFrom(ctx), report)
	if err != nil {
		return protocol.Clearance{}, c.log.Confirmed(ctx, err)
	}
	if points.mayLackHolds {
		// Even the last safe point may be from an entry that the old group never committed.
		return protocol.Clearance{}, c.log.Confirm(ctx)
	}
	answer := c.clearance.note(report, spans, c.rolledSafePoint(points.Collected), c.now())
	answer.Unmatched = unmatched
	answer.Resolves = c.clearance.resolves.Load()
	answer.KeepFrom, err = c.oldestNeededOutcome(report)
	return answer, c.log.Confirmed(ctx, err)
}

// oldestNeededOutcome notes a report, and returns the start of the oldest transaction of which any
// node that may return can have a lock. A node that has not told this leader can have any.
func (c *collector) oldestNeededOutcome(report protocol.LockReport) (uint64, error) {
	oldest := uint64(math.MaxUint64)
	err := c.storage.besideLookups(func(*rangemap.Map) error {
		for id, node := range c.nodes {
			if uint64(id) == report.Node && report.NeedsFrom != 0 {
				node.NeedsOutcomesFrom.Store(report.NeedsFrom)
			}
			// A node that keeps no lists is not one of ours, and would never tell.
			if !node.Record.GoneForGood() && !node.KeepsNoLists && !node.Record.Keeper {
				oldest = min(oldest, max(node.NeedsOutcomesFrom.Load(), 1))
			}
		}
		return nil
	})
	return oldest, err
}

// searchedSpans looks up the bounds of a report's ranges. A node is believed only about ranges of
// which it has a replica.
func (c *collector) searchedSpans(
	caller trust.Caller, report protocol.LockReport,
) (spans []span, unmatched []uint64, err error) {
	id := rangemap.NodeID(report.Node)
	err = c.storage.besideLookups(func(m *rangemap.Map) error {
		node := c.nodes[id]
		if node == nil {
			return registry.NoSuchNode(id)
		}
		if !caller.Is(trust.Store) {
			return fmt.Errorf("%w: %s is not a storage node", ErrRefused, caller)
		}
		if err := node.Record.CheckHolder(caller); err != nil {
			return err
		}
		for _, searched := range report.Clear {
			r, known := m.Range(rangemap.RangeID(searched.Range))
			_, holds := r.On(id)
			if known && holds && uint64(r.Epoch.Version) == searched.Version {
				spans = append(spans, span{bytes.Clone(r.Start), bytes.Clone(r.End)})
			} else {
				unmatched = append(unmatched, searched.Range)
			}
		}
		return nil
	})
	return spans, unmatched, err
}

// note counts a report, whose ranges have these spans. It begins a search if one is due.
func (c *clearance) note(
	report protocol.LockReport, spans []span, safePoint uint64, now time.Duration,
) protocol.Clearance {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.search == nil && safePoint > c.cleared && now >= c.nextSearchAt {
		// The search keeps to this safe point. If it followed a moving one, it might never end.
		c.search = &lockSearch{
			safePoint: safePoint, progressAt: now, locks: map[rangemap.NodeID]reportedLock{},
		}
		c.nextSearchAt = now + searchInterval
	}
	if s := c.search; s != nil && s.safePoint == report.SafePoint {
		s.note(report, spans, now)
		if _, missing := s.clear.firstGap(); !missing {
			c.cleared = s.safePoint
			c.search = nil
		}
	}
	answer := protocol.Clearance{Cleared: c.cleared}
	if c.search != nil {
		answer.Searching = c.search.safePoint
	}
	if c.search != nil && now-c.search.progressAt >= lockPatience && c.resolves.Load() {
		answer.Stalled = safePoint
	}
	return answer
}

func (c *clearance) lastCleared() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cleared
}

func (s *lockSearch) note(report protocol.LockReport, spans []span, now time.Duration) {
	for _, clear := range spans {
		// A range is reported again after each split and election, which must hide no stall.
		if !s.clear.covers(clear) {
			s.clear.add(clear)
			s.progressAt = now
		}
	}
	node := rangemap.NodeID(report.Node)
	if report.Oldest.Range == 0 {
		delete(s.locks, node)
		return
	}
	lock := reportedLock{OldLock: report.Oldest, firstAt: now, lastAt: now}
	if last, ok := s.locks[node]; ok && last.StartTS == lock.StartTS {
		lock.firstAt = last.firstAt
	}
	s.locks[node] = lock
}

// GCHold says why old versions are not being collected.
type GCHold struct {
	SafePoint uint64
	// Lock is the oldest lock that is known to be in the way. If it is zero, the cause is that no
	// node has searched the keys from Unsearched on.
	Lock       protocol.OldLock
	Unsearched []byte
}

// GCHold returns nil unless the search for locks has been held up for a while.
func (c *collector) GCHold() *GCHold { return c.clearance.hold(c.now()) }

func (c *clearance) hold(now time.Duration) *GCHold {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.search == nil {
		return nil
	}
	hold := &GCHold{SafePoint: c.search.safePoint}
	isStalled := now-c.search.progressAt >= searchPatience
	for _, lock := range c.search.locks {
		// The locks of many transactions may each be in the way for only a moment.
		lasts := (isStalled || lock.lastAt-lock.firstAt >= lockPatience) &&
			now-lock.lastAt < searchPatience
		if lasts && (hold.Lock.Range == 0 || lock.StartTS < hold.Lock.StartTS) {
			hold.Lock = lock.OldLock
		}
	}
	if hold.Lock.Range == 0 && !isStalled {
		return nil
	}
	hold.Unsearched, _ = c.search.clear.firstGap()
	return hold
}

// span is the keys from start up to but excluding end. An empty end is the end of all keys.
type span struct{ start, end []byte }

// reaches says whether the span's end is at or after key.
func (s span) reaches(key []byte) bool { return len(s.end) == 0 || bytes.Compare(key, s.end) <= 0 }

// spanSet is a union of spans. It joins those that overlap or touch.
type spanSet struct{ byStart btree.Map[string, span] }

func (set *spanSet) add(s span) {
	var joined []span
	set.byStart.Descend(string(s.start), func(_ string, before span) bool {
		if before.reaches(s.start) {
			joined = append(joined, before)
		}
		return false
	})
	set.byStart.Ascend(string(s.start), func(_ string, after span) bool {
		touches := s.reaches(after.start)
		if touches {
			joined = append(joined, after)
		}
		return touches
	})
	for _, other := range joined {
		set.byStart.Delete(string(other.start))
		if bytes.Compare(other.start, s.start) < 0 {
			s.start = other.start
		}
		if len(s.end) > 0 && other.reaches(s.end) {
			s.end = other.end
		}
	}
	set.byStart.Set(string(s.start), s)
}

func (set *spanSet) covers(s span) (covers bool) {
	set.byStart.Descend(string(s.start), func(_ string, before span) bool {
		covers = len(before.end) == 0 || (len(s.end) > 0 && before.reaches(s.end))
		return false
	})
	return covers
}

// firstGap returns the lowest key that is not in the set, or false if all keys are.
func (set *spanSet) firstGap() (key []byte, found bool) {
	first, ok := set.byStart.Get("")
	return first.end, !ok || len(first.end) > 0
}
