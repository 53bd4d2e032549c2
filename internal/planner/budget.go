package planner

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// lanes is how many copies a node sends at once, and receives, each at that share of its budget. A copy
	// holds its rate until a report shows it done, so with fewer lanes late reports would waste more of the
	// budget, and with more the last copies would take longer. It holds however high the budgets are set:
	// no backlog can build up at a node.
	lanes = 4
	// takeover outlasts any copy that a predecessor began at a rate worth counting.
	takeover  = time.Minute
	unbounded = math.MaxInt64 / 4
)

// An account is one budget and what copies have reserved of it. A copy is told its rate, so the sum of the
// reserved rates bounds the real one at every moment, however late commands and reports are.
type account struct {
	limit, reserved Budget
	copies          int
	// inherited is how many copies of a predecessor's may be running that no range has reported yet. It
	// only falls.
	inherited int
	// assumed is what those copies are taken to use.
	assumed Budget
}

func (a *account) freeBytesPerS() int64 {
	return a.limit.BytesPerS - a.reserved.BytesPerS - a.assumed.BytesPerS
}

// admits lets a range that is larger than the whole budget through alone, or it could never move.
func (a *account) admits(bytes int64) bool {
	inFlight := a.reserved.BytesInFlight + a.assumed.BytesInFlight
	return a.freeBytesPerS() > 0 && (inFlight == 0 || inFlight+bytes <= a.limit.BytesInFlight)
}

func (a *account) hasLane() bool { return a.copies+a.inherited < lanes }

// A reservation is one copy's part of the five accounts that it crosses.
type reservation struct {
	Budget
	source   *node
	accounts [5]*account
}

// offer returns what a copy could reserve now, and whether there is room for it.
func (p *Planner) offer(source, target *node, bytes int64) (reservation, bool) {
	return p.makeOffer(source, target, bytes, false)
}

// makeOffer leaves the assumed copies out of account for one that is running already: it may be among them.
func (p *Planner) makeOffer(source, target *node, bytes int64, running bool) (reservation, bool) {
	if !running && (!source.out.hasLane() || !target.in.hasLane()) {
		return reservation{}, false
	}
	bytes = withHeadroom(bytes)
	offer := reservation{
		Budget:   Budget{BytesPerS: p.laneBytesPerS(source, target), BytesInFlight: bytes},
		source:   source,
		accounts: [...]*account{&source.out, &target.in, &source.rack.out, &target.rack.in, &p.cluster},
	}
	free := offer.BytesPerS
	for _, shared := range offer.accounts {
		a := *shared
		if running {
			a.assumed = Budget{}
		}
		if !a.admits(bytes) {
			return offer, false
		}
		offer.BytesPerS, free = min(offer.BytesPerS, a.limit.BytesPerS), min(free, a.freeBytesPerS())
	}
	// A copy keeps its rate to the end, so it is better to wait than to begin on a sliver.
	if 2*free < offer.BytesPerS {
		return offer, false
	}
	offer.BytesPerS = free
	return offer, true
}

// withHeadroom is what is reserved for a range, which may grow between its report and the start of its copy.
func withHeadroom(bytes int64) int64 { return bytes + bytes/16 + megabyte }

// laneBytesPerS is the most that one copy gets, and zero if no budget bounds the rate.
func (p *Planner) laneBytesPerS(source, target *node) int64 {
	s := &p.policy.Settings
	rate := min(nodeBudget(s.Source, source).BytesPerS, nodeBudget(s.Target, target).BytesPerS,
		orUnbounded(s.Rack.BytesPerS), orUnbounded(s.Cluster.BytesPerS))
	if rate == unbounded {
		return 0
	}
	return max(rate/lanes, 1)
}

// nodeBudget is no more than the node says that it can copy: reserving more would only make copies late.
func nodeBudget(b Budget, n *node) Budget {
	if b.BytesPerS > 0 && n.Stats.CopyBytesPerS > 0 {
		b.BytesPerS = min(b.BytesPerS, n.Stats.CopyBytesPerS)
	}
	return b.scaled(1)
}

func (r *reservation) charge(times int) {
	for _, a := range r.accounts {
		a.copies += times
		a.reserved.add(r.Budget, times)
	}
}

// uncertain says whether a copy shares a budget with some that are only assumed.
func (r *reservation) uncertain() bool {
	return slices.ContainsFunc(r.accounts[:], func(a *account) bool { return a.assumed != Budget{} })
}

func (b *Budget) add(other Budget, times int) {
	b.BytesPerS += int64(times) * other.BytesPerS
	b.BytesInFlight += int64(times) * other.BytesInFlight
}

// scaled turns a setting into a limit.
func (b Budget) scaled(share float64) Budget {
	scale := func(bytes int64) int64 {
		if bytes = orUnbounded(bytes); bytes == unbounded {
			return unbounded
		}
		return max(int64(float64(bytes)*share), 1)
	}
	return Budget{BytesPerS: scale(b.BytesPerS), BytesInFlight: scale(b.BytesInFlight)}
}

func orUnbounded(bytes int64) int64 {
	if bytes == 0 {
		return unbounded
	}
	return min(bytes, unbounded)
}

// surveyBudgets sets every account's limit. A rack's, and the cluster's, shrink by the mean of their nodes.
func (p *Planner) surveyBudgets() {
	s := &p.policy.Settings
	for _, r := range p.racks {
		r.shares, r.nodes, r.out.assumed, r.in.assumed = 0, 0, Budget{}, Budget{}
	}
	p.cluster.assumed = Budget{}
	var nodes, shares float64
	for _, n := range p.nodes {
		if p.assumeInherited(n); n.gone() {
			continue
		}
		n.out.limit = nodeBudget(s.Source, n).scaled(min(n.throttle.share, p.pace))
		n.in.limit = nodeBudget(s.Target, n).scaled(min(n.throttle.share, p.pace))
		n.rack.nodes++
		n.rack.shares += n.throttle.share
		nodes, shares = nodes+1, shares+n.throttle.share
	}
	for _, r := range p.racks {
		r.out.limit = s.Rack.scaled(r.shares / float64(max(r.nodes, 1)))
		r.in.limit = r.out.limit
	}
	p.cluster.limit = s.Cluster.scaled(shares / max(nodes, 1))
}

// assumeInherited is how the budgets hold across a failover. Unknown is not zero: until the ranges have all
// reported, a node's own count of its copies is reserved, and every lane of a node that has not been heard.
func (p *Planner) assumeInherited(n *node) {
	switch {
	case p.view.Whole() && p.view.Backlog() == 0 || p.now-p.view.Began() > takeover:
		n.out.inherited, n.in.inherited = 0, 0
	case n.Lost || n.State == atlas.Removed || p.view.Began()-n.Heard > takeover:
		// No copy has reached it, or left it, for longer than one lasts.
		n.out.inherited, n.in.inherited = 0, 0
	case n.Fresh:
		n.out.inherited, n.in.inherited = min(n.out.inherited, n.Stats.CopiesOut), min(n.in.inherited, n.Stats.CopiesIn)
	}
	n.out.assumed, n.in.assumed = Budget{}, Budget{}
	if n.out.inherited+n.in.inherited == 0 {
		return
	}
	each := Budget{BytesPerS: p.laneBytesPerS(n, n), BytesInFlight: withHeadroom(p.policy.Settings.SplitBytes)}
	for _, a := range [...]*account{&n.out, &n.rack.out} {
		a.assumed.add(each, n.out.inherited)
	}
	for _, a := range [...]*account{&n.in, &n.rack.in, &p.cluster} {
		a.assumed.add(each, n.in.inherited)
	}
}
