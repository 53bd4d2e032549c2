package placesim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	// excusedFor is how long the planner may be ignorant of a death. Until then only the storage node's own
	// check can stop a step, and those that it stops are counted apart.
	excusedFor = 20 * time.Second
	// undoneWithin is how soon a replica or a lead must come back to a node for its move to count as undone.
	undoneWithin = 30 * time.Minute
	// balancedWithin is how near to the mean use every node must come.
	balancedWithin = 0.05
)

// judge is what the verdicts need to remember.
type judge struct {
	// lostBytes is what has died since the last repair was awaited, and dueAt the end of the wait for the
	// last of it.
	lostBytes         int64
	firstDueAt, dueAt time.Duration
	left              map[placement]time.Duration
	lastMove          time.Duration
	// awaitingRepair is set from a failover until its first step of repair.
	awaitingRepair bool
}

type placement struct {
	id    atlas.RangeID
	node  *node
	leads bool
}

// judgeStep looks at a step as it is planned, whether or not a node would then refuse it.
func (w *World) judgeStep(step planner.Step) {
	w.report.Steps++
	r, c := w.ranges[step.Range-1], &w.coordinator
	if r == nil {
		return
	}
	weighsNode := step.Kind == planner.Transfer || step.Kind == planner.AddLearner && step.Reason.Cause != planner.Adopted
	if r.vouchedIn != c.term || weighsNode && w.nodes[step.Node-1].link.heardIn != c.term {
		w.report.StaleCommands++
		w.trace("STALE %v", step)
	}
	if r.epoch == step.Epoch && w.unsafe(r, step) {
		w.report.UnsafeSteps++
		w.trace("UNSAFE %v", step)
	}
	if cause := step.Reason.Cause; w.judge.awaitingRepair && (cause == planner.ReplicaLost || cause == planner.LastCopies) {
		w.judge.awaitingRepair = false
		w.report.RepairResumedS = max(w.report.RepairResumedS, (w.now - c.began).Seconds())
	}
}

// unsafe steps leave a range without a healthy majority, or with fewer voters than its rule asks for.
func (w *World) unsafe(r *keyRange, step planner.Step) bool {
	after, _ := w.replicasAfter(r, step)
	seemsHealthy := func(r replica) bool {
		since, down := r.downSince()
		return !r.behind && (!down || w.now-since < excusedFor)
	}
	return !hasMajority(after, seemsHealthy) || voters(after) < min(voters(r.replicas), w.wantedReplicas(r))
}

func voters(replicas []replica) (voters int) {
	for _, replica := range replicas {
		if !replica.learner {
			voters++
		}
	}
	return voters
}

func (w *World) wantedReplicas(r *keyRange) (replicas int) {
	for _, rule := range w.policy.Rules {
		if rule.Name == planner.DefaultRule {
			replicas = rule.Replicas
		} else if key := encodeKey(r.start); bytes.Compare(rule.Start, key) <= 0 && (rule.End == nil || bytes.Compare(key, rule.End) < 0) {
			return rule.Replicas
		}
	}
	return replicas
}

// noteMove counts a step that takes effect.
func (w *World) noteMove(r *keyRange, step planner.Step) {
	w.trace("%v", step)
	w.judge.lastMove = w.now
	w.report.Applied[step.Kind]++
	// A move that repair, a rule or a sick node calls for is no change of mind.
	if cause := step.Reason.Cause; cause != planner.Hot && cause != planner.DiskBalance && cause != planner.LeaderBalance {
		return
	}
	switch step.Kind {
	case planner.Remove:
		w.judge.left[placement{r.id, w.nodes[step.Node-1], false}] = w.now
	case planner.Transfer:
		w.judge.left[placement{r.id, r.leader, true}] = w.now
		fallthrough
	case planner.AddLearner:
		if at, ok := w.judge.left[placement{r.id, w.nodes[step.Node-1], step.Kind == planner.Transfer}]; ok && w.now-at < undoneWithin {
			w.report.MovesUndone++
			w.trace("UNDONE %v", step)
		}
	}
}

