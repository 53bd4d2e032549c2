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
