package placesim

import (
	"errors"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

// The range is on nodes 1 to 3, and node 4 is in the rack r4, which the rules below exclude.
const (
	allButTheSpare = "--require rack=r1,rack=r2,rack=r3"
	innerRule      = "rule --name inner --start 0.4 --end 0.6 " + allButTheSpare
)

func TestACopyToANodeThatANewRuleExcludesIsGivenUp(t *testing.T) {
	for _, rule := range []string{"rule " + allButTheSpare, innerRule} {
		w := play(t, 1, threeAndASpare)
		w.then(t, "set --paused --target 1,1000\nrequest add-learner --range 1 --from 3 --to 4")
		w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
		w.then(t, "%s\nrun 10m", rule)
		if w.nodes[3].replicas > 0 || w.nodes[2].replicas != 1 {
			t.Errorf("after %q, the excluded node has %d replicas, and the allowed one %d",
				rule, w.nodes[3].replicas, w.nodes[2].replicas)
		}
	}
}

func TestARangeUnderTwoRulesIsNotMovedBeforeItsSplit(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	w.then(t, "set --paused\n%s\nrun 10s", innerRule)
	move := planner.Move{Range: 1, Kind: planner.AddLearner, From: 3, To: 4}
	if err := w.coordinator.planner.CheckRequest(move); !errors.Is(err, planner.ErrRefused) {
		t.Errorf("a move of the inner rule's keys to a node that it excludes gives %v", err)
	}
	w.then(t, "set\nrun 1m")
	move.Range = w.rangesOn(w.nodes[2])[0].id
	if err := w.coordinator.planner.CheckRequest(move); err != nil {
		t.Errorf("after the split, a move of other keys gives %v", err)
	}
}

func TestADrainLeavesTheNodesThatANewRuleNeeds(t *testing.T) {
	for _, rule := range []string{"--replicas 4", "--require rack=r2,rack=r3,rack=r4"} {
		w := play(t, 1, threeAndASpare)
		w.then(t, "set --paused\nrule %s\nrun 10s", rule)
		w.expectDrainRefused(t, 4, "would have only")
	}
}

func TestADrainLeavesANodeThatANewRuleNeedsWhileItMayReturn(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	w.then(t, "set --paused\nrule --replicas 4\nrun 10s\nkill --node 4\nrun 20s")
	w.expectDrainRefused(t, 4, "would have only")
	w.then(t, "run 1h")
	if _, err := w.coordinator.planner.CheckDrain(4); err != nil {
		t.Errorf("the drain of an empty node that is long dead gives %v", err)
	}
}

// The range is on nodes 1 and 3 in the zone z1, and on node 2 in z2. Node 4 is in z2, too.
func TestACopyGoesOnOnlyIfItKeepsANewRulesZoneCounts(t *testing.T) {
	for _, c := range []struct {
		zones  string
		from   int
		goesOn bool
	}{{"z1=2,z2=1", 3, false}, {"z1=2,z2=1", 2, true}, {"z1=1,z2=2", 3, true}} {
		w := play(t, 1, `cluster --nodes 3 --racks 3 --zones 2 --ranges 1 --load 0 --uneven 0
			set --paused --target 1,1000
			add --new-racks 1
			run 1m`)
		w.then(t, "request add-learner --range 1 --from %d --to 4", c.from)
		w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
		w.then(t, "rule --zones %s\nrun 10m", c.zones)
		hasArrived := w.nodes[3].replicas == 1
		hasLeft := w.nodes[c.from-1].replicas == 0
		if hasArrived != c.goesOn || hasLeft != c.goesOn {
			t.Errorf("%+v: the copy has arrived: %v, and the old replica has left: %v",
				c, hasArrived, hasLeft)
		}
	}
}
