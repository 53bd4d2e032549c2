package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// maxRefusals bounds the nodes that an explanation lists.
const maxRefusals = 32

// counts sums up the tasks as they are added and removed, so that Progress need not visit them.
type counts struct {
	Progress
	// pendingCopies counts the copies that wait for their turn, or for the end of the wait before
	// repair. Disk balance stands still while there are any, since it would take their budget.
	pendingCopies int
}

// Progress is how much the planner has left to do.
type Progress struct {
	// NoMajority ranges have most replicas out of touch, so nothing can be planned for them.
	// Degraded ones have a majority, but a replica away, or too few.
	NoMajority int `json:"no_majority"`
	Degraded   int `json:"degraded"`
	// Exposed ranges are the degraded ones that the loss of one more replica would stop.
	Exposed int `json:"exposed"`
	// Waiting ranges have a replica that may yet return, and Blocked ones need a node that does not
	// exist.
	Waiting int `json:"waiting"`
	Blocked int `json:"blocked"`
	// Misplaced ranges break their rule, or are on a draining node.
	Misplaced int `json:"misplaced"`
	// Reviewing says that the counts may be too low, since the leader, the rules or a node have
	// just changed.
	Reviewing bool `json:"reviewing,omitempty"`
	// Misled ranges have yet to pass their lead to a node that their rule prefers.
	Misled int `json:"misled"`
	Moves  int `json:"moves"`
	// Stalled ranges have a move that is far behind its rate, or that was given up and is retried.
	Stalled int `json:"stalled"`
	// BytesLeft is what repairs, rules and drains have yet to copy, and TimeLeft that at
	// FinishedBytesPerS, the rate at which such copies have lately been finished. Zero is unknown.
	FinishedBytesPerS int64         `json:"finished_bytes_per_s"`
	BytesLeft         int64         `json:"bytes_left"`
	TimeLeft          time.Duration `json:"time_left_ns"`
	// Copies, BytesPerS and BytesInFlight are what is reserved of Budget. That is the cluster's
	// budget, with its rate reduced by the cluster's throttle.
	Copies        int    `json:"copies"`
	BytesPerS     int64  `json:"bytes_per_s"`
	BytesInFlight int64  `json:"bytes_in_flight"`
	Budget        Budget `json:"budget"`
	// Hold is why the planner, or at least its balancing, is on hold. It is zero if it is not.
	Hold Reason `json:"hold,omitzero"`
}

// add counts a task in if times is +1, and out if times is -1.
func (c *counts) add(t *task, times int) {
	count := func(counter *int, condition bool) {
		if condition {
			*counter += times
		}
	}
	hold := t.need.hold.Cause
	degraded := t.voters.spare() >= 0 &&
		(t.voters.live < t.voters.voters || t.breaches.lacksVoters)
	copying := t.needsCopy()
	count(&c.NoMajority, t.voters.spare() < 0)
	count(&c.Degraded, degraded)
	count(&c.Exposed, degraded && t.voters.spare() == 0)
	count(&c.Waiting, hold.waits() || hold == InMaintenance || hold == ZoneSilent)
	count(&c.Blocked, hold == NoTarget)
	count(&c.Misplaced, t.breaches.isMisplaced)
	count(&c.Misled, t.breaches.isMisled)
	count(&c.Moves, t.move != nil)
	count(&c.Stalled, t.stalled && (t.need.Kind != "" || hold == Stuck))
	count(&c.pendingCopies, (copying && t.move == nil && hold == "") || hold.waits())
	if copying {
		c.BytesLeft += int64(times) * t.bytes
	}
}

// Progress visits no range.
func (p *Planner) Progress() Progress {
	progress := p.tasks.counts.Progress
	progress.Reviewing = p.isReviewingRules() || p.awaitsScan() || p.awaitsFirstReview()
	progress.Copies = p.budgets.cluster.copies
	progress.BytesPerS = p.budgets.cluster.reserved.BytesPerS
	progress.BytesInFlight = p.budgets.cluster.reserved.BytesInFlight
	progress.FinishedBytesPerS = p.meter.bytesPerS()
	// The past rate predicts nothing while every move is stalled, or none is under way.
	if progress.Stalled < progress.Moves {
		progress.TimeLeft = timeAt(progress.BytesLeft, progress.FinishedBytesPerS)
	}
	// The remainder turns unbounded back into the 0 by which a setting says "no bound".
	progress.Budget = Budget{
		p.budgets.cluster.limit.BytesPerS % unbounded,
		p.budgets.cluster.limit.BytesInFlight % unbounded,
	}
	progress.Budget.BytesPerS = int64(p.throttle.share * float64(progress.Budget.BytesPerS))
	progress.Hold = p.balanceHold()
	return progress
}

