package planner

import (
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A range has one need at a time, but several things can be wrong with it. This file lists them
// all, whatever the range is busy with, and whether or not they can be mended. Progress counts that
// list, ExplainRange shows it, and placementNeed picks the next move from it.

// assess lists every way in which a range differs from what its rule and the drains ask for. m is
// the range's move, or nil.
func (p *Planner) assess(r *rangemap.Range, m *move) (wrong []Reason) {
	if !p.commandable(r) {
		return nil // The range counts as unreported.
	}
	rule, ruleEnd := p.rules.span(r.Start)
	c := p.countVoters(r)
	if m != nil && m.Kind == AddLearner && m.replacesFrom && p.hasSurplus(r, c) {
		// For a moment the range reports both the new voter and the old. That breaks no rule.
		if copied, ok := r.On(m.To); ok && !copied.Learner && !m.Reason.Cause.misplaces() {
			r = withoutReplicaOn(r, m.From)
			c = p.countVoters(r)
		}
	}
	if c.voters < rule.Replicas {
		wrong = append(wrong, Reason{Cause: TooFewReplicas})
	}
	if p.hasSurplus(r, c) {
		wrong = append(wrong, Reason{Cause: TooManyReplicas})
	}
	if straddles(r, ruleEnd) {
		wrong = append(wrong, Reason{Cause: RuleBoundary})
	}
	wrong = append(wrong, p.misplacements(r, rule)...)
	lead := p.leaderNeed(r, rule)
	for _, why := range []Reason{lead.Reason, lead.hold} {
		if why.Cause.misleads() {
			wrong = append(wrong, why)
		}
	}
	return wrong
}

func withoutReplicaOn(r *rangemap.Range, id rangemap.NodeID) *rangemap.Range {
	rest := *r
	rest.Replicas = slices.DeleteFunc(slices.Clone(r.Replicas), func(each rangemap.Replica) bool {
		return each.Node == id
	})
	return &rest
}

// misplacements is the part of assess that only a copy can mend, the most pressing first. doc.go
// says how to add a new kind of rule.
func (p *Planner) misplacements(r *rangemap.Range, rule *rule) (wrong []Reason) {
	var buffer [rangemap.MaxReplicas]*node
	voters := p.voterNodes(r, 0, buffer[:0])
	for _, n := range voters {
		if why := rule.evicts(n); why.Cause != "" {
			wrong = append(wrong, why)
		}
	}
	for i, n := range voters {
		if rule.clashes(n, voters[:i]) {
			wrong = append(wrong, Reason{Cause: SpreadBroken, Node: n.ID})
		}
	}
	penalty := rule.penalty(voters)
	if rule.zoneExcess(penalty) > 0 {
		wrong = append(wrong, Reason{Cause: WrongZone})
	}
	if len(voters) != rule.Replicas {
		return wrong // Only placements of one size can be compared by their penalties.
	}
	// What the rule does not insist on can wait for a merge or a repair, which will change it.
	couldDoBetter := penalty > rule.leastPenalty && p.mergePartner(r.ID) == 0 &&
		!p.lacksReplicas(r)
	if couldDoBetter && penalty > rule.leastPenalty+1 && rule.zoneExcess(penalty) == 0 {
		wrong = append(wrong, Reason{Cause: Crowded})
	}
	// A penalty is odd if no replica is on a node that should lead.
	lacksPreferred := couldDoBetter && penalty%2 > rule.leastPenalty%2
	mayLead := func(n *node) bool { return !rule.bars(n) }
	isBarred := !slices.ContainsFunc(voters, mayLead) && p.mergePartner(r.ID) == 0
	if lacksPreferred || isBarred {
		wrong = append(wrong, Reason{Cause: LeaderPreferred})
	}
	return wrong
}

// evicts says why a replica under this rule must leave a node, or returns the zero Reason.
func (r *rule) evicts(n *node) Reason {
	switch {
	case !r.allows(n):
		return Reason{Cause: WrongLabels, Node: n.ID}
	case n.State == rangemap.Draining:
		return Reason{Cause: Draining, Node: n.ID}
	}
	return Reason{}
}

// misplaces says whether the cause counts towards Progress.Misplaced.
func (c Cause) misplaces() bool {
	switch c {
	case TooManyReplicas, RuleBoundary, WrongLabels, Draining, SpreadBroken, WrongZone, Crowded:
		return true
	}
	return false
}

// misleads says whether the cause counts towards Progress.Misled.
func (c Cause) misleads() bool {
	return c == LeaderBarred || c == LeaderZone || c == LeaderPreferred || c == LeaderUnready
}

// breaches is as much of an assessment as a task keeps, for Progress.
type breaches struct{ lacksVoters, isMisplaced, isMisled bool }

func breachesOf(wrong []Reason) (b breaches) {
	for _, why := range wrong {
		b.lacksVoters = b.lacksVoters || why.Cause == TooFewReplicas
		b.isMisplaced = b.isMisplaced || why.Cause.misplaces()
		b.isMisled = b.isMisled || why.Cause.misleads()
	}
	return b
}
