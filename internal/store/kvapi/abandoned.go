package kvapi

import (
	"context"
	"math"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// An abandoned transaction is normally ended by a client that meets one of its locks, with a
// CheckTxnStatus at the primary key. But client-go sends none once it has cached an outcome. If
// `meridian range recover` has since lost that outcome, the transaction is undecided again, and a
// node that checks outcomes (outcomes.go) would refuse that client for ever.
//
// So the node that refuses has the primary's range do what any other client would. That range takes
// nothing on trust, since the node's certificate may be stolen. It goes by its own records and the
// oracle's time, and so never undoes a commit, or a live transaction above the GC safe point.

// abandonedAge is how old a transaction without a primary lock must be before a node can have it
// ended. That lock may still be on its way. This is the shortest time to live that client-go sets.
const abandonedAge = 3 * time.Second

// endAbandoned asks for the transactions of those locks that have expired to be ended. It stops at
// the first failure, since the client's next try comes here again.
func (s *server) endAbandoned(ctx context.Context, locks []*kvrpcpb.LockInfo) {
	ctx, cancel := context.WithTimeout(ctx, primaryPatience)
	defer cancel()
	txns, ctx := errgroup.WithContext(ctx)
	txns.SetLimit(txnsAtOnce)
	asked := map[uint64]bool{}
	for _, lock := range locks {
		if asked[lock.LockVersion] || ctx.Err() != nil {
			continue
		}
		if _, expired := s.issued.hasOutlived(ctx, lock); !expired {
			continue
		}
		asked[lock.LockVersion] = true
		txn := Txn{lock.LockVersion, string(lock.PrimaryLock)}
		txns.Go(func() error { return expire(ctx, s.ranges, s.issued, txn) })
	}
	_ = txns.Wait()
}

func expire(ctx context.Context, ranges Ranges, issued *Issued, txn Txn) error {
	if _, leads := ranges.Leading(keycodec.Encode([]byte(txn.Primary))); leads {
		return ExpireHere(ctx, ranges, issued, txn)
	}
	return ranges.Expire(ctx, txn)
}

// ExpireHere rolls a transaction back if it is abandoned, or undecided below the GC safe point. It
// fails unless this node leads the range of the primary key.
func ExpireHere(ctx context.Context, ranges Ranges, issued *Issued, txn Txn) error {
	primary := []byte(txn.Primary)
	route, leads := ranges.Leading(keycodec.Encode(primary))
	if !leads {
		return errPrimaryElsewhere
	}
	lock, err := primaryLockIn(ctx, ranges, route, txn)
	if err != nil {
		return err
	}
	if lock == nil {
		lock = &kvrpcpb.LockInfo{
			LockVersion: txn.StartTS, LockTtl: uint64(abandonedAge.Milliseconds()),
		}
	}
	now, expired := issued.hasOutlived(ctx, lock)
	if txn.StartTS < ranges.SafePoint() {
		now = math.MaxUint64 // Or else its heartbeats could hold up garbage collection for ever.
	} else if !expired || !hasExpiredAt(now, lock) {
		return nil
	}
	// The lock is judged again at apply. Without VerifyIsPrimary, a caller could name a secondary
	// key of a committed transaction, and have that one's expired lock rolled back.
	check := &kvrpcpb.CheckTxnStatusRequest{
		PrimaryKey: primary, LockTs: txn.StartTS, CurrentTs: now,
		RollbackIfNotExist: true, VerifyIsPrimary: true,
	}
	if err := mvcc.Check(check); err != nil {
		return err
	}
	_, err = propose(ctx, ranges, route, check)
	return err
}

func hasExpiredAt(now uint64, lock *kvrpcpb.LockInfo) bool {
	age := timestamp.Timestamp(now).Millis() - timestamp.Timestamp(lock.LockVersion).Millis()
	return age > 0 && uint64(age) > lock.LockTtl
}
