package rebuild

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/seats"
)

// seatedScene gives node 2 notaries, of which 1 and 66 are live, 3 is lost, and 4 and 5 have been
// removed. Every other node has only the log.
type seatedScene struct {
	*scene
	notaries seats.Seats
	// lastNotaries, if set, is what node 2 has agreed to by the time that it is given up.
	lastNotaries seats.Seats
}

func (s seatedScene) Nodes(ctx context.Context) ([]placement.Node, error) {
	nodes, err := s.scene.Nodes(ctx)
	for _, id := range []rangemap.NodeID{4, 5} {
		record := rangemap.NodeRecord{ID: id, State: rangemap.Removed}
		nodes = append(nodes, placement.Node{NodeRecord: record})
	}
	return nodes, err
}

func (s seatedScene) DurableSeats(id rangemap.NodeID) seats.Seats {
	switch {
	case id == 4:
		return seats.Seats{2, 3, 5}
	case id != 2:
		return seats.Seats{seats.Log}
	case len(s.givenUp) > 0 && s.lastNotaries != nil:
		return s.lastNotaries
	}
	return s.notaries
}

func TestARebuildNeedsTheOperatorsWordIfTooFewNotariesAreLeft(t *testing.T) {
	for _, c := range []struct {
		notaries    seats.Seats
		switchedOff []rangemap.NodeID
		flag        string
	}{
		{notaries: seats.Seats{seats.Log, 1, 3}},
		{notaries: seats.Seats{1, 3, 4}, flag: "2"},
		{notaries: seats.Seats{1, 3, 4}, switchedOff: []rangemap.NodeID{2}},
		{notaries: seats.Seats{1, 3, 4}, switchedOff: []rangemap.NodeID{3}},
		{notaries: seats.Seats{1, 3, 4}, switchedOff: []rangemap.NodeID{5}, flag: "2,5"},
		{notaries: seats.Seats{seats.Log, 1, 3, 4, 66}, flag: "2"},
		{notaries: seats.Seats{seats.Log, 1, 3, 4, 66}, switchedOff: []rangemap.NodeID{4}},
	} {
		s := seatedScene{scene: new(scene), notaries: c.notaries}
		request := Request{SwitchedOff: c.switchedOff, DryRun: true}
		plan, err := Attempt(t.Context(), s, s, request)
		if err != nil || slices.Equal(plan.MustBeOff, []rangemap.NodeID{2}) != (c.flag != "") {
			t.Errorf("%+v: the plan asks for %v (%v)", c, plan.MustBeOff, err)
		}
		request.DryRun = false
		outcome, err := Attempt(t.Context(), s, s, request)
		isRefused := errors.Is(err, placement.ErrRefused) && len(s.givenUp) == 0 &&
			strings.HasSuffix(err.Error(), "--switched-off "+c.flag)
		if outcome.Rebuilt != (c.flag == "") || isRefused != (c.flag != "") {
			t.Errorf("%+v: rebuilt: %v, with the error %v", c, outcome.Rebuilt, err)
		}
	}
}

func TestTheNotariesAreJudgedAgainOnceANodeIsGivenUp(t *testing.T) {
	s := seatedScene{new(scene), seats.Seats{1, 3, 66}, seats.Seats{1, 3, 4}}
	if outcome, err := Attempt(t.Context(), s, s, Request{}); outcome.Rebuilt || err == nil {
		t.Error("the rebuild went by notaries that the node had left")
	}
}

// The route is from before a recovery, so the range may have left node 1.
func TestANodeWithoutNotariesMustBeOffOnlyIfARangeMayHaveNoSurvivor(t *testing.T) {
	for _, isTotal := range []bool{false, true} {
		s := seatedScene{scene: &scene{recovered: isTotal}}
		outcome, err := Attempt(t.Context(), s, s, Request{AcceptTotalLoss: true})
		if outcome.Rebuilt == isTotal || strings.Contains(fmt.Sprint(err), "-off 2") != isTotal {
			t.Errorf("a total loss: %v, rebuilt: %v, with the error %v",
				isTotal, outcome.Rebuilt, err)
		}
	}
}

func TestOnlyALostNodeCanBeNamedAsSwitchedOff(t *testing.T) {
	for _, id := range []rangemap.NodeID{1, 99} {
		s := new(scene)
		_, err := Attempt(t.Context(), s, s, Request{SwitchedOff: []rangemap.NodeID{id}})
		if !errors.Is(err, placement.ErrRefused) || len(s.givenUp) > 0 {
			t.Errorf("naming node %d gives the error %v", id, err)
		}
	}
}

// keptScene has a roll that a restore could find on node 2 alone.
type keptScene struct{ *scene }

func (keptScene) MustBeOffForRoll(lost, switchedOff []rangemap.NodeID) []rangemap.NodeID {
	if slices.Contains(lost, 2) && !slices.Contains(switchedOff, 2) {
		return []rangemap.NodeID{2}
	}
	return nil
}

func TestARebuildNeedsTheOperatorsWordIfARestoreCouldMissIt(t *testing.T) {
	for _, off := range [][]rangemap.NodeID{nil, {2}} {
		s := keptScene{new(scene)}
		outcome, err := Attempt(t.Context(), s, s, Request{SwitchedOff: off})
		if outcome.Rebuilt != (off != nil) || (len(s.givenUp) > 0) != (off != nil) {
			t.Errorf("with %v switched off, rebuilt: %v, with the error %v",
				off, outcome.Rebuilt, err)
		}
	}
}

// restoredScene has a log that does not know the notaries of node 2.
type restoredScene struct{ seatedScene }

func (restoredScene) MayHaveUnknownSeats(id rangemap.NodeID) bool { return id == 2 }

func TestARebuildNeedsTheOperatorsWordIfARestoreForgotTheNotaries(t *testing.T) {
	for _, off := range [][]rangemap.NodeID{nil, {2}} {
		s := restoredScene{seatedScene{scene: new(scene)}}
		outcome, err := Attempt(t.Context(), s, s, Request{SwitchedOff: off})
		if outcome.Rebuilt != (off != nil) || (len(s.givenUp) > 0) != (off != nil) {
			t.Errorf("with %v switched off, rebuilt: %v, with the error %v",
				off, outcome.Rebuilt, err)
		}
	}
}
