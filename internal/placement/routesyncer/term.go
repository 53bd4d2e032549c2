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
	maxLead       = 32 << 10
	pageOfChanges = 512
	lateWatermark = 100 * time.Millisecond
)

// Term says which routes may be given out during one term of leadership.
type Term struct {
	syncer *Syncer
	// opened is closed once the leader is up to date, or has given up waiting for that.
	opened chan struct{}
	// gathered is closed once no more routes are expected soon. See AwaitRoutes.
	gathered chan struct{}
	// These spare lookups the lock. Within a term, a map that is up to date stays so, and so does a
	// stamp that is allowed.
	isUpToDate atomic.Bool
	allowed    atomic.Uint64

	// The range map's lock guards the rest.
	core *routesync.Term
	// wanted is the latest change of route for which an answer has waited.
	wanted rangemap.Stamp
	// proposedAt is since when a watermark has been on its way to the log, or zero.
	proposedAt time.Time
}

// Lead begins a term, given the log's last watermark and purge. The caller must Run it.
func (s *Syncer) Lead(fence leadership.Fence, logged routesync.Watermark, p routesync.Purge) *Term {
	t := &Term{syncer: s, opened: make(chan struct{}), gathered: make(chan struct{})}
	s.update(func() { t.core = s.copy.Lead(fence, logged, p) })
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
	due := func() bool { return !t.core.Allows(t.wanted) || t.core.WatermarkIsOutdated() }
	for ctx.Err() == nil {
		// Reports that change no route can bring the leader up to date, but they wake no waiter. So
		// the condition is also checked once a second.
		if !s.awaitFor(ctx, time.Second, due) {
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
		}
		machine.Sleep(ctx, commitPause)
	}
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
		return p.warming || p.pulled.Stamp+allowed >= end.Stamp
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
	return t.UpToDate(), nil
}

// UpToDate says whether the map has every route that an earlier leader gave out.
func (t *Term) UpToDate() bool {
	if t.isUpToDate.Load() {
		return true
	}
	t.syncer.mu.Lock()
	defer t.syncer.mu.Unlock()
	t.isUpToDate.Store(t.core.UpToDate())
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
	return t.syncer.await(ctx, func() bool {
		if stamp > t.wanted {
			t.wanted = stamp
			t.syncer.broadcast()
		}
		if t.core.Allows(stamp) {
			t.allowed.Store(max(t.allowed.Load(), uint64(stamp)))
		}
		return t.IsKnownAllowed(stamp)
	})
}

// Purge has every member forget the routes that overlap [start, end). Calls must not overlap.
func (t *Term) Purge(start, end []byte, commit func(routesync.Purge) error) error {
	s := t.syncer
	var purge routesync.Purge
	s.update(func() { purge = s.copy.NextPurge(start, end) })
	if err := commit(purge); err != nil {
		return err
	}
	s.update(func() { s.copy.Apply(purge) })
	return nil
}
