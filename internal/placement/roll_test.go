package placement_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

// settler stands in for the roll, which is settled at once unless the group's keepers are away.
type settler struct{ *group }

func (s settler) Await(ctx context.Context, _ leadership.Fence) error {
	if s.rollIsSlow.Load() && !machine.Sleep(ctx, time.Second) {
		return ctx.Err()
	}
	if s.keepersAreAway.Load() {
		return errors.New("the term has ended before the keepers returned")
	}
	records := s.Records("")
	s.rolled.Store(&records)
	s.durable.Store(&records)
	return nil
}

func (s settler) AwaitDurable(ctx context.Context, fence leadership.Fence) error {
	if !s.membersKeepUp.Load() {
		return s.Await(ctx, fence)
	}
	s.durable.Store(new(s.Records("")))
	return nil
}

func (s settler) HearsEveryMember() bool { return true }

func (s settler) HorizonID() uint64 {
	if s.keepersAreAway.Load() {
		return 0
	}
	return math.MaxUint64
}

func TestWhatARecoveryMustNotForgetWaitsForTheRoll(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	l, err := g.members[0].service.Leader(g.ctx)
	labtest.Must(t, err)
	for name, act := range map[string]func() error{
		"an ID": func() error {
			_, err := l.AllocIDs(g.ctx, 1)
			return err
		},
		"a rebuild": func() error { return l.GiveUpUnknown(g.ctx, 99) },
		"a setting": func() error {
			return l.ChangePolicy(g.ctx, func(*planner.Policy) error { return nil })
		},
		"a safe point": func() error {
			_, err := l.RaiseSafePoint(g.ctx, 5)
			return err
		},
	} {
		g.keepersAreAway.Store(true)
		if !errors.Is(act(), placement.ErrNotLeader) {
			t.Errorf("%s does not wait for the roll", name)
		}
		g.keepersAreAway.Store(false)
		labtest.Must(t, act())
	}
	g.keepersAreAway.Store(true)
	late, cancel := context.WithTimeout(g.ctx, 0)
	defer cancel()
	if err := l.AwaitDurable(late); !errors.Is(err, placement.ErrKeepersAway) {
		t.Errorf("a wait for the keepers ends with: %v", err)
	}
}

// The log may have lost a hold, or IDs.
func TestAnUnprovenLogMovesNoSafePointAndTakesNoID(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	l := a.leader()
	before, err := l.AllocIDs(g.ctx, 1)
	labtest.Must(t, err)
	g.membersKeepUp.Store(true)
	g.keepersAreAway.Store(true)
	labtest.Must(t, a.Term().Commit(g.ctx, map[string][]byte{leadership.UnprovenKey: []byte("{}")}))
	_, _ = l.RaiseSafePoint(g.ctx, 5) // Both fail, and must have no effect either.
	_, _ = l.AllocIDs(g.ctx, 1)

	g.keepersAreAway.Store(false)
	if point, err := l.SafePoint(g.ctx); point != 0 || err != nil {
		t.Errorf("the safe point has moved to %d (%v)", point, err)
	}
	if next, err := l.AllocIDs(g.ctx, 1); next != before+1 || err != nil {
		t.Errorf("the ID %d follows %d (%v)", next, before, err)
	}
}