// balanceHold says why balancing is on hold, or returns the zero Reason if it is not.
func (p *Planner) balanceHold() Reason {
	switch {
	case p.globalHold().Cause != "":
		return p.globalHold()
	case !p.takeover.balanceReady:
		return Reason{Cause: PartialMap}
	case p.tasks.counts.pendingCopies > 0:
		return Reason{Cause: RepairFirst}
	}
	return Reason{}
}

// Moves lists the moves under way, the oldest first.
func (p *Planner) Moves() (moves []Move) {
	for _, t := range p.tasks.moving.Items() {
		moves = append(moves, t.move.Move)
	}
	slices.SortFunc(moves, func(a, b Move) int {
		return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.Range, b.Range))
	})
	return moves
}

// History lists the last moves that were begun or given up, the newest first.
func (p *Planner) History() []Move { return p.history.newestFirst() }

// An Explanation says why something is as it is.
type Explanation struct {
	// Reasons has what should happen, if anything, then why it has not yet, and then whatever else
	// is wrong.
	Reasons []Reason `json:"reasons"`
	// Rule is the one that a range is under.
	Rule  string `json:"rule,omitempty"`
	Moves []Move `json:"moves,omitempty"`
	// Refusals are the nodes that cannot take the replica that a range needs.
	Refusals []Refusal `json:"refusals,omitempty"`
}

// A Refusal is why one node was passed over.
type Refusal struct {
	Node rangemap.NodeID `json:"node"`
	Why  Reason          `json:"why"`
}

func (e *Explanation) add(reasons ...Reason) {
	for _, reason := range reasons {
		if reason.Cause != "" && !slices.Contains(e.Reasons, reason) {
			e.Reasons = append(e.Reasons, reason)
		}
	}
}

// A SharedReason stands for all the ranges that move or wait for one cause. Its Reason is that of
// the range Example. If Ranges is 0, the reason is about the cluster as a whole.
type SharedReason struct {
	Reason
	Ranges  int
	Example rangemap.RangeID
}

// Explain says why ranges move or wait, the commonest cause first, and why balancing stands still.
func (p *Planner) Explain() []SharedReason {
	shared := p.sharedReasons(func(taskState) bool { return true })
	hold := p.balanceHold()
	isHold := func(s SharedReason) bool { return s.Cause == hold.Cause }
	if hold.Cause != "" && !slices.ContainsFunc(shared, isHold) {
		shared = append(shared, SharedReason{Reason: hold})
	}
	if len(shared) == 0 {
		return []SharedReason{{Reason: Reason{Cause: Settled}}}
	}
	return shared
}

// Waits is the part of Explain that is about the ranges that have no move under way.
func (p *Planner) Waits() []SharedReason {
	return p.sharedReasons(func(state taskState) bool { return !state.isMoving })
}

// sharedReasons sums up the tasks in some states. It visits one range for each cause.
func (p *Planner) sharedReasons(counts func(taskState) bool) (shared []SharedReason) {
	reasonOf := func(r *rangemap.Range, t *task) Reason {
		if t.move != nil {
			return t.move.Reason
		}
		return p.whyWaiting(r, t)
	}
	byCause := map[Cause]SharedReason{}
	for state, alike := range p.tasks.byState {
		id, ok := alike.Min()
		if !ok || !counts(state) {
			continue
		}
		cause := reasonOf(new(rangemap.Range), p.tasks.of(id)).Cause
		s := byCause[cause]
		s.Ranges += alike.Len()
		s.Example = min(cmp.Or(s.Example, id), id)
		byCause[cause] = s
	}
	for _, s := range byCause {
		example, _ := p.ranges.Range(s.Example)
		s.Reason = reasonOf(&example, p.tasks.of(s.Example))
		shared = append(shared, s)
	}
	slices.SortFunc(shared, func(a, b SharedReason) int {
		return cmp.Or(b.Ranges-a.Ranges, cmp.Compare(a.Cause, b.Cause))
	})
	return shared
}

// ExplainRange says what is being done about a range, or why nothing is.
func (p *Planner) ExplainRange(id rangemap.RangeID) (Explanation, error) {
	r, err := p.findRange(id)
	if err != nil {
		return Explanation{}, err
	}
	e := Explanation{Rule: p.rules.at(r.Start).Name}
	t := p.tasks.of(id)
	switch {
	case t != nil && t.move != nil:
		e.Moves = []Move{t.move.Move}
		e.add(t.move.Reason)
		if t.stalled {
			e.add(Reason{Cause: Stuck})
		}
	case t != nil:
		e.add(t.need.Reason, p.whyWaiting(&r, t))
		e.Refusals = p.refusals(&r, &t.need.Move)
	case !p.commandable(&r):
		e.add(Reason{Cause: Unreported})
	default:
		if span := p.uselessSplitOf(&r); span != nil && span.uselessSplits+1 >= maxUselessSplits {
			e.add(Reason{Cause: HotKey})
		}
		if p.Dealer.keeps(&r) {
			e.add(Reason{Cause: Kept})
		}
		e.add(Reason{Cause: Settled})
	}
	if t != nil {
		if t.request != nil {
			e.add(t.request.Reason)
		}
		e.add(p.assess(&r, t.move)...)
	}
	return e, nil
}

