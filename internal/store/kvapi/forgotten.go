package kvapi

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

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
	result, err := propose(ctx, s.ranges, req.Context, req)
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
	if err == nil && result.Forgotten {
		result.Reply = &kvrpcpb.BatchRollbackResponse{Error: unknownOutcome(req.StartVersion)}
	}
	return answer[kvrpcpb.BatchRollbackResponse](req.Context, result, err)
}

// KvCheckTxnStatus has two kinds of caller, which need different answers about a transaction that
// is forgotten.
//
// A resolver has met one of its locks. No version is collected while its transaction has a lock
// (placement/clearance.go), so "rolled back" is true of any lock that is still there. The resolver
// needs that answer, or the key would stay locked for ever.
//
// An application asks after a commit that ended as undetermined, with client-go's GetTxnStatus. It
// must be told that the outcome is unknown.
//
// The request does not say which is calling, but their habits do. A resolver first asks without
// RollbackIfNotExist. Only a collector's resolver does not, and it claims that all time has passed.
func (s *server) KvCheckTxnStatus(
	ctx context.Context, req *kvrpcpb.CheckTxnStatusRequest,
) (*kvrpcpb.CheckTxnStatusResponse, error) {
	reply, err := admit[kvrpcpb.CheckTxnStatusResponse](ctx, s, req)
	if reply != nil || err != nil {
		return reply, err
	}
	result, err := propose(ctx, s.ranges, req.Context, req)
	if err == nil && result.Forgotten {
		if refusal := s.resolving.refusal(req); refusal != nil {
			result.Reply = &kvrpcpb.CheckTxnStatusResponse{Error: refusal}
		}
	}
	return answer[kvrpcpb.CheckTxnStatusResponse](req.Context, result, err)
}

// resolvingSlots is prime, so that timestamps spread over the slots whatever their logical part.
const resolvingSlots = 4093

// resolving has the start timestamps of the forgotten transactions about which a resolver has asked
// its first question. If one is displaced, or the leader changes, that resolver's request fails,
// and its next begins again.
type resolving [resolvingSlots]atomic.Uint64

// refusal is the answer about a forgotten transaction, or nil if it may be called rolled back.
func (r *resolving) refusal(req *kvrpcpb.CheckTxnStatusRequest) *kvrpcpb.KeyError {
	slot := &r[req.LockTs%resolvingSlots]
	if !req.RollbackIfNotExist {
		slot.Store(req.LockTs)
		notFound := &kvrpcpb.TxnNotFound{StartTs: req.LockTs, PrimaryKey: req.PrimaryKey}
		return &kvrpcpb.KeyError{TxnNotFound: notFound}
	}
	if req.CurrentTs == math.MaxUint64 || slot.Load() == req.LockTs {
		return nil
	}
	return unknownOutcome(req.LockTs)
}

func unknownOutcome(startTS uint64) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{Abort: fmt.Sprintf("the outcome is unknown: transaction %d began "+
		"below the GC safe point, so the record of its commit may be gone", startTS)}
}
