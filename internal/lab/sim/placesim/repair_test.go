package placesim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// then plays more of a scenario, and fails on anything that was missed so far.
func (w *World) then(t *testing.T, format string, args ...any) {
	t.Helper()
	if err := w.Play(t.Context(), fmt.Sprintf(format, args...)); err != nil {
		t.Fatal(err)
	}
	if misses := w.Report().Misses; len(misses) > 0 {
		t.Fatal(misses)
	}
}

func (r *keyRange) follower() rangemap.NodeID {
	i := slices.IndexFunc(r.replicas, func(each replica) bool { return each.node != r.leader })
	return r.replicas[i].node.ID
}

const oneRange = "cluster --nodes 9 --racks 3 --ranges 1 --uneven 0 --load 0\nrun 10s"

func TestWrittenRangeIsMovedWithEachByteCopiedOnce(t *testing.T) {
	for _, mb := range []int{2, 20} {
		t.Run(fmt.Sprint(mb, " MB a second"), func(t *testing.T) {
			w := play(t, 1, oneRange)
			r := w.ranges[0]
			from := w.nodes[r.follower()-1]
			w.then(t, "write --mb %d\nrun 5s", mb)
			size := r.bytes
			w.then(t, "request add-learner --range 1 --from %d", from.ID)
			began := w.now
			if !w.runUntil(time.Minute, func() bool { return r.on(from) == nil }) {
				t.Fatal("the range was not moved")
			}
			t.Logf("%d bytes copied of %d in %v, at up to %d a second",
				w.report.CopiedBytes, size, w.now-began, w.report.PeakBytesPerS)
			if w.report.CopiedBytes > size*5/4 {
				t.Error("the range was copied more than once")
			}
			if w.report.PeakBytesPerS <= int64(max(mb, 10))*megabyte {
				t.Error("the copy kept to one lane, or was slower than the writes")
			}
			w.then(t, "run 1s")
		})
	}
}

func TestWrittenRangesAreRepairedWithinTheBudgetsAcrossFailovers(t *testing.T) {
	w := play(t, 1, `
		cluster --nodes 9 --racks 3 --ranges 60 --load 0
		set --repair-wait 30s
		run 10s`)
	w.then(t, `
		write --mb 20 --count 2
		write --mb 2 --range 10 --count 20
		kill --node %d
		coordinator start --every 20s
		expect repaired --within 5m`, w.ranges[0].follower())
}

func TestStalledMoveIsReportedAndLetsItsRangeSplit(t *testing.T) {
	w := play(t, 1, oneRange)
	w.then(t, `
		set --target 4,1000
		sicken --rack 1,2,3 --stalled
		write --mb 2
		request add-learner --range 1 --from %d`, w.ranges[0].follower())
	warned := false
	split := w.runUntil(4*time.Minute, func() bool {
		progress := w.coordinator.planner.Progress()
		warned = warned || (progress.Stalled == 1 && progress.TimeLeft == 0)
		return w.report.Applied[planner.Split] > 0
	})
	if !split || !warned {
		t.Errorf("after %v, split: %t, reported as stalled: %t", w.now, split, warned)
	}
}

func TestNodeCutOffFromTheCoordinatorIsReplaced(t *testing.T) {
	w := play(t, 1, "cluster --nodes 12 --racks 4 --ranges 240\nrun 1m")
	w.then(t, "cut --node 3\nrun 1h")
	if left := w.nodes[2].replicas; left > 0 {
		t.Errorf("the node still has %d replicas", left)
	}
}

func TestDeadNodeIsRepairedWhileAnotherIsCutOff(t *testing.T) {
	const script = `
		cluster --nodes 12 --racks 4 --ranges 1200
		run 1m
		cut --node 3
		run 1m
		kill --node 4`
	w := play(t, 1, script)
	w.then(t, "expect repaired --within 5m")

	// If it dies too, its ranges' last reports are no reason to take a step.
	w = play(t, 1, script)
	w.then(t, "run 4m\nkill --node 3\nrun 20m")
	if w.coordinator.planner.Progress().NoMajority == 0 {
		t.Error("no range is counted as without a majority")
	}
}

