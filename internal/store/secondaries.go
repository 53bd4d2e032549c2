package store

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/kvapi"
)

// This file carries the timestamp of a read from the node that has prewritten a transaction's
// secondary keys to the node that leads the range of its primary key. kvapi/secondaries.go says
// why.

// routePatience is how long a node waits for the coordinator to name a leader, if it has named one
// before.
const routePatience = 100 * time.Millisecond

// Raise implements kvapi.Ranges. It needs no coordinator to find the leader of a range of which
// this node has a replica.
func (s *ranges) Raise(ctx context.Context, txn kvapi.Txn, readTS uint64) error {
	return s.with(func(p *process) error {
		leader, err := await(ctx, p, func(n *node, finish func(uint64)) {
			finish(n.liveLeaderAt(keycodec.Encode([]byte(txn.Primary))))
		})
		if err != nil {
			return err
		}
		q := txnQuestion{kind: askRaise, Txn: txn, readTS: readTS}
		if leader != 0 && p.raiseOn(ctx, leader, q) == nil {
			return nil
		}
		return p.raiseOnNamedLeader(ctx, q)
	})
}

// raiseOnNamedLeader asks the coordinator for the leader, and falls back on an earlier answer if it
// is silent. A node that has ceased to lead refuses, unless its certificate is stolen. That is why
// the other questions, which decide transactions, never go by an earlier answer.
func (p *process) raiseOnNamedLeader(ctx context.Context, q txnQuestion) error {
	primary := []byte(q.Primary)
	position := keycodec.Encode(primary)
	earlier := p.namedLeaders.at(position)
	routing := ctx
	if earlier != 0 {
		var cancel context.CancelFunc
		routing, cancel = context.WithTimeout(ctx, routePatience)
		defer cancel()
	}
	leader, err := p.findLeader(routing, primary)
	if err == nil {
		return p.raiseOn(ctx, leader, q)
	}
	if earlier == 0 {
		return err
	}
	err = p.raiseOn(ctx, earlier, q)
	if err != nil {
		p.namedLeaders.forget(position) // The next try gives a slow coordinator more time.
	}
	return err
}

// liveLeaderAt is the node that leads a position, as far as a replica here knows, and otherwise 0.
func (n *node) liveLeaderAt(position []byte) uint64 {
	r := n.replicaAt(position)
	if r == nil {
		return 0
	}
	if leader := r.Peer(r.Leader); leader != nil && n.alive(leader) {
		return leader.StoreId
	}
	return 0
}

func (p *process) raiseOn(ctx context.Context, leader uint64, q txnQuestion) error {
	answer, err := p.askAboutTxn(ctx, leader, q)
	if err == nil && !bytes.Equal(answer, answerYes) {
		err = fmt.Errorf("node %d does not serve that range", leader)
	}
	return err
}
