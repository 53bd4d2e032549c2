package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

// recheckAfter is how long a range is parked if only a change among the nodes is likely to help it. Such a
// change wakes it at once.
const recheckAfter = time.Minute

// unreachableWaits is how many times RepairWait a node keeps its replicas on their leaders' word alone. Meanwhile
// the ranges that it leads can be neither seen nor moved.
const unreachableWaits = 10

// A need is the next thing that a range should have done to it. The zero need is none.
type need struct {
	// Move is what to do, though a copy may have no target yet.
	Move
	// hold is why it is not to be done now, if so. The range is looked at again after retry.
	hold  Reason
	retry time.Duration
}

func wants(kind Kind, why Reason, from, to atlas.NodeID) need {
	return need{Move: Move{Kind: kind, Reason: why, From: from, To: to}}
}

func held(why Reason, retry time.Duration) need { return need{hold: why, retry: retry} }

func (n *need) exists() bool { return n.Kind != "" || n.hold.Cause != "" }

// diagnose picks a range's need. A leader leaves a bad node first, since that takes no time and then any copy
// comes from a good one. sinceReport is the age of the range's report.
func (p *Planner) diagnose(r *atlas.Range, c census, request *Move, sinceReport time.Duration) need {
	switch {
	case !isMajority(c.live, c.voters):
		return held(Reason{Cause: NoMajority}, recheckAfter)
	case !p.commandable(r) && c.live < c.voters:
		return held(Reason{Cause: Unreported}, recheckAfter)
	case !p.commandable(r):
		return need{}
	case c.learner != 0:
		return wants(AddLearner, Reason{Cause: Adopted, Node: c.learner}, 0, c.learner)
	case request != nil && request.Kind == Merge:
		return p.towardsMerge(r, request.Into, Requested)
	case request != nil:
		return need{Move: *request}
	}
	rule, ruleEnd := p.ruleSpan(r.Start)
	if leader := p.node(r.Leader); !leader.fit() && leader.trouble != Unheard {
		if next := p.successor(r); next != nil && next.fit() {
			return wants(Transfer, p.reason(leader), 0, next.ID)
		}
	}
	repair := p.repairNeed(r, c, sinceReport)
	switch {
	case p.hasSurplus(r, c):
		return wants(Remove, Reason{Cause: TooManyReplicas}, 0, 0)
	case straddles(r, ruleEnd):
		split := wants(Split, Reason{Cause: RuleBoundary}, 0, 0)
		split.Key = ruleEnd
		return split
	case r.Bytes > p.policy.Settings.SplitBytes && !p.pinned(r.ID).unsplittable:
		// Even before a repair: it takes a moment, and the halves are then copied side by side.
		return wants(Split, Reason{Cause: TooLarge}, 0, 0)
	case repair.Kind != "":
		return repair
	case c.voters < rule.Replicas:
		return wants(AddLearner, Reason{Cause: TooFewReplicas}, 0, 0)
	case repair.exists():
		return repair
	}
	if placement := p.placementNeed(r, rule); placement.exists() {
		return placement
	}
	return p.mergeNeed(r)
}

// hasSurplus is false while part of a range is under another rule, which may want more replicas.
func (p *Planner) hasSurplus(r *atlas.Range, c census) bool {
	rule, ruleEnd := p.ruleSpan(r.Start)
	return c.voters > rule.Replicas && !straddles(r, ruleEnd)
}

func straddles(r *atlas.Range, ruleEnd []byte) bool {
	return len(ruleEnd) > 0 && beforeEnd(ruleEnd, r.End)
}

