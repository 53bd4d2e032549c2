package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/link"
)

// This file carries the timestamp of a read from the node that has prewritten a transaction's
// secondary keys to the node that leads the range of its primary key. kvapi/secondaries.go says
// why.

// Raise implements kvapi.Ranges. It needs no coordinator to find the leader of a range of which
// this node has a replica.
func (s *ranges) Raise(ctx context.Context, txn kvapi.Txn, readTS uint64) error {
	return s.with(func(n *node) error {
		leader, err := await(ctx, n, func(finish func(uint64)) {
			finish(n.liveLeaderAt(keycodec.Encode([]byte(txn.Primary))))
		})
		if err != nil {
			return err
		}
		q := txnQuestion{kind: askRaise, Txn: txn, readTS: readTS}
		if leader != 0 {
			if err := n.raiseOn(ctx, leader, q); err == nil || errors.Is(err, kvapi.ErrCannotAsk) {
				return err
			}
		}
		leader, err = n.findLeader(ctx, []byte(txn.Primary))
		if err != nil {
			return err
		}
		return n.raiseOn(ctx, leader, q)
	})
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

func (n *node) raiseOn(ctx context.Context, leader uint64, q txnQuestion) error {
	answer, err := n.askAboutTxn(ctx, leader, q)
	if errors.Is(err, link.ErrAnswersNoQuestions) {
		return kvapi.ErrCannotAsk
	}
	if err == nil && !bytes.Equal(answer, answerYes) {
		err = fmt.Errorf("node %d does not serve that range", leader)
	}
	return err
}
