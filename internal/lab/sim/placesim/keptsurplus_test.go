package placesim

import "testing"

// A restore has lost the rule of five replicas. The range must keep five, also through a repair.
func TestARangeKeepsItsCountWhileDeletionsAreHeld(t *testing.T) {
	w := play(t, 1, "cluster --nodes 14 --racks 7 --ranges 1 --uneven 0 --load 0\nrun 10s")
	w.then(t, "rule --name default --replicas 5\nrun 5m")
	w.then(t, "set --keeps-surplus\nrule --name default --replicas 3\nrun 5m")
	r := w.ranges[0]
	if len(r.replicas) != 5 {
		t.Fatalf("the range went to %d replicas", len(r.replicas))
	}
	dead := r.replicas[0].node
	w.then(t, "kill --node %d\nrun 20m", dead.ID)
	if len(r.replicas) != 5 || r.on(dead) != nil {
		t.Errorf("the range was not repaired to five replicas: it has %d", len(r.replicas))
	}
	w.then(t, "set\nrun 20s")
	if len(r.replicas) != 3 {
		t.Errorf("once the operator has agreed, the range has %d replicas", len(r.replicas))
	}
}

// A range that keeps five replicas needs a sixth node for a drain, whatever its rule says.
func TestADrainNeedsRoomForTheReplicasThatHeldDeletionsKeep(t *testing.T) {
	w := play(t, 1, "cluster --nodes 5 --racks 5 --ranges 4 --uneven 0 --load 0\nrun 10s")
	w.then(t, "rule --replicas 5\nrun 5m\nset --keeps-surplus\nrule --replicas 3\nrun 1m")
	w.expectDrainRefused(t, 1, "meridian resume --deletions")
	w.then(t, "add --new-racks 1\nrun 10s\ndrain --node 1\nrun 5m")
	if w.nodes[0].replicas > 0 || w.nodes[5].replicas != 4 {
		t.Errorf("the drained node has %d replicas, and the spare %d",
			w.nodes[0].replicas, w.nodes[5].replicas)
	}
}
