package planner

import (
	"cmp"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file decides which voter a move removes: its leaver. A copy's target was approved on the
// premise that one particular voter would go. To remove another that happens to be away could
// put two replicas in one rack, end a maintenance early, or disobey an operator.

// leaverOf returns the voter that a move removes, given that the range has one too many.
func (p *Planner) leaverOf(r *rangemap.Range, m *move) rangemap.NodeID {
	if !m.replacesFrom || !hasReplicaOn(r, m.From) {
		return p.leastNeededVoter(r, m.From, m.To)
	}
	leaver := p.replacedBy(r, m)
	copied, ok := r.On(m.To)
	awaitsNoCopy := m.Kind == Remove || (ok && !copied.Learner)
	if awaitsNoCopy && p.spreadNeeds(r, p.node(leaver)) {
		return p.leastNeededVoter(r, m.To, 0) // The rule has changed since the copy began.
	}
	return leaver
}

// replacedBy returns the voter whose place is taken by a copy that was made to replace From.
func (p *Planner) replacedBy(r *rangemap.Range, m *move) rangemap.NodeID {
	copied, _ := r.On(m.To)
	if from, _ := r.On(m.From); p.isMissed(r, from) {
		return m.From
	}
	if !copied.Learner && p.isMissed(r, copied) && !p.node(m.To).Maintenance {
		return m.To // The new voter has failed, so the move is undone.
	}
	if p.policy.Paused || p.namedLeaver(r) == m.From {
		return m.From
	}
	// The copy takes the place of a voter that has failed meanwhile, if the rule allows. Otherwise
	// the move would delete one of too few live replicas (tikv/pd issue 9304).
	due := p.dueForRepair(r)
	for _, voter := range r.Replicas {
		isReplaceable := slices.Contains(due, voter.Node) || p.mayReplaceEarly(r, m, voter)
		if isReplaceable && !p.addsClash(r, m.To, voter.Node) {
			return voter.Node
		}
	}
	return m.From
}

// mayReplaceEarly says whether a move's copy may replace a voter whose wait has not run out.
func (p *Planner) mayReplaceEarly(r *rangemap.Range, m *move, voter rangemap.Replica) bool {
	n := p.node(voter.Node)
	keepsPlace := p.isExcused(r, voter) || (n.overdue && p.wentWithZone(n))
	if voter.Learner || !voter.Down() || keepsPlace {
		return false
	}
	// A flapping node's replica is replaced just because another is away. See flappingNeed.
	return p.node(m.From).trouble != Flapping &&
		!p.rules.at(r.Start).zoneIsFull(p.node(m.To), p.votersBut(r, voter.Node, m.To))
}

func (p *Planner) votersBut(r *rangemap.Range, a, b rangemap.NodeID) []*node {
	return slices.DeleteFunc(p.voterNodes(r, a, nil), func(n *node) bool { return n.ID == b })
}

// isExcused says that a voter keeps its place while it is away, for however long.
func (p *Planner) isExcused(r *rangemap.Range, voter rangemap.Replica) bool {
	n := p.node(voter.Node)
	return (n.Maintenance || p.isMissed(r, voter)) && p.absenceOf(r, voter).keepsPlace()
}

// dueForRepair lists the voters that have been away for long enough to be replaced.
func (p *Planner) dueForRepair(r *rangemap.Range) (due []rangemap.NodeID) {
	c := p.countVoters(r)
	if c.spare() < 0 {
		return nil // A range without a majority cannot be repaired.
	}
	for _, voter := range r.Replicas {
		if voter.Learner || !p.isMissed(r, voter) {
			continue
		}
		// repairNeed names only one replica, so it is shown one absence at a time.
		alone := *r
		alone.Replicas = slices.DeleteFunc(slices.Clone(r.Replicas), func(o rangemap.Replica) bool {
			return o.Node != voter.Node && p.isMissed(r, o)
		})
		if p.repairNeed(&alone, c, 0).From == voter.Node {
			due = append(due, voter.Node)
		}
	}
	return due
}

// addsClash says whether a range would be further from its rule's Spread with a voter on joiner
// and none on leaver, than it is without joiner. leaver may be 0.
func (p *Planner) addsClash(r *rangemap.Range, joiner, leaver rangemap.NodeID) bool {
	rule := p.rules.at(r.Start)
	if rule.level < 0 || joiner == 0 {
		return false
	}
	before := p.voterNodes(r, joiner, nil)
	after := append(slices.Clone(before), p.node(joiner))
	after = slices.DeleteFunc(after, func(n *node) bool { return n.ID == leaver })
	return rule.countClashes(after) > rule.countClashes(before)
}

// spreadNeeds says that a voter is meant to stay, and that without it the range would be in fewer
// domains than its rule's Spread asks for.
func (p *Planner) spreadNeeds(r *rangemap.Range, n *node) bool {
	rule := p.rules.at(r.Start)
	if rule.level < 0 || !n.wanted() || !rule.allows(n) {
		return false
	}
	others := p.voterNodes(r, n.ID, nil)
	return !rule.clashes(n, others) && len(others)-rule.countClashes(others) < rule.Replicas
}

// wouldBreakSpread is for a copy whose learner has no vote yet. The rule or the labels may have
// changed since its target was chosen.
func (p *Planner) wouldBreakSpread(r *rangemap.Range, m *move) bool {
	if !p.addsClash(r, m.To, 0) {
		return false
	}
	c := p.countVoters(r)
	c.voters++
	if !p.hasSurplus(r, c) {
		return !p.takesDomainOfFrom(r, m)
	}
	return p.addsClash(r, m.To, p.leaverOf(r, m))
}

// wouldBreakZoneCounts says that a copy would take a live replica from a zone that needs it, to one
// that has its count. A repair may do so, and a merge would only choose the same target again.
func (p *Planner) wouldBreakZoneCounts(r *rangemap.Range, m *move) bool {
	rule := p.rules.at(r.Start)
	if len(rule.Zones) == 0 || m.Reason.Cause.urgent() || m.Into != 0 {
		return false
	}
	c := p.countVoters(r)
	c.voters++
	if !p.hasSurplus(r, c) {
		return false
	}
	leaver, _ := r.On(p.leaverOf(r, m))
	staying := p.votersBut(r, leaver.Node, m.To)
	return !p.isMissed(r, leaver) && rule.zoneIsFull(p.node(m.To), staying) &&
		!rule.zoneIsFull(p.node(leaver.Node), staying)
}

// takesDomainOfFrom says that a copy keeps the rule's Spread only if From goes. The two are then
// swapped even if the range has too few voters.
func (p *Planner) takesDomainOfFrom(r *rangemap.Range, m *move) bool {
	return p.addsClash(r, m.To, 0) && !p.addsClash(r, m.To, m.From)
}

// leastNeededVoter picks the voter that a range can best do without, when no move says which.
// chosen is an earlier result, which wins among equals, or 0.
//
// copied is the node to which the range has just been copied, or 0. That replica is not the one to
// go merely because its node was heard before another in this term. If it is still a learner, the
// spread is judged as it will be after its promotion.
func (p *Planner) leastNeededVoter(
	r *rangemap.Range, chosen, copied rangemap.NodeID,
) rangemap.NodeID {
	rule := p.rules.at(r.Start)
	var joining []*node
	if replica, _ := r.On(copied); replica.Learner {
		joining = []*node{p.node(copied)}
	}
	unwanted := func(n *node) bool { return !n.wanted() || !rule.allows(n) }
	without := func(n *node) []*node { return p.voterNodes(r, n.ID, joining) }
	shedStandIn := p.roomForStandIns(r) < 0
	keepsCopy := slices.ContainsFunc(p.voterNodes(r, 0, nil), func(n *node) bool {
		return !n.Fresh
	})
	return slices.MinFunc(p.possibleLeavers(r, copied, joining), func(m, n *node) int {
		return cmp.Or(
			trueFirst(m.ID == chosen, n.ID == chosen),
			trueFirst(shedStandIn && m.standIn, shedStandIn && n.standIn),
			trueFirst(unwanted(m), unwanted(n)),
			cmp.Compare(rule.countClashes(without(m)), rule.countClashes(without(n))),
			cmp.Compare(rule.penalty(without(m)), rule.penalty(without(n))),
			trueFirst(keepsCopy && n.ID == copied, keepsCopy && m.ID == copied),
			trueFirst(m.Fresh, n.Fresh), // Disk use is known only for a node that has been heard.
			cmp.Compare(p.diskUse(n), p.diskUse(m)),
			trueFirst(m.ID != r.Leader, n.ID != r.Leader))
	}).ID
}

// possibleLeavers narrows a range's voters down by one test after another, the most important
// first. A test that would leave none is skipped. joining has copied, if that is a learner.
func (p *Planner) possibleLeavers(
	r *rangemap.Range, copied rangemap.NodeID, joining []*node,
) []*node {
	rule := p.rules.at(r.Start)
	leavers := p.voterNodes(r, 0, nil)
	narrow := func(passes func(*node) bool) {
		if slices.ContainsFunc(leavers, passes) {
			leavers = slices.DeleteFunc(leavers, func(n *node) bool { return !passes(n) })
		}
	}
	isMissed := func(n *node) bool {
		replica, _ := r.On(n.ID)
		return p.isMissed(r, replica)
	}
	if joining == nil && p.hasSurplus(r, p.countVoters(r)) {
		narrow(func(n *node) bool { return !p.spreadNeeds(r, n) })
		narrow(func(n *node) bool { return p.safe(r, Step{Kind: Remove, Node: n.ID}) })
	}
	if copied != 0 {
		due := p.dueForRepair(r)
		narrow(func(n *node) bool {
			voter, _ := r.On(n.ID)
			return !p.isExcused(r, voter) || slices.Contains(due, n.ID)
		})
		narrow(func(n *node) bool { return !p.addsClash(r, copied, n.ID) })
	}
	if slices.ContainsFunc(leavers, isMissed) && p.allAwayMayReturn(r) {
		// A move within one zone or rack may have been cut short by a loss in another.
		narrow(func(n *node) bool {
			others := p.voterNodes(r, n.ID, joining)
			return rule.zoneIsFull(n, others) || rule.clashes(n, others)
		})
	}
	narrow(isMissed)
	return leavers
}
