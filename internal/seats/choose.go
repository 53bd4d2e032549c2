package seats

import (
	"cmp"
	"slices"

	"github.com/ledgerline/meridian/internal/outage"
)

// A set of seats is judged by its flaws, the worst first:
//
//  1. A notary is dead, or its owner does not reach it.
//  2. Another certificate has a majority of the seats.
//  3. The owner would pause if the nodes in maintenance were stopped.
//  4. It would pause without another zone or rack, which the replicas may outlast.
//  5. A notary has too many owners.
//  6. One zone, rack or host has a majority of the seats.
//  7. A failure domain other than the owner's has two seats. A start needs four notaries of five,
//     so the owner could not reboot while that domain is down. Its own domain does not count here,
//     since the owner is down with it.
//  8. The owner's domain has two seats. Its disks may be put back together with the owner's.
//  9. The log has a seat.
//  10. Two of the owner and its notaries share a host, a rack or a zone.
//
// With three zones that gives two seats in the owner's zone, one in each other zone, and the log's.

const (
	// fairLoad is the number of nodes for which one may be a notary before it is relieved. The mean
	// is at most Spread.
	fairLoad = Spread + 2
	// maxLoad is the load at which a node is given no more seats, unless an owner would otherwise
	// pause. The only node of a zone would else be probed by the whole cluster.
	maxLoad = 12
	// reliefMargin is how much less load a successor must have, so that a seat never moves back.
	reliefMargin = 2
	// fewSeats are for an owner that cannot fill, or cannot spread, five.
	fewSeats = 3
)

// level is a kind of failure domain.
type level int

const (
	byHolder level = iota
	byZone
	byRack
	byHost
	levels
)

// shares says whether two nodes are in the same domain. Each zone may have its own rack "r1".
func (n *Node) shares(at level, other *Node) bool {
	switch at {
	case byHolder:
		return n.Holder != "" && n.Holder == other.Holder
	case byZone:
		return n.Zone != "" && n.Zone == other.Zone
	case byRack:
		return n.Rack != "" && n.Rack == other.Rack && n.Zone == other.Zone
	default:
		return n.Host != "" && n.Host == other.Host && n.Rack == other.Rack && n.Zone == other.Zone
	}
}

// flaws counts each kind of flaw, the worst first, so that fewer is better in lexical order.
type flaws [flawKinds]int

// These are the places in flaws. Most kinds have one for each level.
const (
	deadFlaw        = 0
	capturedFlaw    = deadFlaw + 1
	maintenanceFlaw = capturedFlaw + 1
	pauseFlaw       = maintenanceFlaw + 1
	overloadFlaw    = pauseFlaw + 1
	majorityFlaw    = overloadFlaw + 1
	otherTwiceFlaw  = majorityFlaw + levels
	ownTwiceFlaw    = otherTwiceFlaw + levels
	logFlaw         = ownTwiceFlaw + levels
	pairFlaw        = logFlaw + 1
	flawKinds       = pairFlaw + levels
)

func (f flaws) compare(other flaws) int { return slices.Compare(f[:], other[:]) }

// pauses returns the flaws by which the owner would pause.
func (f flaws) pauses() []int { return f[maintenanceFlaw : pauseFlaw+1] }

// choice is the search for one node's seats.
type choice struct {
	owner *Node
	// seated is the seats that the owner has. present is the same, or those that it is changing to.
	seated, present Seats
	// unreachable is the nodes that have not answered the owner.
	unreachable []uint64
	pool        *pool
	// loads counts the nodes for which each is a notary.
	loads map[uint64]int
	needs outage.Needs
}

