package planner

import (
	"cmp"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The dry run of a drain holds the range map's lock, so it cannot search every node for each of a
// rack's ranges. It sums up the ranges that have the same choice of targets, as demands.

// maxExactDemands bounds the demands that know where their ranges' other replicas are. A cluster
// that has more has so many places that these few hardly narrow the choice.
const maxExactDemands = 256

// A demand is for new replicas of some ranges.
type demand struct {
	demandKind
	// bytes counts one replica of each of the ranges, and largestBytes is that of the largest.
	bytes, largestBytes int64
	ranges              int64
}

// A demandKind is all that the ranges of one demand have in common.
type demandKind struct {
	rule *rule
	// zone is where the new replicas must go, or nil if any zone will do.
	zone *zoneState
	// fullZones may not take the new replicas, because they have their counts already.
	fullZones [maxReplicas]*zoneState
	// replicas is how many each range needs. siblings is how many more of its replicas another
	// demand sends to the same targets.
	replicas, siblings int
	// surplus is how many replicas beyond its rule each range keeps, since deletions are held.
	surplus int
	// taken has the places of the replicas that stay, in order.
	taken [maxReplicas]place
	// isOnLeaving says that the ranges have a replica on the nodes that are to be drained.
	isOnLeaving bool
}

// demandTable collects demands, in the order in which they first appear.
type demandTable struct {
	all    []*demand
	byKind map[demandKind]*demand
}

func (t *demandTable) add(kind demandKind, bytes int64) {
	d := t.byKind[kind]
	if d == nil && len(t.all) >= maxExactDemands {
		clear(kind.taken[:])
		d = t.byKind[kind]
	}
	if d == nil {
		d = &demand{demandKind: kind}
		t.byKind[kind] = d
		t.all = append(t.all, d)
	}
	d.ranges++
	d.bytes += bytes
	d.largestBytes = max(d.largestBytes, bytes)
}

// demandsWithout lists what drains and repairs would have to copy, if some more nodes were leaving.
func (p *Planner) demandsWithout(leaving []rangemap.NodeID) []*demand {
	t := demandTable{byKind: map[demandKind]*demand{}}
	isLeaving := map[rangemap.NodeID]bool{}
	for _, id := range leaving {
		isLeaving[id] = true
	}
	anywhere := &rule{level: -1}
	mayGo := func(replica rangemap.Replica) bool {
		n := p.node(replica.Node)
		return isLeaving[n.ID] || n.losesReplicasUnder(anywhere)
	}
	for _, n := range p.nodes.all {
		if !mayGo(rangemap.Replica{Node: n.ID}) {
			continue
		}
		for i := range n.Totals.Replicas {
			r := p.ranges.RangeOn(n.Node, i)
			if first := slices.IndexFunc(r.Replicas, mayGo); r.Replicas[first].Node == n.ID {
				p.addDemands(&t, &r, isLeaving)
			}
		}
	}
	return t.all
}

// losesReplicasUnder says that a node is draining, or is away and will be repaired if it stays so.
func (n *node) losesReplicasUnder(r *rule) bool {
	return !n.wanted() || (n.gone() && !n.absenceUnder(r).keepsPlace())
}

func (p *Planner) addDemands(
	t *demandTable, r *rangemap.Range, isLeaving map[rangemap.NodeID]bool,
) {
	rule := p.rules.at(r.Start)
	kind := demandKind{rule: rule}
	var buffer [rangemap.MaxReplicas]*node
	staying := make([]*node, 0, rangemap.MaxReplicas)
	going := make([]*node, 0, rangemap.MaxReplicas)
	holders := p.presentAndComingHolders(r, buffer[:0])
	for _, n := range holders {
		kind.isOnLeaving = kind.isOnLeaving || isLeaving[n.ID]
		if isLeaving[n.ID] || n.losesReplicasUnder(rule) || !rule.allows(n) {
			going = append(going, n)
		} else {
			staying = append(staying, n)
		}
	}
	if len(holders) > rule.Replicas {
		dropped := p.droppedByMove(r, going)
		isDropped := func(n *node) bool { return n.ID == dropped }
		holders = slices.DeleteFunc(holders, isDropped)
		staying = slices.DeleteFunc(staying, isDropped)
		going = slices.DeleteFunc(going, isDropped)
	}
	if p.policy.KeepsSurplus {
		kept := min(p.countVoters(r).voters, len(holders), maxReplicas)
		kind.surplus = max(kept-rule.Replicas, 0)
	}
	lacking := rule.Replicas + kind.surplus - len(staying)
	if lacking <= 0 {
		return
	}
	slices.SortFunc(staying, func(a, b *node) int {
		return cmp.Or(slices.Compare(a.path[:], b.path[:]), cmp.Compare(a.ID, b.ID))
	})
	for i, n := range staying {
		kind.taken[i] = rule.placeOf(n)
	}
	for i, n := range going {
		// A drain keeps to the rule's count for each zone, which a repair need not.
		isDrained := func(other *node) bool {
			return other.zone == n.zone && (isLeaving[other.ID] || !other.gone())
		}
		inZone := kind
		inZone.zone = n.zone
		inZone.replicas = min(rule.Zones[n.zone.name]-n.countInZone(staying), lacking)
		if inZone.replicas > 0 && slices.IndexFunc(going, isDrained) == i {
			t.add(inZone, r.Bytes)
			lacking -= inZone.replicas
		}
	}
	// A replica beyond the count for its zone is drained within it, or to a zone below its count.
	drained := slices.DeleteFunc(going, (*node).gone)
	for i, n := range drained {
		if len(rule.Zones) == 0 || n.countInZone(drained[:i]) > 0 {
			continue
		}
		excess := kind
		excess.siblings = max(rule.Zones[n.zone.name]-n.countInZone(staying), 0)
		excess.replicas = min(n.countInZone(drained)-excess.siblings, lacking)
		if excess.replicas > 0 {
			excess.fullZones = rule.fullZonesBut(n.zone, holders)
			excess.isOnLeaving = slices.ContainsFunc(drained, func(other *node) bool {
				return other.zone == n.zone && isLeaving[other.ID]
			})
			t.add(excess, r.Bytes)
			lacking -= excess.replicas
		}
	}
	if lacking > 0 {
		kind.replicas = lacking
		t.add(kind, r.Bytes)
	}
}

// fullZonesBut lists, in order, the zones other than own whose counts some replicas fill.
func (r *rule) fullZonesBut(own *zoneState, holders []*node) (zones [maxReplicas]*zoneState) {
	full := zones[:0]
	for _, n := range holders {
		isFull := r.Zones[n.zone.name] > 0 && r.zoneIsFull(n, holders)
		if isFull && n.zone != own && !slices.Contains(full, n.zone) {
			full = append(full, n.zone)
		}
	}
	slices.SortFunc(full, func(a, b *zoneState) int { return cmp.Compare(a.name, b.name) })
	return zones
}

// droppedByMove returns the node that a range with a replica too many loses by its move, or 0. A
// copy to one of the going nodes replaces nothing.
func (p *Planner) droppedByMove(r *rangemap.Range, going []*node) rangemap.NodeID {
	m := p.presentOrInheritedMove(r)
	switch {
	case m == nil || (m.Kind != AddLearner && m.Kind != Remove):
		return 0
	case m.abandoned || slices.Contains(going, p.node(m.To)):
		return m.To
	}
	return p.leaverOf(r, m)
}

// presentOrInheritedMove returns a range's move, or nil. Just after a failover a range may have a
// learner and no move yet. It then returns the move that will adopt that learner.
func (p *Planner) presentOrInheritedMove(r *rangemap.Range) *move {
	if t := p.tasks.of(r.ID); t != nil && t.move != nil {
		return t.move
	}
	learner := p.countVoters(r).learner
	if learner == 0 {
		return nil
	}
	from := cmp.Or(p.handedOffLeaver(r), p.namedLeaver(r))
	return &move{Move: Move{Kind: AddLearner, From: from, To: learner}, replacesFrom: from != 0}
}

// presentAndComingHolders appends a range's nodes, with the target of a copy that has begun. That
// node's fullness counts the copy already.
func (p *Planner) presentAndComingHolders(r *rangemap.Range, nodes []*node) []*node {
	for _, replica := range r.Replicas {
		nodes = append(nodes, p.node(replica.Node))
	}
	m := p.copying[r.ID]
	if m != nil && m.reservation != nil && !m.abandoned && !hasReplicaOn(r, m.To) {
		nodes = append(nodes, p.node(m.To))
	}
	return nodes
}

// targetsOf lists the nodes that could meet a demand if they had room.
func (p *Planner) targetsOf(d *demand, leaving []rangemap.NodeID) []*node {
	return slices.DeleteFunc(p.eligibleNodes(d.rule, leaving), func(n *node) bool {
		return (d.zone != nil && n.zone != d.zone) || slices.Contains(d.fullZones[:], n.zone) ||
			slices.Contains(d.taken[:], d.rule.placeOf(n))
	})
}

func (d *demand) claimOn(targets []*node) claim {
	return claim{
		bytes: d.bytes * int64(d.replicas), replicas: d.ranges * int64(d.replicas), nodes: targets,
	}
}

// checkFits returns an error if the targets could not meet a demand even if it were the only one.
func (d *demand) checkFits(targets []*node, free func(*node) int64) error {
	wanted := d.rule.Replicas + d.surplus
	where := ""
	if d.zone != nil {
		wanted = d.rule.Zones[d.zone.name]
		where = d.zone.inWords()
	} else if d.fullZones[0] != nil {
		where = " under its counts for zones"
	}
	all := d.rule.roomByPlace(targets, free)
	if lacking := d.replicas + d.siblings - len(all); lacking > 0 {
		return d.rule.tooFewPlaces(wanted, wanted-lacking, where)
	}
	needed := d.bytes * int64(d.replicas)
	if room := all.usableFor(d.bytes); room < needed {
		return refused("rule %q has %.3g GB to move%s, and the nodes that may take it "+
			"have room for only %.3g GB: add nodes first",
			d.rule.Name, float64(needed)/gigabyte, where, float64(room)/gigabyte)
	}
	isTooFull := func(n *node) bool { return free(n) < max(d.largestBytes, 1) }
	roomy := slices.DeleteFunc(slices.Clone(targets), isTooFull)
	if len(d.rule.roomByPlace(roomy, free)) < d.replicas+d.siblings {
		return refused("rule %q has a range of %.3g GB to move%s, and too few of the nodes that "+
			"may take it have room: add nodes first",
			d.rule.Name, float64(d.largestBytes)/gigabyte, where)
	}
	return nil
}
