package onekey

import (
	"bytes"
	"context"
	"fmt"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// transaction is one try of a write. Its methods return errContended if another try may succeed.
type transaction struct {
	*Client
	at     Replica
	change *kvrpcpb.Mutation
	start  uint64
}

func (t transaction) write(ctx context.Context) error {
	obstacle, err := t.prewrite(ctx, kvrpcpb.Assertion_None)
	switch {
	case err != nil:
		return err
	case obstacle.GetConflict() != nil:
		return errContended
	case obstacle != nil:
		return failure(nil, obstacle, nil)
	}
	return t.commit(ctx)
}

// swap first asserts that the key has no value, since the failure of that names the latest version.
// If the version changes before the key is locked, the second prewrite meets a conflict.
func (t transaction) swap(ctx context.Context, expected []byte) (found []byte, _ error) {
	obstacle, err := t.prewrite(ctx, kvrpcpb.Assertion_NotExist)
	switch {
	case err != nil:
		return nil, err
	case obstacle == nil && len(expected) == 0:
		return nil, t.commit(ctx)
	case obstacle == nil:
		// The answer stands in any case, and the next write removes a lock that is left.
		_ = t.rollBack(ctx, t.start)
		return nil, nil
	case obstacle.Conflict != nil:
		found, isKnown := t.recall(obstacle.Conflict.ConflictTs)
		if isKnown && obstacle.Conflict.ConflictCommitTs != 0 && !bytes.Equal(found, expected) {
			return found, nil
		}
		return nil, errContended
	case obstacle.AssertionFailed == nil:
		return nil, failure(nil, obstacle, nil)
	}
	found, isKnown := t.recall(obstacle.AssertionFailed.ExistingStartTs)
	if !isKnown {
		found, err = GetAt(ctx, t.at, t.change.Key, t.start)
	}
	if err != nil || !bytes.Equal(found, expected) {
		return found, err
	}
	return found, t.write(ctx)
}

// prewrite returns what has kept it from locking the key, or nil. It rolls back the transaction of
// a primary lock that it meets, without waiting for that to expire.
func (t transaction) prewrite(
	ctx context.Context, assertion kvrpcpb.Assertion,
) (obstacle *kvrpcpb.KeyError, _ error) {
	change := *t.change
	change.Assertion = assertion
	route := *t.at.Route
	route.RequestSource = txn.RequestSource // The commit timestamp is taken after the prewrite.
	reply, err := t.at.Node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
		Context:        &route,
		Mutations:      []*kvrpcpb.Mutation{&change},
		PrimaryLock:    change.Key,
		StartVersion:   t.start,
		LockTtl:        lockMillis,
		AssertionLevel: kvrpcpb.AssertionLevel_Strict,
	})
	if err := failure(reply.GetRegionError(), nil, err); err != nil || len(reply.Errors) == 0 {
		return nil, err
	}
	lock := reply.Errors[0].Locked
	if lock == nil || !bytes.Equal(lock.PrimaryLock, change.Key) {
		return reply.Errors[0], nil
	}
	if err := t.rollBack(ctx, lock.LockVersion); err != nil {
		return nil, err
	}
	return nil, errContended
}

// rollBack also succeeds if the transaction turns out to have been committed.
func (t transaction) rollBack(ctx context.Context, start uint64) error {
	reply, err := t.at.Node.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{
		Context: t.at.Route, Keys: [][]byte{t.change.Key}, StartVersion: start,
	})
	return failure(reply.GetRegionError(), nil, err)
}

func (t transaction) commit(ctx context.Context) error {
	ts, err := t.now(ctx)
	if err != nil {
		return err
	}
	reply, err := t.at.Node.KvCommit(ctx, &kvrpcpb.CommitRequest{
		Context:       t.at.Route,
		Keys:          [][]byte{t.change.Key},
		StartVersion:  t.start,
		CommitVersion: ts,
	})
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrUndetermined, err)
	case reply.Error.GetRetryable() != "" || reply.Error.GetCommitTsExpired() != nil:
		return errContended
	}
	return failure(reply.RegionError, reply.Error, nil)
}
