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

// askFailingGateways waits only briefly, since a frozen relay must not hold up the overview.
func (ch *Checker) askFailingGateways(ctx context.Context) gateways.Fleet {
	ctx, cancel := context.WithTimeout(ctx, sideAskTimeout)
	defer cancel()
	return ch.gateways.Failing(ctx)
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

func gatewayCallsFail(o *Overview, _ time.Time) string {
	if o.Census == nil {
		return ""
	}
	byNode := map[uint64][]string{}
	for _, g := range o.failingGateways.Gateways {
		name := fmt.Sprintf("%q (%s)", cmp.Or(g.Name, "unnamed"), g.Source)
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
	relays := slices.DeleteFunc(slices.Clone(o.failingGateways.Unanswered), func(addr string) bool {
		return slices.ContainsFunc(o.Members, func(m Member) bool { return m.Addr == addr })
	})
	if len(relays) > 0 {
		o.Notes = append(o.Notes, about("relay", relays, "It is not known whether the gateways "+
			"of %s reach the storage nodes. Upgrade each, and let the members connect to it."))
	}
}
