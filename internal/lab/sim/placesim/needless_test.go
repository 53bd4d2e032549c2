package placesim

import (
	"fmt"
	"strings"
	"testing"
)

// watchLosses returns a count of the replicas that some nodes have lost since this call.
func (w *World) watchLosses(nodes ...*node) func() int {
	before := map[*node][]*keyRange{}
	for _, n := range nodes {
		before[n] = w.rangesOn(n)
	}
	return func() (lost int) {
		for n, ranges := range before {
			for _, r := range ranges {
				if r.on(n) == nil {
					lost++
				}
			}
		}
		return lost
	}
}

func TestLateRackKeepsItsReplicasDuringADrain(t *testing.T) {
	for name, script := range map[string]string{
		"late for a new leader": `drain --node 1
			run 5s
			coordinator start --late-node 2,8,14,20 --late-by 45s
			run 45s`,
		"down":                  "drain --node 1\nrun 5s\nkill --rack 2\nrun 45s\nrevive --rack 2",
		"down before the drain": "kill --rack 2\ndrain --node 1\nrun 45s\nrevive --rack 2",
		"one node restarts":     "drain --node 1\nrun 5s\nkill --node 2\nrun 45s\nrevive --node 2",
	} {
		t.Run(name, func(t *testing.T) {
			w := play(t, 1, "cluster --nodes 24 --racks 6 --ranges 4800 --load 0\nrun 20m")
			lost := w.watchLosses(w.nodes[1], w.nodes[7], w.nodes[13], w.nodes[19])
			var trace strings.Builder
			w.Out = &trace
			w.Trace = true
			w.then(t, "%s\nexpect repaired", script)
			// A copy that is under way when a replica goes takes that replica's place, which leaves
			// the range three live ones. But no copy may begin for that purpose.
			const underWay = 20 // Up to 15 were measured, against 116 or more before the fix.
			if lost() > underWay {
				t.Errorf("the rack lost %d replicas", lost())
			}
			if steps := strings.Count(trace.String(), "has been away"); steps > 0 {
				t.Errorf("%d steps were taken to replace the rack's replicas", steps)
			}
		})
	}
}

// All storage nodes lose power for longer than rack_wait, and then start one after another.
func TestNodesThatReturnInTurnFromALongOutageKeepTheirReplicas(t *testing.T) {
	for _, outage := range []string{"14m", "30m"} {
		w := play(t, 1, "cluster --nodes 12 --racks 3 --ranges 600 --load 0\nrun 20m")
		before := w.report.CopiedBytes
		w.then(t, "kill --node 1,2,3,4,5,6,7,8,9,10,11,12\nrun %s", outage)
		for id := 1; id <= 12; id++ {
			w.then(t, "revive --node %d\nrun 10s", id)
		}
		w.then(t, "run 10m")
		if copied := w.report.CopiedBytes - before; copied > 0 {
			t.Errorf("%d MB were copied after an outage of %s", copied/megabyte, outage)
		}
	}
}

// A node that keeps restarting must not make the wait for a large rack begin again each time.
func TestALargeRackIsRepairedBesideAFlappingNode(t *testing.T) {
	w := play(t, 1, "cluster --nodes 9 --racks 3 --ranges 90 --load 0\nrun 10s")
	for range 6 {
		w.then(t, "add --nodes 1")
	}
	w.then(t, "run 1h\nkill --rack 1")
	for range 15 {
		w.then(t, "kill --node 2\nrun 20s\nrevive --node 2\nrun 100s")
	}
	if !w.everyRangeRepaired() {
		t.Errorf("%d ranges are still short", w.coordinator.planner.Progress().Degraded)
	}
}

// flap has nodes 1 to 5 fall silent and return.
const flap = "kill --node 1,2,3,4,5\nrun 20s\nrevive --node 1,2,3,4,5\nrun 10s\n"

func TestRollingRestartAmongFlappingNodesCopiesNothing(t *testing.T) {
	w := play(t, 1, "cluster --nodes 24 --racks 6 --ranges 4800 --load 0\nrun 20m\n"+flap)
	before := w.report.CopiedBytes
	for id := 6; id <= 24; id++ {
		w.then(t, flap+"kill --node %d\nrun 90s\nrevive --node %d\nrun 10s", id, id)
	}
	if copied := w.report.CopiedBytes - before; copied > 0 {
		t.Errorf("%d MB were copied", copied/megabyte)
	}
}

func TestLongRestartReplacesTheFlappingNodesReplicas(t *testing.T) {
	for _, announce := range []string{"", "maintenance --node 6\n"} {
		t.Run(fmt.Sprint("announced ", announce != ""), func(t *testing.T) {
			w := play(t, 1, "cluster --nodes 24 --racks 6 --ranges 480 --load 0\nrun 20m")
			w.then(t, flap+flap)
			restarting := w.watchLosses(w.nodes[5])
			flapping := w.watchLosses(w.nodes[:5]...)
			w.then(t, "%skill --node 6\nrun 4m", announce)
			if restarting() > 0 || flapping() == 0 {
				t.Errorf("the restarting node lost %d replicas, and the flapping ones %d",
					restarting(), flapping())
			}
		})
	}
}
