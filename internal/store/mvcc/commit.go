package mvcc

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// The two phases of a commit, and a transaction's own rollback. Clients send each again when an answer
// is lost, so a repeat must succeed and change nothing.

// prewrite leaves MinCommitTs zero in its reply, which makes a client that asked for an
// asynchronous or a one-phase commit fall back to two phases.
func (a *access) prewrite(req *kvrpcpb.PrewriteRequest) *kvrpcpb.PrewriteResponse {
	reply := new(kvrpcpb.PrewriteResponse)
	for _, mutation := range req.Mutations {
		if err := a.claim(req, mutation); err != nil {
			reply.Errors = append(reply.Errors, err)
		}
	}
	if len(reply.Errors) > 0 {
		a.undo()
	}
	a.Newest = max(a.Newest, req.StartVersion)
	return reply
}

func (a *access) claim(req *kvrpcpb.PrewriteRequest, mutation *kvrpcpb.Mutation) *kvrpcpb.KeyError {
	position := a.touch(Position(mutation.Key))
	a.load.Bytes += len(mutation.Key) + len(mutation.Value)
	if l := a.lockAt(position); l != nil {
		if l.LockVersion == req.StartVersion {
			return nil
		}
		return &kvrpcpb.KeyError{Locked: l.LockInfo}
	}
	if err := a.conflict(req, mutation.Key, position); err != nil {
		return err
	}
	op := mutation.Op
	switch op {
	case kvrpcpb.Op_Put, kvrpcpb.Op_Del, kvrpcpb.Op_Lock:
	case kvrpcpb.Op_Insert, kvrpcpb.Op_CheckNotExists:
		if _, commitTS := a.valueAt(position, latest); commitTS != 0 {
			return &kvrpcpb.KeyError{AlreadyExist: &kvrpcpb.AlreadyExist{Key: mutation.Key}}
		}
		if op == kvrpcpb.Op_CheckNotExists {
			return nil
		}
		op = kvrpcpb.Op_Put
	default:
		return abort("unimplemented: mutation %v; use an optimistic transaction", op)
	}
	a.putLock(position, &lock{value: mutation.Value, LockInfo: &kvrpcpb.LockInfo{
		Key: mutation.Key, PrimaryLock: req.PrimaryLock, LockType: op,
		LockVersion: req.StartVersion, MinCommitTs: req.MinCommitTs, LockTtl: req.LockTtl, TxnSize: req.TxnSize,
	}})
	return nil
}

// conflict is why a transaction may not write a key that nobody has locked.
func (a *access) conflict(req *kvrpcpb.PrewriteRequest, key, position []byte) *kvrpcpb.KeyError {
	if err := a.tooOld(req.StartVersion); err != nil {
		return err
	}
	conflict := &kvrpcpb.WriteConflict{StartTs: req.StartVersion, Key: key, Primary: req.PrimaryLock}
	if a.rolledBack(position, req.StartVersion) {
		conflict.Reason, conflict.ConflictTs = kvrpcpb.WriteConflict_SelfRolledBack, req.StartVersion
		return &kvrpcpb.KeyError{Conflict: conflict}
	}
	for commitTS, newest := range a.versions(position, latest) {
		if commitTS <= req.StartVersion {
			break
		}
		conflict.Reason, conflict.ConflictTs, conflict.ConflictCommitTs = kvrpcpb.WriteConflict_Optimistic, newest.StartTs, commitTS
		return &kvrpcpb.KeyError{Conflict: conflict}
	}
	return nil
}

func (a *access) commit(req *kvrpcpb.CommitRequest) *kvrpcpb.CommitResponse {
	for _, key := range req.Keys {
		if err := a.commitKey(key, req.StartVersion, req.CommitVersion); err != nil {
			a.undo()
			return &kvrpcpb.CommitResponse{Error: err}
		}
	}
	return &kvrpcpb.CommitResponse{CommitVersion: req.CommitVersion}
}

func (a *access) commitKey(key []byte, startTS, commitTS uint64) *kvrpcpb.KeyError {
	position := a.touch(Position(key))
	switch l := a.lockOf(startTS, position); {
	case commitTS <= startTS:
		return abort("commit timestamp %d is not after start timestamp %d", commitTS, startTS)
	case l == nil && a.committedAt(position, startTS) == 0:
		return &kvrpcpb.KeyError{Retryable: fmt.Sprintf("transaction %d has lost its lock on %q: run it again", startTS, key)}
	case l == nil:
	case commitTS < l.MinCommitTs:
		return &kvrpcpb.KeyError{CommitTsExpired: &kvrpcpb.CommitTsExpired{
			Key: key, StartTs: startTS, AttemptedCommitTs: commitTS, MinCommitTs: l.MinCommitTs,
		}}
	default:
		a.commitLock(position, l, commitTS)
	}
	return nil
}

func (a *access) batchRollback(req *kvrpcpb.BatchRollbackRequest) *kvrpcpb.BatchRollbackResponse {
	for _, key := range req.Keys {
		position := a.touch(Position(key))
		if commitTS := a.committedAt(position, req.StartVersion); commitTS != 0 {
			a.undo()
			return &kvrpcpb.BatchRollbackResponse{Error: abort("transaction %d was committed at %d", req.StartVersion, commitTS)}
		}
		a.rollBack(position, req.StartVersion)
	}
	return new(kvrpcpb.BatchRollbackResponse)
}
