package health

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// A storage node makes its own connection to the coordinator, so its heartbeats say nothing of the
// address that it advertises. The leader therefore dials each address, to see who answers.

const (
	// A round probes at most probesPerRound nodes, so a new leader gets through 1,000 in a minute.
	probeRoundEvery = 2 * time.Second
	probesPerRound  = 32
	// reprobeAfter is for a node that has answered. Its peers notice sooner if it stops doing so.
	reprobeAfter = 5 * time.Minute
	// A node is unreachable after failedProbes in a row, if its heartbeats went on meanwhile.
	failedProbes = 3
)

// advertisement is one process's claim to be a node at an address.
type advertisement struct {
	node rangemap.NodeID
	addr string
	run  uint64
}

type probeHistory struct {
	failures int
	dueAt    time.Duration
	// heardSince is the first of the rounds in a row that have found the node heard.
	heardSince time.Duration
}

// addressBook has what the probes have found of each node that is heard.
type addressBook struct {
	mu    sync.Mutex
	found map[advertisement]probeHistory
}

// due forgets all but the nodes that are heard, and returns those to probe now.
func (b *addressBook) due(now time.Duration, nodes []placement.Node) (due []advertisement) {
	b.mu.Lock()
	defer b.mu.Unlock()
	found := map[advertisement]probeHistory{}
	for _, n := range nodes {
		ad := advertisement{n.ID, n.Addr, n.Holding.Incarnation.Run}
		if ad.run == 0 || n.Silence > rangemap.AliveWithin {
			continue // TiKV has no incarnations, and answers no probe.
		}
		history, wasHeard := b.found[ad]
		if !wasHeard {
			history.heardSince = now
		}
		found[ad] = history
		if now >= history.dueAt {
			due = append(due, ad)
		}
	}
	b.found = found
	slices.SortFunc(due, func(x, y advertisement) int {
		return cmp.Compare(found[x].dueAt, found[y].dueAt)
	})
	return due[:min(len(due), probesPerRound)]
}

func (b *addressBook) note(now time.Duration, ad advertisement, answered bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	history := b.found[ad]
	if answered {
		history.failures = 0
		history.dueAt = now + reprobeAfter
	} else {
		history.failures++
		history.dueAt = now
	}
	b.found[ad] = history
}

func (b *addressBook) unreachable() map[rangemap.NodeID]string {
	b.mu.Lock()
	defer b.mu.Unlock()
	addrs := map[rangemap.NodeID]string{}
	for ad, history := range b.found {
		if history.failures >= failedProbes {
			addrs[ad.node] = ad.addr
		}
	}
	return addrs
}

// ProbeNodes probes the storage nodes' addresses whenever this member leads, until ctx ends.
func (ch *Checker) ProbeNodes(ctx context.Context, placing *placement.Service) {
	dialer := ch.dialer
	dialer.Expect = []trust.Role{trust.Store}
	for machine.Sleep(ctx, probeRoundEvery) {
		now := dialer.Machine.Now()
		var nodes []placement.Node
		ch.ifLeading(ctx, placing, func(ctx context.Context, leader *placement.Leader) {
			nodes, _ = leader.Nodes(ctx) // It fails only if the term has ended.
		})
		var probes sync.WaitGroup
		for _, ad := range ch.addresses.due(now, nodes) {
			probes.Go(func() {
				ch.addresses.note(now, ad, pdext.Probe(ctx, dialer, ad.addr).Run == ad.run)
			})
		}
		probes.Wait()
		ch.ifLeading(ctx, placing, func(_ context.Context, leader *placement.Leader) {
			leader.SetUnanswering(slices.Collect(maps.Keys(ch.addresses.unreachable())))
		})
	}
}

func (ch *Checker) ifLeading(
	ctx context.Context, s *placement.Service, do func(context.Context, *placement.Leader),
) {
	if status := ch.member.Status(); status.Leader != status.Name {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if leader, err := s.Leader(ctx); err == nil {
		do(ctx, leader)
	}
}

func nodesUnreachable(o *Overview, _ time.Time) string {
	if o.Census == nil {
		return ""
	}
	var nodes []string
	for _, id := range slices.Sorted(maps.Keys(o.Census.Unreachable)) {
		nodes = append(nodes, fmt.Sprintf("%d (%s)", id, o.Census.Unreachable[id]))
	}
	return about("node", nodes, "the coordinator hears %s, but gets no answer at that address")
}
