package placesim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
)

// followers lists the nodes of a range's voters, other than its leader.
func (r *keyRange) followers() (nodes []*node) {
	for _, each := range r.replicas {
		if each.node != r.leader && !each.learner {
			nodes = append(nodes, each.node)
		}
	}
	return nodes
}

// awaitTick lets time pass until the first tick in which happened is true.
func (w *World) awaitTick(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for end := w.now + 10*time.Minute; !happened(); w.run(tick) {
		if w.now >= end {
			t.Fatalf("waited ten minutes for %s", what)
		}
	}
}

// A copy that is much larger than split_bytes would take the place of several others. So a range
// that outgrows that size during a move must be split before a copy of it begins.
func TestRangeThatOutgrowsItsMoveIsSplitBeforeItIsCopied(t *testing.T) {
	for name, grow := range map[string]func(*testing.T, *World){
		"before the command arrives": func(t *testing.T, w *World) {
			w.awaitTick(t, "the command", func() bool { return w.report.Steps > 0 })
			w.then(t, "resize --mb 500")
		},
		"before a new leader restarts the copy": func(t *testing.T, w *World) {
			w.awaitTick(t, "the copy", func() bool { return len(w.copies) > 0 })
			w.then(t, "resize --mb 500")
			r := w.ranges[0]
			w.setLeader(r, r.followers()[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := play(t, 1, oneRange)
			w.then(t, "kill --node %d", w.ranges[0].followers()[0].ID)
			grow(t, w)
			repaired := w.repaired(func(*keyRange) bool { return false })
			w.awaitTick(t, "the repair", func() bool {
				for _, c := range w.copies {
					if c.bytes > w.policy.Settings.SplitBytes {
						t.Fatalf("a copy of %d bytes began, which is over split_bytes", c.bytes)
					}
				}
				return repaired()
			})
			w.then(t, "run 1s")
		})
	}
}

// stallCopy has range 1 take the cluster's whole budget for a copy that makes no progress. Range 2,
// which shares no node with it, then waits to be copied off the node that is returned.
func stallCopy(t *testing.T) (_ *World, from *node) {
	t.Helper()
	w := play(t, 1, `
		cluster --nodes 12 --racks 3 --ranges 2 --uneven 0 --load 0 --plain
		set --cluster 40,150
		run 10s`)
	stalled := w.ranges[0]
	replaced := stalled.followers()[0]
	target := slices.IndexFunc(w.nodes, func(n *node) bool {
		return n.rack == replaced.rack && n.replicas == 0
	})
	from = w.ranges[1].followers()[0]
	w.then(t, `
		sicken --node %[1]d --stalled
		request add-learner --range 1 --from %[2]d --to %[1]d
		run 5s
		request add-learner --range 2 --from %[3]d`, w.nodes[target].ID, replaced.ID, from.ID)
	if len(w.copies) != 1 || w.copies[0].r != stalled {
		t.Fatal("the copy of range 1 did not begin")
	}
	return w, from
}

// While two of a range's three nodes cannot reach the coordinator, the planner may not remove the
// learner of a copy that it has given up. The range keeps its majority, so the copy goes on.
func TestAbandonedCopyKeepsItsBudgetWhileItRuns(t *testing.T) {
	w, from := stallCopy(t)
	cut := w.ranges[0].followers()
	w.then(t, "cut --node %d,%d\nrun 3m", cut[0].ID, cut[1].ID)
	w.then(t, "revive --node %d,%d\nrun 1m", cut[0].ID, cut[1].ID)
	if w.ranges[1].on(from) != nil {
		t.Error("range 2 was not moved once the learner could be removed")
	}
}

// A range that has really lost its majority never reports that its copy has stopped.
func TestRangeWithoutAMajorityGivesBackItsBudget(t *testing.T) {
	for name, leaderDies := range map[string]bool{"leader lives": false, "leader dies": true} {
		t.Run(name, func(t *testing.T) {
			w, from := stallCopy(t)
			dead := w.ranges[0].followers()
			if leaderDies {
				dead[0] = w.ranges[0].leader
			}
			w.then(t, "kill --node %d,%d\nrun 2m", dead[0].ID, dead[1].ID)
			if w.ranges[1].on(from) != nil {
				t.Error("range 2 still waits for the budget")
			}
		})
	}
}

// The copy is given up because its target falls silent, while its grant has long to run.
func TestAbandonedCopyKeepsItsBudgetUntilItsGrantLapses(t *testing.T) {
	w, from := stallCopy(t)
	cut := w.ranges[0].followers()
	w.then(t, "cut --node %d,%d,%d\nrun 2m", cut[0].ID, cut[1].ID, w.copies[0].to.ID)
	if w.ranges[1].on(from) != nil {
		t.Error("range 2 still waits for the budget")
	}
}

// The planner may have heard that the node lost the lead, and not yet that it has it back. It has
// then given the reservation to another copy.
func TestLateGrantIsRefusedByALeaderThatHasReturned(t *testing.T) {
	w := play(t, 1, oneRange)
	r := w.ranges[0]
	w.then(t, "request add-learner --range 1 --from %d", r.followers()[0].ID)
	w.awaitTick(t, "the command", func() bool { return w.report.Steps > 0 })
	w.then(t, "coordinator stop")
	former := r.leader
	w.setLeader(r, r.followers()[1])
	w.setLeader(r, former)
	w.then(t, "run 1s")
	if len(w.copies) > 0 {
		t.Error("the copy began")
	}
}

// largeCopy begins an operator's move of range 1, which is larger than a node's budget, and takes
// longer than a grant lasts. Planning is paused, so it is not split. The cluster has no room for
// range 2 beside it.
func largeCopy(t *testing.T, flags string) (_ *World, moveSecond string) {
	t.Helper()
	w := play(t, 1, `
		cluster --nodes 12 --racks 3 --ranges 2 --uneven 0 --load 0 `+flags+`
		set --source 100,500 --target 80,500 --cluster 4000,2050 --paused
		resize --range 1 --mb 2000
		run 10s`)
	large := w.ranges[0]
	replaced := large.followers()[0]
	target := slices.IndexFunc(w.nodes, func(n *node) bool {
		return n.rack == replaced.rack && n.replicas == 0
	})
	w.then(t, "request add-learner --range 1 --from %d --to %d\nrun 5s",
		replaced.ID, w.nodes[target].ID)
	if len(w.copies) != 1 {
		t.Fatal("the copy of range 1 did not begin")
	}
	return w, fmt.Sprint("request add-learner --range 2 --from ", w.ranges[1].followers()[0].ID)
}

func TestLargeCopyIsChargedInFullAfterAFailover(t *testing.T) {
	for _, late := range []string{"neither", "sender", "recipient", "both"} {
		for _, flags := range []string{"", "--plain"} {
			t.Run(late+" late"+flags, func(t *testing.T) {
				w, moveSecond := largeCopy(t, flags)
				c := w.copies[0]
				lateNodes := map[string]string{
					"sender":    fmt.Sprint("--late-node ", c.from.ID),
					"recipient": fmt.Sprint("--late-node ", c.to.ID),
					"both":      fmt.Sprintf("--late-node %d,%d", c.from.ID, c.to.ID),
				}
				w.then(t, "coordinator start --late-by 12s %s\nrun 5s\n%s\nrun 3m",
					lateNodes[late], moveSecond)
				want := w.ranges[0].bytes + w.ranges[1].bytes
				if w.report.CopiedBytes != want || w.report.Applied[planner.Promote] != 2 {
					t.Errorf("%d bytes were copied to move %d, with the steps %v",
						w.report.CopiedBytes, want, w.report.Applied)
				}
			})
		}
	}
}

// The range reports nothing to the new coordinator, so no move takes over its copy.
func TestCopyThatCannotBeAdoptedIsCharged(t *testing.T) {
	w, moveSecond := largeCopy(t, "--plain")
	w.then(t, "coordinator start")
	sender := w.copies[0].from
	sender.link.lastArrival = w.now + time.Hour // Its reports are held up, but not its heartbeats.
	w.then(t, "run 5s\n%s\nrun 2m", moveSecond)
	if w.report.Applied[planner.Promote] != 1 {
		t.Error("range 2 still waits for the budget")
	}
}

// These scenarios have all that can hide a copy from the coordinator, under budgets that are so
// tight that one copy too many exceeds them.
func TestBudgetsHoldWhileCopiesAreOutOfSight(t *testing.T) {
	// Each of these once found a bug.
	all := []uint64{132, 150, 1633, 2059, 2342, 510070, 520265, 913190}
	for i := range uint64(*seeds) {
		all = append(all, *firstSeed+i)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := hiddenCopiesScenario(seed)
			w := play(t, seed, text)
			left := w.coordinator.planner.Progress()
			isReserved := left.BytesPerS+left.BytesInFlight > 0
			if misses := w.Report().Misses; len(misses) > 0 || isReserved {
				t.Fatalf("%v, with %+v left; rerun with -seed=%d -seeds=1\n%s",
					misses, left, seed, text)
			}
		})
	}
}

func hiddenCopiesScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 3))
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	node := func() int { return 1 + random.IntN(12) }
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	say("cluster --nodes 12 --racks 4 --ranges 120 --load 0 --delay %s %s",
		oneOf("100ms", "1s", "3s"), oneOf("", "--plain"))
	say("set --repair-wait 30s --rack-wait 30s --source %s --target %s --rack %s --cluster %s",
		oneOf("20,300", "100,1000"), oneOf("10,300", "80,1000"),
		oneOf("30,500", "200,2000"), oneOf("60,900", "400,3000"))
	say("run 5s\nkill --node %d\nrun 30s", node())
	failover := func() {
		say("coordinator stop\nrun %s\ncoordinator start --late %d --late-by %ds",
			oneOf("100ms", "3s", "40s"), random.IntN(4), random.IntN(80))
	}
	events := []func(){
		failover,
		failover,
		func() { say("cut --node %d,%d", node(), node()) },
		func() { say("kill --node %d", node()) },
		func() { say("revive --rack %d", 1+random.IntN(4)) },
		func() { say("sicken --node %d %s", node(), oneOf("--stalled", "--copy-mb 1")) },
		func() { say("churn --percent 30") },
		func() { say("hold --for 10s --by 25s") },
		func() {
			id := 1 + random.IntN(120)
			say("request add-learner --range %d --from %d", id, node())
			say("resize --range %d --mb %s", id, oneOf("30", "700", "1500"))
		},
	}
	for range 25 {
		events[random.IntN(len(events))]()
		say("run %ds", 1+random.IntN(25))
	}
	say("revive --rack 1,2,3,4\nrun 1h\nexpect repaired --within 1s")
	return text.String()
}
