package store

import (
	"bytes"
	"log/slog"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// A report that changes a route needs a second replica's word (corroborate.go). If the other
// replicas are dead, or reach only their peers, the coordinator can ask none of them, and the range
// would never be repaired. So it also sends the question to the reporter, which passes it on. A
// peer that is cut off signs its answer, so that the reporter cannot forge it.

// maxConfirmationBytes has room for the coordinator's longest message of questions, and for a chain
// of certificates. A peer cannot have us send a message that the coordinator would find too long.
const maxConfirmationBytes = 384 << 10

// confirmations is the state of both ends. Each map has at most one entry for a peer.
type confirmations struct {
	// awaited has the peers that were asked, and have not answered since.
	awaited map[uint64]bool
	// askedAt is when a peer last asked this node. Each gets one signature in a tick at most.
	askedAt map[uint64]tick
}

func newConfirmations() confirmations {
	return confirmations{map[uint64]bool{}, map[uint64]tick{}}
}

// askPeersToConfirm passes on the questions that are about this node's own reports.
func (n *node) askPeersToConfirm(questions []protocol.CorroborationRequest) {
	bodies := map[uint64][]byte{}
	for _, q := range questions {
		if uint64(q.Range.Leader) != n.id {
			continue
		}
		for _, replica := range q.Range.Replicas {
			peer := uint64(replica.Node)
			if peer != n.id && n.peers.shared[peer] > 0 && !n.peers.silent[peer] {
				bodies[peer] = q.Range.Append(bodies[peer])
			}
		}
	}
	for peer, body := range bodies {
		n.confirmations.awaited[peer] = true
		n.send(peer, wire.Message{Kind: wire.KindConfirmRequest, Body: body})
	}
}

// answerConfirmRequest confirms those of the ranges that this node holds just so, with the sender
// as their leader. A node that reaches the coordinator is asked by it, and need not answer here.
func (n *node) answerConfirmRequest(from uint64, body []byte) {
	if n.connectivity.isConnected(n.now) || n.peers.shared[from] == 0 ||
		n.confirmations.askedAt[from] == n.now || len(body) > maxConfirmationBytes {
		return
	}
	n.confirmations.askedAt[from] = n.now
	confirmed := pdext.Confirmation{
		Cluster: n.Cluster, Generation: n.fence.Generation, Node: rangemap.NodeID(n.id),
	}
	err := model.Decode(body, func(r rangemap.Range) {
		if uint64(r.Leader) == from && len(confirmed.Ranges) < pdext.MaxConfirmed && n.holds(&r) {
			confirmed.Ranges = append(confirmed.Ranges, r.Clone())
		}
	})
	if err != nil || len(confirmed.Ranges) == 0 {
		return
	}
	signed, err := n.Identity.Sign(confirmed.Encode())
	if err != nil {
		slog.Warn("cannot confirm a peer's reports", "node", n.id, "why", err)
		return
	}
	n.send(from, wire.Message{Kind: wire.KindConfirmation, Body: signed})
}

// noteAnswer passes a peer's answer on to the coordinator, if it was asked for.
func (c *confirmations) noteAnswer(from uint64, signed []byte, to *reports) {
	if c.awaited[from] && len(signed) <= maxConfirmationBytes {
		delete(c.awaited, from)
		to.PassOn(from, bytes.Clone(signed))
	}
}
