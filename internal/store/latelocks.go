package store

import (
	"bytes"
	"context"
	"log/slog"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/coord"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file carries a question from the node that has an old lock to the node that leads the range
// of its primary key. kvapi/latelocks.go says why. Only the leader that the coordinator names is
// believed, since that node could mislead a client about the same transaction in any case. The
// other questions about a transaction travel in the same way.

// maxQuestions bounds a node's questions that are being routed, which takes two calls to the
// coordinator. It also bounds those under way about any one range, or at format level 1 to any one
// node.
const maxQuestions = 16

var (
	answerYes = []byte{1}
	answerNo  = []byte{0}
)

// SafePoint implements kvapi.Ranges.
func (s *ranges) SafePoint() (safePoint uint64) {
	_ = s.with(func(p *process) error { // A node that has stopped serves no request.
		safePoint = p.safePoint.Load()
		return nil
	})
	return safePoint
}

// IsForgotten implements kvapi.Ranges.
func (s *ranges) IsForgotten(ctx context.Context, txn kvapi.Txn) (forgotten bool) {
	err := s.with(func(p *process) error {
		answer, err := p.askPrimary(ctx, askIsForgotten, txn)
		forgotten = bytes.Equal(answer, answerYes)
		return err
	})
	if err != nil {
		slog.Debug("no answer about an old lock's transaction", "start", txn.StartTS, "why", err)
	}
	return forgotten
}

// askPrimary puts a question of some kind to the leader of a transaction's primary key.
func (p *process) askPrimary(ctx context.Context, kind byte, txn kvapi.Txn) ([]byte, error) {
	leader, err := p.findLeader(ctx, []byte(txn.Primary))
	if err != nil {
		return nil, err
	}
	return p.askAboutTxn(ctx, leader, txnQuestion{kind: kind, Txn: txn})
}

// txnQuestion is a question about a transaction. Only askRaise has a readTS.
type txnQuestion struct {
	kind byte
	kvapi.Txn
	readTS uint64
	// isPassedOn says that the question is for a follower, which asks its leader (thirdnode.go).
	isPassedOn bool
}

// numbers lists the fields that are sent between the kind and the primary key.
func (q *txnQuestion) numbers() []*uint64 {
	if q.kind == askRaise {
		return []*uint64{&q.StartTS, &q.readTS}
	}
	return []*uint64{&q.StartTS}
}

func (p *process) askDirectly(ctx context.Context, to uint64, q txnQuestion) ([]byte, error) {
	if to == p.id {
		return p.lookUpTxn(ctx, q), nil
	}
	position := keycodec.Encode([]byte(q.Primary))
	question := append(wire.AppendNumbers([]byte{q.kind}, q.numbers()...), q.Primary...)
	if q.isPassedOn {
		question = append([]byte{askYourLeader}, question...)
	}
	if p.formatLevel() < askByMessageLevel {
		return p.askByConnection(ctx, to, position, question)
	}
	return p.askByMessage(ctx, to, position, question)
}

// findLeader asks the coordinator which node leads a key's range, and tells the mesh its address.
func (p *process) findLeader(ctx context.Context, key []byte) (uint64, error) {
	if err := p.questions.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer p.questions.Release(1)
	c := p.coordinator.Leader()
	route, err := coord.Call(ctx, c.PD.GetRegion, &pdpb.GetRegionRequest{
		Header: c.Header(), RegionKey: keycodec.Encode(key),
	})
	if err != nil {
		return 0, err
	}
	leader := route.GetLeader().GetStoreId()
	if leader == p.id {
		return leader, nil
	}
	if err := p.learnAddr(ctx, leader); err != nil {
		return 0, err
	}
	if route.Region != nil {
		p.namedLeaders.add(route.Region, leader)
	}
	return leader, nil
}

func (p *process) answerAboutTxn(
	ctx context.Context, from uint64, kind byte, question []byte,
) ([]byte, error) {
	if kind == askExpire && !p.peerLane(ctx, from).expiries.Allow() {
		return answerNo, nil
	}
	q := txnQuestion{kind: kind, isPassedOn: kind == askYourLeader}
	if q.isPassedOn && len(question) > 0 {
		q.kind = question[0]
		question = question[1:]
	}
	primary, err := wire.ReadNumbers(question, q.numbers()...)
	if err != nil {
		return nil, err
	}
	q.Primary = string(primary)
	if q.isPassedOn {
		return p.passOn(ctx, q)
	}
	return p.lookUpTxn(ctx, q), nil
}

func (p *process) lookUpTxn(ctx context.Context, q txnQuestion) []byte {
	here := &ranges{process: p}
	ctx = kvapi.WithRequestTime(ctx, q.StartTS) // The serving lease covers no request without one.
	var isSo bool
	switch q.kind {
	case askOutcome:
		return encodeOutcome(kvapi.OutcomeHere(ctx, here, q.Txn))
	case askRaise:
		isSo = p.kv.RaiseHere(ctx, here, q.Txn, q.readTS) == nil
	case askExpire:
		isSo = kvapi.ExpireHere(ctx, here, p.coordinator.Issued, q.Txn) == nil
	case askIsForgotten:
		isSo = kvapi.IsForgottenHere(ctx, here, q.Txn)
	}
	if isSo {
		return answerYes
	}
	return answerNo
}
