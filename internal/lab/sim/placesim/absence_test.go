package placesim

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Nodes 1 to 3 hold the only range. Nodes 4 to 6 are empty, and node 6 shares a zone with node 3.
const zonesWithSpares = `cluster --nodes 3 --racks 3 --zones 3 --ranges 1 --load 0 --uneven 0
	add --nodes 3 --new-racks 3
	run 1m`

const sixInThreeZones = `cluster --nodes 6 --racks 6 --zones 3 --ranges 30 --load 0 --uneven 0
	run 5m`

func (w *World) troubleOf(id rangemap.NodeID) planner.Cause {
	return w.coordinator.planner.Trouble(id).Cause
}

func TestAZoneIsWaitedForThoughOnlyOneOfItsNodesIsNeeded(t *testing.T) {
	for _, before := range []string{"", "drain --node 6"} {
		w := play(t, 1, zonesWithSpares)
		if copied := w.copiedIn(t, before+"\nkill --zone 3\nrun 2h"); copied > 0 {
			t.Errorf("after %q, %d bytes were copied needlessly", before, copied)
		}
		isDead := func(id rangemap.NodeID) bool { return w.nodes[id-1].dead }
		if !w.coordinator.planner.IsSilentZone("z3", isDead) {
			t.Errorf("after %q, the zone is not shown as silent", before)
		}
	}
}

func TestARackIsWaitedForThoughOnlyOneOfItsNodesIsNeeded(t *testing.T) {
	w := play(t, 1, "cluster --nodes 3 --racks 3 --ranges 1 --load 0\nadd --nodes 3\nrun 1m")
	if copied := w.copiedIn(t, "kill --rack 3\nrun 14m"); copied > 0 {
		t.Errorf("%d bytes were copied within rack_wait", copied)
	}
	w.then(t, "expect repaired --within 15m")
}

func TestASpareThatDiedLongAgoMakesNoZoneSilent(t *testing.T) {
	w := play(t, 1, zonesWithSpares)
	w.then(t, "kill --node 6\nrun 1h\nkill --node 3\ncoordinator start --every 1m")
	w.then(t, "expect repaired --within 2m")
}

func TestADrainJustAfterAZoneIsLostRepairsNothing(t *testing.T) {
	w := play(t, 1, sixInThreeZones)
	lost := w.watchLosses(w.nodes[2], w.nodes[5])
	w.then(t, "kill --zone 3\nrun 1s\ndrain --node 1\nrun 10m")
	if lost() > 0 || w.nodes[0].replicas > 0 {
		t.Errorf("the zone lost %d replicas, and the drain left %d", lost(), w.nodes[0].replicas)
	}
}

func TestADrainGoesOnBesideMaintenance(t *testing.T) {
	for _, away := range []string{"--zone 3", "--node 3"} {
		w := play(t, 1, sixInThreeZones)
		lost := w.watchLosses(w.nodes[2], w.nodes[5])
		w.then(t, "maintenance %[1]s\nrun 10s\nkill %[1]s\nrun 1m\ndrain --node 1\nrun 5m", away)
		if lost() > 0 || w.nodes[0].replicas > 0 {
			t.Errorf("%s lost %d replicas, and the drain left %d",
				away, lost(), w.nodes[0].replicas)
		}
	}
}

// Node 4 is in the silent node's rack. It is the emptier of the two spares, but that node is
// expected back.
func TestADrainKeepsApartFromAReplicaThatIsAway(t *testing.T) {
	w := play(t, 1, `cluster --nodes 3 --racks 3 --ranges 1 --load 0 --uneven 0
		set --paused
		add --nodes 1
		add --new-racks 1
		sicken --node 5 --fill-gb 100
		run 10s
		maintenance --node 1
		kill --node 1
		run 1m
		drain --node 2
		set
		run 5m`)
	r := w.ranges[0]
	if r.on(w.nodes[3]) != nil {
		t.Fatal("the drain has put a second replica in the rack of the one that is away")
	}
	if r.on(w.nodes[1]) != nil || r.on(w.nodes[4]) == nil {
		t.Error("the drain has not ended")
	}
}

// besideALargeZone has zones of 2, 2 and 5 nodes.
func besideALargeZone(t *testing.T) *World {
	w := play(t, 1, sixInThreeZones)
	for _, rack := range []int{3, 6, 3} {
		w.addNode(rack, w.nodes[0].capacityBytes)
	}
	w.connect(w.nodes[6:], func(*node) time.Duration { return 0 })
	w.then(t, "run 5s")
	for i, r := range w.rangesOn(w.nodes[2])[:3] {
		w.then(t, "request add-learner --range %d --from 3 --to %d", r.id, 7+i)
	}
	w.then(t, "run 10m")
	return w
}

