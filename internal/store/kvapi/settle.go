package kvapi

import (
	"context"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Settle does for garbage collection what a client does that meets some locks of one range. It ends
// the transactions that have expired or began below the safe point, and resolves their locks. A
// lock whose primary key gives no verdict stays, so the caller must look again.
func Settle(
	ctx context.Context, ranges Ranges, issued *Issued, route Route, locks []*kvrpcpb.LockInfo,
) error {
	ctx, cancel := context.WithTimeout(ctx, outcomePatience)
	defer cancel()
	safePoint := ranges.SafePoint()
	keys := map[Txn][][]byte{}
	for _, lock := range locks {
		if _, expired := issued.hasOutlived(ctx, lock); expired || lock.LockVersion < safePoint {
			txn := Txn{lock.LockVersion, string(lock.PrimaryLock)}
			keys[txn] = append(keys[txn], lock.Key)
		}
	}
	var txns errgroup.Group
	txns.SetLimit(txnsAtOnce)
	for txn, locked := range keys {
		txns.Go(func() error {
			outcome, err := followToPrimary(ctx, ranges, issued, txn)
			if err != nil || !outcome.IsDecided {
				return err
			}
			// A commit timestamp that another node reports may be invented, just as a client's.
			if err := issued.Check(ctx, outcome.CommitTS); err != nil {
				return err
			}
			for some := range slices.Chunk(locked, locksPerPage) {
				verdict := &kvrpcpb.ResolveLockRequest{
					StartVersion: txn.StartTS, CommitVersion: outcome.CommitTS, Keys: some,
				}
				if _, err := propose(ctx, ranges, route, verdict); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return txns.Wait()
}

// maxFalsePrimaries is how many locks are followed that each name another key as the primary.
const maxFalsePrimaries = 4

// followToPrimary is decide, but for a faulty client's locks too. If those name each other in a
// circle, no key can decide them, and they would hold up the search for ever. So they are rolled
// back once the safe point has passed them.
func followToPrimary(
	ctx context.Context, ranges Ranges, issued *Issued, txn Txn,
) (mvcc.Outcome, error) {
	for range maxFalsePrimaries {
		outcome, err := decide(ctx, ranges, issued, txn)
		if err != nil || outcome.OtherPrimary == nil || txn.StartTS >= ranges.SafePoint() {
			return outcome, err
		}
		txn.Primary = *outcome.OtherPrimary
	}
	return mvcc.Outcome{IsDecided: true}, nil
}

// decide has a transaction rolled back if its primary's range finds it abandoned, and then reads
// its outcome there.
func decide(ctx context.Context, ranges Ranges, issued *Issued, txn Txn) (mvcc.Outcome, error) {
	ask := func() (mvcc.Outcome, error) {
		if _, leads := ranges.Leading(keycodec.Encode([]byte(txn.Primary))); leads {
			return OutcomeHere(WithRequestTime(ctx, txn.StartTS), ranges, txn), nil
		}
		return ranges.Outcome(ctx, txn)
	}
	// A read wakes no range, and most old locks are of transactions that have been decided.
	if outcome, err := ask(); err != nil || outcome.IsDecided || outcome.OtherPrimary != nil {
		return outcome, err
	}
	if err := expire(ctx, ranges, issued, txn); err != nil {
		return mvcc.Outcome{}, err
	}
	return ask()
}
