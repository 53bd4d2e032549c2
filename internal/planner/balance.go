package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// A node is left alone within these shares of the mean.
	diskTolerance   = 0.03
	leaderTolerance = 0.05
	// samples is how many of a node's ranges are tried, before it is left alone for rest.
	samples = 32
	rest    = 10 * time.Second
	// maxBusy is how many ranges may find all their targets busy before a survey stops trying.
	maxBusy = 16
)

// A band is the stretch around a mean in which nothing moves. A move needs one of its two nodes outside the
// band, and leaves them closer than they were without reversing their order. So each lowers the sum of
// squares, and balancing ends, with no state that a failover could lose.
type band struct{ mean, width float64 }

func (b band) excludes(value float64) bool { return value > b.mean+b.width || value < b.mean-b.width }

func (b band) wantsMove(from, to float64) bool {
	return from-to > b.width && (from > b.mean+b.width || to < b.mean-b.width)
}

func (p *Planner) diskBand() band { return band{p.climate.meanUse, diskTolerance * p.climate.meanUse} }

func (p *Planner) leaderBand() band {
	return band{p.climate.meanLeaders, max(leaderTolerance*p.climate.meanLeaders, 1)}
}

// ranked is a node and its measure when a survey began.
type ranked struct {
	*node
	measure float64
}

// rank lists the fit nodes, the lowest measure first.
func (p *Planner) rank(measure func(*node) float64) []ranked {
	nodes := make([]ranked, 0, len(p.nodes))
	for _, n := range p.nodes {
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

func (p *Planner) sample(n *node) atlas.Range {
	return p.view.RangeOn(n.Node, p.random.IntN(n.Totals.Replicas))
}

// relieveFullDisks does not wait for the whole picture, or for repairs to end.
func (p *Planner) relieveFullDisks() {
	for _, from := range p.nodes {
		if !from.Fresh || from.gone() || from.Totals.Replicas == 0 || p.now < from.restDisk || p.fullness(from) <= FullDisk {
			continue
		}
		from.restDisk = p.now + rest
		for range lookahead {
			r, m := p.sample(from), Move{Kind: AddLearner, From: from.ID, Reason: Reason{Cause: DiskFull, Node: from.ID}}
			if !p.sound(&r) {
				continue
			}
			target, exists := p.aim(&r, &m)
			if target != nil {
				p.start(&r, m)
			}
			if exists {
				from.restDisk = p.now
				break
			}
		}
	}
}

// balanceDisks moves one replica off each of the fullest nodes, for as long as the emptiest can take them.
func (p *Planner) balanceDisks() {
	band := p.diskBand()
	outlier := func(n *node) bool { return n.fit() && band.excludes(p.use(n)) }
	if p.counts.pendingCopies > 0 || !slices.ContainsFunc(p.nodes, outlier) {
		return
	}
	nodes, busy := p.rank(p.use), 0
	for _, from := range slices.Backward(nodes) {
		if !band.wantsMove(from.measure, nodes[0].measure) || busy >= maxBusy {
			return
		}
		if p.now >= from.restDisk && from.Totals.Replicas > 0 {
			busy += p.shedReplica(from.node, nodes)
		}
	}
}

// shedReplica tries to move one replica off a node, and returns how many found their targets busy.
func (p *Planner) shedReplica(from *node, emptiestFirst []ranked) (busy int) {
	for i := 0; i < samples && busy < lookahead; i++ {
		r := p.sample(from)
		if !p.loose(&r) {
			continue
		}
		to, exists := p.emptierNode(&r, from, emptiestFirst)
		if to != nil {
			p.start(&r, Move{Kind: AddLearner, From: from.ID, To: to.ID, Reason: Reason{Cause: DiskBalance, Node: from.ID}})
			return busy
		}
		if exists {
			busy++
		}
	}
	if busy == 0 {
		from.restDisk = p.now + rest
	}
	return busy
}

// emptierNode is to balance what findTarget is to repair. If the emptiest node that suits is busy, another
// must be nearly as empty, or bytes would go to nodes that soon have to shed them again.
func (p *Planner) emptierNode(r *atlas.Range, from *node, emptiestFirst []ranked) (_ *node, exists bool) {
	v, band := p.vacancy(r, from.ID, DiskBalance), p.diskBand()
	fromUse, w := p.use(from), holding(r)
	if r.Leader == from.ID {
		w.add(leading(r), 1)
	}
	nearlyAsEmpty := fromUse
	for _, to := range emptiestFirst {
		if !band.wantsMove(fromUse, to.measure) || to.measure > nearlyAsEmpty {
			break
		}
		toUse := p.use(to.node)
		if !band.wantsMove(fromUse, toUse) || toUse+to.share(w.bytes) > fromUse-from.share(w.bytes) ||
			p.refusal(&v, to.node).Cause != "" || p.wouldHeat(to.node, w) || p.left(r.ID, to.node) {
			continue
		}
		if !exists {
			exists, nearlyAsEmpty = true, (fromUse+toUse)/2
		}
		if _, ok := p.offer(p.node(r.Leader), to.node, r.Bytes); ok {
			return to.node, true
		}
	}
	return nil, exists
}

// balanceLeaders looks among the ranges of each node that leads too many or too few.
func (p *Planner) balanceLeaders() {
	band := p.leaderBand()
	for _, n := range p.nodes {
		if !n.fit() || n.Totals.Replicas == 0 || p.now < n.restLeaders || !band.excludes(n.leaders()) {
			continue
		}
		n.restLeaders = p.now + rest
		for i := 0; i < samples && band.excludes(n.leaders()); i++ {
			r := p.sample(n)
			from := p.node(r.Leader)
			if !from.fit() || from.choresRunning >= maxChores || !p.loose(&r) {
				continue
			}
			if to := p.successor(&r); to != nil && band.wantsMove(from.leaders(), to.leaders()) && p.mayLead(&r, to) {
				p.start(&r, Move{Kind: Transfer, To: to.ID, Reason: Reason{Cause: LeaderBalance, Node: from.ID}})
				n.restLeaders = p.now
			}
		}
	}
}

// mayLead says whether a transfer that the range does not need would upset nothing else.
func (p *Planner) mayLead(r *atlas.Range, to *node) bool {
	rule := p.ruleAt(r.Start)
	return to.fit() && !to.overdue && p.now >= to.shunnedUntil && !p.left(r.ID, to) && !p.wouldHeat(to, leading(r)) &&
		(rule.prefers(to) || !rule.prefers(p.node(r.Leader)))
}
