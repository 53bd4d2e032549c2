package placement_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// gcScene is a group whose oracle keeps time, in steps of a second.
type gcScene struct {
	*group
	leader *placement.Leader
	oracle time.Duration
}

func newGCScene(g *group) *gcScene {
	s := newGCSceneOfStockNodes(g)
	s.runOwnNodes(1, 2, 3, 4, 5, 6)
	return s
}

// runOwnNodes gives nodes an incarnation, as meridian-store has.
func (s *gcScene) runOwnNodes(ids ...uint64) {
	for _, id := range ids {
		if _, refusal := s.members[0].claim(store(id), asking(id)); refusal != nil {
			s.t.Fatal(refusal)
		}
	}
}

func newGCSceneOfStockNodes(g *group) *gcScene {
	s := &gcScene{group: g, leader: g.members[0].leader()}
	s.leap(time.Hour)
	return s
}

func (s *gcScene) now() timestamp.Timestamp { return timestamp.At(s.oracle.Milliseconds()) + 1 }

func (s *gcScene) leap(by time.Duration) {
	s.oracle += by
	s.oracleTime.Store(&[2]time.Duration{s.oracle, 0})
}

// after lets some seconds pass.
func (s *gcScene) after(seconds int) placement.GCState {
	for range seconds {
		s.clock.Sleep(time.Second)
		s.leap(time.Second)
	}
	state, err := s.leader.GC(s.ctx)
	labtest.Must(s.t, err)
	return state
}

func (s *gcScene) shorten(maxHold time.Duration) error {
	return s.leader.ChangeGCPolicy(s.ctx, func(p *gc.Policy) {
		*p = gc.Policy{Lifetime: gc.MinLifetime, MaxHold: maxHold}
	})
}

func (s *gcScene) failOver(from, to int) {
	s.members[from].resign()
	s.members[to].lead()
	s.leader = s.members[to].leader()
}

func TestTheSafePointFollowsTheLifetimeAndTheHolds(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	if policy := s.after(0).Policy; policy != gc.DefaultPolicy {
		t.Errorf("a new cluster has the policy %+v", policy)
	}
	labtest.Must(t, s.shorten(30*time.Second))
	s.after(12)
	backup := s.now()
	_, err := s.leader.SetServiceSafePoint(s.ctx, "backup", uint64(backup), 3600)
	labtest.Must(t, err)
	s.leap(1000 * time.Hour)
	if point := s.after(5).SafePoint; point != 0 {
		t.Errorf("a leap of the timestamps has moved the safe point to %d", point)
	}
	running := s.now()
	s.oldestHold.Store(uint64(running))
	if point := s.after(20).SafePoint; point != backup {
		t.Errorf("the safe point is %d, and not at the backup's hold", point)
	}
	_, err = s.leader.SetServiceSafePoint(s.ctx, "backup", 0, 0)
	labtest.Must(t, err)
	if state := s.after(10); state.SafePoint != running || state.Overdue < 15*time.Second {
		t.Errorf("the safe point is not at the gateway's hold: %+v", state)
	}
	if point := s.after(20).SafePoint; point <= running {
		t.Errorf("a gateway holds the safe point beyond the limit, at %d", point)
	}
}

func TestCollectionBeginsOneLifetimeAfterItIsSwitchedOnAgain(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	labtest.Must(t, s.shorten(0))
	s.after(30)
	labtest.Must(t, s.leader.ChangeGCPolicy(s.ctx, func(p *gc.Policy) { p.Lifetime = 0 }))
	kept := s.after(30).SafePoint
	labtest.Must(t, s.shorten(0))
	if point := s.after(8).SafePoint; point != kept {
		t.Errorf("within the lifetime, the safe point has moved from %d to %d", kept, point)
	}
	if point := s.after(8).SafePoint; point == kept {
		t.Error("after the lifetime, the safe point has not moved")
	}
}

