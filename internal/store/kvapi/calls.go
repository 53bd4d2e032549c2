package kvapi

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Every call that is served. Any other is answered with gRPC's Unimplemented.

func (s *server) KvGet(ctx context.Context, req *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	return read[kvrpcpb.GetResponse](ctx, s.ranges, req)
}

func (s *server) KvBatchGet(ctx context.Context, req *kvrpcpb.BatchGetRequest) (*kvrpcpb.BatchGetResponse, error) {
	return read[kvrpcpb.BatchGetResponse](ctx, s.ranges, req)
}

func (s *server) KvScan(ctx context.Context, req *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	return read[kvrpcpb.ScanResponse](ctx, s.ranges, req)
}

func (s *server) KvScanLock(ctx context.Context, req *kvrpcpb.ScanLockRequest) (*kvrpcpb.ScanLockResponse, error) {
	return read[kvrpcpb.ScanLockResponse](ctx, s.ranges, req)
}

func (s *server) KvPrewrite(ctx context.Context, req *kvrpcpb.PrewriteRequest) (*kvrpcpb.PrewriteResponse, error) {
	return write[kvrpcpb.PrewriteResponse](ctx, s.ranges, req)
}

func (s *server) KvCommit(ctx context.Context, req *kvrpcpb.CommitRequest) (*kvrpcpb.CommitResponse, error) {
	return write[kvrpcpb.CommitResponse](ctx, s.ranges, req)
}

func (s *server) KvBatchRollback(ctx context.Context, req *kvrpcpb.BatchRollbackRequest) (*kvrpcpb.BatchRollbackResponse, error) {
	return write[kvrpcpb.BatchRollbackResponse](ctx, s.ranges, req)
}

func (s *server) KvCheckTxnStatus(ctx context.Context, req *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	return write[kvrpcpb.CheckTxnStatusResponse](ctx, s.ranges, req)
}

// KvResolveLock without keys means the whole range. That is searched here, where it holds up no other write.
func (s *server) KvResolveLock(ctx context.Context, req *kvrpcpb.ResolveLockRequest) (*kvrpcpb.ResolveLockResponse, error) {
	keys := req.Keys
	if len(keys) == 0 {
		found, err := s.KvScanLock(ctx, &kvrpcpb.ScanLockRequest{Context: req.Context, MaxVersion: math.MaxUint64})
		if err != nil || found.RegionError != nil {
			return &kvrpcpb.ResolveLockResponse{RegionError: found.GetRegionError()}, err
		}
		fates := mvcc.Fates(req)
		for _, lock := range found.Locks {
			if _, decided := fates[lock.LockVersion]; decided {
				keys = append(keys, lock.Key)
			}
		}
	}
	for req.Keys = range slices.Chunk(keys, keysPerCommand) {
		if reply, err := write[kvrpcpb.ResolveLockResponse](ctx, s.ranges, req); err != nil || reply.RegionError != nil {
			return reply, err
		}
	}
	return new(kvrpcpb.ResolveLockResponse), nil
}

func (s *server) KvTxnHeartBeat(ctx context.Context, req *kvrpcpb.TxnHeartBeatRequest) (*kvrpcpb.TxnHeartBeatResponse, error) {
	return write[kvrpcpb.TxnHeartBeatResponse](ctx, s.ranges, req)
}

func (s *server) RawGet(ctx context.Context, req *kvrpcpb.RawGetRequest) (*kvrpcpb.RawGetResponse, error) {
	return read[kvrpcpb.RawGetResponse](ctx, s.ranges, req)
}

func (s *server) RawBatchGet(ctx context.Context, req *kvrpcpb.RawBatchGetRequest) (*kvrpcpb.RawBatchGetResponse, error) {
	return read[kvrpcpb.RawBatchGetResponse](ctx, s.ranges, req)
}

func (s *server) RawScan(ctx context.Context, req *kvrpcpb.RawScanRequest) (*kvrpcpb.RawScanResponse, error) {
	return read[kvrpcpb.RawScanResponse](ctx, s.ranges, req)
}

