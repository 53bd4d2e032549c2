package placesim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// An operator gives orders amid faults. No step goes against one, and the counts stay true. Every
// drain that was accepted ends once the nodes are back, although a link may still be cut.
//
//suite:long
func TestRandomOrders(t *testing.T) {
	// Each of these once found a bug.
	all := []uint64{19, 115, 244, 257, 281, 397, 400, 551, 581, 91276}
	for i := range uint64(*seeds) {
		all = append(all, *firstSeed+i)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := randomOrders(seed)
			w := play(t, seed, text)
			if misses := w.Report().Misses; len(misses) > 0 {
				t.Fatalf("%v; rerun with -seed=%d -seeds=1\n%s", misses, seed, text)
			}
		})
	}
}

func TestADrainEndsThoughItsRangesAreLedFromOneEndOfACutLink(t *testing.T) {
	const seed = 5099
	if misses := play(t, seed, randomOrders(seed)).Report().Misses; len(misses) > 0 {
		t.Fatal(misses)
	}
}

func randomOrders(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 4))
	// Neither number need divide the next, so zones and racks are uneven.
	zones := 3 + random.IntN(2)
	racks := zones + random.IntN(4)
	nodes := racks + 2 + random.IntN(2*racks)
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	node := func() int { return 1 + random.IntN(nodes) }
	someRange := func() int { return 1 + random.IntN(40) }
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	place := func() string {
		return oneOf(fmt.Sprint("--node ", node()), fmt.Sprint("--node ", node()),
			fmt.Sprint("--rack ", 1+random.IntN(racks)),
			fmt.Sprint("--zone ", 1+random.IntN(zones)))
	}
	rule := func() {
		say("rule %s %s %s", oneOf("", "", "--name r --start 10.5 --end 30"),
			oneOf("", "--spread rack", "--spread rack", "--spread zone", "--replicas 5",
				"--replicas 4 --spread rack", "--replicas 5 --spread rack", "--zones z1=2,z2=1",
				"--zones z1=2,z2=1 --spread rack", "--replicas 5 --zones z1=2,z2=2,z3=1"),
			oneOf("", "", "--leader-zones z1,z2", "--leader-zones z2"))
	}
	say("cluster --nodes %d --racks %d --zones %d --ranges 40 --delay %ds %s",
		nodes, racks, zones, 1+random.IntN(2), oneOf("", "", "--plain"))
	say("set --repair-wait 1m --rack-wait 2m --target 20,1000 %s", oneOf("", "--zone-wait 3m"))
	say("run 5s")
	rule()
	isSevered := false
	events := []func(){
		rule,
		rule,
		func() { say("kill %s", place()) },
		func() { say("revive %s\nrevive %s", place(), place()) },
		func() { say("maintenance %s", place()) },
		func() { say("maintenance %[1]s\nrun 3s\nkill %[1]s", place()) },
		func() {
			say("revive --zone %[1]d\nmaintenance --zone %[1]d --end", 1+random.IntN(zones))
		},
		func() { say("set --paused") },
		func() { say("set") },
		func() { say("set --paused\nrun 30s\nexpect counted\nset") },
		func() { say("drain --node %d", node()) },
		func() { say("add --nodes 1") },
		func() { say("churn --percent 10") },
		func() { say("request %s --range %d", oneOf("merge", "cancel"), someRange()) },
		func() {
			for range 10 {
				say("request add-learner --range %d --from %d", someRange(), node())
			}
		},
		func() {
			say("coordinator stop\nrun %s\ncoordinator start --late 1 --late-by %ds",
				oneOf("1s", "12s"), random.IntN(20))
		},
		func() {
			if a := node(); !isSevered {
				say("sever --node %d,%d", a, 1+(a+random.IntN(nodes-1))%nodes)
			}
			isSevered = true
		},
	}
	for range 40 {
		say("run %s", oneOf("1s", "2s", "4s", "8s", "20s", "70s"))
		events[random.IntN(len(events))]()
	}
	for each := range zones {
		say("revive --zone %[1]d\nmaintenance --zone %[1]d --end", each+1)
	}
	say("set\nrun 1h\nexpect drained --within 1s\nexpect counted")
	if !isSevered {
		say("expect placed --within 1s\nexpect still --for 5m")
	}
	return text.String()
}
