package placesim

import (
	"fmt"
	"testing"
	"time"
)

func TestABulkLoadIsSpreadWhileItIsWritten(t *testing.T) {
	for _, order := range []string{"", "--anywhere"} {
		t.Run(fmt.Sprint("appended ", order == ""), func(t *testing.T) {
			w := play(t, 1, "cluster --nodes 8 --racks 4 --ranges 1 --range-mb 1 --load 0\nrun 10s")
			w.then(t, "write --mb 40 %s\nrun 100s", order)
			var fullest, all int64
			for _, n := range w.nodes {
				fullest = max(fullest, n.bytes)
				all += n.bytes
			}
			overMean := float64(fullest) * float64(len(w.nodes)) / float64(all)
			t.Logf("the fullest node holds %.2f times the mean", overMean)
			if overMean > 1.4 { // Appends gave 1.30, and 1.50 at the earlier budgets.
				t.Error("the data has not spread")
			}
		})
	}
}

func TestNewNodesAreFilledAtNearlyTheirBudgets(t *testing.T) {
	for name, c := range map[string]struct {
		cluster, add string
		within       time.Duration
	}{
		"four nodes": {"--nodes 20 --racks 4 --ranges 2000", "--nodes 4", 330 * time.Second},
		// This is a 64th of the data at full size, where it then takes under three hours.
		"a new rack": {"--ranges 10000", "--nodes 32 --new-racks 1", 3 * time.Hour / 64},
	} {
		t.Run(name, func(t *testing.T) {
			w := play(t, 1, "cluster --delay 200ms --uneven 0 "+c.cluster+"\nrun 2m\nadd "+c.add)
			began := w.now
			filled := func() bool {
				off, _ := w.imbalance()
				return off <= balancedWithin
			}
			if !w.runUntil(c.within, filled) {
				t.Errorf("the nodes were not level within %v", c.within)
			}
			t.Logf("it took %v", w.now-began)
			w.then(t, "run 1s")
		})
	}
}

// The late nodes obey the deposed leader, and send copies to nodes that have told its successor
// how many they receive.
func TestBudgetsHoldWhileADeposedLeadersCommandsArrive(t *testing.T) {
	for seed := range uint64(6) {
		play(t, seed+1, `
			cluster --nodes 20 --racks 4 --ranges 4000 --load 0
			set --repair-wait 30s
			run 10s
			kill --node 1
			run 45s
			hold --for 12s --by 30s
			run 12s
			coordinator start --late 5 --late-by 25s
			expect repaired`).then(t, "run 1s")
	}
}
