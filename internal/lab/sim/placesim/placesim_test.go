package placesim

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

var (
	seeds     = flag.Int("seeds", 40, "how many random scenarios to play")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first random scenario")
)

func play(t testing.TB, seed uint64, text string) *World {
	t.Helper()
	w := NewWorld(Options{Seed: seed, Out: io.Discard})
	if err := w.Play(t.Context(), text); err != nil {
		t.Fatal(err)
	}
	return w
}

// The scenarios that take long at full size get fewer ranges, and the same limits.
func TestScenarios(t *testing.T) {
	fewer := map[string]int{"dead-rack": 160_000, "add-nodes": 80_000}
	for _, name := range Names() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), name, Options{
				Seed:   1,
				Ranges: fewer[name],
				Out:    io.Discard,
			})
			if err != nil || len(report.Misses) > 0 {
				t.Fatal(err, report.Misses)
			}
		})
	}
}

// plain has a scenario's nodes report every range to each new coordinator, as TiKV does.
func plain(text string) string {
	return strings.Replace(text, "cluster --", "cluster --plain --", 1)
}

func TestFailoversWithPlainNodes(t *testing.T) {
	for name, ranges := range map[string]int{"dead-rack": 160_000, "failover-flood": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text, _ := Source(name)
			w := NewWorld(Options{Seed: 1, Ranges: ranges, Out: io.Discard})
			if err := w.Play(t.Context(), plain(text)); err != nil || len(w.Report().Misses) > 0 {
				t.Fatal(err, w.Report().Misses)
			}
		})
	}
}

// Between two coordinators, each thing that a digest covers changes in some range, and nothing else
// in that range does.
func TestDigestsFindEveryChange(t *testing.T) {
	w := play(t, 1, `
		cluster --nodes 24 --racks 6 --ranges 2400 --load 0
		run 10s
		kill --node 1
		run 6m
		coordinator stop
		revive --node 1
		kill --node 2
		resize --range 100 --count 50 --mb 20
		churn --percent 5
		run 5s
		coordinator start
		expect repaired --within 1h`)
	if misses := w.Report().Misses; len(misses) > 0 {
		t.Fatal(misses)
	}
}

// The leader changes every 30 s from the death of a rack until the end of its repair. The same goes
// for the balancing of new nodes.
func TestFrequentFailoversCostLittle(t *testing.T) {
	const rack = "kill --rack 3\n%s\nexpect repaired"
	const balance = "add --nodes 4\n%s\nexpect balanced"
	for name, script := range map[string]string{"repair": rack, "balance": balance} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			took := func(failovers string) time.Duration {
				w := play(t, 1, `
					cluster --nodes 32 --racks 8 --ranges 16000 --delay 100ms --foreground 0.3
					set --repair-wait 1m --rack-wait 1m
					run 2m
					`+fmt.Sprintf(script, failovers))
				if misses := w.Report().Misses; len(misses) > 0 {
					t.Fatal(misses)
				}
				return w.now - 2*time.Minute
			}
			calm := took("")
			troubled := took("coordinator start --every 30s")
			t.Logf("%v without failovers, and %v with", calm, troubled)
			if float64(troubled) > 1.05*float64(calm) {
				t.Errorf("it took %v, against %v without failovers", troubled, calm)
			}
		})
	}
}

func TestSameSeedSameRun(t *testing.T) {
	text := randomScenario(7)
	a := play(t, 7, text).Report()
	b := play(t, 7, text).Report()
	if !reflect.DeepEqual(a, b) {
		t.Fatalf("%+v\nand then\n%+v", a, b)
	}
}

// The last reports of these ranges came from leaders that are still alive, so only the count of
// healthy replicas stands between the new rule and their removal.
func TestNoMajorityIsLeftAlone(t *testing.T) {
	w := play(t, 1, `
		cluster --nodes 12 --racks 6 --ranges 600
		run 10s
		kill --rack 1,2
		run 30s
		rule --replicas 1
		run 20m`)
	misses := w.Report().Misses
	if len(misses) > 0 || w.coordinator.planner.Progress().NoMajority == 0 {
		t.Fatal(misses, w.coordinator.planner.Progress())
	}
}

