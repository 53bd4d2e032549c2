package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file has the dry runs by which an operator's change is refused before it does harm.

// CheckPolicy returns an error if a policy must not be put into force. Only the rules that it
// changes are checked against the present nodes. Otherwise an outage that made an old rule
// impossible would prevent every change of the settings.
func (p *Planner) CheckPolicy(next Policy) error {
	err := cmp.Or(next.Settings.Validate(), next.Rules.Validate(), next.CheckDeals())
	if err != nil {
		return err
	}
	p.survey()
	rules := next.Rules.compile()
	isAnyChanged := false
	for _, r := range rules {
		unchanged := func(old Rule) bool {
			return reflect.DeepEqual(old, r.Rule)
		}
		if slices.ContainsFunc(p.policy.Rules, unchanged) {
			continue
		}
		if err := p.checkRule(r); err != nil {
			return err
		}
		isAnyChanged = true
	}
	if !isAnyChanged {
		return nil
	}
	return p.checkSharedRoom(rules)
}

// checkRule is for a rule that is new or changed. Its leaders can be changed even while an outage
// leaves too few nodes for its replicas, since that is when an operator most needs to.
func (p *Planner) checkRule(r *rule) error {
	if err := p.checkValuesExist(r); err != nil {
		return err
	}
	placesAlike := func(old Rule) bool {
		old.Leader = r.Leader
		old.LeaderZones = r.LeaderZones
		return reflect.DeepEqual(old, r.Rule)
	}
	if !slices.ContainsFunc(p.policy.Rules, placesAlike) {
		if err := p.checkRoom(r); err != nil {
			return err
		}
	}
	mayLead := func(n *node) bool { return n.wanted() && r.allows(n) && hasLabels(n, r.preferred) }
	if len(r.Leader) > 0 && !slices.ContainsFunc(p.nodes.all, mayLead) {
		return refused("rule %q prefers leaders with the labels %v, "+
			"which no node that it allows has: label some", r.Name, r.Leader)
	}
	for _, name := range r.LeaderZones {
		mayLeadThere := func(n *node) bool { return n.zone.name == name && mayLead(n) }
		if !slices.ContainsFunc(p.nodes.all, mayLeadThere) {
			return refused("rule %q wants leaders in the zone %s, but allows no node there: "+
				"label some, or loosen it", r.Name, name)
		}
	}
	return nil
}

// checkValuesExist refuses a zone, or one of several values of a label, that no node has. The other
// values could otherwise hide a typing mistake. Nodes that are down count.
func (p *Planner) checkValuesExist(r *rule) error {
	named := label.Choices{}
	maps.Copy(named, r.RequireAny)
	for _, name := range slices.Concat(r.Zones.Names(), r.LeaderZones) {
		named["zone"] = append(slices.Clip(named["zone"]), string(name))
	}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		known := p.valuesOf(name)
		for _, value := range named[name] {
			if !slices.Contains(known, value) {
				return refused("rule %q names the %s %s, which no storage node has: "+
					"their labels have %.200s", r.Name, name, value,
					cmp.Or(strings.Join(known, ", "), "no "+name))
			}
		}
	}
	return nil
}

// valuesOf lists a label's values among the nodes that are meant to stay.
func (p *Planner) valuesOf(name string) (values []string) {
	for _, n := range p.nodes.all {
		if n.wanted() && n.Labels[name] != "" {
			values = append(values, n.Labels[name])
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// ErrReplicasApart is in a refusal that rests on what nodes have said of their links.
var ErrReplicasApart = errors.New("would be left with replicas that do not hear each other")

// CheckMaintenance refuses maintenance for some nodes if a range would have no majority while they,
// and all that are in maintenance already, were away.
func (p *Planner) CheckMaintenance(ids ...rangemap.NodeID) error {
	return p.CheckMaintenancePart(ids, ids)
}

// CheckMaintenancePart is CheckMaintenance of ids, but looks only at the ranges of some of them.
func (p *Planner) CheckMaintenancePart(part, ids []rangemap.NodeID) error {
	p.survey()
	isChosen := map[rangemap.NodeID]bool{}
	for _, id := range ids {
		isChosen[id] = true
	}
	for _, id := range withoutKeepers(p.ranges, part) {
		n, err := p.findNode(id)
		if err != nil {
			return err
		}
		hasYetToCount := !n.Fresh && !n.gone()
		if p.ranges.Gaps() > 0 && (hasYetToCount || n.Stats.Replicas > n.Totals.Replicas) {
			return refused("node %d may have replicas of ranges that have no route, and be needed "+
				"for their majority: wait until `meridian status` shows all keys served", id)
		}
		for i := range n.Totals.Replicas {
			r := p.ranges.RangeOn(n.Node, i)
			c := p.countVoters(&r)
			for _, replica := range r.Replicas {
				goesAway := p.node(replica.Node).Maintenance || isChosen[replica.Node]
				switch {
				case !p.healthy(replica) || !goesAway:
					// It changes nothing.
				case replica.Learner:
					c.voters++ // It has caught up, so its promotion may be on its way.
				default:
					c.healthy--
				}
			}
			if !isMajority(c.healthy, c.voters) {
				return refused("range %d would be left with %d healthy replicas of %d: "+
					"end other maintenance, or let repair finish, first",
					r.ID, c.healthy, c.voters)
			}
			if !p.outlastsMaintenance(r.Replicas, c.voters, isChosen) {
				return fmt.Errorf("%w: range %d %w: mend the link that `meridian status` names, "+
					"or move one of those replicas, first", ErrRefused, r.ID, ErrReplicasApart)
			}
		}
	}
	return nil
}

// CheckLoss refuses to give a node up if some range would have no majority without it. with lists
// the nodes that are given up at the same time.
//
// It goes by the nodes' heartbeats, and not by the health in the range's report. A range whose
// replicas are waiting for this very node has no leader, so its report is out of date.
func (p *Planner) CheckLoss(id rangemap.NodeID, with ...rangemap.NodeID) error {
	p.survey()
	n, err := p.findNode(id)
	if err != nil {
		return err
	}
	for i := range n.Totals.Replicas {
		r := p.ranges.RangeOn(n.Node, i)
		left := 0
		for _, replica := range r.Replicas {
			if !replica.Learner && p.stays(replica.Node, id, with) {
				left++
			}
		}
		if voters := p.countVoters(&r).voters; !isMajority(left, voters) {
			return refused("range %d would be left with %d replicas of %d: bring back another "+
				"of its nodes first, or if their disks are lost, see `meridian range recover`",
				r.ID, left, voters)
		}
	}
	return nil
}

// MayHidePromotion says whether CheckLoss may have counted the wrong voters for one of a node's
// ranges. Even a fresh route lacks the promotion of a learner, if the range's leader died before it
// had reported that.
func (p *Planner) MayHidePromotion(id rangemap.NodeID, with ...rangemap.NodeID) bool {
	n := p.node(id)
	for i := range n.Totals.Replicas {
		r := p.ranges.RangeOn(n.Node, i)
		if p.countVoters(&r).learner != 0 && !p.stays(r.Leader, id, with) {
			return true
		}
	}
	return false
}

// stays says whether a node is running, and is neither the lost one nor among those lost with it.
func (p *Planner) stays(id, lost rangemap.NodeID, with []rangemap.NodeID) bool {
	n := p.node(id)
	return id != lost && !slices.Contains(with, id) && n.Fresh && !n.overdue && !n.gone()
}
