package placesim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func byNode(text string) string {
	return strings.Replace(text, "cluster --", "cluster --by-node --", 1)
}

func TestRandomScenariosWithHealthByNode(t *testing.T) {
	makers := []func(uint64) string{randomScenario, randomZoneScenario, randomOrders}
	for i := range uint64(*seeds) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := byNode(makers[seed%3](seed))
			if misses := play(t, seed, text).Report().Misses; len(misses) > 0 {
				t.Fatalf("%v; rerun with -seed=%d -seeds=1\n%s", misses, seed, text)
			}
		})
	}
}

// The coordinator hears both ends of a cut link, so only their lists tell it what to repair.
func TestRepairTakesAsLongWithHealthByNode(t *testing.T) {
	for name, fault := range map[string]string{
		"a dead node":                "kill --node 1",
		"a cut link":                 "sever --node 1,2",
		"a cut link, amid failovers": "sever --node 1,2\ncoordinator start --every 25s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := "cluster --nodes 12 --racks 6 --ranges 600 --load 0\n" +
				"set --repair-wait 2m\nrun 1m\n" + fault
			byRange := timeUntilCopy(t, text)
			if took := timeUntilCopy(t, byNode(text)); (took - byRange).Abs() > 3*time.Second {
				t.Errorf("the repair began after %v, and not after %v", took, byRange)
			}
		})
	}
}

func timeUntilCopy(t *testing.T, text string) time.Duration {
	w := play(t, 1, text)
	began := w.now
	for len(w.copies) == 0 && w.now-began < 10*time.Minute {
		if err := w.Play(t.Context(), "run 500ms"); err != nil {
			t.Fatal(err)
		}
	}
	if w.now-began < time.Minute || len(w.copies) == 0 {
		t.Fatalf("the repair began too early or never: %v", w.now-began)
	}
	return w.now - began
}

func TestEachRuleOfHealthByNodeIsMissedWhenTakenOut(t *testing.T) {
	for name, m := range map[string]mutant.Mutant{
		"the list is not laid over the ranges": {Old: "m.unheardLen == 0 ||", New: "true ||"},
		"the planner is not told":              {Old: "m.markChanged(s)", New: ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/placement/rangemap/unheard.go"
			m.Says = "the repair began"
			m.CaughtBy(t, "./internal/lab/sim/placesim", "TestRepairTakesAsLongWithHealthByNode")
		})
	}
}
