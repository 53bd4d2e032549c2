package planner

import (
	"cmp"
	"slices"
	"unique"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// How well a range is spread is scored by one integer, its penalty. Every pair of replicas that
// shares a zone, a rack or a host adds to it, with weights so far apart that comparing two
// penalties compares zones first, then racks, then hosts.

// levels are the labels that name failure domains, the widest first.
var levels = [...]string{"zone", "rack", "host"}

// pairPenalty is what two replicas in one domain add to a range's penalty, at each level. Each
// weight exceeds the sum of all possible pairs at the levels below. The last also exceeds the 1
// that is added when no replica is on a node that should lead.
var pairPenalty = [len(levels)]int{1 << 24, 1 << 16, 1 << 8}

// A path is a node's label at each level.
type path [len(levels)]string

func pathOf(labels map[string]string) (p path) {
	for i, level := range levels {
		p[i] = labels[level]
	}
	return p
}

// domains has a node's failure domain at each level. A domain is the path down to that level, so
// that every zone may have its own rack "r1". Where the node has no label the value is zero, and it
// shares that level with no other node.
type domains [len(levels)]unique.Handle[path]

func (p path) domains() (d domains) {
	var soFar path
	for i, label := range p {
		soFar[i] = label
		if label != "" {
			d[i] = unique.Make(soFar)
		}
	}
	return d
}

func (n *node) labelled(level int) bool { return n.domains[level] != domains{}[level] }

// shares says whether two nodes are in the same domain at a level.
func (n *node) shares(level int, other *node) bool {
	return n.domains[level] == other.domains[level] && n.labelled(level)
}

// crowding is the penalty that a replica on n adds to a range whose other replicas are on others.
func (n *node) crowding(others []*node) (penalty int) {
	for _, other := range others {
		for level, cost := range pairPenalty {
			if n.shares(level, other) {
				penalty += cost
			}
		}
	}
	return penalty
}

// penalty scores a set of nodes as the placement of one range. Lower is better.
func (r *rule) penalty(nodes []*node) (penalty int) {
	for i, n := range nodes {
		penalty += r.crowding(n, nodes[:i])
	}
	if !slices.ContainsFunc(nodes, r.prefers) {
		penalty++
	}
	return penalty
}

// surveyRules works out each rule's leastPenalty. If new or returning nodes allow a better spread
// than before, it has every range reviewed.
func (p *Planner) surveyRules() {
	p.leaderAdvice = leaderAdvice{}
	for _, r := range p.rules {
		was := r.leastPenalty
		r.leastPenalty = r.penalty(r.idealPlacement(p.eligibleNodes(r, nil)))
		if r.leastPenalty < was {
			p.nodes.reviewAllRanges()
		}
		r.openDomains = p.openDomains(r)
	}
}

// openDomains returns a node from each domain, at the level of a rule's Spread, that may have a
// target for the rule. It stops at more than any range can occupy.
func (p *Planner) openDomains(r *rule) (open []*node) {
	for _, n := range p.nodes.all {
		if r.level < 0 || len(open) > rangemap.MaxReplicas {
			break
		}
		mayBeTarget := (n.fit() || n.sick() || n.trouble == Unheard) && r.allows(n)
		if mayBeTarget && !n.sharesWithAny(r.level, open) {
			open = append(open, n)
		}
	}
	return open
}

func (n *node) sharesWithAny(level int, others []*node) bool {
	return slices.ContainsFunc(others, func(other *node) bool { return n.shares(level, other) })
}

// clashes says whether the rule's Spread forbids a replica on n beside those on others.
func (r *rule) clashes(n *node, others []*node) bool {
	return r.level >= 0 && n.sharesWithAny(r.level, others)
}

// countClashes is how many of some replicas would have to move for the rule's Spread to hold.
func (r *rule) countClashes(nodes []*node) (count int) {
	for i, n := range nodes {
		if r.clashes(n, nodes[:i]) {
			count++
		}
	}
	return count
}

// lacksDomain says that the rule's Spread leaves no place for the new replica. That is so for every
// range when one zone of three is dead, and none of them then needs a search of all nodes.
func (v *vacancy) lacksDomain() bool {
	return v.rule.level >= 0 && !slices.ContainsFunc(v.rule.openDomains, func(n *node) bool {
		return !n.sharesWithAny(v.rule.level, v.others)
	})
}

// eligibleNodes lists the nodes that a rule allows, and that are present and are not leaving.
func (p *Planner) eligibleNodes(r *rule, leaving []rangemap.NodeID) (eligible []*node) {
	for _, n := range p.nodes.all {
		if n.wanted() && !n.gone() && r.allows(n) && !slices.Contains(leaving, n.ID) {
			eligible = append(eligible, n)
		}
	}
	return eligible
}

// idealPlacement picks nodes for a range as if all disks were empty. It is greedy: it starts with a
// node that should lead, and then adds the least crowded node each time, within the rule's Spread
// if it can.
func (r *rule) idealPlacement(eligible []*node) (chosen []*node) {
	if i := slices.IndexFunc(eligible, r.prefers); i >= 0 {
		chosen = append(chosen, eligible[i])
	}
	isBetter := func(a, b *node) bool {
		return cmp.Or(
			trueFirst(!r.clashes(a, chosen), !r.clashes(b, chosen)),
			cmp.Compare(r.crowding(a, chosen), r.crowding(b, chosen))) < 0
	}
	for len(chosen) < min(r.Replicas, len(eligible)) {
		var best *node
		for _, n := range eligible {
			if slices.Contains(chosen, n) {
				continue
			}
			if best == nil || isBetter(n, best) {
				best = n
			}
		}
		chosen = append(chosen, best)
	}
	return chosen
}
