package kvapi

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// locksPerPage keys of the greatest length fit in one command.
	locksPerPage = 512
	// maxSplitKeys is twice what client-go sends at a time. Each key makes a Raft group.
	maxSplitKeys = 4096
)

// Every call that is served. Any other is answered with gRPC's Unimplemented.

func (s *server) KvGet(ctx context.Context, req *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	return read[kvrpcpb.GetResponse](ctx, s, req)
}

func (s *server) KvBatchGet(
	ctx context.Context, req *kvrpcpb.BatchGetRequest,
) (*kvrpcpb.BatchGetResponse, error) {
	return read[kvrpcpb.BatchGetResponse](ctx, s, req)
}

func (s *server) KvScan(
	ctx context.Context, req *kvrpcpb.ScanRequest,
) (*kvrpcpb.ScanResponse, error) {
	return read[kvrpcpb.ScanResponse](ctx, s, req)
}

func (s *server) KvScanLock(
	ctx context.Context, req *kvrpcpb.ScanLockRequest,
) (*kvrpcpb.ScanLockResponse, error) {
	return read[kvrpcpb.ScanLockResponse](ctx, s, req)
}

func (s *server) KvPrewrite(
	ctx context.Context, req *kvrpcpb.PrewriteRequest,
) (*kvrpcpb.PrewriteResponse, error) {
	admission := Admission(s.admission.Load())
	refusal, err := refuseClientGo[kvrpcpb.PrewriteResponse](admission, req.Context)
	if refusal != nil || err != nil {
		return refusal, err
	}
	if reply, err := admit[kvrpcpb.PrewriteResponse](ctx, s, req); reply != nil || err != nil {
		return reply, err
	}
	if conflict := s.turns.Conflict(ctx, req); conflict != nil {
		return &kvrpcpb.PrewriteResponse{Errors: []*kvrpcpb.KeyError{conflict}}, nil
	}
	prewrite := s.prewrite
	if isFromOwnClient(req.Context) {
		// Its commit timestamp will be new, and so above every read that misses these locks.
		prewrite = func(ctx context.Context, req *kvrpcpb.PrewriteRequest) (mvcc.Result, error) {
			return propose(ctx, s.ranges, req.Context, req)
		}
	} else if admission != Admitted {
		// An unknown client is guarded even if it has not asked for that. If it does not know to
		// try a later commit timestamp, its commit fails.
		req.MinCommitTs = max(req.MinCommitTs, req.StartVersion+1)
	}
	result, err := prewrite(ctx, req)
	for err == nil && s.rollBackLateLocks(ctx, req, result) {
		result, err = prewrite(ctx, req) // One that has met a lock has written nothing.
	}
	reply, err := answer[kvrpcpb.PrewriteResponse](req.Context, result, err)
	if err == nil {
		s.clearExpiredPrimary(ctx, req.Context, reply.Errors)
	}
	return reply, err
}

// clearExpiredPrimary rolls back the first expired primary lock that a prewrite has met, so that
// the client's next try gets past it.
//
// A client normally does this itself, with the same request. But client-go caches the outcomes of
// transactions, and takes a primary lock for gone once it knows its outcome. If `meridian range
// recover` has lost the write that removed the lock, that client would retry for ever. Clearing
// one lock for each try bounds the work, and still makes progress.
func (s *server) clearExpiredPrimary(ctx context.Context, route Route, met []*kvrpcpb.KeyError) {
	for _, keyError := range met {
		lock := keyError.GetLocked()
		if lock == nil || !bytes.Equal(lock.Key, lock.PrimaryLock) {
			continue
		}
		if now, expired := s.issued.hasOutlived(ctx, lock); expired {
			// Expiry is judged again at apply, in case a heartbeat has renewed the lock. A failure
			// can be ignored, since the client's next try comes here again.
			_, _ = propose(ctx, s.ranges, route, &kvrpcpb.CheckTxnStatusRequest{
				PrimaryKey: lock.Key, LockTs: lock.LockVersion, CurrentTs: now,
			})
			return
		}
	}
}

// KvResolveLock without keys means the whole range. That is searched here, where it holds up no
// other write. Under TLS, the outcomes that the request states are checked (outcomes.go).
func (s *server) KvResolveLock(
	ctx context.Context, req *kvrpcpb.ResolveLockRequest,
) (*kvrpcpb.ResolveLockResponse, error) {
	if len(req.Keys) > 0 && (isFromOwnClient(req.Context) || !s.ranges.PeersMayLie()) {
		return write[kvrpcpb.ResolveLockResponse](ctx, s, req)
	}
	if reply, err := admit[kvrpcpb.ResolveLockResponse](ctx, s, req); reply != nil || err != nil {
		return reply, err
	}
	if len(req.Keys) > 0 {
		result, err := s.resolveKeys(ctx, req)
		return answer[kvrpcpb.ResolveLockResponse](req.Context, result, err)
	}
	outcomes := mvcc.Outcomes(req)
	page := &kvrpcpb.ScanLockRequest{
		Context: req.Context, MaxVersion: math.MaxUint64, Limit: locksPerPage,
	}
	for {
		pageCtx, release := context.WithCancel(ctx)
		found, err := s.KvScanLock(pageCtx, page)
		release()
		if err != nil || found.RegionError != nil {
			return &kvrpcpb.ResolveLockResponse{RegionError: found.GetRegionError()}, err
		}
		result, err := s.resolve(ctx, req.Context, found.Locks, outcomes)
		if err != nil || result.Outside != nil {
			return answer[kvrpcpb.ResolveLockResponse](req.Context, result, err)
		}
		if len(found.Locks) < locksPerPage {
			return new(kvrpcpb.ResolveLockResponse), nil
		}
		// The pages overlap by one key, because the key after it may lie in the next range.
		page.StartKey = found.Locks[locksPerPage-1].Key
	}
}