// judgeBudgets counts the ticks in which the copies really under way exceed a budget. A range that is larger
// than a whole budget may travel alone.
func (w *World) judgeBudgets() {
	s := &w.policy.Settings
	budgets := [...]planner.Budget{s.Source, s.Target, s.Rack, s.Rack, s.Cluster}
	w.report.PeakBytesPerS = max(w.report.PeakBytesPerS, w.cluster.bytesPerS)
	for _, c := range w.copies {
		for i, f := range w.flowsOf(c) {
			if b := budgets[i]; b.BytesPerS > 0 && f.bytesPerS > b.BytesPerS || b.BytesInFlight > 0 && f.bytes > b.BytesInFlight && f.copies > 1 {
				w.report.BudgetBreaches++
				w.trace("BREACH of %+v by %+v, with range %d from node %d to node %d", b, *f, c.r.id, c.from.ID, c.to.ID)
				return
			}
		}
	}
}

// noteLoss records what must be copied for some nodes that have just died, and from when.
func (w *World) noteLoss(nodes []*node) {
	wait, first := w.policy.Settings.RepairWait, w.judge.lostBytes == 0
	for _, n := range nodes {
		w.judge.lostBytes += n.bytes
		mates := slices.DeleteFunc(slices.Clone(w.nodes), func(mate *node) bool { return mate.rack != n.rack })
		if all := len(mates); all > 1 && 2*len(slices.DeleteFunc(mates, func(mate *node) bool { return !mate.dead })) > all {
			wait = w.policy.Settings.RackWait
		}
	}
	if w.judge.dueAt = w.now + wait; first {
		w.judge.firstDueAt = w.judge.dueAt
	}
}

// leastRepairTime has every live node send and receive all that the budgets and links allow, with no delay
// and whether or not it holds the right ranges. No planner could do better.
func (w *World) leastRepairTime() time.Duration {
	s := &w.policy.Settings
	limit := func(rate int64, b planner.Budget) int64 {
		if b.BytesPerS > 0 {
			return min(rate, b.BytesPerS)
		}
		return rate
	}
	var total int64
	for _, rack := range w.racks {
		var rate int64
		for _, n := range w.live() {
			if n.rack == rack {
				rate += limit(limit(w.shape.linkBytesPerS(), s.Source), s.Target)
			}
		}
		total += limit(rate, s.Rack)
	}
	return time.Duration(float64(w.judge.lostBytes) / float64(max(limit(total, s.Cluster), 1)) * float64(time.Second))
}

// repaired returns a test of whether every range has its rule's number of voters, all healthy and
// on nodes that are to stay. It goes on from the last range that did not, so that asking often is cheap.
func (w *World) repaired(exempt func(*keyRange) bool) func() bool {
	next := 0
	return func() bool {
		for range w.ranges {
			if r := w.ranges[next]; r != nil && !w.whole(r) && !exempt(r) {
				return false
			}
			next = (next + 1) % len(w.ranges)
		}
		return true
	}
}

func (w *World) whole(r *keyRange) bool {
	unwanted := func(r replica) bool { return r.node.State != atlas.Serving || !r.healthy() && !r.learner }
	return voters(r.replicas) >= w.wantedReplicas(r) && !slices.ContainsFunc(r.replicas, unwanted)
}

func (w *World) live() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.dead || n.State != atlas.Serving })
}

// imbalance returns how far the furthest node is from the mean use, as a share of it, and the fewest bytes
// that must move to bring every node within balancedWithin.
func (w *World) imbalance() (worst float64, leastBytes float64) {
	var used, capacity, excess, lack float64
	live := w.live()
	for _, n := range live {
		used, capacity = used+float64(n.bytes), capacity+float64(n.capacityBytes)
	}
	for _, n := range live {
		fair := max(used/capacity*float64(n.capacityBytes), 1)
		off := float64(n.bytes) - fair
		worst = max(worst, math.Abs(off)/fair)
		excess, lack = excess+max(off-balancedWithin*fair, 0), lack+max(-off-balancedWithin*fair, 0)
	}
	return worst, max(excess, lack)
}

func (w *World) hottestOverMean() float64 {
	var sum, hottest int64
	live := w.live()
	for _, n := range live {
		sum, hottest = sum+n.load, max(hottest, n.load)
	}
	return float64(hottest) * float64(len(live)) / float64(max(sum, 1))
}

func (w *World) trace(format string, args ...any) {
	if w.Trace {
		fmt.Fprintf(w.Out, "%-7v %s\n", w.now.Truncate(time.Second), fmt.Sprintf(format, args...))
	}
}
