package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A new planner starts with no tasks and no reservations, while its predecessor's copies are still
// running. It has three things to find out.
//
// First, what needs doing. Most ranges become fresh through a node's digest (rangemap/confirm.go),
// and so do not come to the planner one by one, as reports do. It finds its work in four ways. The
// range map passes on the confirmed ranges that have a learner or an unhealthy replica. A node in
// trouble has its ranges reviewed, as always. The predecessor's Handoff names the other ranges that
// had tasks. And one slow scan of all ranges finds whatever the predecessor had yet to notice.
//
// Second, how much of the budgets is in use. Unknown must not count as zero, so it starts by
// assuming that every copy slot of every node is taken, and lowers that as evidence arrives.
//
// Third, when it knows enough to balance. A node whose ranges are not all known looks emptier than
// it is, so balancing waits. Repair needs only the one range, and does not wait.
//
// journal/takeover.md has the designs that were weighed.

const (
	// For takeoverPeriod after a term begins, every round surveys the nodes. Their digests arrive
	// within milliseconds, and copies and balancing would otherwise wait for the next survey.
	takeoverPeriod = 2 * time.Second
	// inheritedCopyLifetime is longer than any copy lasts that a predecessor began at a rate worth
	// counting.
	inheritedCopyLifetime = time.Minute
	// loadsKnownAfter is how long a node that confirmed its ranges may take to report their loads.
	loadsKnownAfter = 6 * time.Second
	// The scan reviews scanStride ranges every scanEvery, so 640,000 take about a minute.
	scanStride = 1024
	scanEvery  = 100 * time.Millisecond
)

// takeover is how far a planner has come in taking over from its predecessor.
type takeover struct {
	// The scan goes on from scanKey, in order of key, at scanAt. It has passed scanned ranges.
	scanKey []byte
	scanAt  time.Duration
	scanned int

	// balanceReady is set, at balanceReadyAt and for the rest of the term, once so many ranges are
	// fresh that nodes can be compared by their totals.
	balanceReady   bool
	balanceReadyAt time.Duration
	// waitedBefore is how long earlier leaders had already waited for all ranges to be fresh.
	waitedBefore time.Duration

	// copies and waiting come from the Handoff, if there was one.
	copies  map[rangemap.RangeID]CopyHandoff
	waiting []rangemap.RangeID
}

// followTakeover keeps up with the nodes whose digests arrive between two periodic surveys.
// surveyed says whether this round has had such a survey. The result says whether the round should
// go on as if it had, which is also so when balancing has just become possible.
func (p *Planner) followTakeover(surveyed bool) bool {
	_, confirmed := p.ranges.LastConfirmed()
	if !confirmed || p.now-p.ranges.TermStart() > takeoverPeriod {
		return surveyed
	}
	wasReady := p.takeover.balanceReady
	p.surveyNodes()
	// Copies in flight are adopted before other ranges are reviewed, because the budgets stay
	// blocked until those copies are accounted for.
	for _, n := range p.nodes.all {
		for _, learner := range n.Learners[:min(len(n.Learners), maxLightMoves)] {
			if p.tasks.byRange[learner.Range] == nil {
				p.review(learner.Range, false)
			}
		}
	}
	p.surveyBudgets()
	return surveyed || p.takeover.balanceReady != wasReady
}

// loadsAreKnown is false while confirmed ranges may have traffic that they have yet to report.
func (p *Planner) loadsAreKnown() bool {
	at, confirmed := p.ranges.LastConfirmed()
	return !confirmed || p.now-at >= loadsKnownAfter
}

// continueScan reviews the next stride of the one scan of all ranges, which wraps around at the end
// of the keys. Its speed does not depend on the number of ranges, so a change of leader causes no
// burst of work.
func (p *Planner) continueScan() {
	s := &p.takeover
	_, confirmed := p.ranges.LastConfirmed()
	// The scan is one stride longer than the number of ranges, in case ranges merge behind it.
	if !confirmed || p.now < s.scanAt || s.scanned >= p.ranges.Len()+scanStride {
		return
	}
	s.scanAt = p.now + scanEvery
	var next []byte
	count := 0
	for r := range p.ranges.Scan(s.scanKey, nil) {
		if count == scanStride {
			next = slices.Clone(r.Start)
			break
		}
		count++
		if p.tasks.byRange[r.ID] == nil {
			p.review(r.ID, false)
		}
	}
	s.scanKey = next
	s.scanned += count
}