func (s *server) KvTxnHeartBeat(
	ctx context.Context, req *kvrpcpb.TxnHeartBeatRequest,
) (*kvrpcpb.TxnHeartBeatResponse, error) {
	return write[kvrpcpb.TxnHeartBeatResponse](ctx, s, req)
}

func (s *server) SplitRegion(
	ctx context.Context, req *kvrpcpb.SplitRegionRequest,
) (*kvrpcpb.SplitRegionResponse, error) {
	refuse := func(why error) (*kvrpcpb.SplitRegionResponse, error) {
		if req.Context.GetRegionId() == 0 {
			return nil, why
		}
		// client-go asks by itself before a large commit, and would repeat a failed call for 40 s.
		refusal := tooLarge(req.Context, why)
		return answer[kvrpcpb.SplitRegionResponse](req.Context, mvcc.Result{}, refusal)
	}
	action := port.ActionOf(ctx, "/tikvpb.Tikv/SplitRegion")
	if caller := trust.CallerFrom(ctx); !caller.Is(trust.Admin) {
		why := status.Errorf(codes.PermissionDenied,
			"%s may not split a range: use a certificate with the role admin", caller)
		action.Denied(why)
		return refuse(why)
	}
	if reply, err := admit[kvrpcpb.SplitRegionResponse](ctx, s, req); reply != nil || err != nil {
		return reply, err
	}
	if len(req.SplitKeys) > maxSplitKeys || req.Size() > maxCommandBytes/2 {
		why := fmt.Errorf("a split may have %d keys, of 4 MiB in all", maxSplitKeys)
		refusal := tooLarge(req.Context, why)
		return answer[kvrpcpb.SplitRegionResponse](req.Context, mvcc.Result{}, refusal)
	}
	if len(req.SplitKeys) == 0 {
		return decline[kvrpcpb.SplitRegionResponse]("a split without split_keys")
	}
	if err := action.Begin(ctx, req.String()); err != nil {
		return refuse(status.Error(codes.FailedPrecondition, err.Error()))
	}
	bounds := req.SplitKeys
	for i, key := range bounds {
		if req.IsRawKv {
			bounds[i] = rangemap.CutSuffix(key)
		} else {
			bounds[i] = keycodec.Encode(key)
		}
	}
	for _, bound := range bounds {
		if err := rangemap.CheckNewBound(bound); err != nil {
			refusal := tooLarge(req.Context, err) // A client shows this one at once.
			return answer[kvrpcpb.SplitRegionResponse](req.Context, mvcc.Result{}, refusal)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	pieces, err := s.ranges.Split(ctx, req.Context, slices.CompactFunc(bounds, bytes.Equal))
	return answer[kvrpcpb.SplitRegionResponse](
		req.Context, mvcc.Result{Reply: &kvrpcpb.SplitRegionResponse{Regions: pieces}}, err)
}

// GetStoreSafeTS answers zero: no snapshot may be read from a replica that does not lead.
func (s *server) GetStoreSafeTS(
	context.Context, *kvrpcpb.StoreSafeTSRequest,
) (*kvrpcpb.StoreSafeTSResponse, error) {
	return new(kvrpcpb.StoreSafeTSResponse), nil
}

func (s *server) RawGetKeyTTL(
	context.Context, *kvrpcpb.RawGetKeyTTLRequest,
) (*kvrpcpb.RawGetKeyTTLResponse, error) {
	return decline[kvrpcpb.RawGetKeyTTLResponse](noExpiry)
}

func (s *server) KvPessimisticLock(
	context.Context, *kvrpcpb.PessimisticLockRequest,
) (*kvrpcpb.PessimisticLockResponse, error) {
	return decline[kvrpcpb.PessimisticLockResponse](noPessimism)
}

// KVPessimisticRollback succeeds, since no such lock can be held.
func (s *server) KVPessimisticRollback(
	context.Context, *kvrpcpb.PessimisticRollbackRequest,
) (*kvrpcpb.PessimisticRollbackResponse, error) {
	return new(kvrpcpb.PessimisticRollbackResponse), nil
}

func (s *server) Coprocessor(context.Context, *coprocessor.Request) (*coprocessor.Response, error) {
	return decline[coprocessor.Response](noCoprocessor)
}
