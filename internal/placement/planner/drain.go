package planner

import (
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
