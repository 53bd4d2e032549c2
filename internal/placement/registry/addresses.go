package registry

import (
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Containers and DHCP clients can come back, with their own disks, at each other's addresses. A
// known node that answers at the address of a silent one therefore takes it over. That is no sign
// that the silent node's disk is lost, so its record is only marked: it keeps its replicas and its
// votes, and whatever needs its word goes on waiting for it. Until it registers again, callers that
// look for it at that address are refused, since every request names its node.

// holds says whether an address is this node's.
func (r Record) holds(addr string) bool { return r.Addr == addr && !r.AddrTaken && !r.Gone() }

// mayTakeAddr says that j has run as this node before. If a restore has forgotten it, the occupant
// must be a newer node, such as one that its machine has started on an empty disk since.
func (t *Table) mayTakeAddr(j Joiner, occupant Record) bool {
	known := t.Nodes[j.ID]
	if known == nil {
		cameLater := occupant.HeardIn == t.Generation && occupant.ID > j.ID
		return cameLater && j.mayHoldKeys()
	}
	return j.mayHoldKeys() || j.IsKeeper() || slices.Contains(known.Record.PastAddrs, j.Addr)
}

// standsInFor says whether j, on an empty disk, replaces the holder of its address. A new node goes
// by the list of nodes, and so may name one from which the holder has taken that address.
func (t Nodes) standsInFor(j Joiner, holder rangemap.NodeID) bool {
	if j.IsKeeper() {
		return t[j.ID] == nil && t[holder].Record.Keeper // No list that it could read has keepers.
	}
	if known := t[j.ID]; known != nil && j.mayHoldKeys() && known.Record.Addr != j.Addr {
		return false // It goes on naming the node that it once replaced, at another address.
	}
	named := t[rangemap.NodeID(j.Replaces)]
	namesFormerHolder := named != nil && named.Record.AddrTaken && named.Record.Addr == j.Addr
	return uint64(holder) == j.Replaces || (namesFormerHolder && t[j.ID] == nil)
}
