package primary

import (
	"bytes"
	"context"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/coord"
)

// This file carries a question from the node that has an old lock to the node that leads the range
// of its primary key. kvapi/latelocks.go says why. Only the leader that the coordinator names is
// believed, since that node could mislead a client about the same transaction in any case. The
// other questions about a transaction travel in the same way.

// MaxQuestions bounds a node's questions that are being routed, which takes two calls to the
// coordinator. It also bounds those under way about any one range, or at format level 1 to any one
// node.
const MaxQuestions = 16

var (
	answerYes = []byte{1}
	answerNo  = []byte{0}
)

// askPrimary puts a question of some kind to the leader of a transaction's primary key.
func (a *Asker) askPrimary(ctx context.Context, kind byte, txn kvapi.Txn) ([]byte, error) {
	leader, err := a.findLeader(ctx, []byte(txn.Primary))
	if err != nil {
		return nil, err
	}
	return a.AskAboutTxn(ctx, leader, Question{Kind: kind, Txn: txn})
}

// Question is a question about a transaction. Only wire.AskRaise has a readTS.
type Question struct {
	Kind byte
	kvapi.Txn
	readTS uint64
	// isPassedOn says that the question is for a follower, which asks its leader (thirdnode.go).
	isPassedOn bool
}

// numbers lists the fields that are sent between the kind and the primary key.
func (q *Question) numbers() []*uint64 {
	if q.Kind == wire.AskRaise {
		return []*uint64{&q.StartTS, &q.readTS}
	}
	return []*uint64{&q.StartTS}
}

func (a *Asker) AskDirectly(ctx context.Context, to uint64, q Question) ([]byte, error) {
	if to == a.Self {
		return a.lookUpTxn(ctx, q), nil
	}
	position := keycodec.Encode([]byte(q.Primary))
	question := append(wire.AppendNumbers([]byte{q.Kind}, q.numbers()...), q.Primary...)
	if q.isPassedOn {
		question = append([]byte{wire.AskYourLeader}, question...)
	}
	if a.FormatLevel() < askByMessageLevel {
		return a.askByConnection(ctx, to, position, question)
	}
	return a.askByMessage(ctx, to, position, question)
}

// findLeader asks the coordinator which node leads a key's range, and tells the mesh its address.
func (a *Asker) findLeader(ctx context.Context, key []byte) (uint64, error) {
	if err := a.questions.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer a.questions.Release(1)
	c := a.Coordinator.Leader()
	route, err := coord.Call(ctx, c.PD.GetRegion, &pdpb.GetRegionRequest{
		Header: c.LookupHeader(), RegionKey: keycodec.Encode(key),
	})
	if err != nil {
		return 0, err
	}
	leader := route.GetLeader().GetStoreId()
	if leader == a.Self {
		return leader, nil
	}
	if err := a.learnAddr(ctx, leader); err != nil {
		return 0, err
	}
	if route.Region != nil {
		a.NamedLeaders.Add(route.Region, leader)
	}
	return leader, nil
}

func (a *Asker) answerAboutTxn(
	ctx context.Context, from uint64, kind byte, question []byte,
) ([]byte, error) {
	q := Question{Kind: kind, isPassedOn: kind == wire.AskYourLeader}
	if q.isPassedOn && len(question) > 0 {
		q.Kind = question[0]
		question = question[1:]
	}
	if q.Kind == wire.AskExpire && !a.quotaOf(ctx, from).expiries.Allow() {
		return answerNo, nil
	}
	primary, err := wire.ReadNumbers(question, q.numbers()...)
	if err != nil {
		return nil, err
	}
	q.Primary = string(primary)
	if q.isPassedOn {
		return a.passOn(ctx, q)
	}
	return a.lookUpTxn(ctx, q), nil
}

func (a *Asker) lookUpTxn(ctx context.Context, q Question) []byte {
	ctx = kvapi.WithRequestTime(ctx, q.StartTS) // The serving lease covers no request without one.
	var isSo bool
	switch q.Kind {
	case wire.AskOutcome:
		return encodeOutcome(kvapi.OutcomeHere(ctx, a.Ranges, q.Txn))
	case wire.AskRaise:
		isSo = a.KV.RaiseHere(ctx, a.Ranges, q.Txn, q.readTS) == nil
	case wire.AskExpire:
		isSo = kvapi.ExpireHere(ctx, a.Ranges, a.Coordinator.Issued, q.Txn) == nil
	case wire.AskIsForgotten:
		isSo = kvapi.IsForgottenHere(ctx, a.Ranges, q.Txn)
	}
	if isSo {
		return answerYes
	}
	return answerNo
}

// IsForgotten is kvapi.Ranges.IsForgotten, and also says why there was no answer.
func (a *Asker) IsForgotten(ctx context.Context, txn kvapi.Txn) (bool, error) {
	answer, err := a.askPrimary(ctx, wire.AskIsForgotten, txn)
	return bytes.Equal(answer, answerYes), err
}
