package placesim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

const (
	twoTwoOneRule = "rule --replicas 5 --zones z1=2,z2=2,z3=1 --leader-zones z1,z2\n"
	twoTwoOne     = threeZones + twoTwoOneRule + "expect placed\nrun 30m\n"
)

func TestZonesGetTheirCountsWithNoNeedlessCopy(t *testing.T) {
	w := begin(t, threeZones)
	copied := w.copiedIn(t, twoTwoOneRule+"expect placed\nrun 30m\nexpect still")
	if least := 2 * 900 * w.ranges[0].bytes; copied > least+least/20 {
		t.Errorf("%d bytes were copied, where %d would do", copied, least)
	}
	w.then(t, "rule --replicas 5 --zones z1=1,z2=2,z3=2\nexpect placed\nrun 1h\nexpect still")
	w.then(t, "rule --replicas 3 --zones z2=2,z3=1\nexpect placed\nrun 1h\nexpect still")
}

func TestARuleAllowsSeveralValuesOfALabel(t *testing.T) {
	w := begin(t, threeZones+"rule --require zone=z1,zone=z2\nexpect placed\nrun 1h\nexpect still")
	if excluded, _ := w.inZone(3); excluded > 0 {
		t.Errorf("%d replicas are not placed", excluded)
	}
}

func TestRepairsAndDrainsKeepTheCounts(t *testing.T) {
	begin(t, twoTwoOne+`
		kill --node 1,3
		expect repaired
		expect placed --within 10s
		drain --node 2
		expect repaired
		expect placed --within 10m`)
}

// All other nodes of the draining node's zone are slow, so its drain must wait.
func TestADrainDoesNotExceedAnotherZonesCount(t *testing.T) {
	begin(t, twoTwoOne+`
		sicken --node 6,9,12,15,18 --slow
		run 5s
		drain --node 3
		run 20m
		expect placed --within 1s`)
}

func TestARepairUsesAnotherZoneIfItMustAndTheRangeCountsAsMisplaced(t *testing.T) {
	w := begin(t, "cluster --nodes 7 --racks 7 --zones 3 --ranges 100 --load 0\nrun 5s\n"+
		twoTwoOneRule+"expect placed\nkill --node 2\nexpect repaired\nrun 1m")
	if progress := w.coordinator.planner.Progress(); progress.Misplaced != 100 {
		t.Errorf("the broken rule is not shown: %+v", progress)
	}
	w.then(t, "revive --node 2\nexpect placed --within 20m")
}

func TestLeadersFollowTheOrderThroughAnOutage(t *testing.T) {
	w := begin(t, twoTwoOne+"kill --zone 1\nexpect placed --leaders --within 12s")
	if _, leaders := w.inZone(2); leaders != 900 {
		t.Fatalf("the second choice has %d leaders of 900", leaders)
	}
	w.then(t, "run 1h\nrevive --zone 1\nrun 25s")
	if _, leaders := w.inZone(1); leaders > 0 {
		t.Errorf("%d leaders went back too soon", leaders)
	}
	w.then(t, "expect placed --within 20s")
}

func TestLeadersCanBeChangedDuringAnOutage(t *testing.T) {
	w := begin(t, twoTwoOne+`
		kill --zone 1
		run 1m
		rule --replicas 5 --zones z1=2,z2=2,z3=1 --leader-zones z3
		run 10s`)
	if _, leaders := w.inZone(3); leaders != 900 {
		t.Errorf("the new rule is ignored by %d ranges", 900-leaders)
	}
}

func TestABarredZoneLeadsOnlyIfNoOtherCan(t *testing.T) {
	w := begin(t, threeZones+`
		rule --leader-zones z1,z2
		expect placed
		sicken --node 1,2,5 --slow
		run 1m`)
	if _, leaders := w.inZone(3); leaders > 0 {
		t.Errorf("the barred zone has %d leaders", leaders)
	}
	w.then(t, "run 10m\nexpect still --for 1m")
	w.then(t, "revive --node 1,2,5\nrule --leader-zones z1\nrun 1m")
	w.then(t, "maintenance --zone 1\nrun 1m")
	if _, leaders := w.inZone(1); leaders > 0 {
		t.Errorf("the zone in maintenance keeps %d leaders", leaders)
	}
}

func TestLeadersGoToABetterZoneAtABoundedPace(t *testing.T) {
	w := begin(t, `
		cluster --nodes 3 --racks 3 --zones 3 --ranges 6000 --load 0 --delay 0s
		run 5s
		rule --leader-zones z1,z2
		run 5s`)
	_, second := w.inZone(2)
	_, barred := w.inZone(3)
	if moved := 2000 - second; moved < 500 || moved > 11*64 || barred >= second {
		t.Errorf("the pace is wrong: %d leaders left the second zone, and %d the barred one",
			moved, 2000-barred)
	}
}