// whyWaiting says why a task's move has not begun.
func (p *Planner) whyWaiting(r *rangemap.Range, t *task) Reason {
	why := t.need.hold
	switch {
	case p.globalHold().Cause != "" && t.request == nil && why.Cause != NoMajority:
		return p.globalHold()
	case why.Cause == "":
		return Reason{Cause: BudgetSpent, Node: r.Leader}
	case why.For > 0:
		why.For = max(why.For-(p.now-t.queuedAt), 0)
	}
	return why
}

// refusals lists the nodes that cannot take the copy that a range needs, each with its reason.
func (p *Planner) refusals(r *rangemap.Range, m *Move) (refusals []Refusal) {
	if m.Kind != AddLearner {
		return nil
	}
	v := p.vacancy(r, p.vacancies(r, m)[0], m.Reason.Cause)
	for _, n := range p.nodes.all {
		why := p.refusal(&v, n)
		if why.Cause != "" && why.Cause != Removed && len(refusals) < maxRefusals {
			refusals = append(refusals, Refusal{Node: n.ID, Why: why})
		}
	}
	return refusals
}

// ExplainNode says what is wrong with a node, what is moving to or from it, and why the rest is
// not.
func (p *Planner) ExplainNode(id rangemap.NodeID) (Explanation, error) {
	if isKeeper(p.ranges, id) {
		return Explanation{}, nil
	}
	p.survey()
	n, err := p.findNode(id)
	if err != nil {
		return Explanation{}, err
	}
	var e Explanation
	e.add(p.reason(n))
	about := func(cause Cause, condition bool) {
		if condition {
			e.add(Reason{Cause: cause, Node: id})
		}
	}
	weighed := n.fit() && p.takeover.balanceReady
	disks := p.diskBand()
	leaders := p.leaderBand()
	about(RecentlyFailed, p.now < n.backoffUntil)
	about(SlowCopies, p.CopiesSlowly(id))
	about(Throttled, !n.gone() && min(n.throttle.share, p.throttle.share) < 1)
	about(DiskFull, n.Fresh && p.fullness(n) > FullDisk)
	about(Hot, n.hotSince != 0)
	about(DiskBalance, weighed && p.diskUse(n) > disks.mean+disks.width)
	about(Underused, weighed && p.diskUse(n) < disks.mean-disks.width && p.fullness(n) < roomyDisk)
	about(LeaderBalance, weighed && n.leaders() > leaders.mean+leaders.width)
	e.add(p.balanceHold())

	// Of the node's ranges that are waiting, one example of each cause is shown.
	for i := range n.Totals.Replicas {
		r := p.ranges.RangeOn(n.Node, i)
		if t := p.tasks.of(r.ID); t != nil && t.move == nil {
			why := p.whyWaiting(&r, t)
			sameCause := func(told Reason) bool {
				return told.Cause == why.Cause
			}
			if !slices.ContainsFunc(e.Reasons, sameCause) {
				e.add(why)
			}
		} else if t != nil && r.Leader == id && n.Maintenance && t.move.Kind != Transfer {
			e.add(Reason{Cause: LeadsAMove, Node: id})
		}
	}
	e.Moves = slices.DeleteFunc(p.Moves(), func(m Move) bool { return m.From != id && m.To != id })
	if len(e.Reasons)+len(e.Moves) == 0 {
		e.add(Reason{Cause: Settled})
	}
	return e, nil
}

// MayLeadMore says whether a node may lead ranges that its totals do not count. After a restore
// the routes are missing, and after a recovery they are old, until their ranges have reported.
func (p *Planner) MayLeadMore(id rangemap.NodeID) bool {
	n := p.node(id)
	if p.ranges.AllFresh() || n.gone() || isKeeper(p.ranges, id) {
		return false
	}
	for i := range n.Totals.Replicas {
		if !p.ranges.RangeOn(n.Node, i).Fresh {
			return true
		}
	}
	return !n.Fresh || n.Stats.Replicas > n.Totals.Replicas
}

// Trouble is what is wrong with a node, or the zero Reason if it is fit to take replicas and to
// lead.
func (p *Planner) Trouble(id rangemap.NodeID) Reason {
	if n := p.node(id); !n.fit() {
		return p.reason(n)
	}
	return Reason{}
}
