package placesim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The copies of a repair borrow idle budget, which a successor knows nothing of.
func TestBudgetsHoldJustAfterAFailover(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := play(t, seed, fmt.Sprintf(`
				cluster --nodes 12 --racks 4 --ranges 1200 --range-mb 30 --load 0 --delay %dms %s
				set --repair-wait 30s --rack-wait 30s
				run 10s
				kill --rack 1
				run 35s`, seed%3*100, map[bool]string{true: "--plain"}[seed%2 == 0]))
			w.then(t, "coordinator start --every %dms", 5100+seed%4*1100)
			w.then(t, "expect repaired")
		})
	}
}

// repairUnder kills one node of twenty, and lets something else begin just before its repair does.
func repairUnder(t *testing.T, seed uint64, hardware, event string) Report {
	t.Helper()
	w := play(t, seed, `
		cluster --nodes 20 --racks 5 --ranges 4000 --uneven 0.4 --load 0 --delay 100ms `+hardware+`
		set --repair-wait 15s
		run 3m
		kill --node 1
		run 10s`)
	w.then(t, "%s\nexpect repaired", event)
	return w.Report()
}

// Copies cost next to nothing here, so every rise of latency has another cause.
func TestNoiseDoesNotSlowRepair(t *testing.T) {
	const hardware = "--link-mb 1000 --latency 10ms --noise 0.3"
	for name, event := range map[string]string{
		"jitter":       "",
		"bursts":       "neighbour --times 3 --busy 6s --idle 10s",
		"lasting rise": "neighbour --times 3 --busy 1000h",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var overBound []float64
			for seed := range uint64(5) {
				overBound = append(overBound, repairUnder(t, seed, hardware, event).OverBound)
			}
			slices.Sort(overBound)
			if overBound[len(overBound)/2] > 1.3 {
				t.Errorf("the repairs took %.2f times their bound", overBound)
			}
		})
	}
}

// At the whole budget, copies would raise the latency fivefold.
func TestCopiesThatDelayClientsAreSlowed(t *testing.T) {
	for _, event := range []string{"", "coordinator start --every 30s"} {
		report := repairUnder(t, 1, "--link-mb 200 --latency 10ms --foreground 0.75", event)
		if report.DelayByCopies > 1.5 {
			t.Errorf("with %q, copies raised the latency %.2f times", event, report.DelayByCopies)
		}
	}
}

// No rate is harmless to nodes that are this busy.
func TestRepairKeepsAGoodShareOfTheBudgets(t *testing.T) {
	report := repairUnder(t, 1, "--latency 10ms --foreground 0.85", "")
	if report.OverBound < 2 || report.OverBound > 5 {
		t.Errorf("the repair took %.2f times its bound", report.OverBound)
	}
}

// Its copy is not late until after 30 s, by when the range would have grown by 3 GB.
func TestRangeThatOutgrowsItsCopyIsSplit(t *testing.T) {
	w := play(t, 1, oneRange)
	w.then(t, "sicken --rack 1,2,3 --copy-mb 1\nrequest add-learner --range 1 --from %d\nrun 2s",
		w.ranges[0].follower())
	w.then(t, "write --mb 100\nrun 20s")
	if len(w.ranges) == 1 {
		t.Errorf("the range has grown to %d bytes", w.ranges[0].bytes)
	}
}

// These are the times of real repairs on twelve machines, from journal/throttle.md.
func TestRealRepairsArePredicted(t *testing.T) {
	const hardware = "--link-mb 200 --latency 13ms --noise 0.12"
	const thinLinks = "--link-mb 100 --latency 6ms --noise 0.12 --foreground 0.55"
	for name, c := range map[string]struct {
		cluster, fault string
		realS          float64
	}{
		"node":       {"--ranges 600 " + hardware, "kill --node 1", 20.1},
		"rack":       {"--ranges 1500 " + hardware, "kill --rack 2", 99.5},
		"thin links": {"--ranges 600 " + thinLinks, "kill --node 1", 73.3},
	} {
		w := play(t, 1, "cluster --nodes 12 --racks 6 --range-mb 98.7 --uneven 0.4 --load 0 "+
			"--delay 100ms "+c.cluster)
		w.then(t, "set --repair-wait 15s --rack-wait 15s\nrun 3m\n%s\nexpect repaired", c.fault)
		if got := w.report.RepairS; got < 0.7*c.realS || got > 1.3*c.realS {
			t.Errorf("%s: %.0f s were predicted, and it took %.0f s", name, got, c.realS)
		}
	}
}

// A new coordinator is told the rate at which a copy runs, and not the rate that was reserved for
// it. It must neither throttle that once more, nor give the difference to further copies.
func TestFailoversDoNotStarveThrottledCopies(t *testing.T) {
	w := play(t, 1, `
		cluster --nodes 12 --racks 4 --ranges 400 --load 0 --foreground 0.9 --link-mb 20
		set --repair-wait 30s --rack-wait 30s --cluster 30,40000
		run 5s
		kill --node 1
		run 45s
		coordinator start --every 6s`)
	w.runUntil(15*time.Minute, func() bool {
		// The cluster's budget has room for eight copies at half of a slot's rate.
		if len(w.copies) > 8 {
			t.Fatalf("%d copies crowd the budget", len(w.copies))
		}
		for _, c := range w.copies {
			if c.limitBytesPerS < 10_000 {
				t.Fatalf("a copy is starved at %d bytes a second", c.limitBytesPerS)
			}
		}
		return false
	})
	w.then(t, "run 1s")
}

// The copies began at a low rate, so there are too many of them for each to get a slot's rate back.
func TestFailoversDoNotStarveCopiesThatHaveNoRoomToGrow(t *testing.T) {
	w := play(t, 1, `
		cluster --nodes 12 --racks 4 --ranges 400 --load 0 --foreground 0.9 --link-mb 20
		set --repair-wait 30s --rack-wait 30s --cluster 30,40000 --source 8,1000
		run 5s
		kill --node 1
		run 45s
		set --source 100,1000
		coordinator start --every 6s`)
	w.runUntil(5*time.Minute, func() bool {
		for _, c := range w.copies {
			if c.limitBytesPerS < 10_000 {
				t.Fatalf("a copy is starved at %d bytes a second", c.limitBytesPerS)
			}
		}
		return false
	})
	w.then(t, "run 1s")
}
