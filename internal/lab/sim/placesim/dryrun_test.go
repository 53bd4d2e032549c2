package placesim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func (w *World) expectDrainRefused(t *testing.T, id rangemap.NodeID, says string) {
	t.Helper()
	_, err := w.coordinator.planner.CheckDrain(id)
	if !errors.Is(err, planner.ErrRefused) || !strings.Contains(err.Error(), says) {
		t.Errorf("the drain of node %d gives %v, and no refusal that says %q", id, err, says)
	}
}

func TestADrainWithinAZoneDoesNotDependOnAnother(t *testing.T) {
	for _, rule := range []string{"--zones z1=1,z2=1,z3=1", "--spread zone"} {
		for _, fault := range []string{"kill --zone 3", "sicken --zone 3 --fill-gb 860"} {
			w := play(t, 1, sixInThreeZones)
			w.then(t, "rule %s\nrun 1m\n%s\nrun 1m\ndrain --node 1\nrun 5m", rule, fault)
			if kept, _ := w.inZone(1); kept != 30 || w.nodes[0].replicas > 0 {
				t.Fatalf("with %s after %q, the drain left %d replicas, and its zone has %d",
					rule, fault, w.nodes[0].replicas, kept)
			}
			w.expectDrainRefused(t, 4, "would have only")
		}
	}
}

func TestRoomInAnotherZoneDoesNotHelpADrain(t *testing.T) {
	for _, rule := range []string{"--zones z1=1,z2=1,z3=1", "--spread zone"} {
		w := play(t, 1, sixInThreeZones)
		w.then(t, "rule %s\nsicken --node 4 --fill-gb 860\nrun 1m", rule)
		w.expectDrainRefused(t, 1, "room")
	}
}

func TestRoomOnARangesOwnNodesDoesNotHelpADrain(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	w.then(t, "sicken --node 4 --fill-gb 860\nrun 1m")
	w.expectDrainRefused(t, 1, "room")
}

// Nodes 1 to 3 hold 1.5 GB each. Nodes 4 to 6 have room for 0.85 GB each, and node 7 for all.
const withSmallSpares = `cluster --nodes 3 --racks 3 --ranges 16 --load 0 --uneven 0
	set --paused
	add --nodes 3 --new-racks 3 --disk-gb 1
	add --new-racks 1
	run 1m`

func TestADrainChargesSharedRoomOnce(t *testing.T) {
	const racks = "--require rack=r1 --require rack=r2 --require rack=r3 --require rack=r4"
	w := play(t, 1, withSmallSpares)
	w.then(t, "rule %[1]s\nrule --name ledger --start 8 %[1]s", racks)
	w.expectDrainRefused(t, 1, "lack room for 0.65 GB")
}

// Node 1 has four ranges of 500 MB. Three spares of 1 GB have room for 2.55 GB together, but
// for only one range each.
func TestADrainIsAcceptedOnlyIfWholeRangesFit(t *testing.T) {
	w := play(t, 1, "cluster --nodes 3 --racks 3 --ranges 4 --range-mb 500 --load 0 --uneven 0")
	w.then(t, "set --paused\nadd --nodes 3 --new-racks 3 --disk-gb 1\nrun 1m")
	w.expectDrainRefused(t, 1, "only just fit")
	w.then(t, "add --new-racks 1 --disk-gb 1\nrun 1m\ndrain --node 1\nset\nrun 10m")
	if n := w.nodes[0]; n.State == rangemap.Serving || n.replicas > 0 {
		t.Errorf("with a fourth spare, node 1 is %v with %d replicas", n.State, n.replicas)
	}
}

func TestRulesMustFitTogether(t *testing.T) {
	const racks = "--require rack=r4 --require rack=r5 --require rack=r6"
	w := play(t, 1, withSmallSpares)
	w.then(t, "rule --name a --end 8 %[1]s\nrule --name b --start 8 %[1]s", racks)
	if rules := w.policy.Rules; len(rules) != 2 {
		t.Errorf("there is room for one of the two new rules, and the rules are %v", rules)
	}
}

func TestAnEmptyNodeIsNotDrainedWhileItIsTheOnlyTarget(t *testing.T) {
	for _, event := range []string{"kill", "drain"} {
		w := play(t, 1, threeAndASpare)
		w.then(t, "set --paused\n%s --node 3\nrun 1m", event)
		w.expectDrainRefused(t, 4, "would have only 2")
	}
}

