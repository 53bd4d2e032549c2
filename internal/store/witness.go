package store

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
)

// After a restore or a recovery, a range neither serves nor reports until each of its other nodes
// is accounted for. bancheck/witness.go has the rule, and keeps the account.

func (n *node) awaits(peer uint64) bool {
	return n.fence.Generation > 1 && n.bans.Awaits(peer)
}

// commonWitnesses returns the nodes for which every range waits.
func (n *node) commonWitnesses() []uint64 {
	if n.fence.Generation <= 1 {
		return nil
	}
	return n.bans.AwaitedByAll()
}

// awaitsWitness says whether a common witness, or one of r's nodes, has yet to be accounted for.
func (n *node) awaitsWitness(r *replica) bool {
	return len(n.commonWitnesses()) > 0 ||
		!r.All(func(p *metapb.Peer) bool { return !n.awaits(p.StoreId) })
}

// awaitsSilentWitness says whether such a node is silent too, so that the wait may be long.
func (n *node) awaitsSilentWitness(r *replica) bool {
	isMissing := func(p *metapb.Peer) bool { return n.awaits(p.StoreId) && !n.peers.alive(p) }
	return len(n.commonWitnesses()) > 0 || slices.ContainsFunc(r.Region.Peers, isMissing)
}

// probeWitnesses asks the peers that have yet to be accounted for. Once one has been, the reports
// that were held back are tried again.
func (n *node) probeWitnesses() {
	awaited := 0
	for _, witness := range n.commonWitnesses() {
		awaited++
		n.bans.ProbeSoon(witness)
	}
	for peer := range n.peers.shared {
		if !n.awaits(peer) {
			continue
		}
		awaited++
		if !n.peers.silent[peer] {
			n.bans.ProbeSoon(peer)
		}
	}
	if awaited < n.awaitedWitnesses {
		n.reports.Retry()
	}
	n.awaitedWitnesses = awaited
}
