package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

// maxRefusals bounds the nodes that an explanation lists.
const maxRefusals = 32

// counts sums the filed tickets, so that asking for progress costs nothing.
type counts struct {
	Progress
	// pendingCopies wait for their turn, or for the end of the wait before repair. Balance would only be in
	// their way.
	pendingCopies int
}

// Progress is how much the planner has left to do.
type Progress struct {
	// NoMajority ranges cannot serve. Degraded ones can, but have a replica away, or too few.
	NoMajority int `json:"no_majority"`
	Degraded   int `json:"degraded"`
	// Exposed ranges are the degraded ones that the loss of one more replica would stop.
	Exposed int `json:"exposed"`
	// Waiting ranges have a replica that may yet return, and Blocked ones need a node that does not exist.
	Waiting int `json:"waiting"`
	Blocked int `json:"blocked"`
	// Misplaced ranges break their rule, or are on a draining node.
	Misplaced int `json:"misplaced"`
	Moves     int `json:"moves"`
	// BytesLeft is what repairs, rules and drains have yet to copy, and TimeLeft that at BytesPerS.
	BytesLeft int64         `json:"bytes_left"`
	TimeLeft  time.Duration `json:"time_left_ns"`
	// Copies, BytesPerS and BytesInFlight are what is reserved of Budget: the cluster's, as throttled now.
	Copies        int    `json:"copies"`
	BytesPerS     int64  `json:"bytes_per_s"`
	BytesInFlight int64  `json:"bytes_in_flight"`
	Budget        Budget `json:"budget"`
	// Hold is why the planner, or its balancing, stands still, if it does.
	Hold Reason `json:"hold,omitzero"`
}

func (c *counts) add(t *ticket, times int) {
	count := func(counter *int, condition bool) {
		if condition {
			*counter += times
		}
	}
	cause, hold := t.need.Reason.Cause, t.need.hold.Cause
	degraded := t.census.spare() >= 0 && (t.census.live < t.census.voters || cause == TooFewReplicas)
	copying := t.need.Kind == AddLearner && (cause == Adopted || t.rung >= 0 && cause != Small)
	count(&c.NoMajority, t.census.spare() < 0)
	count(&c.Degraded, degraded)
	count(&c.Exposed, degraded && t.census.spare() == 0)
	count(&c.Waiting, hold.waits() || hold == InMaintenance)
	count(&c.Blocked, hold == NoTarget)
	count(&c.Misplaced, cause == WrongLabels || cause == Crowded || cause == Draining || cause == TooManyReplicas || cause == RuleBoundary)
	count(&c.Moves, t.move != nil)
	count(&c.pendingCopies, copying && t.move == nil && hold == "" || hold.waits())
	if copying {
		c.BytesLeft += int64(times) * t.bytes
	}
}

// Progress takes no time to speak of.
func (p *Planner) Progress() Progress {
	progress := p.counts.Progress
	progress.Copies, progress.BytesPerS, progress.BytesInFlight = p.cluster.copies, p.cluster.reserved.BytesPerS, p.cluster.reserved.BytesInFlight
	progress.TimeLeft = timeAt(progress.BytesLeft, progress.BytesPerS)
	progress.Budget = Budget{p.cluster.limit.BytesPerS % unbounded, p.cluster.limit.BytesInFlight % unbounded}
	progress.Hold = p.balanceHold()
	return progress
}

func (p *Planner) balanceHold() Reason {
	switch {
	case p.hold().Cause != "":
		return p.hold()
	case !p.climate.whole:
		return Reason{Cause: PartialView}
	case p.counts.pendingCopies > 0:
		return Reason{Cause: RepairFirst}
	}
	return Reason{}
}

// Moves lists the moves under way, the oldest first.
func (p *Planner) Moves() (moves []Move) {
	p.parked.Scan(func(t *ticket) bool {
		if t.move != nil {
			moves = append(moves, t.move.Move)
		}
		return len(moves) < p.counts.Moves
	})
	slices.SortFunc(moves, func(a, b Move) int { return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.Range, b.Range)) })
	return moves
}

// History lists the last moves that were begun or given up, the newest first.
func (p *Planner) History() []Move {
	history := slices.Clone(p.history[max(len(p.history)-maxHistory, 0):])
	slices.Reverse(history)
	return history
}

// An Explanation says why something is as it is.
type Explanation struct {
	// Reasons has what should happen, if anything, and then why it has not yet.
	Reasons []Reason `json:"reasons"`
	// Rule is the one that a range is under.
	Rule  string `json:"rule,omitempty"`
	Moves []Move `json:"moves,omitempty"`
	// Refusals are the nodes that cannot take the replica that a range needs.
	Refusals []Refusal `json:"refusals,omitempty"`
}

// A Refusal is why one node was passed over.
type Refusal struct {
	Node atlas.NodeID `json:"node"`
	Why  Reason       `json:"why"`
}

func (e *Explanation) add(reasons ...Reason) {
	for _, reason := range reasons {
		if reason.Cause != "" && !slices.Contains(e.Reasons, reason) {
			e.Reasons = append(e.Reasons, reason)
		}
	}
}

