package mvcc

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// see is a key as a transaction that started at ts sees it: its value, the lock that hides it, or nil.
func (a *access) see(reader *kvrpcpb.Context, key, position []byte, ts uint64) *kvrpcpb.KvPair {
	pair := &kvrpcpb.KvPair{Key: key}
	switch l := a.lockAt(position); {
	case l == nil || !l.mayPrecede(ts, reader):
		if pair.Value, pair.CommitTs = a.valueAt(position, ts); pair.CommitTs == 0 {
			return nil
		}
	case !slices.Contains(reader.GetCommittedLocks(), l.LockVersion):
		pair.Error = &kvrpcpb.KeyError{Locked: l.LockInfo}
	case l.LockType == kvrpcpb.Op_Del:
		return nil
	default:
		pair.Value = l.value
	}
	a.load.Bytes += len(key) + len(pair.Value)
	return pair
}

// mayPrecede says whether the lock's write could be committed at or before ts, as far as the reader knows.
func (l *lock) mayPrecede(ts uint64, reader *kvrpcpb.Context) bool {
	return l.LockVersion <= ts && l.MinCommitTs <= ts && l.LockType != kvrpcpb.Op_Lock &&
		reader.GetIsolationLevel() != kvrpcpb.IsolationLevel_RC &&
		!slices.Contains(reader.GetResolvedLocks(), l.LockVersion)
}

// tooOld refuses a transaction that might need versions which have been collected.
func (a *access) tooOld(ts uint64) *kvrpcpb.KeyError {
	if ts >= a.Horizon {
		return nil
	}
	return abort("timestamp %d is below the GC safe point %d: start a new transaction", ts, a.Horizon)
}

func (a *access) get(req *kvrpcpb.GetRequest) *kvrpcpb.GetResponse {
	if err := a.tooOld(req.Version); err != nil {
		return &kvrpcpb.GetResponse{Error: err}
	}
	pair := a.see(req.Context, req.Key, a.touch(Position(req.Key)), req.Version)
	if pair == nil {
		return &kvrpcpb.GetResponse{NotFound: true}
	}
	return &kvrpcpb.GetResponse{Error: pair.Error, Value: pair.Value, CommitTs: pair.CommitTs}
}

func (a *access) batchGet(req *kvrpcpb.BatchGetRequest) *kvrpcpb.BatchGetResponse {
	reply := &kvrpcpb.BatchGetResponse{Error: a.tooOld(req.Version)}
	if reply.Error != nil {
		return reply
	}
	for _, key := range req.Keys {
		if pair := a.see(req.Context, key, a.touch(Position(key)), req.Version); pair != nil {
			reply.Pairs = append(reply.Pairs, pair)
		}
	}
	return reply
}

func (a *access) scan(req *kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
	reply := &kvrpcpb.ScanResponse{Error: a.tooOld(req.Version)}
	if reply.Error != nil {
		return reply
	}
	start, end := req.StartKey, req.EndKey
	if req.Reverse {
		start, end = end, start
	} else {
		a.touch(Position(start))
	}
	for key, position := range a.keys(start, end, req.Reverse) {
		if len(reply.Pairs) >= int(req.Limit) {
			break
		}
		if pair := a.see(req.Context, key, position, req.Version); pair != nil {
			if req.KeyOnly {
				pair.Value = nil
			}
			reply.Pairs = append(reply.Pairs, pair)
			a.touch(position)
		}
	}
	return reply
}
