package placesim

import (
	"testing"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

func (w *World) expectWait(t *testing.T, cause planner.Cause) {
	t.Helper()
	if waits := w.coordinator.planner.Waits(); len(waits) != 1 || waits[0].Cause != cause {
		t.Fatalf("the waits are %v, and not just %s", waits, cause)
	}
}

// This loses the commands of one move.
const loseCommands = "hold --for 40s --by 10000h\n"

func TestASplitThatTimedOutIsTriedAgain(t *testing.T) {
	for _, later := range []string{"run 2m", "resize --mb 400\nrun 10s"} {
		w := play(t, 1, oneRange)
		w.then(t, loseCommands+"resize --mb 300\nrun 70s")
		w.expectWait(t, planner.SplitFailed)
		w.then(t, "%s", later)
		if len(w.ranges) == 1 {
			t.Errorf("after %q, the range has not been split", later)
		}
	}
}

func TestASplitThatGaveWayToARepairIsTriedAgainWhileTheZoneIsAway(t *testing.T) {
	w := play(t, 1, sixInThreeZones)
	w.then(t, "kill --zone 3\nrun 1m\n"+loseCommands+"resize --mb 300\nrun 3m")
	if len(w.ranges) == 30 {
		t.Error("the range has not been split")
	}
}

func TestARangeThatCannotBeSplitIsSeldomTriedAndStillDrained(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	w.then(t, "hold --for 2h --by 10000h\nresize --mb 300\nrun 2h")
	if tries := len(w.coordinator.planner.History()); tries != 7 {
		t.Errorf("there were %d tries in two hours", tries)
	}
	w.then(t, "drain --node 3\nrun 1m")
	if w.nodes[2].replicas > 0 || len(w.ranges) > 1 {
		t.Error("the drain did not go ahead of the split's next try")
	}
}

func TestASplitForHeatThatTimedOutIsTriedAgain(t *testing.T) {
	w := play(t, 1, "cluster --nodes 9 --racks 3 --ranges 90 --load 5 --uneven 0\nrun 5m")
	w.then(t, "hold --for 20m --by 10000h\nheat --reads 20000\nrun 1h")
	if len(w.ranges) == 90 {
		t.Error("the hot range has not been split")
	}
}

func TestWhatADrainOrAMaintenanceWaitsForIsTold(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	w.then(t, "set --paused\nmaintenance --node %d\nrun 10s", w.ranges[0].leader.ID)
	w.expectWait(t, planner.Paused)
	w.then(t, "drain --node 3\nsicken --node 4 --fill-gb 990\nrun 10s\nset\nrun 10s")
	w.expectWait(t, planner.NoTarget)
}
