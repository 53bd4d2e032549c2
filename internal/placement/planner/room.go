package planner

import (
	"cmp"
	"slices"
)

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