// repairNeed replaces a replica that has been away for long enough, or else says how long that will be.
func (p *Planner) repairNeed(r *atlas.Range, c census, sinceReport time.Duration) (soonest need) {
	if c.live == c.voters {
		return need{}
	}
	survivors := p.liveVoters(r, 0, nil)
	draining := slices.ContainsFunc(survivors, func(n *node) bool { return n.trouble == Draining })
	atRisk := draining || slices.ContainsFunc(survivors, (*node).sick)
	for _, replica := range r.Replicas {
		if !p.away(replica) {
			continue
		}
		n := p.node(replica.Node)
		var away time.Duration
		if replica.Down() {
			away = time.Duration(replica.DownSeconds)*time.Second + sinceReport
		}
		if n.gone() || !n.Fresh {
			away = max(away, p.now-n.Heard)
		}
		wait, why := p.patience(n, atRisk, !replica.Down() && p.node(r.Leader).Stats.Watches)
		if draining {
			wait = 0 // The drain cannot go on before the repair, and an operator is waiting for it.
		}
		left := wait - min(away, p.now-p.climate.calmSince)
		switch {
		case why == InMaintenance:
			if !soonest.exists() {
				soonest = held(Reason{Cause: why, Node: n.ID}, recheckAfter)
			}
		case left <= 0 && atRisk:
			return wants(AddLearner, Reason{Cause: LastCopies, Node: n.ID, For: away}, n.ID, 0)
		case left <= 0:
			return wants(AddLearner, Reason{Cause: ReplicaLost, Node: n.ID, For: away}, n.ID, 0)
		case !soonest.exists() || left < soonest.retry:
			soonest = held(Reason{Cause: why, Node: n.ID, For: left}, left)
		}
	}
	return soonest
}

// patience is how long a replica may be away from a node, and why. heard says that the range's leader still hears
// the node, which has then lost only its way to the coordinator.
func (p *Planner) patience(n *node, atRisk, heard bool) (time.Duration, Cause) {
	s := &p.policy.Settings
	switch {
	case !n.wanted():
		return 0, MayReturn
	case heard && !n.Maintenance:
		return max(s.RackWait, unreachableWaits*s.RepairWait), Unreachable
	case atRisk:
		return s.RepairWait / 10, MayReturn
	case n.Maintenance:
		return 0, InMaintenance
	case n.rack.silent:
		return max(s.RackWait, s.RepairWait), RackSilent
	}
	return s.RepairWait, MayReturn
}

// placementNeed is for a range that has all its replicas, but not where they should be.
func (p *Planner) placementNeed(r *atlas.Range, rule *rule) need {
	var buffer [atlas.MaxReplicas]*node
	voters := p.liveVoters(r, 0, buffer[:0])
	for _, n := range voters {
		switch {
		case !rule.allows(n):
			return wants(AddLearner, Reason{Cause: WrongLabels, Node: n.ID}, n.ID, 0)
		case n.State == atlas.Draining:
			return wants(AddLearner, Reason{Cause: Draining, Node: n.ID}, n.ID, 0)
		}
	}
	if !rule.prefers(p.node(r.Leader)) {
		if next := p.successor(r); next != nil && next.fit() && rule.prefers(next) {
			return wants(Transfer, Reason{Cause: LeaderPreferred}, 0, next.ID)
		}
	}
	misfit := rule.misfit(voters)
	switch {
	case misfit <= rule.leastMisfit || p.partner(r.ID) != 0:
		return need{}
	case misfit > rule.leastMisfit+1:
		return wants(AddLearner, Reason{Cause: Crowded}, 0, 0)
	}
	return wants(AddLearner, Reason{Cause: LeaderPreferred}, 0, 0)
}

// vacancies lists the places that a copy could fill, the best first. A range that is badly spread has
// several, since moving any one of its replicas might help.
func (p *Planner) vacancies(r *atlas.Range, m *Move) (froms []atlas.NodeID) {
	if m.From != 0 || m.Reason.Cause == TooFewReplicas {
		return []atlas.NodeID{m.From}
	}
	froms = append(froms, p.leaver(r, 0))
	for _, replica := range r.Replicas {
		if replica.Node != froms[0] {
			froms = append(froms, replica.Node)
		}
	}
	return froms
}
