package planner

import (
	"fmt"
	"time"

	"github.com/tidwall/btree"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// maxSilence is how long a node may go unheard and still count as there. PD's own nodes report every 10 s.
	maxSilence = 15 * time.Second
	minOverdue = 2 * time.Second
)

// node is what the planner knows of a storage node beyond the view.
type node struct {
	*atlas.Node
	// trouble is what is wrong with the node, and empty if it is fit to take replicas and to lead.
	trouble Cause
	state   atlas.State // as of the last survey
	path    path
	domains domains
	rack    *rack
	// returned holds the last two times that it came back from silence, the later one last.
	returned     [2]time.Duration
	shunnedUntil time.Duration
	// heard is Heard at the last survey, and interval the time between the two reports before that. A node
	// that is overdue has missed a few, and is given nothing while it may be dying.
	heard, interval time.Duration
	overdue         bool
	// standIn is set while the node that had its address before may return: see standin.go.
	standIn bool

	throttle throttle
	out, in  account
	// shift is what the moves under way have yet to add to the view's totals.
	shift weight

	// copies and chores queue the tickets of ranges that the node leads: those that need a copy, and so
	// wait for the budgets, and the others, which wait only until choresRunning is below maxChores.
	copies, chores *btree.BTreeG[*ticket]
	choresRunning  int
	// unreviewed is how many of its ranges are yet to be looked at since its trouble changed.
	unreviewed int

	// hotSince is when it began to stand out by load, and zero while it does not.
	hotSince time.Duration
	// The node is left alone until these times, after a search for something to move found nothing.
	restDisk, restLeaders, restHeat time.Duration
}

type rack struct {
	out, in account
	// silent means that most of it is, and that it is more than one node.
	silent bool
	// These count nodes, and sum their throttles, during a survey.
	nodes, missing int
	shares         float64
}

// climate is what the last survey found of the cluster as a whole.
type climate struct {
	surveyed time.Duration
	// whole is set, for the rest of the term, once every node can be weighed by its ranges.
	whole        bool
	mostlySilent bool
	// calmSince is the end of the last spell of mostlySilent. Waits before repair begin again there, since
	// nodes do not all come back in the same second.
	calmSince time.Duration
	// The means are over fit nodes.
	meanUse, meanLeaders, meanLoad float64
}

func (n *node) gone() bool {
	return n.trouble == Silent || n.trouble == Lost || n.trouble == Removed
}
func (n *node) wanted() bool { return n.State == atlas.Serving && !n.Lost }
func (n *node) fit() bool    { return n.trouble == "" }
func (n *node) sick() bool   { return n.trouble == Slow || n.trouble == Flapping }

// node never returns nil: a range that is not fresh may name a node that the log has yet to record.
func (p *Planner) node(id atlas.NodeID) *node {
	if n := p.nodeByID[id]; n != nil {
		return n
	}
	return &node{Node: &atlas.Node{NodeRecord: atlas.NodeRecord{ID: id}}, trouble: Unheard, rack: &rack{}}
}

// reason gives a node's trouble as a Reason.
func (p *Planner) reason(n *node) Reason {
	if n.trouble == Silent {
		return Reason{Cause: Silent, Node: n.ID, For: p.now - n.Heard}
	}
	return Reason{Cause: n.trouble, Node: n.ID}
}

// survey brings all that is derived from the nodes up to date.
func (p *Planner) survey() {
	changed := p.admitNodes()
	for _, n := range p.nodes {
		changed = p.judge(n) || changed
	}
	changed = p.findStandIns() || changed
	changed = p.countSilence() || changed
	if changed {
		p.surveyRules()
		p.wakeParked()
	}
	p.climate.whole = p.climate.whole || p.viewIsWhole()
	p.surveyMeans()
	p.surveyPace()
	p.surveyBudgets()
	p.expirePins()
}

func (p *Planner) admitNodes() (changed bool) {
	if len(p.nodes) == len(p.view.Nodes()) {
		return false
	}
	p.nodes = p.nodes[:0]
	for _, known := range p.view.Nodes() {
		if p.nodeByID[known.ID] == nil {
			p.nodeByID[known.ID] = &node{
				Node: known, trouble: Unheard, state: known.State, returned: [2]time.Duration{longAgo, longAgo},
				throttle: throttle{share: 1}, out: account{inherited: lanes}, in: account{inherited: lanes},
				copies: newQueue(goesBefore), chores: newQueue(goesBefore),
			}
		}
		p.nodes = append(p.nodes, p.nodeByID[known.ID])
	}
	return true
}

