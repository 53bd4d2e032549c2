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

// maxAnswers bounds the answers that wait to be sent. The coordinator asks again for those that are
// dropped.
const maxAnswers = 64 * protocol.PackSize

func (n *node) answerCorroborationRequests(requests []protocol.CorroborationRequest) {
	for _, q := range requests {
		if len(n.reports.answers) < maxAnswers {
			answer := protocol.Answer{Number: q.Number, Verdict: n.verdictOn(&q.Range)}
			if answer.Verdict == protocol.Unaffected && hasLeftAlone(&q.Range, n.disk) {
				left := protocol.Answer{Number: q.Number, Verdict: protocol.Left}
				n.reports.answers = append(n.reports.answers, left)
			}
			n.reports.answers = append(n.reports.answers, answer)
		}
	}
	n.reports.wakeSender()
	n.askPeersToConfirm(requests)
}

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

// verdictOn compares a range that another node has reported with the replicas here.
func (n *node) verdictOn(claimed *rangemap.Range) protocol.Verdict {
	if n.holds(claimed) {
		return protocol.Holds
	}
	affected := n.overlapping(claimed.Start, claimed.End)
	if r := n.replicas[uint64(claimed.ID)]; r != nil {
		affected = append(affected, r)
	}
	verdict := protocol.Unaffected
	for _, r := range affected {
		if uint64(claimed.ID) != r.id() && claimed.Epoch.Version < versionOf(r.Region) {
			continue // This replica's own report will replace the claim.
		}
		verdict = protocol.Contradicts
		if r.leads() {
			n.reports.add(r) // A report shows the coordinator that this range still lives.
		}
	}
	return verdict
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
