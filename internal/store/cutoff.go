package store

import (
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/reporter"
)

// Only a range's leader reports it and takes commands for it. So a node that reaches no member of
// the coordinator would keep its ranges from ever being repaired, split or moved. Such a node asks
// its peers whether they reach the coordinator, and hands its ranges to those that do. If none
// does, the coordinator itself is down, and nothing moves.

const (
	// cutOffTicks is the time without an accepted heartbeat after which a node hands its ranges
	// over. It is when the planner calls the node silent, and far longer than a failover takes.
	cutOffTicks = 15 * ticksPerSecond
	// stalledTicks is the same for a range with a dead node, which serves nothing without the
	// coordinator (bancheck.go). It exceeds connectedTicks, so that in an outage of the coordinator
	// itself no peer still claims to reach it.
	stalledTicks = 5 * ticksPerSecond
	// connectedTicks is how long an accepted heartbeat, or a peer's word of one, is believed.
	connectedTicks = 3 * ticksPerSecond
	// maxHandoversPerS bounds the ranges that are woken for a transfer in each second.
	maxHandoversPerS = 128
)

// connectivity is what a node knows of who reaches the coordinator.
type connectivity struct {
	// acceptedAt is when this node's last heartbeat was accepted, or 0.
	acceptedAt tick
	// peersAt is when each peer last said that it reaches the coordinator. It is nil while this
	// node is not asking.
	peersAt map[uint64]tick
	// warned is set once this cut has been logged.
	warned bool
	// cutOffPeers have lately said that they do not reach the coordinator.
	cutOffPeers map[uint64]bool
}

func (c *connectivity) noteAccepted(now tick) {
	c.acceptedAt = now
	c.peersAt = nil
	c.warned = false
}

// cutFor is how long ago the last heartbeat was accepted, or else the node started.
func (c *connectivity) cutFor(now tick) tick { return now - c.acceptedAt }

func (c *connectivity) isConnected(now tick) bool {
	return c.acceptedAt != 0 && c.cutFor(now) <= connectedTicks
}

func (n *node) noteAcceptedHeartbeat() {
	n.connectivity.noteAccepted(n.now)
	n.copies.heartbeats++
}

func (n *node) answerCutOff(from uint64) {
	if n.connectivity.isConnected(n.now) && n.peers.shared[from] > 0 {
		n.connectivity.cutOffPeers[from] = true
		n.send(from, wire.Message{Kind: wire.KindConnected})
	}
}

// reportForCutOffPeers repeats the reports of ranges that have a replica down and another on a node
// that is cut off. The coordinator hears neither, and repairs the range only on such fresh evidence
// that it has a majority.
func (n *node) reportForCutOffPeers() {
	if len(n.connectivity.cutOffPeers) == 0 || n.now%tick(reporter.RetryTicks) != 0 {
		return
	}
	isCutOff := func(p *metapb.Peer) bool { return n.connectivity.cutOffPeers[p.StoreId] }
	for _, r := range n.replicas {
		if r.leads() && !r.All(n.peers.alive) && slices.ContainsFunc(r.Region.Peers, isCutOff) {
			n.reports.Add(r)
		}
	}
	clear(n.connectivity.cutOffPeers)
}

func (n *node) noteConnected(from uint64) {
	if n.connectivity.peersAt != nil && n.peers.shared[from] > 0 {
		n.connectivity.peersAt[from] = n.now
	}
}

func (n *node) tickCutOff() {
	cutFor := n.connectivity.cutFor(n.now)
	handsOverAll := cutFor >= cutOffTicks
	handsOverStalled := cutFor >= stalledTicks &&
		(len(n.peers.silent) > 0 || n.hasSilentOutsider())
	if n.now%ticksPerSecond != 0 || !(handsOverAll || handsOverStalled) {
		return
	}
	if n.connectivity.peersAt == nil {
		n.connectivity.peersAt = map[uint64]tick{}
	}
	for peer := range n.peers.shared {
		if !n.peers.silent[peer] {
			n.send(peer, wire.Message{Kind: wire.KindCutOff})
		}
	}
	for peer, at := range n.connectivity.peersAt {
		if n.now-at > connectedTicks {
			delete(n.connectivity.peersAt, peer)
		}
	}
	if len(n.connectivity.peersAt) == 0 {
		return
	}
	if handsOverAll && !n.connectivity.warned {
		n.connectivity.warned = true
		slog.Warn("this node does not reach the coordinator: peers that do will lead its ranges",
			"node", n.id)
	}
	left := maxHandoversPerS
	for _, r := range n.replicas {
		mustMove := r.leads() && (handsOverAll || n.cannotPassBanCheck(r))
		if left > 0 && mustMove && !n.mustAbstain(r) && n.handOver(r) {
			left--
		}
	}
}

// handOver begins a transfer, with the checks of one that the coordinator asks for, and says
// whether the range has a voter to take it. Each try begins with another voter.
func (n *node) handOver(r *replica) bool {
	peers := r.Region.Peers
	first := r.id() + uint64(n.now/ticksPerSecond)
	for i := range uint64(len(peers)) {
		to := peers[(first+i)%uint64(len(peers))]
		_, isConnected := n.connectivity.peersAt[to.StoreId]
		if isConnected && rangedesc.Votes(to) && n.peers.alive(to) {
			change := rangedesc.Change{Epoch: r.Region.RegionEpoch}
			n.beginStep(r, &step{change: change, transferTo: to, fence: n.fence})
			return true
		}
	}
	return false
}
