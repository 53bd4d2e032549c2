package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A Drain is what it takes to empty some nodes.
type Drain struct {
	Replicas int   `json:"replicas"`
	Bytes    int64 `json:"bytes"`
	// Time is the shortest time that the budgets allow.
	Time time.Duration `json:"time_ns"`
	// Crowds means that ranges would be left in fewer zones, racks or hosts than they are now.
	Crowds bool `json:"crowds"`
}

// CheckDrain is the dry run of a drain. It refuses one that the other nodes cannot hold, and one
// that takes away the room which a repair or another drain needs.
func (p *Planner) CheckDrain(ids ...rangemap.NodeID) (Drain, error) {
	p.survey()
	ids = withoutKeepers(p.ranges, slices.Compact(slices.Sorted(slices.Values(ids))))
	var d Drain
	if len(ids) == 0 {
		return d, nil
	}
	for _, id := range ids {
		n, err := p.findNode(id)
		if err != nil {
			return d, err
		}
		if n.State == rangemap.Removed {
			return d, refused("node %d was removed, so there is nothing to drain", id)
		}
		d.Replicas += n.Totals.Replicas
		d.Bytes += n.Totals.Bytes
	}
	i := slices.IndexFunc(p.nodes.all, func(n *node) bool { return n.trouble == Unheard })
	if i >= 0 {
		return d, refused("%v: try again in a moment", p.reason(p.nodes.all[i]))
	}
	if err := p.checkRoomWithout(ids); err != nil || d.Replicas == 0 {
		return d, err
	}
	var targets []*node
	for _, r := range p.rules {
		allowed := func(id rangemap.NodeID) bool {
			return r.allows(p.node(id))
		}
		if !slices.ContainsFunc(ids, allowed) {
			continue
		}
		eligible := p.eligibleNodes(r, ids)
		d.Crowds = d.Crowds || p.bestPenaltyWithout(r, ids) > p.bestPenaltyWithout(r, nil)+1
		targets = append(targets, p.likelyTargets(eligible, ids)...)
	}
	d.Time = timeAt(d.Bytes, p.budgets.intake(targets))
	return d, nil
}

// bestPenaltyWithout counts the absent nodes whose replicas keep their places, too.
func (p *Planner) bestPenaltyWithout(r *rule, leaving []rangemap.NodeID) int {
	isOut := func(n *node) bool {
		isMissed := n.gone() && !n.absenceUnder(r).keepsPlace()
		return isMissed || !n.wanted() || !r.allows(n) || slices.Contains(leaving, n.ID)
	}
	return r.penalty(r.idealPlacement(slices.DeleteFunc(slices.Clone(p.nodes.all), isOut)))
}

// checkRoomWithout asks whether the replicas that must move have somewhere to go, without some
// nodes. A shortage that these nodes have no part in is no reason to refuse.
func (p *Planner) checkRoomWithout(leaving []rangemap.NodeID) error {
	free := func(n *node) int64 {
		return int64(max(roomyDisk-p.fullness(n), 0) * float64(n.Stats.CapacityBytes))
	}
	var before, after []claim
	var largestBytes int64
	for _, d := range p.demandsWithout(leaving) {
		largestBytes = max(largestBytes, d.largestBytes)
		others := p.targetsOf(d, leaving)
		err := d.checkFits(others, free)
		after = append(after, d.claimOn(others))
		if !d.isOnLeaving {
			all := p.targetsOf(d, nil)
			before = append(before, d.claimOn(all))
			if d.checkFits(all, free) != nil {
				continue
			}
		}
		if err != nil && d.surplus > 0 {
			return fmt.Errorf("%w; that counts the extra replicas which are kept "+
				"until `meridian resume --deletions`", err)
		}
		if err != nil {
			return err
		}
	}
	if lacking := shortfall(after, free); lacking > shortfall(before, free) {
		return refused("the nodes that may take the replicas which must move "+
			"lack room for %.3g GB: add nodes first", float64(lacking)/gigabyte)
	}
	lacking := shortfallOfWhole(after, free, largestBytes)
	if lacking > 0 && lacking > shortfallOfWhole(before, free, largestBytes) {
		return refused("the replicas which must move would only just fit, and the last might "+
			"find no node with room for all of it: add a node, or %.3g GB of room, first",
			float64(lacking)/gigabyte)
	}
	return p.checkPlacesWithout(leaving)
}

// checkPlacesWithout refuses to take away a place that a rule needs. The ranges of a new rule may
// have no replica there yet, and so make no demand.
func (p *Planner) checkPlacesWithout(leaving []rangemap.NodeID) error {
	isLeaving := func(n *node) bool { return slices.Contains(leaving, n.ID) }
	// A node that has only just fallen silent may return, unless it is drained.
	isGivenUpEarly := func(n *node) bool {
		return isLeaving(n) && n.wanted() && p.now < n.HeardAt+p.repairWait()
	}
	for _, r := range p.rules {
		isOut := func(n *node) bool {
			canHoldNothing := n.Totals.Replicas == 0 && p.fullness(n) >= roomyDisk
			return canHoldNothing || (n.losesReplicasUnder(r) && !isGivenUpEarly(n)) || !r.allows(n)
		}
		for _, q := range p.quotasAmong(r, slices.DeleteFunc(slices.Clone(p.nodes.all), isOut)) {
			before := len(r.roomByPlace(q.nodes, usableBytes))
			after := len(r.roomByPlace(slices.DeleteFunc(q.nodes, isLeaving), usableBytes))
			if after < min(before, q.replicas) {
				return r.tooFewPlaces(q.replicas, after, q.where)
			}
		}
	}
	return nil
}

// likelyTargets lists the eligible nodes that would suit a sample of the leaving nodes' ranges
// best, for an estimate of a drain's time. With only as many racks as replicas, those are just the
// nodes of the same rack, and the drain is slower for it.
func (p *Planner) likelyTargets(
	eligible []*node, leaving []rangemap.NodeID,
) (targets []*node) {
	for _, id := range leaving {
		from := p.node(id)
		for i := range min(from.Totals.Replicas, lookahead) {
			r := p.ranges.RangeOn(from.Node, i)
			staying := p.liveVoters(&r, id, nil)
			others := slices.DeleteFunc(slices.Clone(eligible), func(n *node) bool {
				return hasReplicaOn(&r, n.ID)
			})
			if len(others) == 0 {
				continue
			}
			rule := p.rules.at(r.Start)
			crowding := func(n *node) int { return rule.crowding(n, staying) }
			best := slices.MinFunc(others, func(a, b *node) int {
				return crowding(a) - crowding(b)
			})
			isWorse := func(n *node) bool { return crowding(n) > crowding(best) }
			targets = append(targets, slices.DeleteFunc(others, isWorse)...)
		}
	}
	return targets
}

// timeAt is how long some bytes take at a rate, in whole seconds. It is 0 if the rate is unknown.
func timeAt(bytes, bytesPerS int64) time.Duration {
	if bytesPerS == 0 {
		return 0
	}
	return time.Duration(min(float64(bytes)/float64(bytesPerS), 1e9)) * time.Second
}
