package kvapi

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// A client tells a node how another transaction has ended in two ways: with a ResolveLock, and with
// the lists of transactions whose locks a read is to pass over or take for committed. Neither names
// the primary key at which the client asked. client-go asks wherever a lock tells it to, and takes
// a lock from any node, for any key. So a node with a stolen certificate can make it believe
// anything about any transaction.
//
// Under TLS, a node therefore takes the client's word only as a reason to look. It asks the range
// of the primary key that its own lock names, and acts on that answer. Without an answer, the
// client is told to try again. A transaction's own Commit and BatchRollback are not checked, since
// they do not depend on any lock that its client was shown. Nor is a ResolveLock of package
// client/txn, which goes only to the node that showed the lock, and only for that lock.

// outcomePatience bounds the wait for the answers about one page of locks. Those that have come by
// then are acted on, so a request that is repeated gets further.
const outcomePatience = 5 * time.Second

var errUnconfirmed = errors.New("the range of a lock's primary key has not confirmed the " +
	"outcome of its transaction: try again, or read the key with another client")

// OutcomeHere reads a transaction's outcome, if this node leads the range of its primary key.
// Otherwise it returns the zero Outcome.
func OutcomeHere(ctx context.Context, ranges Ranges, txn Txn) mvcc.Outcome {
	route, _ := ranges.Leading(keycodec.Encode([]byte(txn.Primary)))
	return outcomeIn(ctx, ranges, route, txn)
}

func outcomeIn(ctx context.Context, ranges Ranges, route Route, txn Txn) (outcome mvcc.Outcome) {
	if route == nil {
		return mvcc.Outcome{}
	}
	err := ranges.Read(ctx, route, func(data pebble.Reader, r mvcc.Range) (_ mvcc.Load, err error) {
		outcome, err = mvcc.OutcomeAt(data, r, []byte(txn.Primary), txn.StartTS)
		return mvcc.Load{}, err
	})
	if err != nil {
		return mvcc.Outcome{}
	}
	return outcome
}

// askPrimaries returns the outcomes of the transactions of some locks, by start timestamp.
func (s *server) askPrimaries(
	ctx context.Context, route Route, locks []*kvrpcpb.LockInfo,
) map[uint64]mvcc.Outcome {
	ctx, cancel := context.WithTimeout(ctx, outcomePatience)
	defer cancel()
	primaries := map[uint64][]byte{} // A transaction has only one.
	for _, lock := range locks {
		primaries[lock.LockVersion] = lock.PrimaryLock
	}
	var mu sync.Mutex
	outcomes := map[uint64]mvcc.Outcome{}
	var txns errgroup.Group
	txns.SetLimit(txnsAtOnce)
	for startTS, primary := range primaries {
		txns.Go(func() error {
			outcome, err := s.askPrimary(ctx, route, Txn{startTS, string(primary)})
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			outcomes[startTS] = outcome
			return nil
		})
	}
	_ = txns.Wait() // A transaction that is left out counts as undecided.
	return outcomes
}

// askPrimary needs no coordinator if the primary key is in the lock's own range.
func (s *server) askPrimary(ctx context.Context, route Route, txn Txn) (mvcc.Outcome, error) {
	if err := ctx.Err(); err != nil {
		return mvcc.Outcome{}, err
	}
	local, _ := s.ranges.Leading(keycodec.Encode([]byte(txn.Primary)))
	if local.GetRegionId() == route.GetRegionId() {
		return outcomeIn(ctx, s.ranges, route, txn), nil
	}
	return s.ranges.Outcome(ctx, txn)
}

// unconfirmed is the refusal of a request whose locks have no known outcome. It first has their
// transactions ended if they are abandoned, so that the client's next try gets past them.
func (s *server) unconfirmed(ctx context.Context, locks []*kvrpcpb.LockInfo) error {
	s.endAbandoned(ctx, locks)
	return notSynced(errUnconfirmed)
}

// resolveKeys carries out a ResolveLock that names its keys. A key that has no lock now is left out
// of the command, since a lock that it gets meanwhile would be resolved unchecked.
func (s *server) resolveKeys(
	ctx context.Context, req *kvrpcpb.ResolveLockRequest,
) (result mvcc.Result, err error) {
	commitTSs := mvcc.Outcomes(req)
	for keys := req.Keys; len(keys) > 0 && err == nil && result.Outside == nil; {
		find := func(data pebble.Reader, r mvcc.Range) (mvcc.Load, error) {
			done, err := port.AcquireSlot(ctx, "looking up locks to resolve", maxBuilding)
			if err == nil {
				defer done()
				result, keys, err = mvcc.LocksOn(data, r, keys, locksPerPage)
			}
			return mvcc.Load{}, err
		}
		err = s.ranges.Read(ctx, req.Context, find)
		if err == nil && result.Outside == nil {
			result, err = s.resolve(ctx, req.Context, locksIn(result.Reply), commitTSs)
		}
	}
	return result, err
}

// resolve settles those of a page of locks whose transactions a client has listed in commitTSs.
func (s *server) resolve(
	ctx context.Context, route Route, locks []*kvrpcpb.LockInfo, commitTSs map[uint64]uint64,
) (result mvcc.Result, err error) {
	var listed, left []*kvrpcpb.LockInfo
	outcomes := map[uint64]mvcc.Outcome{}
	for _, lock := range locks {
		if commitTS, isListed := commitTSs[lock.LockVersion]; isListed {
			listed = append(listed, lock)
			outcomes[lock.LockVersion] = mvcc.Outcome{IsDecided: true, CommitTS: commitTS}
		}
	}
	if s.ranges.PeersMayLie() {
		outcomes = s.askPrimaries(ctx, route, listed)
	}
	step := &kvrpcpb.ResolveLockRequest{Context: route}
	for _, lock := range listed {
		if outcome := outcomes[lock.LockVersion]; outcome.IsDecided {
			info := &kvrpcpb.TxnInfo{Txn: lock.LockVersion, Status: outcome.CommitTS}
			step.Keys = append(step.Keys, lock.Key)
			step.TxnInfos = append(step.TxnInfos, info)
		} else {
			left = append(left, lock)
		}
	}
	result.Reply = new(kvrpcpb.ResolveLockResponse)
	if len(step.Keys) > 0 {
		// A commit timestamp that another node reports may be invented, just as a client's.
		if err := s.issued.Check(ctx, highestTimestamp(step)); err != nil {
			return mvcc.Result{}, notSynced(err)
		}
		result, err = propose(ctx, s.ranges, route, step)
	}
	if err == nil && result.Outside == nil && len(left) > 0 {
		err = s.unconfirmed(ctx, left) // To resolve a lock twice does no harm.
	}
	return result, err
}

// takeClaims removes from a read the lists of transactions whose locks it wants to get past, if
// they have to be checked. It returns what the lists say about each transaction.
//
// Without TLS the lists are honest, but may be out of date. client-go keeps the committed ones
// when a snapshot is moved back. And at the latest version it goes on passing over a transaction
// that has committed since. So only what is passed over at a fixed timestamp is believed.
func (s *server) takeClaims(request routed) map[uint64]mvcc.Outcome {
	route := request.GetContext()
	hasLists := len(route.GetResolvedLocks())+len(route.GetCommittedLocks()) > 0
	if !hasLists || snapshotOf(request) == 0 {
		return nil
	}
	claims := map[uint64]mvcc.Outcome{}
	for _, startTS := range route.CommittedLocks {
		claims[startTS] = mvcc.Outcome{IsDecided: true, CommitTS: snapshotOf(request)}
	}
	route.CommittedLocks = nil
	if snapshotOf(request) == math.MaxUint64 || s.ranges.PeersMayLie() {
		for _, startTS := range route.ResolvedLocks {
			claims[startTS] = mvcc.Outcome{IsDecided: true}
		}
		route.ResolvedLocks = nil
	}
	return claims
}

// checkClaims asks about the claimed transactions whose locks a read has met, and puts each on the
// list on which it belongs. It says whether there were any, so that the read must be repeated.
func (s *server) checkClaims(
	ctx context.Context, request routed, result mvcc.Result, claims map[uint64]mvcc.Outcome,
) (bool, error) {
	if len(claims) == 0 || result.Outside != nil {
		return false, nil
	}
	met := slices.DeleteFunc(locksIn(result.Reply), func(lock *kvrpcpb.LockInfo) bool {
		_, isClaimed := claims[lock.LockVersion]
		return !isClaimed
	})
	if len(met) == 0 {
		return false, nil
	}
	route := request.GetContext()
	readTS := snapshotOf(request)
	outcomes := s.askPrimaries(ctx, route, met)
	for _, lock := range met {
		claim, isClaimed := claims[lock.LockVersion]
		if !isClaimed {
			continue // An earlier lock was of the same transaction.
		}
		delete(claims, lock.LockVersion)
		outcome := outcomes[lock.LockVersion]
		// A read of the latest version can go before any transaction that is still undecided.
		commitsLater := outcome.MinCommitTS > readTS ||
			(outcome.MinCommitTS != 0 && readTS == math.MaxUint64)
		// If `meridian range recover` has lost a commit, its primary lock may be back. client-go
		// sends no ResolveLock for that one, and would meet it again for ever (abandoned.go).
		clientResolves := !s.ranges.PeersMayLie() && !bytes.Equal(lock.Key, lock.PrimaryLock)
		switch {
		case outcome.CommitTS != 0 && outcome.CommitTS <= readTS:
			route.CommittedLocks = append(route.CommittedLocks, lock.LockVersion)
		case outcome.IsDecided || commitsLater:
			route.ResolvedLocks = append(route.ResolvedLocks, lock.LockVersion)
		case claim.CommitTS != 0 && clientResolves:
			// The client is shown the lock. It knows the commit timestamp, and its ResolveLock is
			// believed. If it were refused, it would never learn that this key is locked.
		default:
			return false, s.unconfirmed(ctx, []*kvrpcpb.LockInfo{lock})
		}
	}
	return true, nil
}

// snapshotOf is the timestamp of a transactional read, and 0 for any other request.
func snapshotOf(request routed) uint64 {
	if read, ok := request.(interface{ GetVersion() uint64 }); ok {
		return read.GetVersion()
	}
	return 0
}
