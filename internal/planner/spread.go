package planner

import (
	"slices"
	"unique"

	"github.com/ledgerline/meridian/internal/atlas"
)

// levels are the labels that name failure domains, the widest first.
var levels = [...]string{"zone", "rack", "host"}

// pairMisfit is what two replicas in one domain add to a range's misfit. Each outweighs all pairs at the
// levels below, and the last outweighs having no replica on a preferred leader, which adds one.
var pairMisfit = [len(levels)]int{1 << 24, 1 << 16, 1 << 8}

// A path is a node's label at each level.
type path [len(levels)]string

func pathOf(labels map[string]string) (p path) {
	for i, level := range levels {
		p[i] = labels[level]
	}
	return p
}

// domains holds a node's domain at each level, or the zero value where it has no label: it then shares that
// level with no other node. A domain is a path so far, so that every zone may have a rack "r1".
type domains [len(levels)]unique.Handle[path]

func (p path) domains() (d domains) {
	var soFar path
	for i, label := range p {
		if soFar[i] = label; label != "" {
			d[i] = unique.Make(soFar)
		}
	}
	return d
}

func (n *node) labelled(level int) bool { return n.domains[level] != domains{}[level] }

func (n *node) shares(level int, other *node) bool {
	return n.domains[level] == other.domains[level] && n.labelled(level)
}

// crowding is the misfit that a node adds to a range that is on the others.
func (n *node) crowding(others []*node) (misfit int) {
	for _, other := range others {
		for level, cost := range pairMisfit {
			if n.shares(level, other) {
				misfit += cost
			}
		}
	}
	return misfit
}

// misfit scores a set of nodes as the home of a range: the lower the better.
func (r *rule) misfit(nodes []*node) (misfit int) {
	for i, n := range nodes {
		misfit += n.crowding(nodes[:i])
	}
	if !slices.ContainsFunc(nodes, r.prefers) {
		misfit++
	}
	return misfit
}

// surveyRules has every range looked at again if new or returning nodes allow a better spread.
func (p *Planner) surveyRules() {
	for _, r := range p.rules {
		was := r.leastMisfit
		if r.leastMisfit = r.misfit(r.bestHome(p.hosts(r, nil))); r.leastMisfit < was {
			p.reviewAll()
		}
	}
}

// hosts lists the nodes that a rule can count on, apart from those that are leaving.
func (p *Planner) hosts(r *rule, leaving []atlas.NodeID) (hosts []*node) {
	for _, n := range p.nodes {
		if n.wanted() && !n.gone() && r.allows(n) && !slices.Contains(leaving, n.ID) {
			hosts = append(hosts, n)
		}
	}
	return hosts
}

// bestHome places a range as if all disks were empty, one replica at a time, from a preferred leader on.
func (r *rule) bestHome(hosts []*node) (home []*node) {
	if i := slices.IndexFunc(hosts, r.prefers); i >= 0 {
		home = append(home, hosts[i])
	}
	for len(home) < min(r.Replicas, len(hosts)) {
		var best *node
		for _, n := range hosts {
			if !slices.Contains(home, n) && (best == nil || n.crowding(home) < best.crowding(home)) {
				best = n
			}
		}
		home = append(home, best)
	}
	return home
}
