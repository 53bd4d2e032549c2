package placesim

import (
	"testing"
	"time"
)

func playClean(t *testing.T, seed uint64, text string) *World {
	t.Helper()
	w := play(t, seed, text)
	if misses := w.Report().Misses; len(misses) > 0 {
		t.Fatalf("seed %d: %v", seed, misses)
	}
	return w
}

const sixNodes = "cluster --nodes 6 --racks 3 --ranges 600 --uneven 0\nrun 1m\n"

func TestPartsAreDealtOutAndThenRest(t *testing.T) {
	for name, text := range map[string]string{
		"beside other ranges": sixNodes + "spread\nexpect dealt --within 1m",
		"alone": "cluster --nodes 6 --racks 6 --ranges 1 --range-mb 0\nspread\n" +
			"expect dealt --within 1m",
		"on more nodes than parts": "cluster --nodes 60 --racks 6 --ranges 600 --uneven 0\n" +
			"spread --parts 40\nexpect dealt --within 1m",
		"in uneven zones": "cluster --nodes 8 --racks 8 --zones 3 --ranges 600 --uneven 0\n" +
			"run 10m\nspread\nexpect dealt --by-zone",
		"beside a dead node": sixNodes + "kill --node 6\nexpect repaired\nspread\n" +
			"rule --replicas 2\nexpect dealt",
		"through failovers": sixNodes + "spread --parts 600\ncoordinator start --every 7s\n" +
			"expect dealt",
		"again after a restart": sixNodes + "spread\nexpect dealt\nkill --node 2\nrun 1m\n" +
			"revive --node 2\nexpect dealt --within 2m",
		"on a new node": sixNodes + "spread\nexpect dealt\nadd --nodes 3\nexpect dealt",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playClean(t, 1, text+"\nrun 30m\nexpect still --for 15m\nexpect dealt --by-zone")
		})
	}
}

func TestScatteredRangesAreDealtOutToo(t *testing.T) {
	for name, text := range map[string]string{
		"all at once":   "spread --scatter",
		"one at a time": "spread --scatter --parts 60 --pause 10s",
		"while paused":  "set --paused\nspread --scatter",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := playClean(t, 1, sixNodes+text+"\nexpect dealt --within 1m\nrun 20m\nexpect dealt")
			if w.coordinator.planner.Dealer.IsScattering(w.parts[0].id) {
				t.Error("a client would still be waiting")
			}
		})
	}
}

func TestPartsAreMergedOnlyOnceTheirTimeIsUp(t *testing.T) {
	w := playClean(t, 1, sixNodes+"spread --parts 20 --keep 3h\nrun 179m\nexpect dealt --within 1s")
	w.run(20 * time.Minute)
	left := 0
	for _, r := range w.parts {
		if w.ranges[r.id-1] != nil {
			left++
		}
	}
	if left > 15 {
		t.Errorf("%d of 20 parts are left", left)
	}
}

func TestASpanIsNotDealtWhilePlanningIsPaused(t *testing.T) {
	playClean(t, 1, sixNodes+"set --paused\nspread\nexpect still --for 5m\nset\nexpect dealt")
}

// A new leader must not begin the count of useless splits afresh.
func TestAHotKeyIsLeftAloneThroughFailovers(t *testing.T) {
	playClean(t, 1, `cluster --nodes 6 --racks 3 --uneven 0 --load 0 --ranges 6
		heat --range 3 --reads 5000 --one-key
		coordinator start --every 1m
		run 1h
		expect still --for 3h`)
}
