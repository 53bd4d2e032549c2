package placesim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// excusedFor is how long the planner is allowed not to know of a death. During that time only
	// the storage node's own check can stop an unsafe step, and those that it stops are counted
	// separately, in Report.RefusedByNodes.
	excusedFor = 20 * time.Second
	// undoneWithin is how soon a replica or a lead must come back to a node for its move to count
	// as undone.
	undoneWithin = 30 * time.Minute
	// balancedWithin is how near to the mean disk use every node must come, as a fraction of it.
	balancedWithin = 0.05
)

// judge is what the verdicts need to remember.
type judge struct {
	// lostBytes is the size of the replicas that have died since the last `expect repaired`. The
	// waits before repair end at firstDueAt for the first of them, and at dueAt for the last.
	lostBytes         int64
	firstDueAt, dueAt time.Duration
	// movedOffAt is when heat or balance last took a replica or a lead off a node.
	movedOffAt map[position]time.Duration
	lastMove   time.Duration
	// awaitingRepair is set from a failover until its first step of repair.
	awaitingRepair bool
}

// position is a range's replica on one node or, with leads, its leadership there.
type position struct {
	id    rangemap.RangeID
	node  *node
	leads bool
}

// judgeStep judges a step when it is planned, whether or not a node would then refuse it.
func (w *World) judgeStep(step planner.Step) {
	w.report.Steps++
	r := w.ranges[step.Range-1]
	c := &w.coordinator
	if r == nil {
		return
	}
	// The planner may choose a node only after it has heard from it in this term.
	choosesNode := step.Kind == planner.Transfer ||
		(step.Kind == planner.AddLearner && step.Reason.Cause != planner.Adopted)
	if r.freshIn != c.term || (choosesNode && w.nodes[step.Node-1].link.heardIn != c.term) {
		w.report.StaleCommands++
		w.trace("STALE %v", step)
	}
	if r.epoch == step.Epoch && w.unsafe(r, step) {
		w.report.UnsafeSteps++
		w.trace("UNSAFE %v", step)
	}
	w.judgeByOrders(r, step)
	cause := step.Reason.Cause
	if w.judge.awaitingRepair && (cause == planner.ReplicaLost || cause == planner.LastCopies) {
		w.judge.awaitingRepair = false
		w.report.RepairResumedS = max(w.report.RepairResumedS, (w.now - c.began).Seconds())
	}
}

// unsafe says whether a step would leave a range without a healthy majority, or would take it below
// the number of voters that its rule asks for.
func (w *World) unsafe(r *keyRange, step planner.Step) bool {
	after, _ := w.replicasAfter(r, step)
	seemsHealthy := func(r replica) bool {
		since, down := r.downSince()
		return !r.behind && (!down || w.now-since < excusedFor)
	}
	return !hasMajority(after, seemsHealthy) ||
		voters(after) < min(voters(r.replicas), w.wantedReplicas(r))
}

func voters(replicas []replica) (voters int) {
	for _, replica := range replicas {
		if !replica.learner {
			voters++
		}
	}
	return voters
}

