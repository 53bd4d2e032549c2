package planner

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

// CheckPolicy says why a policy must not be put into force. Only rules that it changes need nodes that can
// meet them, so that an outage does not lock the settings.
func (p *Planner) CheckPolicy(next Policy) error {
	if err := cmp.Or(next.Settings.Validate(), next.Rules.Validate()); err != nil {
		return err
	}
	p.survey()
	for _, r := range next.Rules.compile() {
		if slices.ContainsFunc(p.policy.Rules, func(old Rule) bool { return reflect.DeepEqual(old, r.Rule) }) {
			continue
		}
		hosts := p.hosts(r, nil)
		if err := p.checkRoom(r, hosts); err != nil {
			return err
		}
		if !slices.ContainsFunc(hosts, r.prefers) {
			return refused("rule %q prefers leaders with the labels %v, which no node that it allows has: label some", r.Name, r.Leader)
		}
	}
	return nil
}

// checkRoom says why some nodes cannot hold a rule's ranges.
func (p *Planner) checkRoom(r *rule, hosts []*node) error {
	// Each place holds at most one replica of a range: it is a domain that the rule spreads over, or a node.
	places, unit := map[any]int64{}, cmp.Or(r.Spread, "node")
	for _, n := range hosts {
		place := any(n.ID)
		if r.level >= 0 {
			place = n.domains[r.level]
		}
		places[place] += int64(roomyDisk * float64(n.Stats.CapacityBytes))
	}
	if len(places) < r.Replicas {
		return refused("rule %q needs %d %ss for its replicas, and would have only %d: add nodes that it allows, or loosen it",
			r.Name, r.Replicas, unit, len(places))
	}
	bytes, room := p.bytesUnder(r), int64(0)
	for _, capacity := range places {
		room += min(capacity, bytes)
	}
	if needed := bytes * int64(r.Replicas); room < needed {
		return refused("rule %q needs %.1f GB, and its nodes would have room for only %.1f GB: add nodes first",
			r.Name, float64(needed)/gigabyte, float64(room)/gigabyte)
	}
	return nil
}

// bytesUnder is the size of one replica of a rule's keys.
func (p *Planner) bytesUnder(r *rule) (bytes int64) {
	if r.Name == DefaultRule {
		bytes = p.view.Bytes()
		for _, override := range p.rules[1:] {
			bytes -= p.bytesUnder(override)
		}
		return max(bytes, 0)
	}
	for each := range p.view.Scan(r.Start, r.End) {
		bytes += each.Bytes
	}
	return bytes
}

// A Drain is what it takes to empty some nodes.
type Drain struct {
	Replicas int   `json:"replicas"`
	Bytes    int64 `json:"bytes"`
	// Time is the least that the budgets allow.
	Time time.Duration `json:"time_ns"`
	// Crowds means that ranges would be left in fewer zones, racks or hosts than they are now.
	Crowds bool `json:"crowds"`
}

// CheckDrain is the dry run of a drain. It refuses one that the other nodes cannot hold.
func (p *Planner) CheckDrain(ids ...atlas.NodeID) (Drain, error) {
	p.survey()
	var d Drain
	for _, id := range ids {
		n, err := p.findNode(id)
		if err != nil {
			return d, err
		}
		d.Replicas, d.Bytes = d.Replicas+n.Totals.Replicas, d.Bytes+n.Totals.Bytes
	}
	if i := slices.IndexFunc(p.nodes, func(n *node) bool { return n.trouble == Unheard }); i >= 0 {
		return d, refused("%v: try again in a moment", p.reason(p.nodes[i]))
	}
	if d.Replicas == 0 {
		return d, nil
	}
	var takers []*node
	for _, r := range p.rules {
		if !slices.ContainsFunc(ids, func(id atlas.NodeID) bool { return r.allows(p.node(id)) }) {
			continue
		}
		hosts := p.hosts(r, ids)
		if err := p.checkRoom(r, hosts); err != nil {
			return d, err
		}
		d.Crowds = d.Crowds || r.misfit(r.bestHome(hosts)) > r.leastMisfit+1
		takers = append(takers, p.takers(hosts, ids)...)
	}
	var room float64
	for _, n := range p.hosts(&rule{level: -1}, ids) {
		room += max(roomyDisk-p.fullness(n), 0) * float64(n.Stats.CapacityBytes)
	}
	for _, n := range p.nodes {
		if n.State == atlas.Draining && !slices.Contains(ids, n.ID) {
			room -= float64(n.Totals.Bytes)
		}
	}
	if room < float64(d.Bytes) {
		return d, refused("the drain moves %.1f GB, and the other nodes have room for only %.1f GB: add nodes first",
			float64(d.Bytes)/gigabyte, max(room, 0)/gigabyte)
	}
	d.Time = timeAt(d.Bytes, p.intake(takers))
	return d, nil
}