// judge sets a node's trouble and its place among the others, and says whether they changed.
func (p *Planner) judge(n *node) bool {
	// Silence that a predecessor saw counts only once this term has seen some too: the node may be back.
	silent := p.now-max(n.Heard, p.view.Began()) >= min(maxSilence, p.policy.Settings.RepairWait/2)
	if n.trouble == Silent && !silent {
		n.returned = [2]time.Duration{n.returned[1], p.now}
	}
	if n.Fresh && n.Heard != n.heard {
		n.heard, n.interval = n.Heard, n.Heard-n.heard
		n.throttle.observe(n.Stats.Latency, p.cluster.copies > 0)
	}
	n.overdue = p.now-n.Heard > max(minOverdue, 3*n.interval)
	was := n.trouble
	switch {
	case n.State == atlas.Removed:
		n.trouble = Removed
	case n.Lost:
		n.trouble = Lost
	case silent:
		n.trouble = Silent
	case !n.Fresh:
		n.trouble = Unheard
	case n.State == atlas.Draining:
		n.trouble = Draining
	case n.Maintenance:
		n.trouble = InMaintenance
	case n.Stats.Slow:
		n.trouble = Slow
	case p.now-n.returned[0] < 2*p.policy.Settings.RepairWait:
		n.trouble = Flapping
	default:
		n.trouble = ""
	}
	relabelled := n.rack != nil && pathOf(n.Labels) != n.path
	if relabelled || n.rack == nil {
		p.locate(n)
	}
	// A node's first report of the term, if all is well, changes nothing for its ranges.
	if relabelled || n.state != n.State || n.trouble != was && (was != Unheard || !n.fit()) {
		n.state, n.unreviewed = n.State, n.Totals.Replicas
		return true
	}
	return n.trouble != was
}

// locate finds a node's failure domains and its rack.
func (p *Planner) locate(n *node) {
	path := pathOf(n.Labels)
	name := fmt.Sprintf("%q %q", n.Labels["zone"], n.Labels["rack"])
	if n.Labels["rack"] == "" {
		name = fmt.Sprint(n.ID)
	}
	if p.racks[name] == nil {
		p.racks[name] = &rack{}
	}
	n.path, n.domains, n.rack = path, path.domains(), p.racks[name]
}

// countSilence finds silent racks and a mostly silent cluster, and says whether that changed.
func (p *Planner) countSilence() (changed bool) {
	for _, r := range p.racks {
		r.nodes, r.missing = 0, 0
	}
	var nodes, silent int
	for _, n := range p.nodes {
		// A node that has been given up on says nothing about the network.
		if n.gone() && (!n.wanted() || n.Totals.Replicas == 0) {
			continue
		}
		nodes++
		n.rack.nodes++
		if n.trouble == Silent {
			silent++
		}
		if n.trouble == Silent || n.trouble == Unheard {
			n.rack.missing++
		}
	}
	for _, r := range p.racks {
		was := r.silent
		r.silent = r.nodes > 1 && 2*r.missing > r.nodes
		changed = changed || r.silent != was
	}
	if p.climate.mostlySilent {
		p.climate.calmSince = p.now
	}
	p.climate.mostlySilent = 2*silent > nodes
	return changed
}

// viewIsWhole lets one range in a hundred stay unreported once RepairWait, and at least a minute, has passed, or
// else a single range without a majority would stop all balancing for good.
func (p *Planner) viewIsWhole() bool {
	if !p.view.Whole() && p.now-p.view.Began() < max(p.policy.Settings.RepairWait, takeover) || p.view.Backlog() > maxReviews {
		return false
	}
	for _, n := range p.nodes {
		known := max(n.Totals.Replicas, n.Stats.Replicas)
		if n.trouble == Unheard || !p.view.Whole() && !n.gone() && 100*n.Totals.FreshReplicas < 99*known {
			return false
		}
	}
	return p.view.Len() > 0
}
