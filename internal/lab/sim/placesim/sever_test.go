package placesim

import (
	"fmt"
	"testing"
	"time"
)

// Node 3 must be emptied. The only spare is node 4, which does not reach node 1.
func TestOneCutLinkStopsNoDrainAndNoRepair(t *testing.T) {
	for _, event := range []string{"drain", "kill"} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(event, " ", seed), func(t *testing.T) {
				w := play(t, seed, "cluster --nodes 3 --racks 3 --ranges 24 --uneven 0 --load 0")
				w.then(t, "run 2s\nadd --new-racks 1\nsever --node 1,4\nrun 5s\n%s --node 3", event)
				if !w.runUntil(10*time.Minute, func() bool { return w.nodes[2].replicas == 0 }) {
					t.Fatalf("node 3 still has %d replicas", w.nodes[2].replicas)
				}
				w.then(t, "run 10m\nexpect still --for 1h")
				for _, r := range w.ranges {
					if w.apartFor(r, r.leader, w.nodes[0])+w.apartFor(r, r.leader, w.nodes[3]) > 0 {
						t.Errorf("range %d is led from one end of the cut link", r.id)
					}
				}
			})
		}
	}
}

// Node 1 hears node 4, the only spare, but cannot send it a copy.
func TestALinkThatStopsOnlyCopiesStopsNoDrainAndNoRepair(t *testing.T) {
	for _, event := range []string{"drain", "kill"} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(event, " ", seed), func(t *testing.T) {
				w := play(t, seed, threeAndASpare)
				w.then(t, "sever --node 1,4 --copies")
				w.setLeader(w.ranges[0], w.nodes[0])
				w.then(t, "run 5s\n%s --node 3", event)
				if !w.runUntil(10*time.Minute, func() bool { return w.nodes[2].replicas == 0 }) {
					t.Fatal("node 3 still has its replica")
				}
				w.then(t, "run 1m\nexpect still --for 1h")
			})
		}
	}
}

// The 40 ranges that node 1 leads must not each wait for a copy to stall.
func TestOnlyTheFirstCopiesWaitAtALinkThatStopsThem(t *testing.T) {
	playClean(t, 1, `cluster --nodes 3 --racks 3 --ranges 120 --uneven 0 --load 0
		set --repair-wait 10s --rack-wait 10s --paused
		add --new-racks 1
		sever --node 1,4 --copies
		kill --node 3
		run 5s
		set
		expect repaired --within 8m`)
}

func TestABarredZoneSendsARepairThatTheLeaderCannot(t *testing.T) {
	playClean(t, 1, `cluster --nodes 3 --racks 3 --zones 3 --ranges 1 --uneven 0 --load 0
		rule --leader-zones z1
		add --new-racks 1
		run 1m
		sever --node 1,4 --copies
		kill --node 3
		set --zone-wait 10s
		expect repaired --within 30m
		run 1m
		expect still --for 1h`)
}

func TestATargetThatTakesNoCopySeldomMovesTheLead(t *testing.T) {
	w := play(t, 1, threeAndASpare)
	w.then(t, "sicken --node 4 --stalled\nkill --node 3\nrun 1m")
	before := w.ranges[0].term
	w.then(t, "run 1h")
	if moves := w.ranges[0].term - before; moves == 0 || moves > 2 {
		t.Errorf("the lead moved %d times in an hour", moves)
	}
}

func TestBalanceComesToRestBesideACutLink(t *testing.T) {
	for seed := range uint64(5) {
		w := play(t, seed, "cluster --nodes 3 --racks 3 --ranges 24 --uneven 0 --load 0")
		w.then(t, "add --new-racks 1\nsever --node 1,4\nrun 2h\nexpect still --for 1h")
		if w.nodes[3].replicas == 0 {
			t.Errorf("seed %d: the new node has got no replica", seed)
		}
	}
}
