package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file decides which replica should lead. A rule may rank the nodes, by labels or by an order
// of zones. A zone that such an order leaves out is barred: even a slow node in a listed zone is
// better, and it leads only while no listed one can.
//
// The storage nodes know the order too (package guidance), so their own elections mostly get it
// right. The planner corrects the rest, and brings the leaders back when a better zone returns.

const (
	// maxPacedTransfers is how many leaders a node passes to a better zone in each survey, unless
	// its own is barred. Each transfer outdates a route in every gateway, and there is no hurry.
	maxPacedTransfers = 64
	// leaderRecheck is how often a range asks whether a better leader has become ready, if no timer
	// says when it will.
	leaderRecheck = 5 * time.Second
	// longestSettling bounds untilSettled, and is what the default repair_wait gives.
	longestSettling = defaultRepairWait / 10
)

// leaderRank is 0 for the nodes that a rule likes best as leaders, and higher for the others.
func (r *rule) leaderRank(n *node) int {
	if !hasLabels(n, r.preferred) {
		return 1
	}
	return r.LeaderZones.Rank(n.zone.name)
}

// prefers says whether a node is a first choice. If the rule has no preference, every node is.
func (r *rule) prefers(n *node) bool { return r.leaderRank(n) == 0 }

func (r *rule) bars(n *node) bool { return r.LeaderZones.Shuns(n.zone.name) }

// A standing says how well a node would do as a leader. Lower is better, and it counts before rank.
type standing int

const (
	fitToLead standing = iota
	sickButListed
	fitButBarred
	unfitToLead
	// outOfReach is for a node that gateways cannot reach, or soon will not.
	outOfReach
)

func (r *rule) standingOf(n *node) standing {
	switch {
	case n.fit() && r.bars(n):
		return fitButBarred
	case n.fit():
		return fitToLead
	case n.sick() && len(r.LeaderZones) > 0 && !r.bars(n):
		return sickButListed
	case n.Maintenance || n.isUnanswering:
		return outOfReach
	}
	return unfitToLead
}

// leaderNeed returns a transfer if another replica should lead. It returns a hold if one should
// once its node is ready.
func (p *Planner) leaderNeed(r *rangemap.Range, rule *rule) need {
	leader := p.node(r.Leader)
	isTroubled := !leader.fit() && leader.trouble != Unheard
	if !isTroubled && rule.prefers(leader) {
		return need{}
	}
	wait := leaderRecheck
	switch next := p.bestNextLeader(r); {
	case next == nil:
		// No follower can take over.
	case isTroubled && rule.standingOf(next) < rule.standingOf(leader):
		return wants(Transfer, p.reason(leader), 0, next.ID)
	case next.overdue || p.now < next.backoffUntil:
		// The range would take no writes while a transfer to a dead node timed out.
	case rule.bars(leader) && rule.standingOf(next) < fitButBarred:
		return wants(Transfer, Reason{Cause: LeaderBarred, Node: leader.ID}, 0, next.ID)
	case !next.fit() || rule.leaderRank(next) >= rule.leaderRank(leader):
		// The best follower is no better.
	case p.wouldLoseReplica(r, next):
		// A preference is not worth a replica.
	case p.copiesSlowly(next) && p.lacksReplicas(r):
		wait = recheckAfter // fasterSender would take the lead away again.
	case p.untilSettled(next) > 0:
		wait = p.untilSettled(next)
	case len(rule.LeaderZones) > 0:
		return wants(Transfer, Reason{Cause: LeaderZone}, 0, next.ID)
	default:
		return wants(Transfer, Reason{Cause: LeaderPreferred}, 0, next.ID)
	}
	i := slices.IndexFunc(r.Replicas, func(replica rangemap.Replica) bool {
		n := p.node(replica.Node)
		isUsable := n.fit() || n.trouble == Unheard || (n.sick() && rule.bars(leader))
		return isUsable && p.healthy(replica) && rule.leaderRank(n) < rule.leaderRank(leader)
	})
	if i < 0 {
		return need{}
	}
	return onHold(Reason{Cause: LeaderUnready, Node: r.Replicas[i].Node}, wait)
}

// untilSettled is how much longer a node that has returned gets no leaders for its rank alone. It
// is busy catching up, and what took it away may not be over.
func (p *Planner) untilSettled(n *node) time.Duration {
	return n.returnedAt + min(p.policy.Settings.RepairWait/10, longestSettling) - p.now
}

// ranksAllow says whether the rule and the links let balance or heat pass the lead to a node.
func (p *Planner) ranksAllow(r *rangemap.Range, to *node) bool {
	rule := p.rules.at(r.Start)
	gain := rule.leaderRank(p.node(r.Leader)) - rule.leaderRank(to)
	return (gain == 0 || (gain > 0 && p.untilSettled(to) <= 0)) && !p.wouldLoseReplica(r, to)
}

// mayStartLight says whether the first task in a node's lightQueue may have its turn.
func (n *node) mayStartLight(t *task) bool {
	return t.need.Reason.Cause != LeaderZone || n.pacedTransfers < maxPacedTransfers
}

// bestNextLeader picks the healthy follower that is best suited to lead a range, or returns nil.
func (p *Planner) bestNextLeader(r *rangemap.Range) (best *node) {
	rule := p.rules.at(r.Start)
	// A node that may have died has the worst rank that there is.
	rank := func(n *node) int {
		if n.overdue {
			return max(len(rule.LeaderZones), min(len(rule.preferred), 1))
		}
		return rule.leaderRank(n)
	}
	// The criteria are in order of importance.
	isBetter := func(a, b *node) bool {
		return cmp.Or(
			cmp.Compare(rule.standingOf(a), rule.standingOf(b)),
			trueFirst(!p.wouldLoseReplica(r, a), !p.wouldLoseReplica(r, b)),
			trueFirst(p.now >= a.backoffUntil, p.now >= b.backoffUntil),
			cmp.Compare(rank(a), rank(b)),
			trueFirst(!p.pins.wasMovedOff(r.ID, a), !p.pins.wasMovedOff(r.ID, b)),
			trueFirst(!a.overdue, !b.overdue),
			cmp.Compare(a.leaders(), b.leaders())) < 0
	}
	for _, replica := range r.Replicas {
		n := p.node(replica.Node)
		if replica.Learner || n.ID == r.Leader || !n.Fresh || !p.healthy(replica) {
			continue
		}
		if best == nil || isBetter(n, best) {
			best = n
		}
	}
	return best
}