// A SharedReason is the reason of one range, for all that have its cause. Without ranges it is the cluster's.
type SharedReason struct {
	Reason
	Ranges  int
	Example atlas.RangeID
}

// Explain says why ranges move or wait, the commonest cause first, and why balancing stands still.
func (p *Planner) Explain() (shared []SharedReason) {
	reasonOf := func(r *atlas.Range, t *ticket) Reason {
		if t.move != nil {
			return t.move.Reason
		}
		return p.whyWaiting(r, t)
	}
	byCause := map[Cause]SharedReason{}
	for id, t := range p.tickets {
		cause := reasonOf(new(atlas.Range), t).Cause
		s := byCause[cause]
		byCause[cause] = SharedReason{Ranges: s.Ranges + 1, Example: min(cmp.Or(s.Example, id), id)}
	}
	for _, s := range byCause {
		example, _ := p.view.Range(s.Example)
		s.Reason = reasonOf(&example, p.tickets[s.Example])
		shared = append(shared, s)
	}
	slices.SortFunc(shared, func(a, b SharedReason) int { return cmp.Or(b.Ranges-a.Ranges, cmp.Compare(a.Cause, b.Cause)) })
	if hold := p.balanceHold(); hold.Cause != "" && byCause[hold.Cause].Ranges == 0 {
		shared = append(shared, SharedReason{Reason: hold})
	}
	if len(shared) == 0 {
		return []SharedReason{{Reason: Reason{Cause: Settled}}}
	}
	return shared
}

// ExplainRange says what is being done about a range, or why nothing is.
func (p *Planner) ExplainRange(id atlas.RangeID) (Explanation, error) {
	r, err := p.findRange(id)
	if err != nil {
		return Explanation{}, err
	}
	e, t := Explanation{Rule: p.ruleAt(r.Start).Name}, p.tickets[id]
	switch {
	case t != nil && t.move != nil:
		e.Moves = []Move{t.move.Move}
		e.add(t.move.Reason)
	case t != nil:
		e.add(t.need.Reason, p.whyWaiting(&r, t))
		e.Refusals = p.refusals(&r, &t.need.Move)
	case !p.commandable(&r):
		e.add(Reason{Cause: Unreported})
	default:
		if k := p.hotKeyOf(&r); k != nil && k.vain+1 >= maxVainSplits {
			e.add(Reason{Cause: HotKey})
		}
		e.add(Reason{Cause: Settled})
	}
	return e, nil
}

func (p *Planner) whyWaiting(r *atlas.Range, t *ticket) Reason {
	why := t.need.hold
	switch {
	case p.hold().Cause != "" && t.request == nil && why.Cause != NoMajority:
		return p.hold()
	case why.Cause == "":
		return Reason{Cause: BudgetSpent, Node: r.Leader}
	case why.For > 0:
		why.For = max(why.For-(p.now-t.filed), 0)
	}
	return why
}

func (p *Planner) refusals(r *atlas.Range, m *Move) (refusals []Refusal) {
	if m.Kind != AddLearner {
		return nil
	}
	v := p.vacancy(r, p.vacancies(r, m)[0], m.Reason.Cause)
	for _, n := range p.nodes {
		if why := p.refusal(&v, n); why.Cause != "" && why.Cause != Removed && len(refusals) < maxRefusals {
			refusals = append(refusals, Refusal{Node: n.ID, Why: why})
		}
	}
	return refusals
}

// ExplainNode says what is wrong with a node, what is moving to or from it, and why the rest is not.
func (p *Planner) ExplainNode(id atlas.NodeID) (Explanation, error) {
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
	weighed, disks, leaders := n.fit() && p.climate.whole, p.diskBand(), p.leaderBand()
	about(Shunned, p.now < n.shunnedUntil)
	about(Throttled, !n.gone() && (n.throttle.share < 1 || p.pace < firstPace))
	about(DiskFull, n.Fresh && p.fullness(n) > FullDisk)
	about(Hot, n.hotSince != 0)
	about(DiskBalance, weighed && p.use(n) > disks.mean+disks.width)
	about(Underused, weighed && p.use(n) < disks.mean-disks.width && p.fullness(n) < roomyDisk)
	about(LeaderBalance, weighed && n.leaders() > leaders.mean+leaders.width)
	e.add(p.balanceHold())

	// Of its ranges that wait, one of each cause speaks for the others.
	for i := range n.Totals.Replicas {
		r := p.view.RangeOn(n.Node, i)
		if t := p.tickets[r.ID]; t != nil && t.move == nil {
			why := p.whyWaiting(&r, t)
			if !slices.ContainsFunc(e.Reasons, func(told Reason) bool { return told.Cause == why.Cause }) {
				e.add(why)
			}
		}
	}
	e.Moves = slices.DeleteFunc(p.Moves(), func(m Move) bool { return m.From != id && m.To != id })
	if len(e.Reasons)+len(e.Moves) == 0 {
		e.add(Reason{Cause: Settled})
	}
	return e, nil
}

// Trouble is what is wrong with a node, or the zero Reason if it is fit to take replicas and to lead.
func (p *Planner) Trouble(id atlas.NodeID) Reason {
	if n := p.node(id); !n.fit() {
		return p.reason(n)
	}
	return Reason{}
}
