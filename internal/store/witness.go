package store

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// The ban check (bancheck.go) lets the coordinator speak for a range's absent nodes, because its
// log has every rebuild. That is not so in a generation that `meridian restore` or `recover` has
// begun from before a rebuild. The absent node may be that rebuild's survivor, and the only witness
// that the nodes which are present were given up.
//
// So after the first generation, a range neither serves nor reports until each of its other nodes
// is accounted for, in one of these ways:
//
//   - It has answered a probe that was sent in this generation, and so has not banned this node.
//   - The coordinator has heard it in this generation and acted on its bans, or lists it as gone.
//     The same list must show that this node is still let in.
//   - It was accounted for in the last generation, and this node's serving lease has outlasted that
//     generation. A rebuild waits for the lease to end, so none can have been forgotten.
//
// Reports wait too, or else a repair would take the witness out of the range. Only the witness's
// return or `meridian node remove` ends the wait, and `meridian status` says so. See
// journal/bugs/restore-before-rebuild.md.

// witnesses says which peers are accounted for. It is part of a banCheck, whose mutex guards it.
type witnesses struct {
	// generation is the latest that this process knows, and since is the last serial number that
	// had been used when it learned of it.
	generation, since uint64
	// accountedIn is the generation in which the coordinator last listed a node as accounted for.
	accountedIn map[uint64]uint64
	// carried is the nodes whose account passes on from the last generation. It counts only for
	// those that the coordinator lists, since the operator must hear of one that it has forgotten.
	carried map[uint64]bool
}

func (b *banCheck) enterGeneration(generation uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	w := &b.witnesses
	if generation <= w.generation {
		return
	}
	carried := map[uint64]bool{}
	// Both clocks must agree, since this machine may have been suspended with its own.
	if b.holdsSteadyLease() && leadership.BeganBy(generation) <= b.leaseEndsMillis.Load() {
		for node := range w.accountedIn {
			carried[node] = b.isAccountedFor(node)
		}
	}
	w.generation = generation
	w.since = b.serial.Load()
	w.carried = carried
}

// accountFor returns the coordinator's list of nodes if that lets this node in, and otherwise none.
// A witness that has banned this node is accounted for only because this node is refused. That must
// not be put together with a confirmation or a lease from before the refusal.
func accountFor(self uint64, nodes []*metapb.Store) []*metapb.Store {
	i := slices.IndexFunc(nodes, func(node *metapb.Store) bool { return node.Id == self })
	if i < 0 || isGone(nodes[i]) || pdext.IsShutOut(nodes[i]) {
		return nil
	}
	return nodes
}

// noteListed takes the coordinator's list of nodes. PD and release 0.1.0 keep no account, so all
// that they list is taken to be accounted for.
func (b *banCheck) noteListed(nodes []*metapb.Store) {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.witnesses.accountedIn)
	for _, node := range nodes {
		generation, says := pdext.AccountedIn(node)
		if !says || b.witnesses.carried[node.Id] {
			generation = b.witnesses.generation
		}
		b.witnesses.accountedIn[node.Id] = generation
	}
}

// isAccountedFor needs b.mu to be held.
func (b *banCheck) isAccountedFor(node uint64) bool {
	w := &b.witnesses
	return w.generation <= 1 || w.accountedIn[node] >= w.generation || b.peer(node).covers(w.since)
}

// isListed says whether the coordinator's word alone accounts for a node.
func (b *banCheck) isListed(node uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.witnesses.generation <= 1 || b.witnesses.accountedIn[node] >= b.witnesses.generation
}

func (n *node) awaits(peer uint64) bool {
	if n.fence.Generation <= 1 || peer == n.id {
		return false
	}
	n.bans.mu.Lock()
	defer n.bans.mu.Unlock()
	return !n.bans.isAccountedFor(peer)
}

// awaitsWitness says whether one of r's nodes has yet to be accounted for.
func (n *node) awaitsWitness(r *replica) bool {
	return !r.All(func(p *metapb.Peer) bool { return !n.awaits(p.StoreId) })
}

// awaitsSilentWitness says whether such a node is silent too, so that the wait may be long.
func (n *node) awaitsSilentWitness(r *replica) bool {
	isMissing := func(p *metapb.Peer) bool { return n.awaits(p.StoreId) && !n.alive(p) }
	return slices.ContainsFunc(r.Region.Peers, isMissing)
}

// probeWitnesses asks the peers that have yet to be accounted for. Once one has been, the reports
// that were held back are tried again.
func (n *node) probeWitnesses() {
	awaited := 0
	for peer := range n.peers.shared {
		if !n.awaits(peer) {
			continue
		}
		awaited++
		if !n.peers.silent[peer] {
			n.bans.due[peer] = true
		}
	}
	if awaited < n.awaitedWitnesses {
		n.reports.retry()
	}
	n.awaitedWitnesses = awaited
}
