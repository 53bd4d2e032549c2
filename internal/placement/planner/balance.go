package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Balancing evens out the nodes' disk use and their numbers of leaders. It looks at nodes and not
// at ranges: a node that stands out has a few of its ranges sampled at random, until one is found
// that can move. journal/balancing.md has the designs that were weighed.

const (
	// A node is left alone while it is within these fractions of the mean.
	diskTolerance   = 0.03
	leaderTolerance = 0.05
	// A search tries rangesSampled of a node's ranges. If none can move, the node is left alone for
	// searchCooldown.
	rangesSampled  = 32
	searchCooldown = 10 * time.Second
	// maxBusyRanges is how many ranges may find all their targets busy before a survey stops
	// trying.
	maxBusyRanges = 16
)

// A band is the dead band around a mean, within which nothing moves. A move needs at least one of
// its two nodes to be outside the band, and leaves the two closer together without reversing their
// order. So every move lowers the sum of the squared distances from the mean, and balancing comes
// to an end. That argument needs no memory, so it also holds across a failover.
type band struct{ mean, width float64 }

func (b band) excludes(value float64) bool {
	return value > b.mean+b.width || value < b.mean-b.width
}

// wantsMove says whether something should move from a node with one measure to a node with another.
func (b band) wantsMove(from, to float64) bool {
	return from-to > b.width && (from > b.mean+b.width || to < b.mean-b.width)
}

func (p *Planner) diskBand() band { return band{p.means.diskUse, diskTolerance * p.means.diskUse} }

func (p *Planner) leaderBand() band {
	return band{p.means.leaders, max(leaderTolerance*p.means.leaders, 1)}
}

// ranked is a node with the measure that it had when it was ranked.
type ranked struct {
	*node
	measure float64
}

// rank lists the fit nodes, the lowest measure first.
func (p *Planner) rank(measure func(*node) float64) []ranked {
	nodes := make([]ranked, 0, len(p.nodes.all))
	for _, n := range p.nodes.all {
		if n.fit() {
			nodes = append(nodes, ranked{n, measure(n)})
		}
	}
	slices.SortFunc(nodes, func(a, b ranked) int {
		if a.measure != b.measure {
			return cmp.Compare(a.measure, b.measure)
		}
		return cmp.Compare(a.ID, b.ID)
	})
	return nodes
}

// sample returns one of a node's ranges at random. The node must have some.
func (p *Planner) sample(n *node) rangemap.Range {
	return p.ranges.RangeOn(n.Node, p.random.IntN(n.Totals.Replicas))
}

// relieveFullDisks moves one replica off each node that is above FullDisk. Unlike balancing, it
// waits neither for all ranges to be fresh nor for repairs to end.
func (p *Planner) relieveFullDisks() {
	for _, from := range p.nodes.all {
		if !p.mayGoOn() {
			return
		}
		canShed := from.Fresh && !from.gone() && from.Totals.Replicas > 0
		if !canShed || p.now < from.diskSearchAt || p.fullness(from) <= FullDisk {
			continue
		}
		from.diskSearchAt = p.now + searchCooldown
		for range lookahead {
			r := p.sample(from)
			if !p.isSteady(&r) {
				continue
			}
			why := Reason{Cause: DiskFull, Node: from.ID}
			m := Move{Kind: AddLearner, From: from.ID, Reason: why}
			target, exists := p.chooseTarget(&r, &m)
			if target != nil {
				p.start(&r, m)
			}
			if exists {
				from.diskSearchAt = p.now
				break
			}
		}
	}
}

// balanceDisks moves one replica off each of the fullest nodes, for as long as the emptiest nodes
// can take them. It does nothing while more important copies are waiting.
func (p *Planner) balanceDisks() {
	band := p.diskBand()
	outlier := func(n *node) bool { return n.fit() && band.excludes(p.diskUse(n)) }
	if p.tasks.counts.pendingCopies > 0 || !slices.ContainsFunc(p.nodes.all, outlier) {
		return
	}
	nodes := p.rank(p.diskUse)
	busy := 0
	for _, from := range slices.Backward(nodes) {
		if !band.wantsMove(from.measure, nodes[0].measure) || busy >= maxBusyRanges {
			return
		}
		if !p.mayGoOn() {
			return
		}
		if p.now >= from.diskSearchAt && from.Totals.Replicas > 0 {
			busy += p.shedReplica(from.node, nodes)
		}
	}
}