func TestANodeThatCannotHelpABlockedRepairIsDrained(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	w.then(t, "sicken --node 4 --fill-gb 990\nkill --node 3\nrun 10m")
	if _, err := w.coordinator.planner.CheckDrain(4); err != nil {
		t.Error(err)
	}
}

func TestTheDryRunRefusesARemovedNode(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	w.nodes[3].State = rangemap.Removed
	w.putRecord(w.nodes[3])
	w.expectDrainRefused(t, 4, "was removed")
}

// Zone 3 has only node 3. Its replica is repaired into zone 1, which has nodes 1 and 4.
const displacedToZone1 = `cluster --nodes 5 --racks 5 --zones 3 --ranges 1 --load 0 --uneven 0
	set --repair-wait 20s --rack-wait 20s --zone-wait 20s
	run 10s
	rule --zones z1=1,z2=1,z3=1
	run 2m
	kill --node 5
	run 3m
	kill --node 3
	run 3m
	revive --node 5
	run 3m`

func TestADisplacedReplicaIsNotDrainedIntoAFullZone(t *testing.T) {
	w := play(t, 1, displacedToZone1)
	if kept, _ := w.inZone(1); kept != 2 {
		t.Fatalf("zone 1 has %d replicas", kept)
	}
	w.expectDrainRefused(t, 4, "would have only 2")
	w.then(t, "set --paused\nrevive --node 3\nrun 1m\ndrain --node 4\nset\nrun 5m")
	if n := w.nodes[3]; n.State == rangemap.Serving || n.replicas > 0 {
		t.Errorf("with zone 3 back, node 4 is %v with %d replicas", n.State, n.replicas)
	}
}

func TestADisplacedReplicaNeedsASpareOfItsOwn(t *testing.T) {
	w := play(t, 1, displacedToZone1)
	w.then(t, "set --paused\nadd --nodes 1\nrun 1m")
	if spare := w.nodes[5]; spare.zone != w.nodes[0].zone {
		t.Fatalf("the spare is in the zone %s", spare.zoneName())
	}
	if _, err := w.coordinator.planner.CheckDrain(4); err != nil {
		t.Error(err)
	}
	if _, err := w.coordinator.planner.CheckDrain(1, 4); !errors.Is(err, planner.ErrRefused) {
		t.Errorf("the drain of two replicas to one spare gives %v", err)
	}
}

func TestAMoveUnderWayDoesNotHelpADrain(t *testing.T) {
	for _, rule := range []string{"--zones z1=1,z2=1,z3=1", "--spread zone"} {
		w := play(t, 1, "cluster --nodes 5 --racks 5 --zones 3 --ranges 1 --load 0 --uneven 0")
		w.then(t, "run 10s\nrule %s\nrun 2m\nset --target 2,1000", rule)
		from := w.nodes[0]
		if from.replicas == 0 {
			from = w.nodes[3]
		}
		w.then(t, "request add-learner --range 1 --from %d", from.ID)
		w.awaitTick(t, "the end of the move", func() bool {
			w.expectDrainRefused(t, 3, "would have only")
			return t.Failed() || from.replicas == 0
		})
	}
}

// The range is on its way from node 1, which has no room to take it back. So node 2 cannot be
// drained, although a new leader finds the range on three other nodes.
func TestADrainJustAfterAFailoverCountsOneEndOfAMove(t *testing.T) {
	const cluster = "cluster --nodes 3 --racks 3 --ranges 1 --load 0 --uneven 0 --delay 2s"
	for _, layout := range []string{cluster, plain(cluster)} {
		for seed := range uint64(10) {
			w := play(t, seed, layout)
			w.then(t, `set --paused --target 1,1000
				add --new-racks 1
				sicken --node 1 --fill-gb 860
				run 30s
				request add-learner --range 1 --from 1 --to 4
				run 15s
				coordinator stop
				run 1s
				coordinator start`)
			isAccepted := func() bool {
				_, err := w.coordinator.planner.CheckDrain(2)
				return err == nil
			}
			if w.runUntil(20*time.Second, isAccepted) {
				t.Errorf("seed %d of %q: the drain is accepted at %v", seed, layout, w.now)
			}
		}
	}
}