func TestTheLeadingZoneSharesItsHeat(t *testing.T) {
	w := begin(t, "cluster --nodes 18 --racks 9 --zones 3 --ranges 1800 --load 50 --uneven 0\n"+
		"run 5s\n"+twoTwoOneRule+`
		expect placed
		run 30m
		heat --led-by 1 --count 60 --reads 200
		run 30m
		expect placed --leaders --within 1s`)
	var sum int64
	for _, n := range w.nodes {
		if n.zone == 1 {
			sum += n.load
		}
	}
	if overMean := float64(6*w.nodes[0].load) / float64(sum); overMean > 1.2 {
		t.Errorf("the hot node stays at %.2f times its zone's mean", overMean)
	}
}

func TestANodeThatDoesNotAnswerGetsNoCopies(t *testing.T) {
	w := begin(t, threeZones+`
		add --nodes 1
		sicken --node 19,2 --unanswering
		run 5m
		expect still
		kill --node 1
		expect repaired --within 2m`)
	if leaders := w.nodes[1].leaders; leaders > 0 {
		t.Errorf("it still leads %d ranges", leaders)
	}
}

// Once any mix of zones' faults and rules has ended, every rule holds and nothing moves.
func TestRandomZoneScenarios(t *testing.T) {
	for i := range uint64(*seeds) / 2 {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := randomZoneScenario(seed)
			w := play(t, seed, text)
			left := w.coordinator.planner.Progress()
			left.Budget = planner.Budget{}
			if misses := w.Report().Misses; len(misses) > 0 || left != (planner.Progress{}) {
				t.Fatalf("%v, with %+v left; rerun with -seed=%d -seeds=2\n%s",
					misses, left, seed, text)
			}
		})
	}
}

func randomZoneScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 3))
	zones := 3 + random.IntN(2)
	racks := zones * (1 + random.IntN(3))
	nodes := max(racks*2, zones*4)
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	node := func() int { return 1 + random.IntN(nodes) }
	zone := func() int { return 1 + random.IntN(zones) }
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	rule := func() {
		say("rule %s %s %s", oneOf("", "", "--name r --start 20.5 --end 110"),
			oneOf("", "--replicas 5 --zones z1=2,z2=2,z3=1", "--replicas 5 --zones z1=1,z2=2,z3=2",
				"--zones z1=1,z2=1,z3=1", "--zones z1=2,z2=1", "--require zone=z1,zone=z2,zone=z3"),
			oneOf("", "--leader-zones z1,z2", "--leader-zones z2", "--leader-zones z2,z3,z1"))
	}
	say("cluster --nodes %d --racks %d --zones %d --ranges 300 --delay %ds %s",
		nodes, racks, zones, 1+random.IntN(3), oneOf("", "", "--plain"))
	say("set --repair-wait 1m --rack-wait 2m --cluster 400,6000 %s", oneOf("", "--zone-wait 3m"))
	say("run 5s")
	rule()
	events := []func(){
		rule,
		func() { say("kill --zone %d", zone()) },
		func() { say("cut --zone %d", zone()) },
		func() { say("revive --zone %d", zone()) },
		func() { say("revive --zone %d,%d", zone(), zone()) },
		func() { say("revive --rack %d", 1+random.IntN(racks)) },
		func() { say("kill --node %d", node()) },
		func() { say("sicken --node %d --%s", node(), oneOf("slow", "stalled", "unanswering")) },
		func() { say("sicken --node %d --copy-mb 2 --declared", node()) },
		func() { say("add --nodes 1") },
		func() { say("drain --node %d", 1+random.IntN(3)) },
		func() { say("churn --percent 10") },
		func() { say("heat --range %d --count 3 --reads 900 --writes 300", node()) },
		func() { say("resize --range %d --count 10 --mb %s", node(), oneOf("0", "500")) },
		func() { say("coordinator start --late 2 --late-by %ds", random.IntN(40)) },
	}
	for range 25 {
		say("run %ds", 1+random.IntN(90))
		events[random.IntN(len(events))]()
	}
	for each := range zones {
		say("revive --zone %d", each+1)
	}
	say("run 3h\nexpect repaired --within 1s\nexpect placed --within 1s\nexpect still --for 40m")
	return text.String()
}

func TestAMoveThatAZonesLossCutsShortTakesNoReplicaFromThatZone(t *testing.T) {
	w := begin(t, twoTwoOne+`
		drain --node 3
		run 500ms
		coordinator stop
		kill --zone 1
		run 20s
		coordinator start
		run 10m`)
	if replicas, _ := w.inZone(1); replicas != 2*900 {
		t.Errorf("the zone that is away has lost %d replicas", 2*900-replicas)
	}
}
