package placement_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestNothingIsDeletedUntilAnOperatorAgrees(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	keepsSurplus := func() (keeps bool) {
		s.members[1].inspect(func(_ *rangemap.Map, p *planner.Planner) {
			keeps = p.Policy().KeepsSurplus
		})
		return keeps
	}
	labtest.Must(t, s.shorten(0))
	before := uint64(s.after(30).SafePoint)
	lostHold := s.now()
	s.members[0].restore(placement.WithDeletionsHeld(s.Records("")))
	s.failOver(0, 1)
	labtest.Must(t, s.leader.ChangePolicy(s.ctx, func(*planner.Policy) error { return nil }))

	state := s.after(40)
	if uint64(state.SafePoint) != before || state.Overdue < 20*time.Second || !keepsSurplus() {
		t.Errorf("deletions do not wait at %d, or not visibly: %+v", before, state)
	}
	if raised, err := s.leader.RaiseSafePoint(s.ctx, uint64(s.now())); raised != before {
		t.Errorf("a client has raised the safe point to %d (%v)", raised, err)
	}
	clearance, err := s.leader.ReportLocks(s.ctx, protocol.LockReport{
		Node: 1, SafePoint: before, Clear: []protocol.Searched{{Range: 100, Version: 1}},
	})
	if err != nil || clearance.Cleared != 0 {
		t.Errorf("a node is told to collect: %+v, %v", clearance, err)
	}

	_, err = s.leader.SetServiceSafePoint(s.ctx, "backup", uint64(lostHold), 3600)
	labtest.Must(t, err)
	labtest.Must(t, s.leader.ResumeDeletions(s.ctx))
	if point := s.after(20).SafePoint; point != lostHold || keepsSurplus() {
		t.Errorf("deletions have not resumed up to the hold: the safe point is %d", point)
	}
}

func TestAHoldOrALifetimeIsConfirmedOnlyOnceTheRollHasIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	s.membersKeepUp.Store(true)
	s.keepersAreAway.Store(true)
	_, holdErr := s.leader.SetServiceSafePoint(s.ctx, "backup", uint64(s.now()), 3600)
	if err := s.shorten(0); err == nil || holdErr == nil {
		t.Errorf("a restore could lose these unnoticed: the lifetime: %v, the hold: %v",
			err, holdErr)
	}
}

func TestNodesCollectOnlyAtASafePointThatTheRollHas(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	s.membersKeepUp.Store(true)
	s.keepersAreAway.Store(true)
	point, err := s.leader.RaiseSafePoint(s.ctx, uint64(s.now()))
	if err == nil || point == 0 {
		t.Fatalf("without the keepers, a raise to %d ends with: %v", point, err)
	}
	searchedWith := func(ledger roll.Ledger) uint64 {
		encoded, _ := json.Marshal(ledger)
		records := map[string][]byte{roll.LedgerKey: encoded}
		labtest.Must(t, s.members[0].Term().Commit(s.ctx, records))
		told, err := s.leader.ReportLocks(s.ctx, protocol.LockReport{Node: 1})
		labtest.Must(t, err)
		return told.Searching
	}
	if searchedWith(roll.Ledger{Latest: roll.Roll{SafePoint: point}}) != 0 {
		t.Error("a collection begins that a restore would not know of")
	}
	// On slow disks the next roll is always under way, and the safe point is always ahead of it.
	lagging := roll.Ledger{Latest: roll.Roll{SafePoint: point}, FormerSafePoint: point - 1}
	if got := searchedWith(lagging); got != point-1 {
		t.Errorf("the search is for %d, and the settled roll has %d", got, point-1)
	}
}

func TestAHoldIsShownOnlyOnceASettledRollKnowsOfIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	s := newGCScene(newGroup(t))
	digest, err := placement.ProtectionsDigest(s.Records(""))
	labtest.Must(t, err)
	ledger, _ := json.Marshal(roll.Ledger{FormerProtections: digest})
	labtest.Must(t, s.members[0].Term().Commit(s.ctx, map[string][]byte{roll.LedgerKey: ledger}))
	s.membersKeepUp.Store(true)
	s.keepersAreAway.Store(true)
	if err := s.leader.ProtectionsShown(s.ctx, nil); err != nil {
		t.Errorf("what is saved cannot be read while the keepers are away: %v", err)
	}
	_, holdErr := s.leader.SetServiceSafePoint(s.ctx, "backup", uint64(s.now()), 3600)
	s.failOver(0, 1)
	if holdErr == nil || s.leader.ProtectionsShown(s.ctx, nil) == nil {
		t.Errorf("a hold is shown that a restore could lose unnoticed (%v)", holdErr)
	}
	s.keepersAreAway.Store(false)
	labtest.Must(t, s.leader.ProtectionsShown(s.ctx, nil))
}
