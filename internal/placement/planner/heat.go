package planner

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// Heat is load: a hot node is one that serves much more traffic than the mean. This file takes load
// off such nodes, by moving leaders, splitting ranges and moving replicas.

// These are multiples of the mean load of a node. A node becomes hot above hotAbove, and stops
// being hot below coolBelow. No move takes its target above warmAt, which is lower than both, so a
// move cannot make its target the next hot node.
const (
	hotAbove  = 1.15
	coolBelow = 1.12
	warmAt    = 1.10
	// A range with more load than this would fit on few nodes, so it is split.
	tooHotToMove = 0.10
	// A range with less load than this is not worth copying.
	worthACopy = 0.005
)

const (
	// trivialLoad, in keys a second, is too little to be worth a move, whatever share of the mean
	// it is.
	trivialLoad = 500
	// A node must have been hot for hotFor before anything moves. It is then relieved every
	// heatEvery.
	hotFor    = 10 * time.Second
	heatEvery = 3 * time.Second
	// maxHotNodes bounds the nodes that are relieved in one survey, since all the ranges of each
	// are read. Only the maxHotRanges hottest of those are considered for a move.
	maxHotNodes  = 4
	maxHotRanges = 64
	// maxUselessSplits is how many splits in a row may leave a range's load undivided.
	maxUselessSplits = 3
	maxHotSpans      = 1024
)

// loadAt turns a multiple of the mean into a load, in keys a second. In a nearly idle cluster it
// spaces the thresholds more widely, so that a hot node is at least trivialLoad above the mean.
func (n *node) loadAt(multiple float64) float64 {
	return n.meanLoad + (multiple-1)*n.loadScale()
}

func (n *node) loadScale() float64 { return max(n.meanLoad, trivialLoad/(hotAbove-1)) }

// wouldHeat says whether adding a weight would take a node above warmAt.
func (p *Planner) wouldHeat(n *node, w weight) bool {
	return w.load > 0 && n.load()+float64(w.load) > n.loadAt(warmAt)
}

// relieveHeat notes which nodes are hot, and cools those that have been hot for long enough.
func (p *Planner) relieveHeat() {
	relieved := 0
	for _, n := range p.nodes.all {
		if !p.mayGoOn() {
			return
		}
		longHot := n.hotSince != 0 && p.now-n.hotSince >= hotFor
		switch load := n.load(); {
		case !n.fit() || load < n.loadAt(coolBelow):
			n.hotSince = 0
		case n.hotSince == 0 && load > n.loadAt(hotAbove):
			n.hotSince = p.now
		case longHot && p.now >= n.heatSearchAt && relieved < maxHotNodes:
			relieved++
			n.heatSearchAt = p.now + heatEvery
			if !p.cool(n) {
				n.heatSearchAt += searchCooldown
			}
		}
	}
}

// hotRange is a range, and what it weighs on the node that is being cooled.
type hotRange struct {
	rangemap.Range
	weight
}

// cool takes load off a hot node, and reports whether it began any move. It transfers leaders
// first, since that copies nothing. For the excess that is left, it splits the ranges that are too
// hot to move, and moves the replicas of the others.
func (p *Planner) cool(n *node) (acted bool) {
	ranges := p.hottestOn(n)
	why := Reason{Cause: Hot, Node: n.ID}
	excess := func() float64 { return n.load() - n.loadAt(warmAt) }
	for _, r := range ranges {
		if r.Leader != n.ID || excess() <= 0 || n.lightMoves >= maxLightMoves {
			continue
		}
		if to := p.coolerFollower(&r.Range); to != nil {
			p.start(&r.Range, Move{Kind: Transfer, To: to.ID, Reason: why})
			acted = true
		}
	}
	var splitting float64
	for _, r := range ranges {
		if excess() <= splitting || float64(r.load) < worthACopy*n.loadScale() ||
			!p.isSteady(&r.Range) {
			continue
		}
		if float64(r.load) > tooHotToMove*n.loadScale() && p.worthSplitting(&r.Range) {
			p.start(&r.Range, Move{Kind: Split, Reason: why})
			splitting += float64(r.load)
			acted = true
		} else if to := p.coolerNode(&r, n); to != nil {
			p.start(&r.Range, Move{Kind: AddLearner, From: n.ID, To: to.ID, Reason: why})
			acted = true
		}
	}
	return acted
}

