package placesim

import (
	"slices"
	"testing"
)

// Both nodes may be stopped together, since one has only a learner when the operator asks.
func TestAMoveDoesNotPutAMajorityOnNodesInMaintenance(t *testing.T) {
	w := play(t, 1, oneRange)
	r := w.ranges[0]
	leaver := r.followers()[0]
	target := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
		return n.rack == leaver.rack && n.replicas == 0
	})]
	w.then(t, "request add-learner --range 1 --from %d --to %d", leaver.ID, target.ID)
	w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
	w.then(t, "maintenance --node %d,%d\nrun 2m", target.ID, r.followers()[1].ID)
	stays := func(replica replica) bool { return !replica.node.Maintenance }
	if !hasMajority(r.replicas, stays) {
		t.Error("the range has no majority without the nodes in maintenance")
	}
}

// A move within a rack promotes and removes in one change. An even number of voters would keep its
// majority through the promotion alone.
func TestASwapDoesNotPutHalfOfTheVotersOnNodesInMaintenance(t *testing.T) {
	w := play(t, 1, oneRange+"\nrule --replicas 2\nrun 1m")
	r := w.ranges[0]
	leaver := r.followers()[0]
	target := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
		return n.rack == leaver.rack && n.replicas == 0
	})]
	w.then(t, "request add-learner --range 1 --from %d --to %d", leaver.ID, target.ID)
	w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
	w.then(t, "maintenance --node %d\nrun 2m", target.ID)
	stays := func(replica replica) bool { return !replica.node.Maintenance }
	if !hasMajority(r.replicas, stays) {
		t.Error("the range has no majority without the node in maintenance")
	}
}

const besideASlowNode = `cluster --nodes 12 --racks 4 --ranges 120 --load 0
	run 20m
	sicken --node 2 --slow
	run 1m`

func TestASlowSurvivorEndsNoMaintenance(t *testing.T) {
	w := play(t, 1, besideASlowNode)
	lost := w.watchLosses(w.nodes[0])
	w.then(t, "maintenance --node 1\nkill --node 1\nrun 10m")
	if lost() > 0 {
		t.Errorf("the node in maintenance lost %d replicas", lost())
	}
}

// Such a range is one failing disk away from losing its majority.
func TestASlowSurvivorShortensTheWaitToATenth(t *testing.T) {
	w := play(t, 1, besideASlowNode)
	lost := w.watchLosses(w.nodes[0])
	wait := w.coordinator.planner.Policy().Settings.RepairWait
	w.then(t, "kill --node 1\nrun %v", wait/12)
	if lost() > 0 {
		t.Errorf("the node lost %d replicas within a twelfth of repair_wait", lost())
	}
	w.then(t, "run %v", wait/12)
	if lost() == 0 {
		t.Error("no range at risk was repaired within a sixth of repair_wait")
	}
}
