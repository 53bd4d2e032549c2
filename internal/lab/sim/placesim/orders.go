package placesim

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file judges each step by the operator's standing orders: a rule's spread, maintenance, a
// pause, and the replica that a requested move names.

// inFlightFor is how long after its last step a move may still be under way. The planner gives a
// step 30 s.
const inFlightFor = 40 * time.Second

// orders is what those verdicts need to remember.
type orders struct {
	lastStepAt map[*keyRange]time.Duration
	// announced has each range's latest copy, as `meridian moves` showed it when it began.
	announced map[*keyRange]announcedCopy
	// finishing has the ranges that may get steps in this pause, each with the fewest voters that
	// it may be left with.
	finishing map[*keyRange]int
}

type announcedCopy struct {
	planner.Move
	confVer uint64
}

func newOrders() orders {
	return orders{
		lastStepAt: map[*keyRange]time.Duration{},
		announced:  map[*keyRange]announcedCopy{},
		finishing:  map[*keyRange]int{},
	}
}

// notePause is called as a pause begins.
func (w *World) notePause() {
	clear(w.orders.finishing)
	// A move gets no steps while its range has no majority, but is still under way.
	for _, m := range w.coordinator.planner.Moves() {
		if r := w.ranges[m.Range-1]; r != nil {
			w.orders.lastStepAt[r] = w.now
		}
	}
	for r, at := range w.orders.lastStepAt {
		if r.hasLearner() {
			w.orders.finishing[r] = voters(r.replicas)
		} else if w.now-at < inFlightFor {
			w.orders.finishing[r] = voters(r.replicas) - 1
		}
	}
}

func (r *keyRange) hasLearner() bool { return voters(r.replicas) < len(r.replicas) }

func (w *World) judgeByOrders(r *keyRange, step planner.Step) {
	o := &w.orders
	o.lastStepAt[r] = w.now
	// A range that splits by itself gives its learner to both halves.
	isAsked := step.Reason.Cause == planner.Requested ||
		w.coordinator.planner.Dealer.IsScattering(r.id)
	if o.finishing[r] == 0 && (isAsked || r.hasLearner()) {
		o.finishing[r] = voters(r.replicas)
	}
	if r.epoch != step.Epoch {
		return
	}
	after, changes := w.replicasAfter(r, step)
	if step.Kind == planner.AddLearner && changes {
		move, _ := w.coordinator.planner.MoveOf(r.id)
		o.announced[r] = announcedCopy{move, r.epoch.ConfVer}
	}
	count := func(order string, isBroken bool) {
		if isBroken {
			w.report.Disobeyed[order]++
			w.trace("AGAINST %s: %v", order, step)
		}
	}
	fewest, isFinishing := o.finishing[r]
	count("a pause", w.policy.Paused && (!isFinishing || voters(after) < fewest))
	if !changes {
		return
	}
	count("maintenance", w.outlastsMaintenance(r, r.replicas, 0) &&
		!w.outlastsMaintenance(r, after, excusedFor))
	i := slices.IndexFunc(r.replicas, func(old replica) bool {
		stays := func(each replica) bool { return each.node == old.node }
		return !old.learner && !slices.ContainsFunc(after, stays)
	})
	if i >= 0 && !w.mayStay(r, r.replicas[i].node) {
		return // Its replica would have gone anyway.
	}
	count("a spread", w.lackingDomains(r, after) > w.lackingDomains(r, r.replicas))
	copied, exists := o.announced[r]
	if i < 0 || !exists || r.epoch.ConfVer > copied.confVer+2 {
		return
	}
	leaver := r.replicas[i].node
	isOther := copied.From != 0 && r.on(w.nodes[copied.From-1]) != nil &&
		r.on(w.nodes[copied.To-1]) != nil && leaver.ID != copied.From && leaver.ID != copied.To
	isSurplus := step.Reason.Cause == planner.TooManyReplicas
	count("maintenance", isOther && leaver.Maintenance && !isSurplus)
	count("a request", isOther && copied.Reason.Cause == planner.Requested && copied.Into == 0)
}

// mayStay says that a node is not leaving, and that the range's rule allows it.
func (w *World) mayStay(r *keyRange, n *node) bool {
	rule := w.policy.Rules.At(encodeKey(r.start))
	inZones := len(rule.Zones) == 0 || rule.Zones[n.zoneName()] > 0
	return n.State == rangemap.Serving && !n.Lost && inZones && rule.Requirements().Admit(n.Labels)
}

// outlastsMaintenance says whether some replicas would have a majority if all nodes in maintenance
// were stopped. A death counts only once it is as old as grace.
func (w *World) outlastsMaintenance(r *keyRange, replicas []replica, grace time.Duration) bool {
	return hasMajority(replicas, func(each replica) bool {
		since, down := each.downSince()
		isUp := (!down || w.now-since < grace) && !w.severed.parts(r.leader, each.node)
		return isUp && !each.node.Maintenance && !each.behind
	})
}

// lackingDomains is how many more zones or racks the voters need to meet the range's hard spread.
// Voters beyond the rule's number need none.
func (w *World) lackingDomains(r *keyRange, replicas []replica) int {
	rule := w.policy.Rules.At(encodeKey(r.start))
	if rule.Spread == "" {
		return 0
	}
	return max(min(voters(replicas), rule.Replicas)-countDomains(replicas, rule.Spread), 0)
}

// countDomains counts the values that the voters have for a label. No two zones share a rack's name
// here, and a node without the label is alone in its domain.
func countDomains(replicas []replica, label string) (count int) {
	seen := map[string]bool{}
	for _, each := range replicas {
		if value := each.node.Labels[label]; !each.learner && (value == "" || !seen[value]) {
			seen[value] = true
			count++
		}
	}
	return count
}