// hottestOn lists the steady ranges that put most load on a node, the hottest first. It leaves out
// those whose load is too small to make a difference.
func (p *Planner) hottestOn(n *node) (ranges []hotRange) {
	least := int64(min(n.load(), n.loadAt(hotAbove)) / float64(max(n.Totals.Replicas, 1000)))
	for i := range n.Totals.Replicas {
		r := p.ranges.RangeOn(n.Node, i)
		w := weightOn(&r, n)
		if w.load > 0 && w.load >= least && p.isSteady(&r) && p.mergePartner(r.ID) == 0 {
			ranges = append(ranges, hotRange{r, w})
		}
	}
	slices.SortFunc(ranges, func(a, b hotRange) int {
		return cmp.Or(cmp.Compare(b.load, a.load), cmp.Compare(a.ID, b.ID))
	})
	return ranges[:min(len(ranges), maxHotRanges)]
}

// coolerFollower returns the least loaded voter that may take over the lead, or nil.
func (p *Planner) coolerFollower(r *rangemap.Range) (coolest *node) {
	for _, n := range p.liveVoters(r, r.Leader, nil) {
		if p.mayLead(r, n) && (coolest == nil || n.load() < coolest.load()) {
			coolest = n
		}
	}
	return coolest
}

// coolerNode returns the least loaded node that can take from's replica now, or nil.
func (p *Planner) coolerNode(r *hotRange, from *node) (coolest *node) {
	if !p.isStable(&r.Range) {
		return nil
	}
	v := p.vacancy(&r.Range, from.ID, Hot)
	for _, n := range p.nodes.all {
		if coolest != nil && n.load() >= coolest.load() {
			continue
		}
		if r.Leader == from.ID && !p.ranksAllow(&r.Range, n) {
			continue // The new replica is meant to lead.
		}
		if p.wouldHeat(n, r.weight) || p.pins.wasMovedOff(r.ID, n) || p.refusal(&v, n).Cause != "" {
			continue
		}
		if _, ok := p.budgets.offer(p.node(r.Leader), n, r.Bytes); ok {
			coolest = n
		}
	}
	return coolest
}

// A hotSpan is the keys of a range that was split for its load. It is kept to tell whether the
// split helped. No split can divide the load of a single hot key, or of appends at the end of a
// range, and without this memory such a range would be split again and again.
type hotSpan struct {
	start, end []byte
	// uselessSplits counts the splits in a row that left one part with nearly all the load.
	uselessSplits int
	// seenAt is when a part of the span was last found too hot. It is ignored from pinFor later.
	seenAt time.Duration
}

// hotSpans has the last maxHotSpans splits for load, the oldest first.
type hotSpans []hotSpan

func (s *hotSpans) add(span hotSpan) {
	*s = append((*s)[max(len(*s)+1-maxHotSpans, 0):], span)
}

// latestAt returns the latest span that contains a key, or nil.
func (s hotSpans) latestAt(key []byte) *hotSpan {
	for i, span := range slices.Backward(s) {
		if bytes.Compare(span.start, key) <= 0 && model.BeforeEnd(key, span.end) {
			return &s[i]
		}
	}
	return nil
}

// uselessSplitOf returns the last split for load that r came from, if r still has at least three
// quarters of the load of all its parts. Otherwise it returns nil.
//
// The parts are compared with each other, and not with the load before the split. Real loads
// swing by more than a split would change, and a part's first report covers only part of a window.
func (p *Planner) uselessSplitOf(r *rangemap.Range) *hotSpan {
	span := p.hotSpans.latestAt(r.Start)
	if span == nil {
		return nil
	}
	own := Traffic(r.Load)
	if own <= coldLoad || own < 3*p.loadBeside(r, span) || p.now-span.seenAt > pinFor {
		return nil
	}
	return span
}

// loadBeside sums the load of a span's other ranges. If it has many, only its first ones count.
func (p *Planner) loadBeside(r *rangemap.Range, span *hotSpan) (load int64) {
	seen := 0
	for part := range p.ranges.Scan(span.start, span.end) {
		if part.ID != r.ID {
			load += Traffic(part.Load)
		}
		seen++
		if seen == maxHotRanges {
			break
		}
	}
	return load
}

// worthSplitting says whether a split might divide a range's load. If so, it also records that one
// is being tried.
func (p *Planner) worthSplitting(r *rangemap.Range) bool {
	next := hotSpan{start: slices.Clone(r.Start), end: slices.Clone(r.End), seenAt: p.now}
	if last := p.uselessSplitOf(r); last != nil {
		// A split that never took place shows nothing about the load, so its mark runs out.
		if !bytes.Equal(last.start, r.Start) || !bytes.Equal(last.end, r.End) {
			last.seenAt = p.now
		}
		next.uselessSplits = last.uselessSplits + 1
		if next.uselessSplits >= maxUselessSplits {
			return false
		}
	}
	p.hotSpans.add(next)
	return true
}