// takers lists the hosts that would suit a sample of the leaving nodes' ranges best. With as many racks as
// replicas, that is only their own rack, and a drain is that much slower.
func (p *Planner) takers(hosts []*node, leaving []atlas.NodeID) (takers []*node) {
	for _, id := range leaving {
		from := p.node(id)
		for i := range min(from.Totals.Replicas, lookahead) {
			r := p.view.RangeOn(from.Node, i)
			staying := p.liveVoters(&r, id, nil)
			others := slices.DeleteFunc(slices.Clone(hosts), func(n *node) bool { return holds(&r, n.ID) })
			if len(others) == 0 {
				continue
			}
			best := slices.MinFunc(others, func(a, b *node) int { return a.crowding(staying) - b.crowding(staying) })
			takers = append(takers, slices.DeleteFunc(others, func(n *node) bool { return n.crowding(staying) > best.crowding(staying) })...)
		}
	}
	return takers
}

// intake is the rate at which the budgets let some nodes receive. They may be listed more than once.
func (p *Planner) intake(nodes []*node) (bytesPerS int64) {
	s := &p.policy.Settings
	seen, racks := map[*node]bool{}, map[*rack]int64{}
	for _, n := range nodes {
		if !seen[n] {
			seen[n], racks[n.rack] = true, min(racks[n.rack]+nodeBudget(s.Target, n).BytesPerS, orUnbounded(s.Rack.BytesPerS))
		}
	}
	for _, rate := range racks {
		bytesPerS = min(bytesPerS+rate, orUnbounded(s.Cluster.BytesPerS))
	}
	return bytesPerS
}

func timeAt(bytes, bytesPerS int64) time.Duration {
	if bytesPerS == 0 {
		return 0
	}
	return time.Duration(min(float64(bytes)/float64(bytesPerS), 1e9)) * time.Second
}

// CheckMaintenance refuses maintenance for some nodes if a range would have no majority while they, and all
// that are in maintenance already, were away.
func (p *Planner) CheckMaintenance(ids ...atlas.NodeID) error {
	p.survey()
	for _, id := range ids {
		n, err := p.findNode(id)
		if err != nil {
			return err
		}
		for i := range n.Totals.Replicas {
			r := p.view.RangeOn(n.Node, i)
			c := p.census(&r)
			for _, replica := range r.Replicas {
				if !replica.Learner && p.healthy(replica) && (p.node(replica.Node).Maintenance || slices.Contains(ids, replica.Node)) {
					c.healthy--
				}
			}
			if !isMajority(c.healthy, c.voters) {
				return refused("range %d would be left with %d healthy replicas of %d: end other maintenance, or let repair finish, first",
					r.ID, c.healthy, c.voters)
			}
		}
	}
	return nil
}

// CheckLoss refuses to give a node up if a range would have no majority without it. It goes by which nodes are there,
// and not by the range's report: one whose replicas are waiting for this node has no leader to bring that up to date.
func (p *Planner) CheckLoss(id atlas.NodeID) error {
	p.survey()
	n, err := p.findNode(id)
	if err != nil {
		return err
	}
	for i := range n.Totals.Replicas {
		r, left := p.view.RangeOn(n.Node, i), 0
		for _, replica := range r.Replicas {
			if other := p.node(replica.Node); !replica.Learner && other != n && other.Fresh && !other.overdue && !other.gone() {
				left++
			}
		}
		if voters := p.census(&r).voters; !isMajority(left, voters) {
			return refused("range %d would be left with %d replicas of %d: bring back another of its nodes first", r.ID, left, voters)
		}
	}
	return nil
}
