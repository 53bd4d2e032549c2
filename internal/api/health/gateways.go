package health

// No server sees the links between gateways and storage nodes, but a gateway knows which of its
// calls fail. See journal/bugs/healthy-beside-cut-gateway.md.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Gateways returns every gateway that reports on itself.
func (ch *Checker) Gateways(ctx context.Context) gateways.Fleet {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var known []string
	for _, f := range ch.member.Survey().Frontends {
		known = append(known, f.Addr)
	}
	return ch.gateways.All(ctx, known)
}

// summarizeGateways waits only briefly, since a frozen relay must not hold up the overview.
func (ch *Checker) summarizeGateways(ctx context.Context) gateways.Summary {
	ctx, cancel := context.WithTimeout(ctx, sideAskTimeout)
	defer cancel()
	return ch.gateways.Summary(ctx)
}

// heardMillis says for how long the leader has heard each node that is not away, without a break or
// a restart.
func (b *addressBook) heardMillis(
	now time.Duration, records []placement.Node, nodes availability.Nodes,
) map[rangemap.NodeID]int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	heard := map[rangemap.NodeID]int64{}
	for _, n := range records {
		history, isHeard := b.found[advertisement{n.ID, n.Addr, n.Holding.Incarnation.Run}]
		if isHeard && !availability.IsAway(nodes[n.ID].State) {
			heard[n.ID] = (now - history.heardSince).Milliseconds()
		}
	}
	return heard
}

// failsWhileUp says whether a node's calls have kept failing while the leader heard it. Those that
// it lost while it was down, and just after its return, say nothing about a link.
func (c *Census) failsWhileUp(f gateways.FailingNode) bool {
	heardAtLastLoss := c.HeardMillis[rangemap.NodeID(f.Node)] - max(f.AgoMillis, 0)
	return min(f.ForMillis, heardAtLastLoss) >= fastlane.MinFailingTime.Milliseconds()
}

func nameOf(g gateways.Gateway) string {
	return fmt.Sprintf("%q (%s)", cmp.Or(g.Name, "unnamed"), g.Source)
}

// noteSlowGateways is no warning, since it rests on one report, and on the gateway's word alone.
func (o *Overview) noteSlowGateways() {
	// The alert MeridianGatewaysWait has the same limit.
	const slowMillis = 256
	var slow []string
	for _, g := range o.Gateways.Slowest {
		if g.P99WaitMillis > slowMillis {
			slow = append(slow, fmt.Sprintf("%s at %.0f ms", nameOf(g), g.P99WaitMillis))
		}
	}
	if len(slow) > 0 {
		o.Notes = append(o.Notes, "Some gateways wait long for timestamps. The highest p99s are "+
			"those of "+strings.Join(slow, ", ")+". See `meridian gateway list --slowest`.")
	}
}

// expiringGateways names those whose certificates should have been renewed by now.
func (o *Overview) expiringGateways() (names []string) {
	for _, g := range o.Gateways.Troubled {
		if !g.CertificateEnds.IsZero() {
			names = append(names, nameOf(g))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func gatewayCallsFail(o *Overview, _ time.Time) string {
	if o.Census == nil {
		return ""
	}
	byNode := map[uint64][]string{}
	for _, g := range o.Gateways.Troubled {
		name := nameOf(g)
		for _, failing := range g.Failing {
			if o.Census.failsWhileUp(failing) && !slices.Contains(byNode[failing.Node], name) {
				byNode[failing.Node] = append(byNode[failing.Node], name)
			}
		}
	}
	var texts []string
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		texts = append(texts, fmt.Sprintf("the coordinator hears node %d, but calls to it keep "+
			"failing, by the word of %s", node, words.List("gateway", byNode[node])))
	}
	if more := len(texts) - maxNamedFindings; more > 0 {
		texts = append(texts[:maxNamedFindings], "and "+words.Count(more, "more node"))
	}
	return strings.Join(texts, "; ")
}

// noteUnknownGateways names the relays that did not tell of their gateways. A member that does not
// answer has a warning of its own.
func (o *Overview) noteUnknownGateways() {
	relays := slices.DeleteFunc(slices.Clone(o.Gateways.Unanswered), func(addr string) bool {
		return slices.ContainsFunc(o.Members, func(m Member) bool { return m.Addr == addr })
	})
	if len(relays) > 0 {
		o.Notes = append(o.Notes, about("relay", relays, "It is not known whether the gateways "+
			"of %s reach the storage nodes. Upgrade each, and let the members connect to it."))
	}
}
