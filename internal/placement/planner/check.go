package planner

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file has the dry runs by which an operator's change is refused before it does harm.

// CheckPolicy returns an error if a policy must not be put into force. Only the rules that it
// changes are checked against the present nodes. Otherwise an outage that made an old rule
// impossible would prevent every change of the settings.
func (p *Planner) CheckPolicy(next Policy) error {
	if err := cmp.Or(next.Settings.Validate(), next.Rules.Validate()); err != nil {
		return err
	}
	p.survey()
	for _, r := range next.Rules.compile() {
		unchanged := func(old Rule) bool {
			return reflect.DeepEqual(old, r.Rule)
		}
		if slices.ContainsFunc(p.policy.Rules, unchanged) {
			continue
		}
		if err := p.checkRule(r); err != nil {
			return err
		}
	}
	return nil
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
		if err := p.checkRoom(r, p.eligibleNodes(r, nil)); err != nil {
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

// checkRoom returns an error if some nodes are too few, or too small, to hold a rule's ranges.
func (p *Planner) checkRoom(r *rule, eligible []*node) error {
	bytes := p.bytesUnder(r)
	if len(r.Zones) == 0 {
		return r.checkRoomFor(r.Replicas, bytes, eligible, "")
	}
	for _, name := range r.Zones.Names() {
		isElsewhere := func(n *node) bool { return n.zone.name != name }
		inZone := slices.DeleteFunc(slices.Clone(eligible), isElsewhere)
		where := " in the zone " + string(name)
		if z := p.nodes.zones[string(name)]; z != nil && z.silent {
			where = " in the silent zone " + string(name)
		}
		if err := r.checkRoomFor(r.Zones[name], bytes, inZone, where); err != nil {
			return err
		}
	}
	return nil
}

// checkRoomFor is for so many replicas of ranges that have so many bytes. where is for the message.
func (r *rule) checkRoomFor(replicas int, bytes int64, eligible []*node, where string) error {
	// A place can hold at most one replica of each range. It is a domain at the level of the rule's
	// Spread or, without a Spread, a node. places has the usable bytes of each.
	places := map[any]int64{}
	unit := cmp.Or(r.Spread, "node")
	for _, n := range eligible {
		place := any(n.ID)
		if r.level >= 0 {
			place = n.domains[r.level]
		}
		places[place] += int64(roomyDisk * float64(n.Stats.CapacityBytes))
	}
	if len(places) < replicas {
		return refused("rule %q needs %d %ss for its replicas%s, and would have only %d: "+
			"add nodes that it allows, or loosen it",
			r.Name, replicas, unit, where, len(places))
	}
	room := int64(0)
	for _, capacity := range places {
		room += min(capacity, bytes)
	}
	if needed := bytes * int64(replicas); room < needed {
		return refused("rule %q needs %.1f GB%s, and its nodes would have room for only %.1f GB: "+
			"add nodes first",
			r.Name, float64(needed)/gigabyte, where, float64(room)/gigabyte)
	}
	return nil
}

// bytesUnder is the total size of the ranges under a rule, counting one replica of each.
func (p *Planner) bytesUnder(r *rule) (bytes int64) {
	if r.Name == DefaultRule {
		bytes = p.ranges.Bytes()
		for _, override := range p.rules[1:] {
			bytes -= p.bytesUnder(override)
		}
		return max(bytes, 0)
	}
	for each := range p.ranges.Scan(r.Start, r.End) {
		bytes += each.Bytes
	}
	return bytes
}

// A Drain is what it takes to empty some nodes.
type Drain struct {
	Replicas int   `json:"replicas"`
	Bytes    int64 `json:"bytes"`
	// Time is the shortest time that the budgets allow.
	Time time.Duration `json:"time_ns"`
	// Crowds means that ranges would be left in fewer zones, racks or hosts than they are now.
	Crowds bool `json:"crowds"`
}

// CheckDrain is the dry run of a drain. It refuses one that the other nodes cannot hold.
func (p *Planner) CheckDrain(ids ...rangemap.NodeID) (Drain, error) {
	p.survey()
	var d Drain
	for _, id := range ids {
		n, err := p.findNode(id)
		if err != nil {
			return d, err
		}
		d.Replicas += n.Totals.Replicas
		d.Bytes += n.Totals.Bytes
	}
	i := slices.IndexFunc(p.nodes.all, func(n *node) bool { return n.trouble == Unheard })
	if i >= 0 {
		return d, refused("%v: try again in a moment", p.reason(p.nodes.all[i]))
	}
	if d.Replicas == 0 {
		return d, nil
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
		if err := p.checkRoom(r, eligible); err != nil {
			return d, err
		}
		d.Crowds = d.Crowds || r.penalty(r.idealPlacement(eligible)) > r.leastPenalty+1
		targets = append(targets, p.likelyTargets(eligible, ids)...)
	}
	var room float64
	for _, n := range p.eligibleNodes(&rule{level: -1}, ids) {
		room += max(roomyDisk-p.fullness(n), 0) * float64(n.Stats.CapacityBytes)
	}
	for _, n := range p.nodes.all {
		if n.State == rangemap.Draining && !slices.Contains(ids, n.ID) {
			room -= float64(n.Totals.Bytes)
		}
	}
	if room < float64(d.Bytes) {
		return d, refused("the drain moves %.1f GB, "+
			"and the other nodes have room for only %.1f GB: add nodes first",
			float64(d.Bytes)/gigabyte, max(room, 0)/gigabyte)
	}
	d.Time = timeAt(d.Bytes, p.budgets.intake(targets))
	return d, nil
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
	for _, id := range part {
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
