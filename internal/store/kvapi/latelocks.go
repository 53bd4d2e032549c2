package kvapi

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// A late lock is one whose transaction is forgotten at its primary key (forgotten.go). It comes
// from a prewrite that was delayed past the GC safe point, and reached a range that had collected
// nothing. No version is collected while its transaction has a lock (placement/clearance.go), so
// such a transaction has not committed, and it never can. But only somebody who knows that the lock
// is still there may conclude that, and a client's question does not show it.
//
// So before a node shows a client an old lock, it asks the primary's range itself. If the
// transaction is forgotten, the node rolls the lock back through its range's log, and serves the
// request again. If the transaction has committed and been collected since the lock was seen, then
// the lock is gone, and the rollback does nothing. Either way, nobody is told an outcome.

const (
	// oldLockAge is the age at which a lock is asked about even if it is above the safe point that
	// the node knows. A `meridian restore` can take that back below the horizons of the ranges.
	oldLockAge = 10 * time.Minute
	// primaryPatience bounds a request's wait for the ranges of its locks' primaries. A lock that
	// gets no answer is shown. If it is late, the client's request fails, and its next one asks
	// again.
	primaryPatience = 2 * time.Second
	// txnsAtOnce of one reply's transactions are asked about together.
	txnsAtOnce = 8
)

// Txn names a transaction, and the key that decides it.
type Txn struct {
	StartTS uint64
	Primary string
}

// IsForgottenHere says whether this node leads the range of a transaction's primary key, and has
// forgotten the transaction there.
func IsForgottenHere(ctx context.Context, ranges Ranges, txn Txn) (forgotten bool) {
	primary := []byte(txn.Primary)
	route, leads := ranges.Leading(keycodec.Encode(primary))
	if !leads {
		return false
	}
	err := ranges.Read(ctx, route, func(data pebble.Reader, r mvcc.Range) (_ mvcc.Load, err error) {
		forgotten, err = mvcc.IsForgotten(data, r, primary, txn.StartTS)
		return mvcc.Load{}, err
	})
	return err == nil && forgotten
}

// rollBackLateLocks removes the late locks that a request has met, and says whether there were any.
func (s *server) rollBackLateLocks(ctx context.Context, request routed, result mvcc.Result) bool {
	locks := locksIn(result.Reply)
	if len(locks) == 0 || result.Outside != nil {
		return false
	}
	oldBelow := min(s.oldBelow(), startOf(request))
	keys := map[Txn][][]byte{}
	for _, lock := range locks {
		if lock.LockVersion < oldBelow && !bytes.Equal(lock.Key, lock.PrimaryLock) {
			txn := Txn{lock.LockVersion, string(lock.PrimaryLock)}
			keys[txn] = append(keys[txn], lock.Key)
		}
	}
	if len(keys) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, primaryPatience)
	defer cancel()
	var removedAny atomic.Bool
	var txns errgroup.Group
	txns.SetLimit(txnsAtOnce)
	for txn, locked := range keys {
		txns.Go(func() error {
			if !s.ranges.IsForgotten(ctx, txn) {
				return nil
			}
			for some := range slices.Chunk(locked, locksPerPage) {
				rollback := &kvrpcpb.ResolveLockRequest{StartVersion: txn.StartTS, Keys: some}
				result, err := propose(ctx, s.ranges, request.GetContext(), rollback)
				if err != nil || result.Outside != nil {
					return err
				}
				removedAny.Store(true)
			}
			return nil
		})
	}
	_ = txns.Wait() // A lock that is left is shown to the client.
	return removedAny.Load()
}

// oldBelow is the timestamp below which a lock may be late. It only saves questions: a lock that is
// wrongly taken for young cannot be resolved for a while.
func (s *server) oldBelow() uint64 {
	agedMillis := s.issued.ReachedMillis(oldLockAge) - oldLockAge.Milliseconds()
	return max(s.ranges.SafePoint(), uint64(timestamp.At(max(agedMillis, 0))))
}

// startOf is the timestamp of a request's transaction. A client resolves only locks older than it.
func startOf(request routed) uint64 {
	if prewrite, ok := request.(*kvrpcpb.PrewriteRequest); ok {
		return prewrite.StartVersion
	}
	if ts := readTimestamp(request); ts != 0 {
		return ts
	}
	return math.MaxUint64
}

// locksIn returns the locks that a reply shows.
func locksIn(reply any) (locks []*kvrpcpb.LockInfo) {
	add := func(keyError *kvrpcpb.KeyError) {
		if lock := keyError.GetLocked(); lock != nil {
			locks = append(locks, lock)
		}
	}
	switch r := reply.(type) {
	case *kvrpcpb.ScanLockResponse:
		return r.Locks
	case *kvrpcpb.PrewriteResponse:
		for _, keyError := range r.Errors {
			add(keyError)
		}
	case interface{ GetError() *kvrpcpb.KeyError }:
		add(r.GetError())
	}
	if r, ok := reply.(interface{ GetPairs() []*kvrpcpb.KvPair }); ok {
		for _, pair := range r.GetPairs() {
			add(pair.GetError())
		}
	}
	return locks
}