// After any mix of faults and orders, once the faults end, the cluster heals and then stays still,
// with nothing left reserved.
//
//suite:long
func TestRandomScenarios(t *testing.T) {
	// Each of these once found a bug.
	all := []uint64{85, 144, 384, 411, 436, 700, 998, 1442, 7104, 8551}
	for i := range uint64(*seeds) {
		all = append(all, *firstSeed+i)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			texts := []string{plain(randomScenario(seed))}
			if strings.Contains(texts[0], "coordinator start") {
				texts = append(texts, randomScenario(seed))
			}
			for _, text := range texts {
				w := play(t, seed, text)
				left := w.coordinator.planner.Progress()
				left.Budget = planner.Budget{}
				if misses := w.Report().Misses; len(misses) > 0 || left != (planner.Progress{}) {
					t.Fatalf("%v, with %+v left; rerun with -seed=%d -seeds=1\n%s",
						misses, left, seed, text)
				}
			}
		})
	}
}

func randomScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 2))
	racks := 3 + random.IntN(4)
	nodes := racks * (3 + random.IntN(2))
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	node := func() int { return 1 + random.IntN(nodes) }
	someRange := func() int { return 1 + random.IntN(100) }
	say("cluster --nodes %d --racks %d --ranges 300 --delay %ds", nodes, racks, 1+random.IntN(3))
	say("set --repair-wait 1m --rack-wait 2m --rack 60,2000 --cluster 150,3000")
	events := []func(){
		func() { say("kill --node %d", node()) },
		func() { say("kill --rack %d", 1+random.IntN(racks)) },
		func() { say("revive --node %d,%d", node(), node()) },
		func() { say("revive --rack %d", 1+random.IntN(racks)) },
		func() { say("sicken --node %d --slow", node()) },
		func() { say("sicken --node %d --stalled", node()) },
		func() { say("add --nodes 1") },
		func() { say("drain --node %d", 1+random.IntN(3)) },
		func() { say("churn --percent 10") },
		func() { say("heat --range %d --count 3 --reads 900 --writes 300", someRange()) },
		func() { say("resize --range %d --count 10 --mb %d", someRange(), random.IntN(2)*500) },
		func() {
			say("rule --name r --start %d.5 --end 110 --replicas %d --leader rack=r1",
				someRange(), 3+2*random.IntN(2))
		},
		func() { say("request merge --range %d", someRange()) },
		func() { say("request add-learner --range %d --from %d", someRange(), node()) },
		func() {
			say("coordinator stop\nrun 3s\ncoordinator start --late 2 --late-by %ds",
				random.IntN(40))
		},
	}
	for range 25 {
		say("run %ds", 1+random.IntN(60))
		events[random.IntN(len(events))]()
	}
	for rack := range racks {
		say("revive --rack %d", rack+1)
	}
	say("run 3h\nexpect repaired --within 1s\nexpect still --for 40m")
	return text.String()
}

func TestBadScenariosSayWhere(t *testing.T) {
	for text, want := range map[string]string{
		"":                                    "no commands",
		"run 1m":                              "line 1: a scenario has one cluster command",
		"cluster --nodes 2":                   "line 1: give from 3",
		"cluster --ranges 9\nkil":             `line 2: unexpected argument kil, did you mean "kill"`,
		"cluster --ranges 9\n\nrun 1ms2":      "line 3",
		"cluster --ranges 9\nkill --node 999": "line 2: give --node from 1 to 320",
	} {
		err := NewWorld(Options{Out: io.Discard}).Play(t.Context(), text)
		if !errors.Is(err, ErrScenario) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, name := range Names() {
		text, _ := Source(name)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := parse(text); err != nil && !errors.Is(err, ErrScenario) {
			t.Fatal(err)
		}
	})
}

// BenchmarkIdle reports the share of a core that planning takes in a cluster where nothing happens,
// but for heartbeats and each range's report every ten minutes.
func BenchmarkIdle(b *testing.B) {
	for _, size := range []struct{ nodes, ranges int }{{320, 640_000}, {1000, 2_000_000}} {
		b.Run(fmt.Sprint(size.ranges), func(b *testing.B) {
			w := play(b, 1,
				fmt.Sprintf("cluster --nodes %d --racks %d --ranges %d\nrun 2m",
					size.nodes, size.nodes/20, size.ranges))
			runtime.GC()
			var planning time.Duration
			next := 0
			for b.Loop() {
				w.now += tick
				w.sendHeartbeats()
				for range size.ranges / int(10*time.Minute/tick) {
					r := w.ranges[next%size.ranges]
					w.deliver(r, w.reportOf(r), w.coordinator.term)
					next++
				}
				began := time.Now()
				w.coordinator.planner.Plan(w.now)
				planning += time.Since(began)
			}
			b.ReportMetric(100*planning.Seconds()/(float64(b.N)*tick.Seconds()), "%core")
		})
	}
}
