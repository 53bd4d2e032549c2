package placesim

import (
	"fmt"
	"slices"
	"testing"
)

const spareRacks = "cluster --nodes 10 --racks 5 --ranges 1 --uneven 0 --load 0\nrun 10s\n"

// spareBeside returns an empty node in the rack of n.
func (w *World) spareBeside(n *node) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(spare *node) bool {
		return spare.rack == n.rack && spare.replicas == 0
	})]
}

// inSpareRack returns a node whose whole rack is empty.
func (w *World) inSpareRack() *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
		return !slices.ContainsFunc(w.nodes, func(other *node) bool {
			return other.rack == n.rack && other.replicas > 0
		})
	})]
}

func (w *World) awaitCopy(t *testing.T) {
	t.Helper()
	w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
}

func TestAMoveDropsItsOwnLeaverBesideAnAbsentReplica(t *testing.T) {
	for _, order := range []string{"request add-learner --range 1 --from", "drain --node"} {
		for absence, rule := range map[string]string{
			"":                           "rule --spread rack",
			"maintenance --node %[1]d\n": "",
		} {
			w := play(t, 1, oneRange+"\nset --target 5,1000\n"+rule)
			r := w.ranges[0]
			leaver := r.followers()[0]
			absent := r.followers()[1]
			w.then(t, "%s %d", order, leaver.ID)
			w.awaitCopy(t)
			w.then(t, "run 2s\n"+absence+"kill --node %[1]d\nrun 2m", absent.ID)
			if r.on(leaver) != nil || r.on(absent) == nil {
				t.Errorf("%q beside %q dropped the wrong replica", order, absence+"kill")
			}
		}
	}
}

// The copy outlasts repair_wait.
func TestACopyStandsInForARepairOnlyIfTheSpreadAndTheOperatorAllow(t *testing.T) {
	for order, isRepair := range map[string]bool{
		"drain --node":                         true,
		"rule --spread rack\ndrain --node":     false,
		"request add-learner --range 1 --from": false,
	} {
		w := play(t, 1, oneRange+"\nset --target 2,1000 --repair-wait 20s")
		r := w.ranges[0]
		leaver := r.followers()[0]
		dead := r.followers()[1]
		w.then(t, "%s %d", order, leaver.ID)
		w.awaitCopy(t)
		w.then(t, "run 2s\nkill --node %d", dead.ID)
		w.awaitTick(t, "a removal", func() bool { return r.on(leaver) == nil || r.on(dead) == nil })
		if (r.on(dead) == nil) != isRepair {
			t.Errorf("%q dropped the wrong replica: %v", order, w.Report().Misses)
		}
	}
}

func TestASuccessorWithoutAHandoffDropsTheNamedReplica(t *testing.T) {
	for leaverAt := range 3 {
		w := play(t, 1, spareRacks)
		r := w.ranges[0]
		leaver := r.replicas[leaverAt].node
		w.then(t, "request add-learner --range 1 --from %d --to %d", leaver.ID, w.inSpareRack().ID)
		w.awaitCopy(t)
		w.then(t, "coordinator stop\nrun 45s\ncoordinator start --empty\nrun 1m")
		if r.on(leaver) != nil || len(r.replicas) != 3 {
			t.Errorf("the move from node %d dropped the wrong replica", leaver.ID)
		}
	}
}

func TestAnAdoptedCopyDoesNotReplaceANodeInMaintenance(t *testing.T) {
	w := play(t, 1, spareRacks)
	r := w.ranges[0]
	absent := r.followers()[1]
	w.then(t, "drain --node %d", r.followers()[0].ID)
	w.awaitCopy(t)
	w.then(t, "maintenance --node %[1]d\nkill --node %[1]d", absent.ID)
	w.then(t, "coordinator stop\nrun 45s\ncoordinator start\nrun 1m")
	if r.on(absent) == nil || len(r.replicas) != 3 {
		t.Error("the move dropped the wrong replica")
	}
}

func TestALoweredRuleIsMetBesideMaintenance(t *testing.T) {
	for first := range 4 {
		w := play(t, 1, spareRacks+"rule --replicas 5\nrun 2m")
		r := w.ranges[0]
		w.then(t, "maintenance --node %d,%d\nrun 10s",
			r.replicas[first].node.ID, r.replicas[first+1].node.ID)
		w.then(t, "rule --replicas 3\nexpect placed --within 20s")
	}
}

func TestARaisedRuleKeepsItsSpreadFromAnAbsentReplica(t *testing.T) {
	w := play(t, 1, spareRacks)
	r := w.ranges[0]
	absent := r.followers()[0]
	mate := w.spareBeside(absent)
	for _, n := range w.nodes {
		if n != mate {
			w.then(t, "sicken --node %d --fill-gb 100", n.ID)
		}
	}
	w.then(t, "maintenance --node %[1]d\nkill --node %[1]d\nrun 30s", absent.ID)
	w.then(t, "rule --replicas 5 --spread rack\nrun 2m")
	if r.on(mate) != nil || len(r.replicas) != 5 {
		t.Errorf("the range has %d replicas, or two in one rack", len(r.replicas))
	}
}

// Of two lost replicas, only one has a free node in its rack, and no other rack is free.
func TestAHardSpreadLetsEitherLostReplicaBeRepaired(t *testing.T) {
	for luckyAt := range 2 {
		t.Run(fmt.Sprint(luckyAt), func(t *testing.T) {
			w := play(t, 1, spareRacks+"rule --replicas 5 --spread rack\nrun 2m")
			r := w.ranges[0]
			lucky := r.followers()[luckyAt]
			unlucky := r.followers()[1-luckyAt]
			w.then(t, "kill --rack %d\nrun 20m\nkill --node %d\nrun 20m",
				unlucky.rack.number, lucky.ID)
			if r.on(lucky) != nil || r.on(unlucky) == nil {
				t.Error("the repair dropped the wrong replica")
			}
		})
	}
}
