package planner

import (
	"cmp"
	"slices"
	"unique"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file has the arithmetic by which a drain or a rule is refused for lack of room.

// A place can hold at most one replica of each range. It is a domain at the level of the rule's
// Spread or, without a Spread, a node.
type place struct {
	domain unique.Handle[path]
	node   rangemap.NodeID
}

func (r *rule) placeOf(n *node) place {
	if r.level < 0 {
		return place{node: n.ID}
	}
	return place{domain: n.domains[r.level]}
}

// placeRoom has the bytes that each place can take.
type placeRoom map[place]int64

func (r *rule) roomByPlace(nodes []*node, roomOf func(*node) int64) placeRoom {
	room := placeRoom{}
	for _, n := range nodes {
		room[r.placeOf(n)] += roomOf(n)
	}
	return room
}

// usableFor is the room for the replicas of ranges that have so many bytes.
func (room placeRoom) usableFor(bytes int64) (usable int64) {
	for _, each := range room {
		usable += min(each, bytes)
	}
	return usable
}

func usableBytes(n *node) int64 { return int64(roomyDisk * float64(n.Stats.CapacityBytes)) }

func (r *rule) tooFewPlaces(needed, found int, where string) error {
	return refused("rule %q needs %d %ss for its replicas%s, and would have only %d: "+
		"add nodes that it allows, or loosen it",
		r.Name, needed, cmp.Or(r.Spread, "node"), where, found)
}

// inWords is for the end of a phrase in a message.
func (z *zoneState) inWords() string {
	if z.silent {
		return " in the silent zone " + string(z.name)
	}
	return " in the zone " + string(z.name)
}

// A quota is how many of a rule's replicas some nodes must hold. where is for messages.
type quota struct {
	replicas int
	nodes    []*node
	where    string
}

// quotasOf returns one quota for each zone that a rule counts, or else one for the whole rule.
func (p *Planner) quotasOf(r *rule) []quota { return p.quotasAmong(r, p.eligibleNodes(r, nil)) }

func (p *Planner) quotasAmong(r *rule, eligible []*node) (quotas []quota) {
	if len(r.Zones) == 0 {
		return []quota{{replicas: r.Replicas, nodes: eligible}}
	}
	for _, name := range r.Zones.Names() {
		z := cmp.Or(p.nodes.zones[string(name)], &zoneState{name: name})
		isElsewhere := func(n *node) bool { return n.zone != z }
		inZone := slices.DeleteFunc(slices.Clone(eligible), isElsewhere)
		quotas = append(quotas, quota{r.Zones[name], inZone, z.inWords()})
	}
	return quotas
}

// checkRoom returns an error if the nodes are too few, or too small, to hold a rule's ranges.
func (p *Planner) checkRoom(r *rule) error {
	bytes := p.bytesUnder(r, p.rules)
	for _, q := range p.quotasOf(r) {
		places := r.roomByPlace(q.nodes, usableBytes)
		if len(places) < q.replicas {
			return r.tooFewPlaces(q.replicas, len(places), q.where)
		}
		needed := bytes * int64(q.replicas)
		if room := places.usableFor(bytes); room < needed {
			return refused("rule %q needs %.1f GB%s, "+
				"and its nodes would have room for only %.1f GB: add nodes first",
				r.Name, float64(needed)/gigabyte, q.where, float64(room)/gigabyte)
		}
	}
	return nil
}

// checkSharedRoom refuses rules that do not fit together, unless the present ones fit no better.
func (p *Planner) checkSharedRoom(next ruleSet) error {
	lackUnder := func(rules ruleSet) int64 {
		var claims []claim
		for _, r := range rules {
			bytes := p.bytesUnder(r, rules)
			for _, q := range p.quotasOf(r) {
				claims = append(claims, claim{bytes: bytes * int64(q.replicas), nodes: q.nodes})
			}
		}
		return shortfall(claims, usableBytes)
	}
	if lacking := lackUnder(next); lacking > 0 && lacking > lackUnder(p.rules) {
		return refused("the rules together need %.3g GB more than the nodes that they allow "+
			"have room for: add nodes first", float64(lacking)/gigabyte)
	}
	return nil
}

// bytesUnder is the total size of the ranges under one of some rules, counting one replica of each.
func (p *Planner) bytesUnder(r *rule, rules ruleSet) (bytes int64) {
	if r.Name == DefaultRule {
		bytes = p.ranges.Bytes()
		for _, override := range rules[1:] {
			bytes -= p.bytesUnder(override, rules)
		}
		return max(bytes, 0)
	}
	for each := range p.ranges.Scan(r.Start, r.End) {
		bytes += each.Bytes
	}
	return bytes
}