// countInherited lowers each node's counts of inherited copies to what the evidence still allows.
// There are two sources. A node's heartbeat counts its copies, but includes those that this planner
// has adopted or begun. A node's digest lists the learners of the ranges that it leads, and those
// can be crossed off one by one. Without the second, a few ranges that cannot report would keep
// every node's copies counted twice.
func (p *Planner) countInherited() {
	// unadoptedIn counts, by target, the learners that digests list and no move has taken on.
	unadoptedIn := map[rangemap.NodeID]int{}
	// unlisted is how many copies may be running from nodes that have sent no digest.
	unlisted := 0
	for _, n := range p.nodes.all {
		if !n.Confirmed {
			unlisted += n.out.inherited
		}
		n.Learners = slices.DeleteFunc(n.Learners, p.isAccountedFor)
		for _, learner := range n.Learners {
			unadoptedIn[learner.Node]++
		}
	}

	allReviewed := p.ranges.AllFresh() && p.ranges.Backlog() == 0
	allFinished := p.now-p.ranges.TermStart() > inheritedCopyLifetime
	for _, n := range p.nodes.all {
		// No copy has reached such a node, or left it, for longer than a copy lasts.
		longGone := n.Lost || n.State == rangemap.Removed ||
			p.ranges.TermStart()-n.HeardAt > inheritedCopyLifetime
		switch {
		case allReviewed || allFinished || longGone:
			n.out.inherited = 0
			n.in.inherited = 0
		case n.Fresh:
			n.out.inherited = min(n.out.inherited, n.Stats.CopiesOut)
			n.in.inherited = min(n.in.inherited, n.Stats.CopiesIn)
		}
		if n.Confirmed {
			n.out.inherited = min(n.out.inherited, len(n.Learners))
		}
		n.in.inherited = min(n.in.inherited, unadoptedIn[n.ID]+unlisted)
	}
}

// isAccountedFor says whether a learner's copy is known to be over, or is charged to the budgets.
func (p *Planner) isAccountedFor(learner rangemap.Learner) bool {
	r, _ := p.ranges.Range(learner.Range)
	replica, _ := r.On(learner.Node)
	t := p.tasks.byRange[learner.Range]
	charged := t != nil && t.move != nil && t.move.To == learner.Node && t.move.reservation != nil
	return r.Fresh && (charged || !replica.Learner || !replica.Pending)
}

// knowsEnoughToBalance at first requires every range to be fresh. Once RepairWait, and at least a
// minute, has passed, it lets 1% of each node's ranges stay stale. Otherwise a single range without
// a majority, which cannot report, would stop all balancing for good.
func (p *Planner) knowsEnoughToBalance() bool {
	waited := p.takeover.waitedBefore + p.now - p.ranges.TermStart()
	longestWait := max(p.policy.Settings.RepairWait, inheritedCopyLifetime)
	mustWait := !p.ranges.AllFresh() && waited < longestWait
	if mustWait || p.ranges.Backlog() > maxReviews ||
		slices.ContainsFunc(p.nodes.all, p.isAwaited) {
		return false
	}
	return p.ranges.Len() > 0 && (p.ranges.AllFresh() || p.nearlyAllFresh())
}

// BalanceReadySince returns when the planner came to know enough to balance, if it does.
func (p *Planner) BalanceReadySince() (at time.Duration, ready bool) {
	return p.takeover.balanceReadyAt, p.takeover.balanceReady
}

// isAwaited says whether a node is Unheard, and was not already silent when this term began.
func (p *Planner) isAwaited(n *node) bool {
	return n.trouble == Unheard && p.ranges.TermStart()-n.HeardAt < maxSilence
}

// nearlyAllFresh says whether at least 99% of the ranges of every node that is present are fresh.
func (p *Planner) nearlyAllFresh() bool {
	stale := map[rangemap.NodeID]int{}
	lacksTooMany := func(n *node) bool {
		known := max(n.Totals.Replicas, n.Stats.Replicas)
		present := !n.gone() && n.trouble != Unheard
		return present && 100*(n.Totals.Replicas-stale[n.ID]) < 99*known
	}
	for r := range p.ranges.Stale() {
		for _, replica := range r.Replicas {
			stale[replica.Node]++
			if lacksTooMany(p.node(replica.Node)) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(p.nodes.all, lacksTooMany)
}
