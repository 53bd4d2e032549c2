package store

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

// maxExpiriesPerS bounds the rollback records that one certificate can have a node write.
const maxExpiriesPerS = 20

// PeersMayLie implements kvapi.Ranges.
func (s *ranges) PeersMayLie() bool {
	mayLie := true // The safe answer, if the node has stopped.
	_ = s.with(func(p *process) error {
		mayLie = p.peersMayLie
		return nil
	})
	return mayLie
}

// Outcome implements kvapi.Ranges.
func (s *ranges) Outcome(ctx context.Context, txn kvapi.Txn) (outcome mvcc.Outcome, err error) {
	err = s.with(func(p *process) error {
		answer, err := p.askPrimary(ctx, askOutcome, txn)
		if err != nil {
			return err
		}
		var decided uint64
		_, err = wire.ReadNumbers(answer, &decided, &outcome.CommitTS, &outcome.MinCommitTS)
		outcome.IsDecided = decided != 0
		return err
	})
	return outcome, err
}

// Expire implements kvapi.Ranges.
func (s *ranges) Expire(ctx context.Context, txn kvapi.Txn) error {
	return s.with(func(p *process) error {
		answer, err := p.askPrimary(ctx, askExpire, txn)
		if err == nil && !bytes.Equal(answer, answerYes) {
			err = errors.New("the leader of the primary key has not looked at the transaction")
		}
		return err
	})
}

func encodeOutcome(outcome mvcc.Outcome) []byte {
	var decided uint64
	if outcome.IsDecided {
		decided = 1
	}
	return wire.AppendNumbers(nil, &decided, &outcome.CommitTS, &outcome.MinCommitTS)
}
