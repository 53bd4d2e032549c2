package bancheck

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// The ban check lets the coordinator and the notaries speak for a range's absent nodes, because the
// log has every rebuild. That is not so in a generation that `meridian restore` or `recover` has
// begun from before a rebuild, which may also name other notaries. The absent node may be that
// rebuild's survivor, and the only witness that the nodes which are present were given up.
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
// If the recovery lacked keepers of the roll that may alone know of a rebuild, the coordinator
// names them with every lease and confirmation. Every range waits for those, as for its own nodes.
//
// Reports wait too, or else a repair would take the witness out of the range. Only the witness's
// return or `meridian node remove` ends the wait, and `meridian status` says so. See
// journal/bugs/restore-before-rebuild.md.

// witnesses says which peers are accounted for. It is part of a Gate, whose mutex guards it.
type witnesses struct {
	// generation is the latest that this process knows, and since is the last serial number that
	// had been used when it learned of it.
	generation, since uint64
	// accountedIn is the generation in which the coordinator last listed a node as accounted for.
	accountedIn map[uint64]uint64
	// carried is the nodes whose account passes on from the last generation. It counts only for
	// those that the coordinator lists, since the operator must hear of one that it has forgotten.
	carried map[uint64]bool
	// common is the nodes for which every range waits, as the generation commonIn last named them.
	common   []uint64
	commonIn uint64
}

// EnterGeneration takes the generation of a fence. It must precede the renewal of the lease in that
// generation.
func (g *Gate) EnterGeneration(generation uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	w := &g.witnesses
	if generation <= w.generation {
		return
	}
	carried := map[uint64]bool{}
	// Both clocks must agree, since this machine may have been suspended with its own.
	if g.HoldsLease() && leadership.BeganBy(generation) <= g.lease.endsMillis.Load() {
		for node := range w.accountedIn {
			carried[node] = g.isAccountedFor(node)
		}
	}
	w.generation = generation
	w.since = g.serial.Load()
	w.carried = carried
}

// isLetIn says whether the coordinator's list of nodes lets this one in.
func (g *Gate) isLetIn(nodes []*metapb.Store) bool {
	i := slices.IndexFunc(nodes, func(node *metapb.Store) bool { return node.Id == g.self })
	return i >= 0 && !protocol.IsGone(nodes[i]) && !protocol.IsShutOut(nodes[i])
}

// NoteListed takes the coordinator's list of nodes. PD keeps no account, so all that it lists is
// taken to be accounted for.
//
// A witness that has banned this node is accounted for only because this node is refused. That must
// not be put together with a confirmation or a lease from before the refusal.
func (g *Gate) NoteListed(nodes []*metapb.Store) {
	g.mu.Lock()
	defer g.mu.Unlock()
	clear(g.witnesses.accountedIn)
	if !g.isLetIn(nodes) {
		return
	}
	for _, node := range nodes {
		generation, says := protocol.AccountedIn(node)
		if !says || g.witnesses.carried[node.Id] {
			generation = g.witnesses.generation
		}
		g.witnesses.accountedIn[node.Id] = generation
	}
}

// isAccountedFor needs g.mu to be held.
func (g *Gate) isAccountedFor(node uint64) bool {
	w := &g.witnesses
	isListed := w.generation <= 1 || w.accountedIn[node] >= w.generation
	return node == g.self || isListed || g.peer(node).covers(w.since)
}

// IsListed says whether the coordinator's word alone accounts for a node.
func (g *Gate) IsListed(node uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.witnesses.generation <= 1 || g.witnesses.accountedIn[node] >= g.witnesses.generation
}

// Awaits says whether a node has yet to be accounted for.
func (g *Gate) Awaits(node uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.isAccountedFor(node)
}

// NoteCommonWitnesses takes those that an answer of the coordinator names. It must precede any use
// of that answer as a lease or a confirmation.
func (g *Gate) NoteCommonWitnesses(generation uint64, nodes []uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if w := &g.witnesses; generation >= w.commonIn {
		w.common = nodes
		w.commonIn = generation
	}
}

// AwaitedByAll returns the common witnesses that have yet to be accounted for.
func (g *Gate) AwaitedByAll() []uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.awaitedByAll()
}

func (g *Gate) awaitedByAll() []uint64 {
	return slices.DeleteFunc(slices.Clone(g.witnesses.common), g.isAccountedFor)
}