func TestANewLeaderWaitsForHoldsAndRepeatsNoSearch(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	labtest.Must(t, s.shorten(time.Hour))
	running := s.now()
	s.oldestHold.Store(uint64(running))
	s.after(30)
	clearance, err := s.leader.ReportLocks(s.ctx, protocol.LockReport{
		Node: 1, SafePoint: uint64(running), Clear: []protocol.Searched{{Range: 100, Version: 1}},
	})
	if err != nil || clearance.Cleared != uint64(running) || !clearance.Resolves {
		t.Fatalf("the search has ended with %+v: %v", clearance, err)
	}
	s.after(3)

	s.failOver(0, 1)
	s.oldestHold.Store(0) // The gateway has yet to reach this leader.
	s.after(7)
	s.oldestHold.Store(uint64(running))
	state := s.after(10)
	if state.SafePoint != running {
		t.Errorf("the new leader has passed a hold: %+v", state)
	}
	if state.Cleared != running {
		t.Errorf("the new leader has forgotten the search: %+v", state)
	}
	s.recoveries.Add(1)
	s.failOver(1, 2)
	if cleared := s.after(0).Cleared; cleared != 0 {
		t.Errorf("a recovered cluster believes an earlier search, for %d", cleared)
	}
	clearance, err = s.leader.ReportLocks(s.ctx, protocol.LockReport{
		Node: 1, SafePoint: uint64(running), Clear: []protocol.Searched{{Range: 100, Version: 1}},
		Generation: 1,
	})
	if err != nil || clearance.Cleared != 0 {
		t.Errorf("a finding of an earlier generation counts: %+v, %v", clearance, err)
	}
}

func TestAnUpgradedClusterKeepsOldVersionsUntilItHasALifetime(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newEmptyGroup(t)
	g.unfinalized.Store(true)
	g.bootstrap()
	s := newGCScene(g)
	if err := s.shorten(0); !errors.Is(err, placement.ErrRefused) {
		t.Errorf("a lifetime was not refused before finalizing: %v", err)
	}
	g.unfinalized.Store(false)
	if state := s.after(30); state.IsOn() || state.SafePoint != 0 {
		t.Errorf("an upgraded cluster collects unasked: %+v", state)
	}
	labtest.Must(t, s.shorten(0))
	if s.after(20).SafePoint == 0 {
		t.Error("the safe point does not follow the lifetime")
	}
}

func TestTheSafePointStaysBesideANodeThatSearchesForNoLocks(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCSceneOfStockNodes(newGroup(t))
	s.runOwnNodes(1, 2, 3, 4, 5)
	labtest.Must(t, s.shorten(0))
	if point := s.after(30).SafePoint; point != 0 {
		t.Fatalf("a stock node may collect at %d, although no lock has been resolved", point)
	}
	s.runOwnNodes(6)
	if s.after(20).SafePoint == 0 {
		t.Error("the safe point does not follow the lifetime")
	}
}

func TestAStockNodeThatJoinsIsToldNoSafePointWithLocksBelowIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	labtest.Must(t, s.shorten(0))
	ask := func() *pdpb.GetGCSafePointResponse {
		request := &pdpb.GetGCSafePointRequest{Header: header()}
		answer, err := s.members[1].pd.GetGCSafePoint(s.ctx, request)
		labtest.Must(t, err)
		return answer
	}
	join := func(id uint64) (safePoint uint64) {
		request := &pdpb.PutStoreRequest{Header: header(), Store: store(id)}
		s.accepted(s.members[1].pd.PutStore(s.ctx, request))
		if answer := ask(); answer.SafePoint != 0 || answer.Header.Error == nil {
			t.Fatalf("a stock node may collect before the search for locks: %v", answer)
		}
		return uint64(s.after(1).SafePoint)
	}
	s.after(30)
	s.failOver(0, 1)
	moved := join(7)
	_, err := s.leader.ReportLocks(s.ctx, protocol.LockReport{
		Node: 1, SafePoint: moved, Clear: []protocol.Searched{{Range: 100, Version: 1}},
	})
	if answer := ask(); err != nil || answer.SafePoint != moved {
		t.Errorf("a cleared safe point is withheld: %v, %v", answer, err)
	}

	s.runOwnNodes(7)
	s.after(30)
	raised, err := s.leader.RaiseSafePoint(s.ctx, join(8)+1)
	if answer := ask(); err != nil || answer.SafePoint != raised {
		t.Errorf("a safe point that a client has set is withheld: %v, %v", answer, err)
	}
}

// No leader lasts for long enough to move the safe point. Their time must count all the same.
func TestShortTermsCountTowardsTheLifetime(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	labtest.Must(t, s.shorten(time.Hour))
	for term := range 10 {
		s.after(7)
		s.failOver(term%2, (term+1)%2)
	}
	if state := s.after(0); state.SafePoint != 0 || state.Overdue < 30*time.Second {
		t.Errorf("after 70 s of short terms, nothing is said to be long overdue: %+v", state)
	}
}
