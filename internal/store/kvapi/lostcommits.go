package kvapi

// `meridian range recover` can lose the commit of a primary key, while other ranges keep their half
// of the transaction. The rebuilt range then counts the transaction as rolled back, so that its
// remaining locks can go. But an application that heard this verdict would pay again. The rebuild
// can also revive a commit that a later leader had overruled, after the rest was rolled back.
//
// So for a transaction that began before the rebuild, such a verdict has an action of its
// own. Both clients resolve a lock by a marked verdict, and neither caches a marked rollback. Our
// client does not pass the verdict on. client-go's GetTxnStatus would, so it is refused.

import (
	"context"
	"fmt"
	"math"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// checkTxnStatus proposes a question, and doubts a verdict that a rebuild may have changed.
func (s *server) checkTxnStatus(
	ctx context.Context, req *kvrpcpb.CheckTxnStatusRequest,
) (mvcc.Result, error) {
	result, err := propose(ctx, s.ranges, req.Context, req)
	if err != nil || result.Outside != nil || req.LockTs >= result.Rebuilt {
		return result, err
	}
	if statusIn(result).GetError().GetTxnNotFound() != nil {
		// The range would refuse the prewrite, so there is nothing to wait for. A reader that heard
		// "not found" would ask again in the words of GetTxnStatus, and be refused.
		decisive := *req
		decisive.RollbackIfNotExist = true
		result, err = propose(ctx, s.ranges, req.Context, &decisive)
	}
	status := statusIn(result)
	isSurelyCommitted := status.GetCommitVersion() != 0 && !result.Replayed
	if status == nil || status.Error != nil || status.LockTtl != 0 || isSurelyCommitted {
		return result, err
	}
	status.Action = txn.ActionRolledBackAcrossRebuild
	if !isFromOwnClient(req.Context) && !isFromResolver(req) {
		status.Error = mayBeLost(req.LockTs)
	}
	return result, err
}

// isFromResolver recognises the questions that client-go asks about a lock which it has met. A
// reader or writer begins without RollbackIfNotExist, and the collector calls every lock expired.
func isFromResolver(req *kvrpcpb.CheckTxnStatusRequest) bool {
	return !req.RollbackIfNotExist || req.CurrentTs == math.MaxUint64
}

// statusIn returns nil if the question has failed.
func statusIn(result mvcc.Result) *kvrpcpb.CheckTxnStatusResponse {
	status, _ := result.Reply.(*kvrpcpb.CheckTxnStatusResponse)
	return status
}

// doubtRollback withholds the confirmation of a BatchRollback, whose locks are gone all the same.
func doubtRollback(reply any, startTS uint64) {
	if rollback, ok := reply.(*kvrpcpb.BatchRollbackResponse); ok && rollback.Error == nil {
		rollback.Error = mayBeLost(startTS)
	}
}

func mayBeLost(startTS uint64) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{Abort: fmt.Sprintf("the outcome is unknown: `meridian range recover` "+
		"may have lost the commit of transaction %d, so check its other keys", startTS)}
}