// judge finds the flaws of some notaries that have, or will have, a place among size seats.
func (c choice) judge(notaries []*Node, size int) (f flaws) {
	for i, n := range notaries {
		if c.isMissing(n) {
			f[deadFlaw]++
		}
		if c.loadWithOwner(n.ID) > maxLoad {
			f[overloadFlaw]++
		}
		for at := range levels {
			seatsInDomain := 1
			for _, earlier := range notaries[:i] {
				if n.shares(at, earlier) {
					seatsInDomain++
				}
			}
			isOwn := n.shares(at, c.owner)
			if isOwn && at == byHolder {
				continue // Whoever has the owner's certificate needs no notary to harm it.
			}
			if seatsInDomain > size/2 && at == byHolder {
				f[capturedFlaw] = 1
			} else if seatsInDomain > size/2 {
				f[majorityFlaw+at] = 1
			}
			pairs := seatsInDomain - 1
			if isOwn {
				pairs++
			}
			f[pairFlaw+levels-1-at] += pairs
			switch {
			case seatsInDomain > 1 && isOwn:
				f[ownTwiceFlaw+at] = 1
			case seatsInDomain > 1:
				f[otherTwiceFlaw+at] = 1
			}
		}
	}
	if slices.ContainsFunc(notaries, isInMaintenance) {
		mayBeAway := func(n *Node) bool { return n.IsInMaintenance || c.isMissing(n) }
		if c.pausesWithout(mayBeAway, notaries, size) {
			f[maintenanceFlaw] = 1
		}
	}
	for _, at := range []level{byZone, byRack} {
		if f[majorityFlaw+at] > 0 && c.needsLosablePlace(at, notaries, size) {
			f[pauseFlaw]++
		}
	}
	return f
}

func isInMaintenance(n *Node) bool { return n.IsInMaintenance }

// needsLosablePlace says whether the owner needs a zone, or a rack, that is not the main one.
func (c choice) needsLosablePlace(at level, notaries []*Node, size int) bool {
	return slices.ContainsFunc(notaries, func(n *Node) bool {
		place := outage.ZoneOf(n.Zone)
		if at == byRack {
			place = outage.RackOf(n.Zone, n.Rack)
		}
		isThere := func(other *Node) bool { return n.shares(at, other) }
		return !c.needs.Main[place] && c.pausesWithout(isThere, notaries, size)
	})
}

// pausesWithout says whether the owner would outlast some nodes, but its quorum would not.
func (c choice) pausesWithout(isLost func(*Node) bool, notaries []*Node, size int) bool {
	ids := make([]uint64, 0, Max)
	for _, n := range notaries {
		ids = append(ids, n.ID)
	}
	loss := outage.Loss{IsDown: func(id uint64) bool { return isLost(c.pool.byID[id]) }}
	return loss.Stops(quorumOf(c.owner.ID, ids, size))
}

// best returns the present seats, unless it finds better ones.
//
// Five storage nodes get the log for a sixth if another zone has two of them. A start needs four
// notaries either way, so it can then do without that zone. The price is that a write needs four
// too, so two dead notaries stop the node while the coordinator is down.
func (c choice) best() Seats {
	if len(c.present) > Spread {
		c.present = c.present.Nodes()
	}
	best := c.bestSpread()
	if len(best.Nodes()) == Spread && c.flawsOf(best)[otherTwiceFlaw+byZone] > 0 {
		return slices.Concat(Seats{Log}, best)
	}
	return best
}

// bestSpread takes three seats in place of five only if that spares the owner a pause, since three
// allow for no notary with an old disk, and for only one that is dead.
func (c choice) bestSpread() Seats {
	candidates := c.candidates()
	best := c.bestOfSize(candidates, c.sizeFor(candidates))
	ofBest := c.flawsOf(best)
	mayShrink := ofBest[maintenanceFlaw] > 0 || (ofBest[pauseFlaw] > 0 && !c.needs.TwoSpare)
	if len(best) < Spread || !mayShrink {
		return best
	}
	few := c.bestOfSize(candidates, fewSeats)
	ofFew := c.flawsOf(few)
	pausesLess := slices.Compare(ofFew.pauses(), ofBest.pauses()) < 0
	if pausesLess && ofFew[capturedFlaw] <= ofBest[capturedFlaw] {
		return few
	}
	return best
}

func (c choice) bestOfSize(candidates []*Node, size int) Seats {
	best := c.fill(candidates, size, true)
	if len(candidates) >= size && size > 1 {
		if withoutLog := c.fill(candidates, size, false); c.compare(withoutLog, best) < 0 {
			best = withoutLog
		}
	}
	if size != len(c.present) || slices.ContainsFunc(c.present.Nodes(), c.isRuledOut) {
		return best
	}
	if order := c.compare(best, c.present); order < 0 || (order == 0 && c.relieves(best)) {
		return best
	}
	return c.present
}

