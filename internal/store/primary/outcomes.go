package primary

import (
	"bytes"
	"context"
	"errors"

	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// This file carries the question how a transaction has ended, from the node that has one of its
// locks to the node that leads the range of its primary key. kvapi/outcomes.go says why.

// Outcome is kvapi.Ranges.Outcome.
func (a *Asker) Outcome(ctx context.Context, txn kvapi.Txn) (outcome mvcc.Outcome, _ error) {
	answer, err := a.askPrimary(ctx, wire.AskOutcome, txn)
	if err != nil {
		return outcome, err
	}
	var decided uint64
	rest, err := wire.ReadNumbers(answer, &decided, &outcome.CommitTS, &outcome.MinCommitTS)
	outcome.IsDecided = decided != 0
	if other, found := bytes.CutPrefix(rest, answerYes); found {
		outcome.OtherPrimary = new(string(other))
	}
	return outcome, err
}

// Expire is kvapi.Ranges.Expire.
func (a *Asker) Expire(ctx context.Context, txn kvapi.Txn) error {
	answer, err := a.askPrimary(ctx, wire.AskExpire, txn)
	if err == nil && !bytes.Equal(answer, answerYes) {
		err = errors.New("the leader of the primary key has not looked at the transaction")
	}
	return err
}

func encodeOutcome(outcome mvcc.Outcome) []byte {
	var decided uint64
	if outcome.IsDecided {
		decided = 1
	}
	encoded := wire.AppendNumbers(nil, &decided, &outcome.CommitTS, &outcome.MinCommitTS)
	if outcome.OtherPrimary != nil { // An older release reads no further than the numbers.
		encoded = append(append(encoded, answerYes...), *outcome.OtherPrimary...)
	}
	return encoded
}
