package txn

// This file deals with the locks of other transactions. Nothing that is learned here is cached,
// because a node could show a false lock that names any transaction, with a primary key of its own.
//
// For the same reason, an outcome goes only to the node that showed the lock. If that node is
// honest, the lock named the true primary key. So the node can take the outcome as it is, whereas
// under TLS it asks the primary's range about one that comes from client-go.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client"
)

// errForgotten says that a primary key has no record of a transaction, and may have collected it.
var errForgotten = fmt.Errorf("%w: it began below the GC safe point", ErrUndetermined)

// ActionRolledBackAcrossRebuild is how a storage node tells this client that `meridian range
// recover` may have changed a verdict: it may have lost a commit, or revived an overruled one.
const ActionRolledBackAcrossRebuild kvrpcpb.Action = 7001

// askPrimary also returns what the question has done to the transaction.
func (db *DB) askPrimary(
	ctx context.Context, question kvrpcpb.CheckTxnStatusRequest,
) (status Status, action kvrpcpb.Action, _ error) {
	question.VerifyIsPrimary = true
	ask := func(ctx context.Context, to target) error {
		request := question
		request.Context = to.header()
		reply, err := call(ctx, to, tikvpb.TikvClient.KvCheckTxnStatus, &request)
		switch {
		case err != nil:
			return err
		case reply.Error.GetTxnNotFound() != nil:
			action = kvrpcpb.Action_LockNotExistDoNothing
			return nil // The prewrite of the primary key may still be on its way.
		case strings.HasPrefix(reply.Error.GetAbort(), "the outcome is unknown"):
			return errForgotten
		case reply.Error != nil:
			return errorOf(reply.Error)
		}
		action = reply.Action
		if reply.LockTtl != 0 {
			return nil
		}
		status = Status{RolledBack, client.Timestamp(reply.CommitVersion)}
		if status.CommitTS != 0 {
			status.State = Committed
		}
		return nil
	}
	err := db.atLeader(ctx, db.rangeOf(question.PrimaryKey), ask)
	return status, action, err
}

// lockQuestion says what a caller wants of the transactions whose locks it has met.
type lockQuestion struct {
	// readTS is a reader's snapshot. A live transaction is made to commit above it.
	readTS client.Timestamp
	// endsLive rolls a transaction back even if its lock is alive.
	endsLive bool
}

// metLocks sorts the keys of some locks by what has become of them. Each list is in order.
type metLocks struct {
	// resolved keys have lost the lock that was met.
	resolved [][]byte
	// later keys are still locked, by a transaction that cannot commit at or below readTS.
	later [][]byte
	// held keys are still locked, and the caller must wait.
	held [][]byte
}

func errLocked(key []byte) error {
	return fmt.Errorf("another transaction still has a lock on %.64q", key)
}

// firstAskFor is how long a request asks about locks before it looks again. It then doubles.
const firstAskFor = time.Second

// inquiry is one request's series of questions about the locks in its way. A lock's primary key may
// be out of this gateway's reach, while the lock soon goes. So each question has a time limit.
type inquiry struct{ overdue int }

// resolve is DB.resolve, except that all locks count as held if the answers are overdue.
func (q *inquiry) resolve(
	ctx context.Context, shownBy target, locks []*kvrpcpb.LockInfo, question lockQuestion,
) (metLocks, error) {
	asking, stop := context.WithTimeout(ctx, firstAskFor<<q.overdue)
	defer stop()
	met, err := shownBy.db.resolve(asking, shownBy, locks, question)
	if err == nil || asking.Err() == nil || ctx.Err() != nil {
		return met, err
	}
	q.overdue++
	var held [][]byte
	for _, lock := range locks {
		held = append(held, lock.Key)
	}
	slices.SortFunc(held, bytes.Compare)
	return metLocks{held: held}, nil
}

// resolve commits or rolls back those of a node's locks whose transactions have ended.
func (db *DB) resolve(
	ctx context.Context, shownBy target, locks []*kvrpcpb.LockInfo, question lockQuestion,
) (met metLocks, _ error) {
	now := client.Timestamp(math.MaxUint64)
	if !question.endsLive {
		var err error
		now, err = db.Timestamp(ctx)
		if err != nil {
			return met, err
		}
	}
	type owner struct {
		startTS uint64
		primary string
	}
	byOwner := map[owner][]*kvrpcpb.LockInfo{}
	for _, lock := range locks {
		o := owner{lock.LockVersion, string(lock.PrimaryLock)}
		byOwner[o] = append(byOwner[o], lock)
	}
	var mu sync.Mutex
	owners, ctx := errgroup.WithContext(ctx)
	owners.SetLimit(requestsAtOnce)
	for _, locks := range byOwner {
		owners.Go(func() error {
			isResolved, isLater, err := db.resolveOne(ctx, shownBy, locks, question.readTS, now)
			mu.Lock()
			defer mu.Unlock()
			list := &met.held
			if isResolved {
				list = &met.resolved
			} else if isLater {
				list = &met.later
			}
			for _, lock := range locks {
				*list = append(*list, lock.Key)
			}
			return err
		})
	}
	err := owners.Wait()
	for _, keys := range [][][]byte{met.resolved, met.later, met.held} {
		slices.SortFunc(keys, bytes.Compare)
	}
	return met, err
}

// resolveOne is resolve for the locks of one transaction.
func (db *DB) resolveOne(
	ctx context.Context, shownBy target, locks []*kvrpcpb.LockInfo, readTS, now client.Timestamp,
) (isResolved, commitsLater bool, _ error) {
	lock := locks[0]
	ageMillis := now.Millis() - client.Timestamp(lock.LockVersion).Millis()
	status, action, err := db.askPrimary(ctx, kvrpcpb.CheckTxnStatusRequest{
		PrimaryKey: lock.PrimaryLock, LockTs: lock.LockVersion,
		CallerStartTs: uint64(readTS), CurrentTs: uint64(now),
		RollbackIfNotExist: ageMillis > 0 && uint64(ageMillis) > lock.LockTtl,
	})
	commitsLater = action == kvrpcpb.Action_MinCommitTSPushed
	if errors.Is(err, errForgotten) {
		// No version is collected while its transaction has a lock. So if these locks are still
		// there, it never committed. If they are gone, a rollback changes nothing.
		status.State = RolledBack
	} else if err != nil || status.State == Pending {
		return false, commitsLater, err
	}
	var secondaries [][]byte
	for _, lock := range locks {
		if !bytes.Equal(lock.Key, lock.PrimaryLock) {
			secondaries = append(secondaries, lock.Key)
		}
	}
	if len(secondaries) == 0 {
		return true, false, nil
	}
	reply, err := call(ctx, shownBy, tikvpb.TikvClient.KvResolveLock, &kvrpcpb.ResolveLockRequest{
		Context: shownBy.header(), Keys: secondaries,
		StartVersion: lock.LockVersion, CommitVersion: uint64(status.CommitTS),
	})
	if err != nil {
		return false, false, err
	}
	return true, false, errorOf(reply.Error)
}