func (s *server) RawChecksum(ctx context.Context, req *kvrpcpb.RawChecksumRequest) (*kvrpcpb.RawChecksumResponse, error) {
	return read[kvrpcpb.RawChecksumResponse](ctx, s.ranges, req)
}

func (s *server) RawPut(ctx context.Context, req *kvrpcpb.RawPutRequest) (*kvrpcpb.RawPutResponse, error) {
	return write[kvrpcpb.RawPutResponse](ctx, s.ranges, req)
}

func (s *server) RawBatchPut(ctx context.Context, req *kvrpcpb.RawBatchPutRequest) (*kvrpcpb.RawBatchPutResponse, error) {
	return write[kvrpcpb.RawBatchPutResponse](ctx, s.ranges, req)
}

func (s *server) RawDelete(ctx context.Context, req *kvrpcpb.RawDeleteRequest) (*kvrpcpb.RawDeleteResponse, error) {
	return write[kvrpcpb.RawDeleteResponse](ctx, s.ranges, req)
}

func (s *server) RawBatchDelete(ctx context.Context, req *kvrpcpb.RawBatchDeleteRequest) (*kvrpcpb.RawBatchDeleteResponse, error) {
	return write[kvrpcpb.RawBatchDeleteResponse](ctx, s.ranges, req)
}

func (s *server) RawDeleteRange(ctx context.Context, req *kvrpcpb.RawDeleteRangeRequest) (*kvrpcpb.RawDeleteRangeResponse, error) {
	return write[kvrpcpb.RawDeleteRangeResponse](ctx, s.ranges, req)
}

func (s *server) RawCompareAndSwap(ctx context.Context, req *kvrpcpb.RawCASRequest) (*kvrpcpb.RawCASResponse, error) {
	return write[kvrpcpb.RawCASResponse](ctx, s.ranges, req)
}

func (s *server) SplitRegion(ctx context.Context, req *kvrpcpb.SplitRegionRequest) (*kvrpcpb.SplitRegionResponse, error) {
	if len(req.SplitKeys) == 0 {
		return decline[kvrpcpb.SplitRegionResponse]("a split without split_keys")
	}
	bounds := req.SplitKeys
	if !req.IsRawKv {
		for i, key := range bounds {
			bounds[i] = mvcc.Position(key)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	pieces, err := s.ranges.Split(ctx, req.Context, slices.CompactFunc(bounds, bytes.Equal))
	return answer[kvrpcpb.SplitRegionResponse](req.Context, mvcc.Result{Reply: &kvrpcpb.SplitRegionResponse{Regions: pieces}}, err)
}

// GetStoreSafeTS answers zero: no snapshot may be read from a replica that does not lead.
func (s *server) GetStoreSafeTS(context.Context, *kvrpcpb.StoreSafeTSRequest) (*kvrpcpb.StoreSafeTSResponse, error) {
	return new(kvrpcpb.StoreSafeTSResponse), nil
}

func (s *server) RawGetKeyTTL(context.Context, *kvrpcpb.RawGetKeyTTLRequest) (*kvrpcpb.RawGetKeyTTLResponse, error) {
	return decline[kvrpcpb.RawGetKeyTTLResponse](noExpiry)
}

func (s *server) KvPessimisticLock(context.Context, *kvrpcpb.PessimisticLockRequest) (*kvrpcpb.PessimisticLockResponse, error) {
	return decline[kvrpcpb.PessimisticLockResponse](noPessimism)
}

// KVPessimisticRollback succeeds, since no such lock can be held.
func (s *server) KVPessimisticRollback(context.Context, *kvrpcpb.PessimisticRollbackRequest) (*kvrpcpb.PessimisticRollbackResponse, error) {
	return new(kvrpcpb.PessimisticRollbackResponse), nil
}

func (s *server) KvDeleteRange(context.Context, *kvrpcpb.DeleteRangeRequest) (*kvrpcpb.DeleteRangeResponse, error) {
	return decline[kvrpcpb.DeleteRangeResponse]("destroying a span of transactional keys; delete them in transactions")
}

func (s *server) Coprocessor(context.Context, *coprocessor.Request) (*coprocessor.Response, error) {
	return decline[coprocessor.Response](noCoprocessor)
}