// shedReplica tries to move one replica off a node. It returns how many of the sampled ranges could
// have moved, had their targets not been busy.
func (p *Planner) shedReplica(from *node, emptiestFirst []ranked) (busy int) {
	for i := 0; i < rangesSampled && busy < lookahead; i++ {
		r := p.sample(from)
		if !p.mayBalance(&r) || !p.isStable(&r) {
			continue
		}
		to, exists := p.emptierNode(&r, from, emptiestFirst)
		if to != nil {
			why := Reason{Cause: DiskBalance, Node: from.ID}
			p.start(&r, Move{Kind: AddLearner, From: from.ID, To: to.ID, Reason: why})
			return busy
		}
		if exists {
			busy++
		}
	}
	if busy == 0 {
		from.diskSearchAt = p.now + searchCooldown
	}
	return busy
}

// emptierNode picks the target for a balancing move, and its results are those of findTarget. If
// the emptiest suitable node is busy, another will do only if it is nearly as empty. Otherwise
// bytes would go to nodes that soon have to shed them again.
func (p *Planner) emptierNode(
	r *rangemap.Range, from *node, emptiestFirst []ranked,
) (_ *node, exists bool) {
	v := p.vacancy(r, from.ID, DiskBalance)
	band := p.diskBand()
	fromUse := p.diskUse(from)
	w := weightOn(r, from)
	nearlyAsEmpty := fromUse
	for _, to := range emptiestFirst {
		if !band.wantsMove(fromUse, to.measure) || to.measure > nearlyAsEmpty {
			break
		}
		// Moves that this survey has begun may have changed the use since the nodes were ranked.
		toUse := p.diskUse(to.node)
		reversesOrder := toUse+to.diskShare(w.bytes) > fromUse-from.diskShare(w.bytes)
		if !band.wantsMove(fromUse, toUse) || reversesOrder {
			continue
		}
		refused := p.refusal(&v, to.node).Cause != ""
		if refused || p.wouldHeat(to.node, w) || p.pins.wasMovedOff(r.ID, to.node) {
			continue
		}
		if !exists {
			exists = true
			nearlyAsEmpty = (fromUse + toUse) / 2
		}
		if _, ok := p.budgets.offer(p.node(r.Leader), to.node, r.Bytes); ok {
			return to.node, true
		}
	}
	return nil, exists
}

// balanceLeaders samples the ranges of each node that leads too many or too few, and transfers the
// lead of those where that brings two nodes closer to the mean.
func (p *Planner) balanceLeaders() {
	band := p.leaderBand()
	for n := range p.walkNodes(&p.nextLeaders) {
		if !p.mayGoOn() {
			return
		}
		searchable := n.fit() && n.Totals.Replicas > 0 && p.now >= n.leaderSearchAt
		if !searchable || !band.excludes(n.leaders()) {
			continue
		}
		n.leaderSearchAt = p.now + searchCooldown
		for i := 0; i < rangesSampled && band.excludes(n.leaders()); i++ {
			r := p.sample(n)
			from := p.node(r.Leader)
			isMovable := p.mayBalance(&r) && p.isSteady(&r)
			if !from.fit() || from.lightMoves >= maxLightMoves || !isMovable {
				continue
			}
			to := p.bestNextLeader(&r)
			if to != nil && band.wantsMove(from.leaders(), to.leaders()) && p.mayLead(&r, to) {
				why := Reason{Cause: LeaderBalance, Node: from.ID}
				p.start(&r, Move{Kind: Transfer, To: to.ID, Reason: why})
				n.leaderSearchAt = p.now
			}
		}
	}
}

// mayLead says whether an optional transfer of leadership to a node would do no harm, so that
// nothing will want to undo it.
func (p *Planner) mayLead(r *rangemap.Range, to *node) bool {
	return !p.pins.wasMovedOff(r.ID, to) && p.couldLead(r, to)
}

// couldLead is mayLead without regard to the range's past moves.
func (p *Planner) couldLead(r *rangemap.Range, to *node) bool {
	reliable := to.fit() && !to.overdue && p.now >= to.backoffUntil && !p.copiesSlowly(to)
	return reliable && !p.wouldHeat(to, leaderWeight(r)) && p.ranksAllow(r, to)
}
