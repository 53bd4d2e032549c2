package routesyncer

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

const (
	// catchUpTimeout is how long a leader that is not up to date waits for the remaining members,
	// once it has all that a majority has. After that it starts to give out the routes that are
	// fresh.
	catchUpTimeout = 2 * time.Second
	// commitPause follows each watermark, so that the log takes at most 100 of them a second.
	commitPause = 10 * time.Millisecond
	// The followers lag if they have over maxLead changes to pull, which takes them half a second,
	// or if a watermark has waited for lateWatermark while they have over a page to pull.
	maxLead       = 64 << 10
	pageOfChanges = 512
	lateWatermark = 100 * time.Millisecond
)

// Term says which routes may be given out during one term of leadership.
type Term struct {
	syncer *Syncer
	// opened is closed once the leader is up to date, or has given up waiting for that.
	opened chan struct{}
	// previewed is closed once lookups may be answered from the file. See preview.go.
	previewed chan struct{}
	// gathered is closed once no more routes are expected soon. See AwaitRoutes.
	gathered chan struct{}
	// These spare lookups the lock. Within a term, a map that is up to date stays so, and so does a
	// stamp that is allowed.
	isUpToDate atomic.Bool
	allowed    atomic.Uint64

	// isChecking says that a lookup waits for the lock, to see whether isUpToDate can be set.
	isChecking atomic.Bool

	// Hundreds of lookups can wait for one watermark. If each took the map's lock whenever a route
	// changed, reports would get one turn in hundreds. So they wait under a lock of their own,
	// which guards the next two fields.
	waitMu sync.Mutex
	// wanted is the latest change of route for which an answer has waited.
	wanted rangemap.Stamp
	// allowedMore is closed, and replaced, when allowed rises.
	allowedMore chan struct{}
	// wantedMore wakes Run. It holds one signal at most.
	wantedMore chan struct{}

	// The range map's lock guards the rest.
	core *routesync.Term
	// proposedAt is since when a watermark has been on its way to the log, or zero.
	proposedAt time.Time
	// isPreviewing says that previewed is closed.
	isPreviewing bool
}

// Lead begins a term, given the log's last watermark and purge. The caller must Run it.
func (s *Syncer) Lead(fence leadership.Fence, logged routesync.Watermark, p routesync.Purge) *Term {
	t := &Term{
		syncer: s, opened: make(chan struct{}), gathered: make(chan struct{}),
		allowedMore: make(chan struct{}), wantedMore: make(chan struct{}, 1),
		previewed: make(chan struct{}),
	}
	s.withMap(func(*rangemap.Map) {
		t.core = s.copy.Lead(fence, logged, p)
		for _, each := range s.peers {
			each.pulledAt = time.Time{} // One of them may be the leader that has just died.
		}
	})
	return t
}

// Run commits a watermark whenever an answer is waiting for one. One commit serves all the answers
// that are waiting (group commit). It ends the term when ctx ends.
func (t *Term) Run(ctx context.Context, commit func(routesync.Watermark) error) {
	s := t.syncer
	defer s.update(t.core.End)
	var gathering sync.WaitGroup
	defer gathering.Wait()
	gathering.Go(func() { t.catchUp(ctx) })
	gathering.Go(func() { t.awaitGathered(ctx) })
	for ctx.Err() == nil {
		if !t.needsWatermark() {
			select {
			case <-t.wantedMore:
			case <-time.After(retryEvery): // The watermark may have become outdated.
			case <-ctx.Done():
			}
			continue
		}
		var next routesync.Watermark
		s.update(func() {
			next = t.core.Propose()
			t.proposedAt = time.Now()
		})
		err := s.awaitSavedByMajority(ctx, next.Positions[0])
		if err == nil {
			err = commit(next)
		}
		if err == nil {
			s.update(func() {
				t.core.Committed(next)
				t.proposedAt = time.Time{}
			})
			t.allow(next.Positions[0].Stamp)
		}
		machine.Sleep(ctx, commitPause)
	}
}

func (t *Term) needsWatermark() bool {
	t.waitMu.Lock()
	wanted := t.wanted
	t.waitMu.Unlock()
	t.syncer.mu.Lock()
	defer t.syncer.mu.Unlock()
	return !t.core.Allows(wanted) || t.core.WatermarkIsOutdated()
}

