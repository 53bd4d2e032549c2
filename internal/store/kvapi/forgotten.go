package kvapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// The version of a primary key is the only record of a commit. Below the GC safe point, a range
// cannot tell a transaction that never committed from one whose version has been collected. This
// file has the calls that must then not say "it failed", or the client would run it again.

var errForgotten = errors.New(
	"the commit timestamp is below the GC safe point, so the record of an earlier try may be gone")

// KvCommit fails the call itself if the range no longer knows whether the transaction committed. A
// client takes any error inside a reply as proof that it did not.
func (s *server) KvCommit(
	ctx context.Context, req *kvrpcpb.CommitRequest,
) (*kvrpcpb.CommitResponse, error) {
	if reply, err := admit[kvrpcpb.CommitResponse](ctx, s, req); reply != nil || err != nil {
		return reply, err
	}
	result, err := s.commit(ctx, req)
	reply, _ := result.Reply.(*kvrpcpb.CommitResponse)
	if reply.GetError().GetCommitTsExpired() != nil {
		s.outrun.note(req.StartVersion, s.issued.now())
	}
	if err == nil && result.Outside == nil && result.Forgotten {
		err = errForgotten
	}
	return answer[kvrpcpb.CommitResponse](req.Context, result, err)
}

// KvBatchRollback does not confirm a rollback that may have come after a commit. The keys get their
// rollback records all the same.
func (s *server) KvBatchRollback(
	ctx context.Context, req *kvrpcpb.BatchRollbackRequest,
) (*kvrpcpb.BatchRollbackResponse, error) {
	if reply, err := admit[kvrpcpb.BatchRollbackResponse](ctx, s, req); reply != nil || err != nil {
		return reply, err
	}
	result, err := propose(ctx, s.ranges, req.Context, req)
	if err == nil && req.StartVersion < result.Rebuilt {
		doubtRollback(result.Reply, req.StartVersion)
	}
	if err == nil && result.Forgotten {
		result.Reply = &kvrpcpb.BatchRollbackResponse{Error: unknownOutcome(req.StartVersion)}
	}
	return answer[kvrpcpb.BatchRollbackResponse](req.Context, result, err)
}

// KvCheckTxnStatus never calls a forgotten transaction rolled back. That would be true of any lock
// that it has left, but the request names no lock, and the caller may have met one long ago. So a
// client cannot resolve such a lock, and the lock's own node does (latelocks.go).
func (s *server) KvCheckTxnStatus(
	ctx context.Context, req *kvrpcpb.CheckTxnStatusRequest,
) (*kvrpcpb.CheckTxnStatusResponse, error) {
	reply, err := admit[kvrpcpb.CheckTxnStatusResponse](ctx, s, req)
	if reply != nil || err != nil {
		return reply, err
	}
	if s.outrun.hasRightOfWay(req.LockTs, s.issued.now()) {
		req.CallerStartTs = 0 // The reader is then told only that the lock is alive, and waits.
	}
	result, err := s.checkTxnStatus(ctx, req)
	if err == nil && result.Forgotten {
		refusal := unknownOutcome(req.LockTs)
		if !req.RollbackIfNotExist {
			notFound := &kvrpcpb.TxnNotFound{StartTs: req.LockTs, PrimaryKey: req.PrimaryKey}
			refusal = &kvrpcpb.KeyError{TxnNotFound: notFound}
		}
		result.Reply = &kvrpcpb.CheckTxnStatusResponse{Error: refusal}
	}
	return answer[kvrpcpb.CheckTxnStatusResponse](req.Context, result, err)
}

func unknownOutcome(startTS uint64) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{Abort: fmt.Sprintf("the outcome is unknown: transaction %d began "+
		"below the GC safe point, so the record of its commit may be gone", startTS)}
}