// wantedReplicas searches the rules itself, so that the judge does not rely on the planner's
// search.
func (w *World) wantedReplicas(r *keyRange) (replicas int) {
	for _, rule := range w.policy.Rules {
		if rule.Name == planner.DefaultRule {
			replicas = rule.Replicas
			continue
		}
		key := encodeKey(r.start)
		beforeEnd := rule.End == nil || bytes.Compare(key, rule.End) < 0
		if bytes.Compare(rule.Start, key) <= 0 && beforeEnd {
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
	// Only heat and balance can be said to undo a move. Repair, a rule or a sick node is a new
	// reason.
	cause := step.Reason.Cause
	if cause != planner.Hot && cause != planner.DiskBalance && cause != planner.LeaderBalance {
		return
	}
	switch step.Kind {
	case planner.Promote:
		if step.Replaces != 0 {
			w.judge.movedOffAt[position{r.id, w.nodes[step.Replaces-1], false}] = w.now
		}
	case planner.Remove:
		w.judge.movedOffAt[position{r.id, w.nodes[step.Node-1], false}] = w.now
	case planner.Transfer:
		w.judge.movedOffAt[position{r.id, r.leader, true}] = w.now
		fallthrough
	case planner.AddLearner:
		to := position{r.id, w.nodes[step.Node-1], step.Kind == planner.Transfer}
		if at, ok := w.judge.movedOffAt[to]; ok && w.now-at < undoneWithin {
			w.report.MovesUndone++
			w.trace("UNDONE %v", step)
		}
	}
}

// judgeBudgets counts a breach if the copies that are really running exceed any budget in this
// tick. A range that is larger than a whole budget is allowed if it is the only one in flight.
func (w *World) judgeBudgets() {
	s := &w.policy.Settings
	budgets := [...]planner.Budget{s.Source, s.Target, s.Rack, s.Rack, s.Cluster}
	w.report.PeakBytesPerS = max(w.report.PeakBytesPerS, w.cluster.bytesPerS)
	for _, c := range w.copies {
		for i, f := range w.flowsOf(c) {
			b := budgets[i]
			tooFast := b.BytesPerS > 0 && f.bytesPerS > b.BytesPerS
			tooMuch := b.BytesInFlight > 0 && f.bytes > b.BytesInFlight && f.copies > 1
			if tooMuch && f != &c.from.out {
				tooMuch = w.exceedsBesideConfined(i, f, b)
			}
			if tooFast || tooMuch {
				w.report.BudgetBreaches++
				w.trace("BREACH of %+v by %+v, with range %d from node %d to node %d",
					b, *f, c.r.id, c.from.ID, c.to.ID)
				return
			}
		}
	}
}

// exceedsBesideConfined judges the bytes of a flow that several senders share, which is at index i
// of flowsOf. It leaves out the huge and the long copies, which P6 counts only for a share.
func (w *World) exceedsBesideConfined(i int, f *flow, b planner.Budget) bool {
	var rest flow
	for _, c := range w.copies {
		isHuge := c.bytes > planner.HugeSplits*w.policy.Settings.SplitBytes
		learner := c.r.on(c.to)
		isLong := learner != nil && w.now-learner.addedAt >= planner.LongCopy
		if w.flowsOf(c)[i] == f && !isHuge && !isLong {
			rest.copies++
			rest.bytes += c.bytes
		}
	}
	return rest.bytes > b.BytesInFlight && rest.copies > 1
}

// noteLoss records how much must be copied for some nodes that have just died, and from when.
func (w *World) noteLoss(nodes []*node) {
	wait := w.policy.Settings.RepairWait
	first := w.judge.lostBytes == 0
	for _, n := range nodes {
		w.judge.lostBytes += n.bytes
		if w.isMostlyDead(n.rack) {
			wait = w.policy.Settings.RackWait
		}
	}
	w.judge.dueAt = w.now + wait
	if first {
		w.judge.firstDueAt = w.judge.dueAt
	}
}

// isMostlyDead says whether a rack has several nodes, and over half of them are dead.
func (w *World) isMostlyDead(r *rack) bool {
	var all, dead int
	for _, n := range w.nodes {
		if n.rack != r {
			continue
		}
		all++
		if n.dead {
			dead++
		}
	}
	return all > 1 && 2*dead > all
}

// leastRepairTime is a lower bound on the time of a repair. It assumes that every live node sends
// and receives all that the budgets and links allow, with no delay, and whether or not it holds the
// right ranges. No planner could do better.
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
				rate += limit(limit(w.config.linkBytesPerS(), s.Source), s.Target)
			}
		}
		total += limit(rate, s.Rack)
	}
	return time.Duration(float64(w.judge.lostBytes) / float64(max(limit(total, s.Cluster), 1)) *
		float64(time.Second))
}

// repaired returns a test of whether every range that is not exempt has been repaired. The test
// resumes at the last range that failed it, so that calling it often is cheap.
func (w *World) repaired(exempt func(*keyRange) bool) func() bool {
	next := 0
	return func() bool {
		for range w.ranges {
			if r := w.ranges[next]; r != nil && !w.isRepaired(r) && !exempt(r) {
				return false
			}
			next = (next + 1) % len(w.ranges)
		}
		return true
	}
}

// isRepaired says whether a range has its rule's number of voters, all healthy, and no replica on a
// node that is leaving.
func (w *World) isRepaired(r *keyRange) bool {
	unwanted := func(r replica) bool {
		return r.node.State != rangemap.Serving || (!r.healthy() && !r.learner)
	}
	return voters(r.replicas) >= w.wantedReplicas(r) && !slices.ContainsFunc(r.replicas, unwanted)
}

func (w *World) live() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return n.dead || n.State != rangemap.Serving
	})
}

// imbalance returns how far the furthest node is from the mean disk use, as a fraction of it, and
// the fewest bytes that must move to bring every node within balancedWithin.
func (w *World) imbalance() (worst float64, leastBytes float64) {
	var used, capacity, excess, lack float64
	live := w.live()
	for _, n := range live {
		used += float64(n.bytes)
		capacity += float64(n.capacityBytes)
	}
	for _, n := range live {
		fair := max(used/capacity*float64(n.capacityBytes), 1)
		off := float64(n.bytes) - fair
		worst = max(worst, math.Abs(off)/fair)
		excess += max(off-balancedWithin*fair, 0)
		lack += max(-off-balancedWithin*fair, 0)
	}
	return worst, max(excess, lack)
}

func (w *World) hottestOverMean() float64 {
	var sum, hottest int64
	live := w.live()
	for _, n := range live {
		sum += n.load
		hottest = max(hottest, n.load)
	}
	return float64(hottest) * float64(len(live)) / float64(max(sum, 1))
}

func (w *World) trace(format string, args ...any) {
	if w.Trace {
		fmt.Fprintf(w.Out, "%-7v %s\n", w.now.Truncate(time.Second), fmt.Sprintf(format, args...))
	}
}
