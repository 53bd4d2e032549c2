package placesim

import (
	"io"
	"testing"
)

// Node n is in zone (n-1)%3 + 1, and each zone has three racks of two nodes.
const threeZones = `
	cluster --nodes 18 --racks 9 --zones 3 --ranges 900 --load 0 --uneven 0
	run 5m
`

// copiedIn plays more of a scenario, and returns how many bytes were copied during that part.
func (w *World) copiedIn(t *testing.T, text string) (copiedBytes int64) {
	t.Helper()
	before := w.report.CopiedBytes
	w.then(t, "%s", text)
	return w.report.CopiedBytes - before
}

func begin(t *testing.T, text string) *World {
	t.Helper()
	w := NewWorld(Options{Seed: *firstSeed, Out: io.Discard})
	w.copiedIn(t, text)
	return w
}

// inZone sums what a zone's nodes hold.
func (w *World) inZone(zone int) (replicas, leaders int) {
	for _, n := range w.nodes {
		if n.zone == zone {
			replicas += n.replicas
			leaders += n.leaders
		}
	}
	return replicas, leaders
}

func TestASilentZoneIsWaitedFor(t *testing.T) {
	w := begin(t, threeZones)
	copied := w.copiedIn(t, `
		kill --zone 1
		run 3h
		coordinator start
		run 1h
		coordinator start --empty
		run 1h`)
	if progress := w.coordinator.planner.Progress(); copied > 0 || progress.Waiting != 900 {
		t.Errorf("%d bytes were copied needlessly, with %+v", copied, progress)
	}
}

// The zone's racks come back minutes apart, and its member takes the lead in between.
func TestAZoneHasTimeToComeBack(t *testing.T) {
	w := begin(t, threeZones+"kill --zone 1\nrun 2h")
	copied := w.copiedIn(t, `
		revive --rack 1
		run 3m
		coordinator start
		run 1m
		revive --rack 4
		revive --node 7
		run 30s`)
	if copied > 0 {
		t.Errorf("%d bytes were copied needlessly", copied)
	}
	w.copiedIn(t, "run 10m")
	if left := w.nodes[15].replicas; left > 0 {
		t.Errorf("the node that did not return keeps %d replicas", left)
	}
}

func TestFailoversDoNotPassForTheSilenceOfZones(t *testing.T) {
	begin(t, threeZones+`
		kill --node 1
		coordinator start --every 1m
		expect repaired --within 10m`)
}

func TestARackIsRepairedThoughItIsMostOfItsZone(t *testing.T) {
	begin(t, threeZones+"kill --rack 1,4\nexpect repaired --within 30m")
}

func TestBesideASilentZoneOnlyRangesAtRiskAreRepaired(t *testing.T) {
	w := begin(t, threeZones+"kill --zone 1\nrun 1h")
	copied := w.copiedIn(t, "sicken --node 2 --slow\nrun 1m\nrevive --node 2\nrun 5m")
	if copied > 0 {
		t.Errorf("%d bytes were copied needlessly", copied)
	}
	atRisk := w.nodes[1].replicas
	w.copiedIn(t, "sicken --node 2 --slow\nrun 20m")
	if left, _ := w.inZone(1); left != 900-atRisk {
		t.Errorf("%d ranges were at risk, and %d were repaired", atRisk, 900-left)
	}
}

func TestZoneWaitEndsTheWaitAndTheReturnKeepsToTheBudgets(t *testing.T) {
	w := begin(t, threeZones+"set --zone-wait 1h --cluster 100,2000")
	if copied := w.copiedIn(t, "kill --zone 1\nrun 59m"); copied > 0 {
		t.Errorf("%d bytes were copied needlessly", copied)
	}
	w.copiedIn(t, "expect repaired --within 90m\nrevive --zone 1\nrun 2h\nexpect still")
	if back, _ := w.inZone(1); back != 900 {
		t.Errorf("%d replicas of 900 went back", back)
	}
}

func TestBesideASilentZoneNodesAreDrainedAndRelieved(t *testing.T) {
	w := begin(t, threeZones+"kill --zone 1\nrun 1h")
	w.copiedIn(t, "drain --node 2\nsicken --node 3 --fill-gb 890\nrun 1h\nexpect still")
	drained := w.nodes[1]
	full := w.nodes[2]
	if drained.replicas > 0 || full.bytes > 10*gigabyte {
		t.Errorf("the drained node keeps %d replicas, and the full one %d bytes",
			drained.replicas, full.bytes)
	}
	for zone := 1; zone <= 3; zone++ {
		if replicas, _ := w.inZone(zone); replicas != 900 {
			t.Errorf("zone %d has lost its share, with %d replicas", zone, replicas)
		}
	}
}

func TestBesideASilentZoneHotNodesAreCooled(t *testing.T) {
	begin(t, `
		cluster --nodes 18 --racks 9 --zones 3 --ranges 1800 --load 50 --uneven 0
		run 5m
		kill --zone 1
		run 5m
		heat --led-by 2 --count 40 --reads 200
		run 10m
		expect cool --for 10m`)
}
