package mvcc

import "github.com/pingcap/kvproto/pkg/kvrpcpb"

// Whoever meets another transaction's lock asks that transaction's primary key for its fate, and then
// settles the lock accordingly. The primary is the only place where the fate is decided.

// logicalBits is how far a timestamp's milliseconds are shifted.
const logicalBits = 18

func (a *access) checkTxnStatus(req *kvrpcpb.CheckTxnStatusRequest) *kvrpcpb.CheckTxnStatusResponse {
	position := a.touch(Position(req.PrimaryKey))
	reply := new(kvrpcpb.CheckTxnStatusResponse)
	if l := a.lockOf(req.LockTs, position); l != nil {
		return a.checkLock(req, position, l)
	}
	reply.CommitVersion = a.committedAt(position, req.LockTs)
	switch {
	case reply.CommitVersion != 0 || a.rolledBack(position, req.LockTs):
	case req.RollbackIfNotExist:
		a.rollBack(position, req.LockTs)
		reply.Action = kvrpcpb.Action_LockNotExistRollback
	default:
		reply.Error = &kvrpcpb.KeyError{TxnNotFound: &kvrpcpb.TxnNotFound{StartTs: req.LockTs, PrimaryKey: req.PrimaryKey}}
	}
	return reply
}

// checkLock rolls back a transaction that has outlived its lock. A live one is made to commit after
// the caller's snapshot, so that a reader need not wait for it.
func (a *access) checkLock(req *kvrpcpb.CheckTxnStatusRequest, position []byte, l *lock) *kvrpcpb.CheckTxnStatusResponse {
	lockedMs, nowMs := l.LockVersion>>logicalBits, req.CurrentTs>>logicalBits
	// A reply with no time to live means "rolled back", so a lock that has none must not be reported alive.
	if l.LockTtl == 0 || nowMs > lockedMs && nowMs-lockedMs > l.LockTtl {
		a.rollBack(position, l.LockVersion)
		return &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_TTLExpireRollback}
	}
	reply := &kvrpcpb.CheckTxnStatusResponse{LockTtl: l.LockTtl, LockInfo: l.LockInfo}
	// A writer that sent no MinCommitTs would not know to try a later one.
	if l.MinCommitTs != 0 && req.CallerStartTs != 0 {
		reply.Action = kvrpcpb.Action_MinCommitTSPushed
		if l.MinCommitTs <= req.CallerStartTs && req.CallerStartTs != latest {
			l.MinCommitTs = req.CallerStartTs + 1
			a.putLock(position, l)
		}
	}
	return reply
}

// resolveLock settles only the keys that are named. Finding a transaction's locks is a read, and no job for the log.
func (a *access) resolveLock(req *kvrpcpb.ResolveLockRequest) *kvrpcpb.ResolveLockResponse {
	fates := Fates(req)
	for _, key := range req.Keys {
		position := a.touch(Position(key))
		l := a.lockAt(position)
		if l == nil {
			continue
		}
		if commitTS, decided := fates[l.LockVersion]; commitTS > l.LockVersion {
			a.commitLock(position, l, commitTS)
		} else if decided && commitTS == 0 {
			a.rollBack(position, l.LockVersion)
		}
	}
	return new(kvrpcpb.ResolveLockResponse)
}

// Fates maps the start timestamp of each transaction that a request settles to its commit timestamp, or to 0 for a rollback.
func Fates(req *kvrpcpb.ResolveLockRequest) map[uint64]uint64 {
	fates := map[uint64]uint64{req.StartVersion: req.CommitVersion}
	for _, txn := range req.TxnInfos {
		fates[txn.Txn] = txn.Status
	}
	return fates
}

func (a *access) txnHeartBeat(req *kvrpcpb.TxnHeartBeatRequest) *kvrpcpb.TxnHeartBeatResponse {
	position := a.touch(Position(req.PrimaryLock))
	l := a.lockOf(req.StartVersion, position)
	if l == nil {
		notFound := &kvrpcpb.TxnNotFound{StartTs: req.StartVersion, PrimaryKey: req.PrimaryLock}
		return &kvrpcpb.TxnHeartBeatResponse{Error: &kvrpcpb.KeyError{TxnNotFound: notFound}}
	}
	if l.LockTtl < req.AdviseLockTtl {
		l.LockTtl = req.AdviseLockTtl
		a.putLock(position, l)
	}
	return &kvrpcpb.TxnHeartBeatResponse{LockTtl: l.LockTtl}
}

func (a *access) scanLock(req *kvrpcpb.ScanLockRequest) *kvrpcpb.ScanLockResponse {
	reply := new(kvrpcpb.ScanLockResponse)
	for _, position := range a.keys(req.StartKey, req.EndKey, false) {
		if l := a.lockAt(position); l != nil && l.LockVersion <= req.MaxVersion {
			if reply.Locks = append(reply.Locks, l.LockInfo); len(reply.Locks) == int(req.Limit) {
				break
			}
		}
	}
	return reply
}
