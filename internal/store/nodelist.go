package store

import (
	"context"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
)

// listTicks is how often the nodes are listed while one has yet to register, or is silent and
// may have moved.
const listTicks = 5 * ticksPerSecond

// nodeList is what the node knows from the coordinator's last list of storage nodes.
type nodeList struct {
	// registered says whether that list had a node. It has no entry for a node that this one began
	// to share a range with after the list was fetched, unless the list had it.
	registered map[uint64]bool
	// hasLost says that it had a lost node that was not yet removed, and so may be taken back.
	hasLost   bool
	fetchedAt tick
	// drawnAt is when the outsiders were last drawn, from that list or a later one.
	drawnAt tick
}

// mustListNodes says whether to fetch the list of nodes again. It does so at once for a peer that
// the coordinator was never asked about. Hundreds of nodes may be waiting for the same late peer,
// so further lists come ever more rarely, up to listTicks apart.
func (n *node) mustListNodes() bool {
	due := n.now-n.nodeList.fetchedAt > min(n.now/4, listTicks)
	for node := range n.peers.shared {
		registered, asked := n.nodeList.registered[node]
		if !asked || (due && (!registered || n.peers.silent[node] || !n.bans.IsListed(node))) {
			return true
		}
	}
	isWaiting := len(n.diskState.requestedUntil) > 0 || n.notaries.MustAbstain()
	return due && (isWaiting || n.nodeList.hasLost)
}

func (s *session) relistNodes(ctx context.Context) {
	if nodes, err := s.ListNodes(ctx); err == nil {
		_ = s.process.post(ctx, func(n *node) { n.learnNodes(nodes) })
	}
}

func (n *node) learnNodes(nodes []*metapb.Store) {
	for node := range n.peers.shared {
		n.nodeList.registered[node] = false
	}
	n.nodeList.hasLost = slices.ContainsFunc(nodes, func(node *metapb.Store) bool {
		return isGone(node) && node.State != metapb.StoreState_Tombstone
	})
	for _, node := range nodes {
		n.nodeList.registered[node.Id] = true
		n.gone[node.Id] = isGone(node) || n.rebuilds.banned[node.Id]
		if node.State == metapb.StoreState_Tombstone {
			n.mesh.SetAddr(node.Id, "")
		} else if node.Id != n.id {
			n.mesh.SetAddr(node.Id, node.Address)
		}
	}
	n.bans.NoteListed(nodes)
	n.bans.ChooseCandidates(nodes)
	n.nodeList.fetchedAt = n.now
	n.nodeList.drawnAt = n.now
	n.reports.Retry()
}
