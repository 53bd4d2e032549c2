package planner

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

// These are multiples of the mean load. No move takes a node above warm, so none can make its target shed.
const (
	hotAbove  = 1.15
	coolBelow = 1.12
	warm      = 1.10
	// A range that weighs more than this fits on few nodes, and is split.
	tooHotToMove = 0.10
	// One that weighs less than this is not worth a copy.
	worthACopy = 0.005
)

const (
	// trivialLoad, in keys a second, is too little to be worth a move, whatever share of the mean it is.
	trivialLoad = 500
	// hotFor is how long heat must last before anything moves, and heatEvery how often it then does.
	hotFor    = 10 * time.Second
	heatEvery = 3 * time.Second
	// maxHotNodes bounds the nodes relieved in one survey, since each has all its ranges read.
	maxHotNodes  = 4
	maxHotRanges = 64
	// maxVainSplits is how many splits in a row may leave a range's load undivided.
	maxVainSplits = 3
	maxHotKeys    = 1024
)

// loadAt turns a multiple of the mean into a load. At a low mean, trivialLoad sets the scale instead.
func (p *Planner) loadAt(multiple float64) float64 {
	return p.climate.meanLoad + (multiple-1)*p.loadScale()
}

func (p *Planner) loadScale() float64 { return max(p.climate.meanLoad, trivialLoad/(hotAbove-1)) }

func (p *Planner) wouldHeat(n *node, w weight) bool {
	return w.load > 0 && n.load()+float64(w.load) > p.loadAt(warm)
}

func (p *Planner) relieveHeat() {
	relieved := 0
	for _, n := range p.nodes {
		switch load := n.load(); {
		case !n.fit() || load < p.loadAt(coolBelow):
			n.hotSince = 0
		case n.hotSince == 0 && load > p.loadAt(hotAbove):
			n.hotSince = p.now
		case n.hotSince != 0 && p.now-n.hotSince >= hotFor && p.now >= n.restHeat && relieved < maxHotNodes:
			relieved++
			n.restHeat = p.now + heatEvery
			if !p.cool(n) {
				n.restHeat += rest
			}
		}
	}
}

// hotRange is a range, and what it weighs on the node that is being cooled.
type hotRange struct {
	atlas.Range
	weight
}

// cool moves leaders first, since that copies nothing. Then it splits what is too hot to move, and only if
// that cannot be enough does it move replicas. It says whether it did anything.
func (p *Planner) cool(n *node) (acted bool) {
	ranges, why := p.hottestOn(n), Reason{Cause: Hot, Node: n.ID}
	excess := func() float64 { return n.load() - p.loadAt(warm) }
	for _, r := range ranges {
		if r.Leader != n.ID || excess() <= 0 || n.choresRunning >= maxChores {
			continue
		}
		if to := p.coolerFollower(&r.Range); to != nil {
			p.start(&r.Range, Move{Kind: Transfer, To: to.ID, Reason: why})
			acted = true
		}
	}
	var splitting float64
	for _, r := range ranges {
		if excess() <= splitting || float64(r.load) < worthACopy*p.loadScale() || !p.sound(&r.Range) {
			continue
		}
		if float64(r.load) > tooHotToMove*p.loadScale() && p.worthSplitting(&r.Range) {
			p.start(&r.Range, Move{Kind: Split, Reason: why})
			splitting, acted = splitting+float64(r.load), true
		} else if to := p.coolerNode(&r, n); to != nil {
			p.start(&r.Range, Move{Kind: AddLearner, From: n.ID, To: to.ID, Reason: why})
			acted = true
		}
	}
	return acted
}

// hottestOn lists the sound ranges that weigh most on a node, leaving out those that would not be missed.
func (p *Planner) hottestOn(n *node) (ranges []hotRange) {
	least := int64(min(n.load(), p.loadAt(hotAbove)) / float64(max(n.Totals.Replicas, 1000)))
	for i := range n.Totals.Replicas {
		r := p.view.RangeOn(n.Node, i)
		w := holding(&r)
		if r.Leader == n.ID {
			w.add(leading(&r), 1)
		}
		if w.load > 0 && w.load >= least && p.sound(&r) && p.partner(r.ID) == 0 {
			ranges = append(ranges, hotRange{r, w})
		}
	}
	slices.SortFunc(ranges, func(a, b hotRange) int { return cmp.Or(cmp.Compare(b.load, a.load), cmp.Compare(a.ID, b.ID)) })
	return ranges[:min(len(ranges), maxHotRanges)]
}

func (p *Planner) coolerFollower(r *atlas.Range) (coolest *node) {
	for _, n := range p.liveVoters(r, r.Leader, nil) {
		if p.mayLead(r, n) && (coolest == nil || n.load() < coolest.load()) {
			coolest = n
		}
	}
	return coolest
}

func (p *Planner) coolerNode(r *hotRange, from *node) (coolest *node) {
	v := p.vacancy(&r.Range, from.ID, Hot)
	v.needsPreferred = v.needsPreferred || r.Leader == from.ID && v.rule.prefers(from)
	for _, n := range p.nodes {
		if coolest != nil && n.load() >= coolest.load() ||
			p.wouldHeat(n, r.weight) || p.left(r.ID, n) || p.refusal(&v, n).Cause != "" {
			continue
		}
		if _, ok := p.offer(p.node(r.Leader), n, r.Bytes); ok {
			coolest = n
		}
	}
	return coolest
}

// A hotKey is a span that was split for its load, to tell whether that helped.
type hotKey struct {
	start, end []byte
	load       int64
	// vain counts the splits in a row that left one part with nearly all the load.
	vain int
	// seen is when a part was last found too hot. The span is forgotten pinFor later.
	seen time.Duration
}

// hotKeyOf returns the last split that r came from, if r has kept nearly all of its load.
func (p *Planner) hotKeyOf(r *atlas.Range) *hotKey {
	for i, k := range slices.Backward(p.hotKeys) {
		if bytes.Compare(k.start, r.Start) <= 0 && beforeEnd(r.Start, k.end) {
			if 4*Traffic(r.Load) < 3*k.load || p.now-k.seen > pinFor {
				return nil
			}
			return &p.hotKeys[i]
		}
	}
	return nil
}

// worthSplitting says whether a split might divide a range's load, and if so notes that one is being tried.
func (p *Planner) worthSplitting(r *atlas.Range) bool {
	next := hotKey{start: slices.Clone(r.Start), end: slices.Clone(r.End), load: Traffic(r.Load), seen: p.now}
	if last := p.hotKeyOf(r); last != nil {
		if last.seen, next.vain = p.now, last.vain+1; next.vain >= maxVainSplits {
			return false
		}
	}
	p.hotKeys = append(p.hotKeys[max(len(p.hotKeys)+1-maxHotKeys, 0):], next)
	return true
}
