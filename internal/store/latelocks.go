package store

import (
	"bytes"
	"context"
	"errors"
	"log/slog"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/kvapi"
)

// This file carries a question from the node that has an old lock to the node that leads the range
// of its primary key. kvapi/latelocks.go says why. Only the leader that the coordinator names is
// believed, since that node could mislead a client about the same transaction in any case.

// maxQuestions bounds a node's questions that are under way. Each takes two calls to the
// coordinator, and a connection. A node also answers only so many at once for one certificate.
const maxQuestions = 16

var (
	answerForgotten    = []byte{1}
	answerNotForgotten = []byte{0}
)

// SafePoint implements kvapi.Ranges.
func (s *ranges) SafePoint() (safePoint uint64) {
	_ = s.with(func(n *node) error { // A node that has stopped serves no request.
		safePoint = n.safePoint.Load()
		return nil
	})
	return safePoint
}

// IsForgotten implements kvapi.Ranges.
func (s *ranges) IsForgotten(ctx context.Context, txn kvapi.Txn) (forgotten bool) {
	err := s.with(func(n *node) (err error) {
		forgotten, err = n.askIsForgotten(ctx, txn)
		return err
	})
	if err != nil {
		slog.Debug("no answer about an old lock's transaction", "start", txn.StartTS, "why", err)
	}
	return forgotten
}

func (n *node) askIsForgotten(ctx context.Context, txn kvapi.Txn) (bool, error) {
	if err := n.questions.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer n.questions.Release(1)
	c := n.coordinator.leader()
	route, err := callPD(ctx, c.pd.GetRegion, &pdpb.GetRegionRequest{
		Header: c.header(), RegionKey: keycodec.Encode([]byte(txn.Primary)),
	})
	if err != nil {
		return false, err
	}
	leader := route.GetLeader().GetStoreId()
	if leader == n.id {
		return kvapi.IsForgottenHere(ctx, &ranges{node: n}, txn), nil
	}
	// The two nodes may share no range, and then this one's list may lack the other's address.
	listed, err := callPD(ctx, c.pd.GetStore, &pdpb.GetStoreRequest{
		Header: c.header(), StoreId: leader,
	})
	if err != nil {
		return false, err
	}
	if listed.Store == nil || isGone(listed.Store) {
		return false, errors.New("the range of the primary key has no leader")
	}
	n.mesh.SetAddr(leader, listed.Store.Address)
	question := append(appendNumbers([]byte{askIsForgotten}, &txn.StartTS), txn.Primary...)
	answer, err := n.mesh.Ask(ctx, leader, question)
	return bytes.Equal(answer, answerForgotten), err
}

func (n *node) answerIsForgotten(
	ctx context.Context, from uint64, question []byte,
) ([]byte, error) {
	// Until its turn, a question holds only its frame, which counts against its certificate.
	asker := n.peerLane(ctx, from)
	if err := asker.acquire(ctx, asker.questions, 1); err != nil {
		return nil, err
	}
	defer asker.questions.Release(1)
	var txn kvapi.Txn
	primary, err := readNumbers(question, &txn.StartTS)
	if err != nil {
		return nil, err
	}
	txn.Primary = string(primary)
	if kvapi.IsForgottenHere(ctx, &ranges{node: n}, txn) {
		return answerForgotten, nil
	}
	return answerNotForgotten, nil
}
