package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// recheckAfter is how long a task is parked if only a change among the nodes is likely to help it.
// Such a change wakes it at once, so this is just a backstop.
const recheckAfter = time.Minute

// A need is the next thing that should be done to a range. The zero need means nothing.
type need struct {
	// Move is what to do, though a copy may have no target yet.
	Move
	// hold, if it is set, is why nothing can be done now. The range is reviewed again after retry.
	hold  Reason
	retry time.Duration
}

func wants(kind Kind, why Reason, from, to rangemap.NodeID) need {
	return need{Move: Move{Kind: kind, Reason: why, From: from, To: to}}
}

func onHold(why Reason, retry time.Duration) need { return need{hold: why, retry: retry} }

func (n *need) exists() bool { return n.Kind != "" || n.hold.Cause != "" }

// recheckedFor ends a hold no later than another, which it hides.
func (n need) recheckedFor(hidden need) need {
	if hidden.exists() {
		n.retry = min(n.retry, hidden.retry)
	}
	return n
}

// diagnose returns the most pressing need of a range. The order of its cases is the order of
// precedence. request is an operator's, or nil, and sinceReport is the age of the range's report.
func (p *Planner) diagnose(
	r *rangemap.Range, c voterCounts, request *Move, sinceReport time.Duration,
) need {
	switch {
	case !isMajority(c.live, c.voters):
		return onHold(Reason{Cause: NoMajority}, recheckAfter)
	case !p.commandable(r) && c.live < c.voters:
		return onHold(Reason{Cause: Unreported}, recheckAfter)
	case !p.commandable(r):
		return need{}
	case c.learner != 0:
		return wants(AddLearner, Reason{Cause: Adopted, Node: c.learner}, 0, c.learner)
	case request != nil && request.Kind == Merge:
		return p.nextMergeNeed(r, request.Into, Requested)
	case request != nil:
		return need{Move: *request}
	}
	rule, ruleEnd := p.rules.span(r.Start)
	// The lead moves before anything else is done, even while a replica is away. That takes only a
	// moment, and any copy then comes from a fit node.
	lead := p.leaderNeed(r, rule)
	if lead.Kind != "" {
		return lead
	}
	repair := p.repairNeed(r, c, sinceReport)
	switch {
	case p.hasSurplus(r, c) && !p.policy.KeepsSurplus:
		return wants(Remove, Reason{Cause: TooManyReplicas}, 0, 0)
	case straddles(r, ruleEnd):
		split := wants(Split, Reason{Cause: RuleBoundary}, 0, 0)
		split.Key = ruleEnd
		return split
	case p.tooLarge(r):
		// This comes even before a repair, because a split takes only a moment, and the halves can
		// then be copied in parallel.
		return wants(Split, Reason{Cause: TooLarge}, 0, 0)
	case repair.Kind != "":
		return p.fromFastSender(r, repair)
	case c.voters < rule.Replicas:
		return p.fromFastSender(r, wants(AddLearner, Reason{Cause: TooFewReplicas}, 0, 0))
	case repair.exists():
		if eviction := p.evictionNeed(r, rule); eviction.exists() && p.allAwayKeepPlaces(r) {
			return eviction
		}
		return repair.recheckedFor(lead).recheckedFor(p.splitHold(r))
	case p.hasSurplus(r, c):
		if eviction := p.evictionNeed(r, rule); eviction.exists() {
			return eviction
		}
		return onHold(Reason{Cause: DeletionsHeld}, recheckAfter).recheckedFor(lead)
	}
	if placement := p.placementNeed(r, rule); placement.exists() {
		return placement.recheckedFor(lead)
	}
	if lead.exists() {
		return lead
	}
	if split := p.splitHold(r); split.exists() {
		return split
	}
	return p.mergeNeed(r)
}

// hasSurplus says whether a range has more voters than its rule asks for. It is false while part of
// the range is under another rule, which may ask for more.
func (p *Planner) hasSurplus(r *rangemap.Range, c voterCounts) bool {
	rule, ruleEnd := p.rules.span(r.Start)
	return c.voters > rule.Replicas && !straddles(r, ruleEnd)
}

// straddles says whether a range goes on beyond the end of the rule under which it starts.
func straddles(r *rangemap.Range, ruleEnd []byte) bool {
	return len(ruleEnd) > 0 && model.BeforeEnd(ruleEnd, r.End)
}

// evictionNeed returns a move if a live replica is on a node that the rule excludes, or that is
// draining.
func (p *Planner) evictionNeed(r *rangemap.Range, rule *rule) need {
	var buffer [rangemap.MaxReplicas]*node
	for _, n := range p.liveVoters(r, 0, buffer[:0]) {
		if why := rule.evicts(n); why.Cause != "" {
			return wants(AddLearner, why, n.ID, 0)
		}
	}
	return need{}
}

// placementNeed is for a range that has all its replicas. It returns a move that mends the first of
// its misplacements, if it has any.
func (p *Planner) placementNeed(r *rangemap.Range, rule *rule) need {
	wrong := p.misplacements(r, rule)
	if len(wrong) == 0 {
		return need{}
	}
	why := wrong[0]
	n := wants(AddLearner, why, 0, 0)
	switch why.Cause {
	case WrongLabels, Draining:
		n.From = why.Node
	case WrongZone:
		if rule.penalty(p.voterNodes(r, 0, nil)) <= rule.leastPenalty {
			// Some zone has too few nodes for its count, so a search would find nothing.
			n.hold = Reason{Cause: NoTarget}
			n.retry = zoneRecheckAfter
		}
	}
	return n
}

// vacancies lists the nodes whose replica a copy could replace, the best choice first. A 0 means
// that the copy replaces none. A range that is badly spread has several choices, since moving any
// one of its replicas might help.
func (p *Planner) vacancies(r *rangemap.Range, m *Move) []rangemap.NodeID {
	rule := p.rules.at(r.Start)
	first := m.From
	var rest []rangemap.NodeID
	switch cause := m.Reason.Cause; {
	case cause == TooFewReplicas:
		// The copy replaces none.
	case m.From == 0:
		first = p.leastNeededVoter(r, 0, 0)
		for _, n := range p.voterNodes(r, 0, nil) {
			if cause != SpreadBroken || rule.clashes(n, p.voterNodes(r, n.ID, nil)) {
				rest = append(rest, n.ID)
			}
		}
		if len(rest) > 0 && !slices.Contains(rest, first) {
			return rest
		}
	case cause.urgent() && rule.level >= 0:
		// The only free node may be in the domain of another lost replica.
		rest = p.dueForRepair(r)
	}
	rest = slices.DeleteFunc(rest, func(id rangemap.NodeID) bool { return id == first })
	return slices.Insert(rest, 0, first)
}
