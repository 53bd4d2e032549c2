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
// assuming that every node's whole budget is in use. A node's first heartbeat lists the copies that
// it really runs. A node that stays silent is charged until its grants have lapsed (grant.go),
// unless all the nodes that it could be sending to have denied that.
//
// Third, when it knows enough to balance. A node whose ranges are not all known looks emptier than
// it is, so balancing waits. Repair needs only the one range, and does not wait.
//
// journal/takeover.md has the designs that were weighed.

const (
	// For takeoverPeriod after a term begins, every round surveys the nodes. Their digests arrive
	// within milliseconds, and copies and balancing would otherwise wait for the next survey.
	takeoverPeriod = 2 * time.Second
	// loadsKnownAfter is how long a node that confirmed its ranges may take to report their loads.
	loadsKnownAfter = 6 * time.Second
	// The scan reviews scanStride ranges every scanEvery, so 640,000 take about a minute.
	scanStride = 1024
	scanEvery  = 100 * time.Millisecond
	// While `meridian status` waits for the scan, it takes up to hurriedStrides at a time.
	hurriedStrides = 8
)

// takeover is how far a planner has come in taking over from its predecessor.
type takeover struct {
	// The scan goes on from scanKey, in order of key, at scanAt. It has passed scanned ranges.
	scanKey []byte
	scanAt  time.Duration
	scanned int
	// hasComparedAll says that this leader, or those before it, have compared every range with the
	// present rules and labels.
	hasComparedAll bool
	// hasCaughtUp says that a round has ended with every range fresh, no report left to review, and
	// any scan begun.
	hasCaughtUp bool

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
	// Copies in flight are adopted before other ranges are reviewed, so that no new copy takes the
	// budget that they need.
	for _, n := range p.nodes.all {
		for _, learner := range n.Learners[:min(len(n.Learners), maxLightMoves)] {
			if p.tasks.of(learner.Range) == nil {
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
	if !confirmed && p.ranges.AllFresh() && p.ranges.Backlog() == 0 {
		s.hasComparedAll = true // Every range has reported.
	}
	// The scan is one stride longer than the number of ranges, in case ranges merge behind it.
	if !confirmed || p.now < s.scanAt || s.scanned >= p.ranges.Len()+scanStride {
		return
	}
	s.scanAt = p.now + scanEvery
	p.scanOneStride()
	for i := 1; i < hurriedStrides && !s.hasComparedAll; i++ {
		p.mayPause()
		p.scanOneStride()
	}
}

func (p *Planner) noteCatchingUp() {
	_, confirmed := p.ranges.LastConfirmed()
	if p.ranges.AllFresh() && p.ranges.Backlog() == 0 && (!confirmed || p.takeover.scanned > 0) {
		p.takeover.hasCaughtUp = true
	}
}

func (p *Planner) scanOneStride() {
	s := &p.takeover
	var next []byte
	count := 0
	for r := range p.ranges.Scan(s.scanKey, nil) {
		if count == scanStride {
			next = slices.Clone(r.Start)
			break
		}
		count++
		if p.tasks.of(r.ID) == nil {
			p.review(r.ID, false)
		}
	}
	s.scanKey = next
	s.scanned += count
	s.hasComparedAll = s.hasComparedAll || s.scanned >= p.ranges.Len()
}

// inheritsCopies is false once every grant of an earlier leader has lapsed.
func (p *Planner) inheritsCopies() bool { return p.now-p.ranges.TermStart() < grantLapsesWithin }

// mayHideCopies says whether a node may be sending copies that it has yet to list. Once it has sent
// its list, it knows this term's fence, and begins no more copies on an earlier leader's orders.
func (p *Planner) mayHideCopies(n *node) bool {
	hasNoLearner := (n.Confirmed && len(n.Learners) == 0) ||
		(p.ranges.AllFresh() && n.Totals.LedWithLearner == 0)
	return (p.isUnlisted(n) && !hasNoLearner) || (p.onlyCounts(n) && n.mayHideOut)
}

// onlyCounts says whether a node's heartbeats give the number of its copies, but no list.
func (p *Planner) onlyCounts(n *node) bool {
	return p.inheritsCopies() && n.Fresh && n.Stats.Inherited == nil
}

// mayHideIncoming says whether a node may be receiving copies that it has not listed.
func (p *Planner) mayHideIncoming(n *node) bool {
	return p.isUnlisted(n) || (p.onlyCounts(n) && n.mayHideIn)
}

// isUnlisted says whether a node has yet to list its copies, and may have some.
func (p *Planner) isUnlisted(n *node) bool {
	// A leader grants no copy to or from a node that has been silent for maxSilence.
	longGone := n.Lost || n.State == rangemap.Removed ||
		p.now-n.HeardAt > maxSilence+grantLapsesWithin
	return p.inheritsCopies() && !n.Fresh && !longGone
}

// chargeInherited charges the accounts with all that earlier leaders' copies may be using. A copy
// that its sender lists is charged as it is. Of the others, only this much is known: the earlier
// leaders kept them within the budgets of both their ends. So each end that may have such a copy is
// taken to be full. Every copy has two ends, so the cluster counts only the sending one.
func (p *Planner) chargeInherited() {
	if !p.inheritsCopies() {
		return
	}
	mayReceiveHidden := map[*node]bool{}
	isNamedAsSender := map[rangemap.NodeID]bool{}
	for _, n := range p.nodes.all {
		if n.Fresh {
			n.mayHideOut = n.mayHideOut && n.Stats.CopiesOut > 0
			n.mayHideIn = n.mayHideIn && n.Stats.CopiesIn > 0
		}
	}
	for _, n := range p.nodes.all {
		for _, c := range n.Stats.Inherited {
			isHidden := c.To == n.ID && p.mayHideCopies(p.node(c.From))
			if !n.Fresh || (c.From != n.ID && !isHidden) || p.isAccountedFor(c) {
				continue
			}
			mayReceiveHidden[n] = mayReceiveHidden[n] || isHidden
			isNamedAsSender[c.From] = true
			// What a throttle withholds from the copy must not go to further ones before it is
			// adopted.
			reserved := p.reservationFor(c)
			c.BytesPerS = max(c.BytesPerS, p.budgets.firstBytesPerS(&reserved))
			for _, a := range reserved.accounts {
				a.inherited++
				a.inheritedSlots += reserved.slots
				a.assume(Budget{c.BytesPerS, c.Bytes})
			}
		}
	}
	largest := p.ranges.MaxRangeBytes()
	anyHidden := slices.ContainsFunc(p.nodes.all, p.mayHideCopies)
	for _, n := range p.nodes.all {
		// A node that has sent its list accepts no more copies on an earlier leader's orders.
		mayBeRecipient := func(other *node) bool { return other != n && p.mayHideIncoming(other) }
		if p.mayHideCopies(n) &&
			(n.Fresh || isNamedAsSender[n.ID] || slices.ContainsFunc(p.nodes.all, mayBeRecipient)) {
			n.out.assumeFull(largest, &n.rack.out, &p.budgets.cluster)
		}
		if mayReceiveHidden[n] || (anyHidden && p.mayHideIncoming(n)) {
			n.in.assumeFull(largest, &n.rack.in)
		}
	}
}

// isAccountedFor says whether an inherited copy is known to be over, or has a reservation.
func (p *Planner) isAccountedFor(c rangemap.Copy) bool {
	r, _ := p.ranges.Range(c.Range)
	m := p.copying[c.Range]
	isReserved := m != nil && m.reservation != nil && m.reservation.granted() &&
		m.reservation.source.ID == c.From && m.To == c.To
	return isReserved || showsCopyOver(&r, c.From, c.To)
}

func (p *Planner) reservationFor(c rangemap.Copy) reservation {
	return p.budgets.newReservation(p.node(c.From), p.node(c.To), Budget{c.BytesPerS, c.Bytes})
}

// inheritedReservation returns a reservation for just what a copy is using, if its range's leader
// lists it. The copy is running and charged already, so it needs no room.
func (p *Planner) inheritedReservation(r *rangemap.Range, to rangemap.NodeID) (reservation, bool) {
	source := p.node(r.Leader)
	i := slices.IndexFunc(source.Stats.Inherited, func(c rangemap.Copy) bool {
		return c.Range == r.ID && c.From == r.Leader && c.To == to && c.BytesPerS > 0
	})
	if i < 0 || !source.Fresh || !p.inheritsCopies() || !hasReplicaOn(r, to) ||
		p.node(to).deniesReceiving(r) {
		return reservation{}, false
	}
	inherited := p.reservationFor(source.Stats.Inherited[i])
	inherited.BytesPerS = min(inherited.BytesPerS, source.out.limit.BytesPerS)
	inherited.noteGrant(r.Epoch, p.ranges.TermStart())
	return inherited, true
}

// deniesReceiving says whether a node's list lacks a copy of a range from its leader. The sender's
// list may be older and still have it, but the room of that copy has been given to others.
func (n *node) deniesReceiving(r *rangemap.Range) bool {
	isListed := slices.ContainsFunc(n.Stats.Inherited, func(c rangemap.Copy) bool {
		return c.Range == r.ID && c.From == r.Leader
	})
	return n.Fresh && n.Stats.Inherited != nil && !isListed
}

// knowsEnoughToBalance at first requires every range to be fresh. Once RepairWait, and at least a
// minute, has passed, it lets 1% of each node's ranges stay stale. Otherwise a single range without
// a majority, which cannot report, would stop all balancing for good.
func (p *Planner) knowsEnoughToBalance() bool {
	waited := p.takeover.waitedBefore + p.now - p.ranges.TermStart()
	longestWait := max(p.policy.Settings.RepairWait, time.Minute)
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