// allow takes this leader's own position in a watermark that the log now holds.
func (t *Term) allow(stamp rangemap.Stamp) {
	t.waitMu.Lock()
	defer t.waitMu.Unlock()
	t.allowed.Store(uint64(stamp))
	close(t.allowedMore)
	t.allowedMore = make(chan struct{})
}

// catchUp pulls from the other members at full speed, until the leader is up to date or waiting is
// of no more use. It then lets lookups begin.
func (t *Term) catchUp(ctx context.Context) {
	s := t.syncer
	s.update(func() { s.catchingUp = true })
	defer s.update(func() { s.catchingUp = false })
	settled := func() bool { return t.core.UpToDate() || t.core.Lost() }
	caughtUp := func(p *peer) bool { return p.caughtUp }
	err := s.await(ctx, func() bool { return settled() || s.majority(true, caughtUp) })
	if err == nil && !s.awaitFor(ctx, catchUpTimeout, settled) && ctx.Err() == nil {
		slog.Warn("no member in reach has all the routes that earlier leaders gave out, " +
			"so lookups of a range will fail until that range has reported to this leader")
	}
	if ctx.Err() == nil {
		t.UpToDate() // The lookups that have waited read what this stores.
		close(t.opened)
	}
}

// FollowersLag says that the leader changes its map faster than a majority pulls the changes. The
// caller holds the map's lock.
func (t *Term) FollowersLag() bool {
	var allowed rangemap.Stamp = maxLead
	if !t.proposedAt.IsZero() && time.Since(t.proposedAt) > lateWatermark {
		allowed = pageOfChanges
	}
	end := t.syncer.copy.End()
	return !t.syncer.majority(true, func(p *peer) bool {
		return t.syncer.isExcused(p) || p.pulled.Stamp+allowed >= end.Stamp
	})
}

// Open waits until routes may be read. If the leader is not up to date, only fresh ones may be
// given out.
func (t *Term) Open(ctx context.Context) (upToDate bool, err error) {
	select {
	case <-t.opened:
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
	if !t.isUpToDate.Load() && t.isChecking.CompareAndSwap(false, true) {
		defer t.isChecking.Store(false)
		return t.UpToDate(), nil
	}
	return t.isUpToDate.Load(), nil
}

// UpToDate says whether the map has every route that an earlier leader gave out.
func (t *Term) UpToDate() bool {
	if t.isUpToDate.Load() {
		return true
	}
	t.syncer.mu.Lock()
	defer t.syncer.mu.Unlock()
	if !t.isUpToDate.Load() {
		t.isUpToDate.Store(t.core.UpToDate())
	}
	return t.isUpToDate.Load()
}

// IsKnownAllowed says that AwaitAllowed would neither wait nor take the lock.
func (t *Term) IsKnownAllowed(stamp rangemap.Stamp) bool {
	return uint64(stamp) <= t.allowed.Load()
}

// AwaitAllowed returns once the routes that last changed at or before stamp may be given out.
func (t *Term) AwaitAllowed(ctx context.Context, stamp rangemap.Stamp) error {
	if t.IsKnownAllowed(stamp) {
		return nil
	}
	for {
		t.waitMu.Lock()
		t.wanted = max(t.wanted, stamp)
		allowedMore := t.allowedMore
		t.waitMu.Unlock()
		if t.IsKnownAllowed(stamp) {
			return nil
		}
		select {
		case t.wantedMore <- struct{}{}:
		default: // A signal is pending already.
		}
		select {
		case <-allowedMore:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Purge has every member forget the routes that overlap [start, end). Calls must not overlap.
func (t *Term) Purge(start, end []byte, commit func(routesync.Purge) error) error {
	s := t.syncer
	var purge routesync.Purge
	// A member that lags may have these routes' keys in older pieces, and must forget them all.
	s.withMap(func(m *rangemap.Map) { start, end = m.Widen(start, end) })
	s.update(func() { purge = s.copy.NextPurge(start, end) })
	if err := commit(purge); err != nil {
		return err
	}
	s.withMap(func(*rangemap.Map) { s.copy.Apply(purge) })
	return nil
}