func TestADrainGoesOnBesideASilentZoneWithMostNodes(t *testing.T) {
	w := besideALargeZone(t)
	w.then(t, "kill --zone 3\nrun 30s\ndrain --node 1\nrun 5m")
	if kept, _ := w.inZone(3); kept != 30 || w.nodes[0].replicas > 0 {
		t.Errorf("the zone keeps %d replicas, and the drain left %d", kept, w.nodes[0].replicas)
	}
}

func TestALeaderThatHearsOnlyItsOwnZonePlansNothing(t *testing.T) {
	w := besideALargeZone(t)
	w.then(t, "cut --zone 2,3\nrun 30s")
	if hold := w.coordinator.planner.Progress().Hold; hold.Cause != planner.MostlySilent {
		t.Errorf("the hold is %q", hold)
	}
}

const threeAndASpare = `cluster --nodes 3 --racks 3 --ranges 1 --load 0 --uneven 0
	add --new-racks 1
	run 1m`

func TestRebootsUnderMaintenanceAreNoFailures(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	for range 2 {
		w.then(t, "maintenance --node 2\nrun 5s\nkill --node 2\nrun 20s\nrevive --node 2")
		w.nodes[1].Maintenance = false
		w.putRecord(w.nodes[1])
		w.then(t, "run 10s")
	}
	w.then(t, "coordinator start\nrun 5s")
	if trouble := w.troubleOf(2); trouble != "" {
		t.Errorf("the node counts as %s", trouble)
	}
	if copied := w.copiedIn(t, "maintenance --node 3\nrun 5s\nkill --node 3\nrun 5m"); copied > 0 {
		t.Errorf("%d bytes were copied needlessly", copied)
	}
}

func TestANodeInMaintenancePassesItsLeadToAnAilingFollower(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	r := w.ranges[0]
	leader := r.leader
	for _, n := range r.followers() {
		w.then(t, "sicken --slow --node %d", n.ID)
	}
	w.then(t, "run 5s\nmaintenance --node %d\nrun 5s\nexpect still --for 1m", leader.ID)
	if r.leader == leader {
		t.Error("the node in maintenance still leads")
	}
}

func TestANodeInACrashLoopGetsNoLeaders(t *testing.T) {
	w := play(t, 1, "cluster --nodes 3 --racks 3 --ranges 90 --load 0 --uneven 0\nrun 1m")
	for crashes := 1; crashes <= 6; crashes++ {
		w.then(t, "kill --node 1\nrun 5s\nrevive --node 1")
		w.coordinator.ranges.NoteCrash(1)
		w.then(t, "run 10s\ncoordinator start\nrun 10s")
		if isFlapping := w.troubleOf(1) == planner.Flapping; isFlapping != (crashes >= 4) {
			t.Fatalf("after %d crashes, the node's trouble is %q", crashes, w.troubleOf(1))
		}
	}
	if leaders := w.nodes[0].leaders; leaders > 0 {
		t.Errorf("it leads %d ranges", leaders)
	}
	w.then(t, "run 40s")
	if trouble := w.troubleOf(1); trouble != "" {
		t.Errorf("a minute after its last crash, it counts as %s", trouble)
	}
}

func TestAWaitOfCenturiesDoesNotOverflow(t *testing.T) {
	for _, wait := range []string{"300000h", "876000h", "2562047h"} {
		for _, event := range []string{"cut", "kill"} {
			w := play(t, 1, threeAndASpare)
			w.then(t, "set --repair-wait %s", wait)
			copied := w.copiedIn(t, event+" --node 3\nrun 1h")
			if copied > 0 || w.troubleOf(1) != "" {
				t.Errorf("with %s and a %s, %d bytes were copied, and a sound node is %q",
					wait, event, copied, w.troubleOf(1))
			}
		}
	}
}

func TestALongRepairWaitKeepsNoNodeShunned(t *testing.T) {
	const outage = "kill --node 4\nrun 20s\nrevive --node 4\nrun 10s\n"
	for _, failure := range []string{
		outage + outage + "drain --node 3",
		"sicken --stalled --node 4\ndrain --node 3\nrun 3m\nrevive --node 4",
	} {
		w := play(t, 1, threeAndASpare)
		w.then(t, "set --repair-wait 168h\n%s\nrun 15m", failure)
		if w.nodes[2].replicas > 0 {
			t.Errorf("after %q, the drain has not ended", failure)
		}
	}
}