func TestNodeThatCopiesSlowlyIsGivenUp(t *testing.T) {
	took := func(t *testing.T, sickness string) (time.Duration, bool) {
		w := play(t, 1, "cluster --nodes 20 --racks 5 --ranges 2000\nrun 1m")
		w.then(t, "%s\nkill --node 1\nrun 5m", sickness)
		began := w.now
		named := false
		repaired := w.repaired(func(*keyRange) bool { return false })
		w.runUntil(time.Hour, func() bool {
			for _, n := range w.nodes {
				slow := w.coordinator.planner.CopiesSlowly(n.ID)
				named = named || slow
				if slow && n.copyBytesPerS == 0 {
					t.Fatalf("node %d was blamed", n.ID)
				}
			}
			return repaired()
		})
		w.then(t, "run 1s")
		return w.now - began, named
	}
	usual, _ := took(t, "")
	// A rate that is not declared shows only once a copy is late.
	for flag, slack := range map[string]time.Duration{"--declared": usual / 3, "": time.Minute} {
		t.Run(flag, func(t *testing.T) {
			slow, named := took(t, "sicken --node 7 --copy-mb 1 "+flag)
			t.Logf("the repair took %v, against %v without a slow node", slow, usual)
			if slow > usual+slack || !named {
				t.Errorf("it took too long, or the node was not named (named: %t)", named)
			}
		})
	}
}

func TestSlowNodeStillTakesWhatNoOtherCan(t *testing.T) {
	w := play(t, 1, "cluster --nodes 4 --racks 4 --ranges 12 --uneven 0\nrun 1m")
	w.then(t, "sicken --node 2 --copy-mb 1\nkill --node 1\nexpect repaired --within 30m")
}

// Every link carries a fifth of what the nodes declare, so the reserved rates promise far too much.
func TestTheTimeLeftComesFromCopiesThatHaveFinished(t *testing.T) {
	w := play(t, 1, `
		cluster --nodes 12 --racks 4 --ranges 2400 --range-mb 20 --load 0
		set --repair-wait 10s
		sicken --rack 1,2,3,4 --copy-mb 8
		run 10s
		kill --node 1
		run 50s`)
	promised := w.coordinator.planner.Progress().TimeLeft
	began := w.now
	w.then(t, "expect repaired")
	if took := w.now - began; promised < took*2/3 || promised > took*3/2 {
		t.Errorf("status promised %v, and the repair took %v more", promised, took)
	} else {
		t.Logf("status promised %v, and the repair took %v more", promised, took)
	}
}

// loseRack returns how long the repair of a rack took, in seconds, and how many steps it needed.
func loseRack(t *testing.T, rangeMB, hardwareMB int) (seconds float64, steps int) {
	w := playClean(t, 1, fmt.Sprintf(`
		cluster --nodes 12 --racks 6 --ranges %d --range-mb %d --load 0 --uneven 0.5 --delay 500ms
		set --repair-wait 10s --rack-wait 10s
		sicken --rack 1,2,3,4,5,6 --copy-mb %d
		run 1m
		kill --rack 1
		expect repaired`, 28_800/rangeMB, rangeMB, hardwareMB))
	return w.Report().RepairS, int(w.Report().Steps)
}

func TestSmallRangesAreRepairedNearlyAsFastAsLargeOnes(t *testing.T) {
	large, _ := loseRack(t, 96, 100)
	if small, _ := loseRack(t, 4, 100); small > 1.3*large {
		t.Errorf("small ranges took too long: %v s, and large ones %v s", small, large)
	}
}

// The nodes can copy a tenth of their budget, so the rack's 14 GB need 180 s at least.
func TestSlowHardwareIsNotGivenManyCopiesAtOnce(t *testing.T) {
	if seconds, steps := loseRack(t, 16, 8); seconds > 260 {
		t.Errorf("the copies got in each other's way: %v s, and %d steps", seconds, steps)
	}
}
