package routesyncer

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/routesync"
)

// leadBehind returns the term of a leader that lacks routes, and one of its two peers.
func leadBehind() (*Term, *peer) {
	s := &Syncer{
		mu:    new(sync.Mutex),
		outer: new(sync.Mutex),
		inner: new(sync.Mutex),
		copy:  routesync.NewCopy(rangemap.New(), 1),
		group: Group{Self: "a", Votes: map[string]bool{"a": true, "b": true, "c": true}},
		peers: map[string]*peer{"b": {}, "c": {}},
	}
	earlier := routesync.Position{Fence: leadership.Fence{Generation: 1, Term: 1}, Stamp: 1}
	logged := routesync.Watermark{Positions: []routesync.Position{earlier}}
	return s.Lead(leadership.Fence{Generation: 1, Term: 2}, logged, routesync.Purge{}), s.peers["b"]
}

func TestDigestsWaitWhileRoutesComeIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		term, b := leadBehind()
		b.hasMore = true
		go term.awaitGathered(t.Context())
		waits := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			return term.AwaitRoutes(ctx) != nil
		}
		if !waits() {
			t.Fatal("every range is made to report, although a member is sending its routes")
		}
		term.syncer.update(func() { b.hasMore = false })
		if waits() {
			t.Fatal("digests wait for routes that nobody sends")
		}
	})
}

func TestALeaderNoticesThatItOutrunsItsFollowers(t *testing.T) {
	term, b := leadBehind()
	for i := range uint64(2 * maxLead) {
		route := rangemap.Range{ID: 1, Term: i + 1, Replicas: []rangemap.Replica{{Node: 1}}}
		term.syncer.copy.Map.Learn(route)
	}
	expect := func(when string, lags bool) {
		t.Helper()
		if term.FollowersLag() != lags {
			t.Errorf("%s, the followers lag: %v", when, !lags)
		}
	}
	expect("with both far behind", true)
	b.pulled.Stamp = maxLead
	expect("with one near enough", false)
	term.proposedAt = time.Now().Add(-time.Second)
	expect("while lookups wait", true)
	b.pulled.Stamp = 2 * maxLead
	expect("with one caught up", false)
}

// In a flood both followers are far behind. To excuse them then would lose routes with the leader.
func TestALaggardIsExcusedOnlyIfNoOtherCanTakeItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		term, b := leadBehind()
		s := term.syncer
		for i := range uint64(manyRanges + 1) {
			s.copy.Map.Learn(rangemap.Range{
				ID: 1, Term: i + 1, Replicas: []rangemap.Replica{{Node: 1}},
			})
		}
		b.pulledAt = time.Now()
		s.peers["c"].pulledAt = time.Now()
		if s.isExcused(b) {
			t.Error("a laggard is excused beside another follower")
		}
		time.Sleep(pullTimeout)
		b.pulledAt = time.Now()
		if !s.isExcused(b) || s.isExcused(s.peers["c"]) {
			t.Error("the laggard that is left alone must be excused, and the silent one not")
		}
		b.pulled.Stamp = 1
		if s.isExcused(b) {
			t.Error("a follower that is near is excused")
		}
	})
}

type countingLock struct {
	sync.Mutex
	taken int
}

func (l *countingLock) Lock() {
	l.Mutex.Lock()
	l.taken++
}

func TestLookupsThatWaitForAWatermarkLeaveTheLockToReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const changes = 10
		term, _ := leadBehind()
		lock := new(countingLock)
		term.syncer.mu = lock
		var lookups sync.WaitGroup
		for range 500 {
			lookups.Go(func() { _ = term.AwaitAllowed(t.Context(), 1) })
		}
		for range changes {
			synctest.Wait()
			term.syncer.update(func() {})
		}
		term.allow(1)
		lookups.Wait()
		if lock.taken != changes {
			t.Errorf("the lock was taken %d times for %d changes", lock.taken, changes)
		}
	})
}
