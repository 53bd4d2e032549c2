package store

import (
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// A node with a stolen certificate could report false routes. So the coordinator lets no report
// change a route on its sender's word alone. It asks the nodes of the other replicas, which answer
// here from what their own Raft logs have applied.

// holds says whether a replica here has exactly that descriptor, term and leader.
func (set *replicaSet) holds(claimed *rangemap.Range) bool {
	r := set.replicas[uint64(claimed.ID)]
	if r == nil {
		return false
	}
	own := protocol.RangeOf(r.Region)
	own.Term = r.Term
	own.Leader = rangemap.NodeID(r.Peer(r.Leader).GetStoreId())
	return claimed.SameRoute(&own)
}

// verdictsOn compares a range that another node has reported with the replicas here.
func (n *node) verdictsOn(claimed *rangemap.Range) []protocol.Verdict {
	if n.holds(claimed) {
		return []protocol.Verdict{protocol.Holds}
	}
	affected := n.overlapping(claimed.Start, claimed.End)
	if r := n.replicas[uint64(claimed.ID)]; r != nil {
		affected = append(affected, r)
	}
	verdict := protocol.Unaffected
	for _, r := range affected {
		if !protocol.Displaces(claimed, rangemap.RangeID(r.id()), versionOf(r.Region)) {
			continue
		}
		verdict = protocol.Contradicts
		if r.leads() {
			n.reports.Add(r) // A report shows the coordinator that this range still lives.
		}
	}
	if verdict == protocol.Unaffected && hasLeftAlone(claimed, n.disk) {
		return []protocol.Verdict{protocol.Left, verdict}
	}
	return []protocol.Verdict{verdict}
}

// hasLeftAlone says that a range claims to have a single replica, and that a tombstone here names
// that replica's node as one that stayed. A node that only missed the range's split has none.
func hasLeftAlone(claimed *rangemap.Range, disk *engine.Disk) bool {
	if len(claimed.Replicas) != 1 {
		return false
	}
	_, stayed := disowns(wire.Message{Range: uint64(claimed.ID)}, disk, true)
	return hasNode(stayed, uint64(claimed.Replicas[0].Node))
}