// sizeFor is the number of seats. Five of which two are missing could not spare another, where the
// three that are left can.
func (c choice) sizeFor(candidates []*Node) int {
	answering := len(slices.DeleteFunc(slices.Clone(candidates), c.isMissing))
	switch {
	case len(candidates) >= Spread-1 && answering >= Spread-2:
		return Spread
	case len(candidates) >= 2:
		return fewSeats
	}
	return 1
}

// isMissing does not wait for a notary to count as dead, if its owner has ceased to hear it. A
// second death meanwhile could stop the owner, and the others can still agree to the change.
func (c choice) isMissing(n *Node) bool {
	return n.Health == Dead || slices.Contains(c.unreachable, n.ID)
}

// isRuledOut lets a dead notary keep its seat, but never take one.
func (c choice) isRuledOut(notary uint64) bool {
	health := c.pool.health(notary)
	isSilent := health == Dead || slices.Contains(c.unreachable, notary)
	return health >= Leaving || (isSilent && !c.seated.Has(notary))
}

// candidates lists the notaries that may stay, and a shortlist of others.
func (c choice) candidates() (found []*Node) {
	consider := func(n *Node) {
		if n != nil && n != c.owner && !c.isRuledOut(n.ID) && !slices.Contains(found, n) {
			found = append(found, n)
		}
	}
	for _, notary := range slices.Concat(c.present.Nodes(), c.seated.Nodes()) {
		consider(c.pool.byID[notary])
	}
	for _, n := range c.pool.shortlist(c.owner) {
		consider(n)
	}
	return found
}

// fill is greedy: each seat goes to the candidate that adds the least flaws, and then the least
// cost.
func (c choice) fill(candidates []*Node, size int, seatsLog bool) (filled Seats) {
	if seatsLog {
		filled = Seats{Log}
	}
	chosen := make([]*Node, 0, size)
	for len(filled) < size {
		var best *Node
		var least flaws
		for _, n := range candidates {
			if filled.Has(n.ID) {
				continue
			}
			f := c.judge(append(chosen, n), size)
			if best == nil || cmp.Or(f.compare(least), c.cost(n.ID)-c.cost(best.ID)) < 0 {
				best = n
				least = f
			}
		}
		chosen = append(chosen, best)
		filled = append(filled, best.ID)
	}
	slices.Sort(filled)
	return filled
}

func (c choice) loadWithOwner(notary uint64) int {
	if c.present.Has(notary) {
		return c.loads[notary]
	}
	return c.loads[notary] + 1
}

// cost favours a present notary, and otherwise one that has little load.
func (c choice) cost(notary uint64) int {
	switch load := c.loads[notary]; {
	case !c.present.Has(notary):
		return 2 * load
	case load > fairLoad:
		return 2*(load-reliefMargin) + 1
	}
	return -1
}

func (c choice) compare(a, b Seats) int { return c.flawsOf(a).compare(c.flawsOf(b)) }

func (c choice) flawsOf(s Seats) flaws {
	var notaries []*Node
	for _, notary := range s.Nodes() {
		notaries = append(notaries, c.pool.byID[notary])
	}
	f := c.judge(notaries, len(s))
	if s.Has(Log) {
		f[logFlaw] = 1
		// Five nodes that cannot avoid such a pair either would outlast it, by their sixth seat.
		if len(s) == Spread {
			f[otherTwiceFlaw+byZone] *= 2
		}
	}
	return f
}

// relieves says that other seats differ from the present ones only by moving load away from
// notaries that have too much.
func (c choice) relieves(other Seats) bool {
	for _, leaver := range c.present.Nodes() {
		if !other.Has(leaver) && c.loads[leaver] <= fairLoad {
			return false
		}
	}
	for _, joiner := range other.Nodes() {
		if !c.present.Has(joiner) && c.loads[joiner] >= fairLoad {
			return false
		}
	}
	return true
}
