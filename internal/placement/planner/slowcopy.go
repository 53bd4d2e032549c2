package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A repair lasts as long as its slowest copy, so one node that copies slowly (a straggler) holds it
// up while all the others are idle. Such a node either declares a low rate in its heartbeats, or
// gives itself away by copies that are late. It then receives only the replicas that no other node
// can take, and sends no repair that another replica could send.

// A node that declares less than the median rate divided by slowCopyShare counts as slow.
const slowCopyShare = 4

// A copyRecord is how a node's copies in one direction have gone. A late copy may be the fault of
// either end. So a node is blamed, until slowUntil, only after late copies with two different
// partners, and none on time in between.
type copyRecord struct {
	latePartner rangemap.NodeID
	slowUntil   time.Duration
}

func (c *copyRecord) noteLate(partner rangemap.NodeID, until time.Duration) {
	if c.latePartner != 0 && c.latePartner != partner {
		c.slowUntil = until
	}
	c.latePartner = partner
}

// copySpeed is the evidence that one node copies slowly.
type copySpeed struct {
	declaresSlow   bool
	sent, received copyRecord
	// earned is how many more than largeCopies it may run at once.
	earned int
	// blocked has the targets that took another sender's copy after this node's had stalled, and
	// until when that is remembered.
	blocked map[rangemap.NodeID]time.Duration
}

// noteBlocked does not renew its memory, so that a link which has been mended is tried again.
func (c *copySpeed) noteBlocked(target rangemap.NodeID, now time.Duration) {
	maps.DeleteFunc(c.blocked, func(_ rangemap.NodeID, at time.Duration) bool { return at <= now })
	if c.blocked == nil {
		c.blocked = map[rangemap.NodeID]time.Duration{}
	}
	c.blocked[target] = cmp.Or(c.blocked[target], now+pinFor)
}

// copyWindow is how many copies a node may send at once, or receive. Many copies only help a node
// that keeps up with its budget. On slower hardware they would all be late, and be moved from node
// to node. So the window follows the rule of TCP's slow start. A node that does not say how many
// copies it can run may not keep to their rates either, and its window never opens.
func (n *node) copyWindow() int {
	return max(min(largeCopies+n.copySpeed.earned, n.Stats.MaxCopies), largeCopies)
}

// noteCopy quadruples the window in each round of prompt copies, and halves it for a slow one. A
// copy that ran nearly alone shows nothing about a full window.
func (n *node) noteCopy(wasPrompt bool) {
	switch {
	case !wasPrompt:
		n.copySpeed.earned /= 2
	case 2*max(n.in.copies, n.out.copies) > n.copyWindow():
		n.copySpeed.earned = min(n.copySpeed.earned+3, copySlots-largeCopies)
	}
}

// closeIdleWindows must be called once in each surveyEvery. What the hardware bore a while ago may
// not hold for the next repair.
func (t *nodeTable) closeIdleWindows() {
	for _, n := range t.all {
		if n.in.copies+n.out.copies == 0 {
			n.copySpeed.earned /= 2
		}
	}
}

// isSlow lets evidence in either direction count for both, since they share a disk and a link.
func (c *copySpeed) isSlow(now time.Duration) bool {
	return c.declaresSlow || now < max(c.sent.slowUntil, c.received.slowUntil)
}

func (p *Planner) copiesSlowly(n *node) bool { return n.copySpeed.isSlow(p.now) }

// CopiesSlowly says whether a node that is present is passed over for the speed of its copies.
func (p *Planner) CopiesSlowly(id rangemap.NodeID) bool {
	n := p.node(id)
	return !n.gone() && p.copiesSlowly(n)
}

// surveyCopyRates finds the nodes that declare a much lower rate than the median. A rate above the
// target budget counts as that budget, since no more would be used.
func (p *Planner) surveyCopyRates() {
	usable := func(n *node) int64 {
		return min(n.Stats.CopyBytesPerS, orUnbounded(p.policy.Settings.Target.BytesPerS))
	}
	var rates []int64
	for _, n := range p.nodes.all {
		if n.fit() && usable(n) > 0 {
			rates = append(rates, usable(n))
		}
	}
	if len(rates) == 0 {
		return
	}
	slices.Sort(rates)
	for _, n := range p.nodes.all {
		n.copySpeed.declaresSlow = usable(n) > 0 && usable(n) < rates[len(rates)/2]/slowCopyShare
	}
}

// gradeCopy enters a copy in the records of both its ends, once it has either arrived or become
// late.
func (p *Planner) gradeCopy(r *rangemap.Range, m *move, arrived, late bool) {
	if m.graded || m.source != r.Leader || (!arrived && !late) {
		return
	}
	m.graded = true
	source := p.node(m.source)
	target := p.node(m.To)
	wasPrompt := arrived && p.now < m.lateAt-lateAfter+copyLasts
	source.noteCopy(wasPrompt)
	target.noteCopy(wasPrompt)
	learner, added := r.On(m.To)
	switch {
	case arrived && p.now < m.lateAt:
		source.copySpeed.sent = copyRecord{}
		target.copySpeed.received = copyRecord{}
	case arrived || !added || learner.Down() || source.overdue || target.overdue:
		// A late report, a refused command or an outage says nothing about the speed of copies.
	default:
		// If one end is known to be slow, that explains the delay, and the other end is not blamed.
		until := p.now + 2*p.policy.Settings.RepairWait
		sourceWasSlow := p.copiesSlowly(source)
		if !p.copiesSlowly(target) {
			source.copySpeed.sent.noteLate(target.ID, until)
		}
		if !sourceWasSlow {
			target.copySpeed.received.noteLate(source.ID, until)
		}
	}
}

// hasFasterTarget says whether a copy to a slow node could go to another node instead.
func (p *Planner) hasFasterTarget(r *rangemap.Range, m *move) bool {
	cause := m.Reason.Cause
	switch {
	case cause == Requested:
		return false
	case cause == Adopted && p.lacksReplicas(r):
		cause = ReplicaLost
	}
	v := p.vacancy(r, m.From, cause)
	if cause == Adopted && m.From == 0 {
		v.maxCrowding = v.rule.crowding(p.node(m.To), v.staying)
	}
	return slices.ContainsFunc(p.nodes.all, func(n *node) bool {
		return !p.isLastChoice(n) && p.refusal(&v, n).Cause == ""
	})
}

// isLastChoice says whether a node gets a replica only if no other can take it.
func (p *Planner) isLastChoice(n *node) bool {
	return n.sick() || p.now < n.backoffUntil || p.copiesSlowly(n)
}

// fasterSender returns a voter that should take over the lead and send a range's repair, because
// the present leader copies slowly. It returns nil if there is no need, or no such voter.
func (p *Planner) fasterSender(r *rangemap.Range) *node {
	if !p.copiesSlowly(p.node(r.Leader)) {
		return nil
	}
	next := p.bestNextLeader(r)
	if next != nil && p.rules.at(r.Start).standingOf(next) == fitToLead && !p.copiesSlowly(next) {
		return next
	}
	return nil
}

// fromFastSender returns repair, or else a transfer of leadership that should come first.
func (p *Planner) fromFastSender(r *rangemap.Range, repair need) need {
	if next := p.fasterSender(r); next != nil {
		return wants(Transfer, Reason{Cause: SlowCopies, Node: r.Leader}, 0, next.ID)
	}
	return repair
}
