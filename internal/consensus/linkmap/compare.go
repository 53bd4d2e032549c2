package linkmap

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

const (
	// unreachable is the cost of a link that does not answer. No cost is higher.
	unreachable = 100 * time.Millisecond
	// lossCost turns a link's loss into time: a loss of 10% adds 3 ms. A lost poll costs only a
	// round trip or two, which hardly moves the mean, but a link that loses a tenth of them sets
	// the p99.
	lossCost = 30 * time.Millisecond
	// connectionCost is added where polls go over TCP. Their mean round trip hides that each waits
	// for two goroutines, which raised the gateways' p99 by 3 to 5 ms.
	connectionCost = 4 * time.Millisecond

	// maxRelayWeight is the most that the relays of one source weigh together. A member is better
	// if the frontends that gain weigh over minGain, and twice as much as those that lose.
	maxRelayWeight = 0.3
	minGain        = 1.0 / 3
)

// costFunc is linkCost, excessCost or silenceCost.
type costFunc func(quorum.Link) time.Duration

// linkCost is how long a frontend expects to wait for one member.
func linkCost(l quorum.Link) time.Duration {
	if l.RoundTrip == 0 {
		return unreachable
	}
	cost := max(l.RoundTrip, l.Silent) + time.Duration(l.Loss()*float64(lossCost))
	if l.NoDatagrams {
		cost += connectionCost
	}
	return min(cost, unreachable)
}

// excessCost is linkCost less the link's usual round trip. A healthy link costs nothing, however
// long it is.
func excessCost(l quorum.Link) time.Duration { return linkCost(l) - min(l.Usual, linkCost(l)) }

// silenceCost counts only links that do not answer at all, however slow the others are.
func silenceCost(l quorum.Link) time.Duration {
	if l.RoundTrip == 0 || l.Silent > max(2*l.RoundTrip, unreachable) {
		return unreachable
	}
	return 0
}

// checkCost is how long a frontend would wait for a quorum check if a given member led: for that
// member, and for the nearest majority.
func (m *Map) checkCost(f *frontend, leader string, costOf costFunc) time.Duration {
	cost := func(member string) time.Duration {
		if member == f.Frontend {
			return 0
		}
		l, _ := f.link(member)
		return costOf(l)
	}
	var costs []time.Duration
	for _, member := range m.group.Members {
		if member.Voter {
			costs = append(costs, cost(member.Addr))
		}
	}
	if len(costs) == 0 {
		return unreachable
	}
	slices.Sort(costs)
	return max(cost(leader), costs[len(costs)/2])
}

// weightedFrontend is a frontend with its weight in a decision.
type weightedFrontend struct {
	*frontend
	weight float64
}

// weighFrontends weighs the frontends that have reported lately, half by their load and half
// equally. By load alone, a frontend would count for nothing once gateways had left it because of
// the very fault that is to be judged. The weights of all but the leader's own frontend add up to
// one.
func (m *Map) weighFrontends(
	now time.Duration, leader string,
) (weighted []weightedFrontend, load float64) {
	for _, f := range m.sorted() {
		if now-f.heardAt < freshFor {
			weighted = append(weighted, weightedFrontend{frontend: f})
			load += float64(f.Load)
		}
	}
	var total float64
	bySource := map[string]float64{}
	for i := range weighted {
		v := &weighted[i]
		v.weight = float64(v.Load)/max(load, 1) + 1/float64(len(weighted))
		if v.Frontend != leader {
			total += v.weight
			bySource[v.Source] += v.weight
		}
	}
	// Each iteration caps the heaviest source at maxRelayWeight. That lowers the total, which may
	// lift the next source above the cap, so it is repeated. scale is the fraction that a source
	// has lost.
	scale := map[string]float64{}
	for range 8 {
		heaviest := ""
		for _, v := range weighted {
			if v.Source != "" && (heaviest == "" || bySource[v.Source] > bySource[heaviest]) {
				heaviest = v.Source
			}
		}
		weight := bySource[heaviest]
		limit := (total - weight) * maxRelayWeight / (1 - maxRelayWeight)
		if heaviest == "" || weight <= limit {
			break
		}
		scale[heaviest] = 1 - (1-scale[heaviest])*limit/weight
		bySource[heaviest] = limit
		total -= weight - limit
	}
	for i := range weighted {
		weighted[i].weight *= (1 - scale[weighted[i].Source]) / max(total, 1e-9)
	}
	return weighted, load
}

// comparison says how the frontends would fare if leadership moved from one member to another.
type comparison struct {
	// gain and loss are the total weights of the frontends that would be clearly better off, and
	// clearly worse off.
	gain, loss float64
	gainers    []*frontend
	// mostGained is the time that the frontend with the most to gain would save.
	mostGained time.Duration
}

// better says that the handover is worth making. At least two frontends must gain. One alone may
// carry most of the load, but it can take a detour round a link that is bad only for itself, and
// its own pauses look to it like the leader's.
func (c comparison) better() bool {
	return len(c.gainers) >= 2 && c.gain > minGain && c.gain >= 2*c.loss
}

func (c comparison) worse() bool { return c.loss > minGain && c.loss >= 2*c.gain }

// compare counts a difference only if it exceeds both the margin and a quarter of the higher cost.
// The leader's own frontend never gains, since its gateways can simply go to another.
func (m *Map) compare(
	weighted []weightedFrontend, from, to string, margin time.Duration, costOf costFunc,
) (c comparison) {
	for _, v := range weighted {
		before := m.checkCost(v.frontend, from, costOf)
		after := m.checkCost(v.frontend, to, costOf)
		clear := max(margin, max(before, after)/4)
		if before-after > clear && v.Frontend != from {
			c.gain += v.weight
			c.mostGained = max(c.mostGained, before-after)
			c.gainers = append(c.gainers, v.frontend)
		} else if after-before > clear {
			c.loss += v.weight
		}
	}
	return c
}

// explain gives the figures of the median frontend among those that gain.
func (c comparison) explain(from, to Member, frontends int) string {
	linkTo := func(f *frontend, member Member) quorum.Link {
		l, _ := f.link(member.Addr)
		return l
	}
	slices.SortStableFunc(c.gainers, func(a, b *frontend) int {
		return int(linkCost(linkTo(a, from)) - linkCost(linkTo(b, from)))
	})
	typical := c.gainers[len(c.gainers)/2]
	return fmt.Sprintf("%d of %d frontends are served clearly better by %s: %s had %s to %s",
		len(c.gainers), frontends, to.Name, typical.Frontend,
		describe(linkTo(typical, from)), from.Name)
}

func describe(l quorum.Link) string {
	if l.RoundTrip == 0 || l.Silent > l.RoundTrip {
		return "no answer to its polls"
	}
	if l.NoDatagrams {
		return "TCP but no UDP"
	}
	return fmt.Sprintf("a round trip of %.1f ms and %.0f%% loss", millis(l.RoundTrip), 100*l.Loss())
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }
