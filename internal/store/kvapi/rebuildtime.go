package kvapi

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// `meridian range recover` can lose a transaction's lock in one range, while its primary key is in
// another that lost nothing. If that key then committed, half of the transaction would appear after
// the operator had checked the data. So a transaction that began before a rebuild is rolled back
// when it tries to commit, unless its primary key has been committed already.

// ErrSpansRebuild is how Ranges.Propose turns back the commit of a transaction that began before
// the last rebuild, unless CommitsNoPrimary holds. Nothing has been proposed.
var ErrSpansRebuild = errors.New("the transaction began before `meridian range recover` ran")

type commitsNoPrimaryKey struct{}

// CommitsNoPrimary says that none of a commit's keys has its transaction's primary lock, so that
// the commit only carries out what has been decided.
func CommitsNoPrimary(ctx context.Context) bool { return ctx.Value(commitsNoPrimaryKey{}) != nil }

// commit proposes a commit. One that spans a rebuild first has its primary lock rolled back, and
// then fails like any commit that has lost its lock.
func (s *server) commit(ctx context.Context, req *kvrpcpb.CommitRequest) (mvcc.Result, error) {
	result, err := propose(ctx, s.ranges, req.Context, req)
	if !errors.Is(err, ErrSpansRebuild) {
		return result, err
	}
	primary, err := s.lockedPrimary(ctx, req)
	if err != nil {
		return mvcc.Result{}, err
	}
	if primary != nil {
		// This changes nothing if an earlier try, from before the rebuild, has committed meanwhile.
		rollback := &kvrpcpb.BatchRollbackRequest{
			StartVersion: req.StartVersion, Keys: [][]byte{primary},
		}
		result, err := propose(ctx, s.ranges, req.Context, rollback)
		if err != nil || result.Outside != nil {
			return result, err
		}
	}
	return propose(context.WithValue(ctx, commitsNoPrimaryKey{}, true), s.ranges, req.Context, req)
}

// lockedPrimary returns the key of a commit that has its transaction's primary lock, or nil. A
// client commits only once its prewrites have been answered, so the lock cannot appear later.
func (s *server) lockedPrimary(
	ctx context.Context, req *kvrpcpb.CommitRequest,
) (primary []byte, _ error) {
	find := func(data pebble.Reader, r mvcc.Range) (mvcc.Load, error) {
		for _, key := range req.Keys {
			lock, _, err := mvcc.PrimaryLock(data, r, key, req.StartVersion)
			if lock != nil || err != nil {
				primary = key
				return mvcc.Load{}, err
			}
		}
		return mvcc.Load{}, nil
	}
	err := s.ranges.Read(WithRequestTime(ctx, writeTimestamp(req)), req.Context, find)
	return primary, err
}
