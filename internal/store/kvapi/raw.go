package kvapi

import (
	"context"
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// A write without a timestamp cannot be told from a copy of it that was sent again or delayed, and
// such a copy undoes later writes. "Put 1, put 2, a copy of put 1" has the same bytes as "put 1,
// put 2, a new put 1". So raw writes and DeleteRange are refused, whoever sends them and whatever
// their route. The raw keys that earlier releases stored can still be read.
// See journal/every-write-has-a-timestamp.md.

const (
	noRawWrites = "raw writes are not served, because a repeated one can undo a later write: " +
		"use Put, Delete, CompareAndSwap or DeleteSpan of " + transactionClient +
		", and convert stored raw keys with `meridian raw convert`"
	noDeleteRange = "DeleteRange is not served, because a repeated one can destroy later " +
		"commits: use DeleteSpan of " + transactionClient
	transactionClient = "github.com/ledgerline/meridian/client/txn"
)

func (s *server) RawGet(
	ctx context.Context, req *kvrpcpb.RawGetRequest,
) (*kvrpcpb.RawGetResponse, error) {
	return read[kvrpcpb.RawGetResponse](ctx, s, req)
}

func (s *server) RawBatchGet(
	ctx context.Context, req *kvrpcpb.RawBatchGetRequest,
) (*kvrpcpb.RawBatchGetResponse, error) {
	return read[kvrpcpb.RawBatchGetResponse](ctx, s, req)
}

func (s *server) RawScan(
	ctx context.Context, req *kvrpcpb.RawScanRequest,
) (*kvrpcpb.RawScanResponse, error) {
	return read[kvrpcpb.RawScanResponse](ctx, s, req)
}

func (s *server) RawChecksum(
	ctx context.Context, req *kvrpcpb.RawChecksumRequest,
) (*kvrpcpb.RawChecksumResponse, error) {
	return read[kvrpcpb.RawChecksumResponse](ctx, s, req)
}

func (s *server) RawPut(
	ctx context.Context, req *kvrpcpb.RawPutRequest,
) (*kvrpcpb.RawPutResponse, error) {
	return refuseUntimed[kvrpcpb.RawPutResponse](noRawWrites)
}

func (s *server) RawBatchPut(
	ctx context.Context, req *kvrpcpb.RawBatchPutRequest,
) (*kvrpcpb.RawBatchPutResponse, error) {
	return refuseUntimed[kvrpcpb.RawBatchPutResponse](noRawWrites)
}

func (s *server) RawDelete(
	ctx context.Context, req *kvrpcpb.RawDeleteRequest,
) (*kvrpcpb.RawDeleteResponse, error) {
	return refuseUntimed[kvrpcpb.RawDeleteResponse](noRawWrites)
}

func (s *server) RawDeleteRange(
	ctx context.Context, req *kvrpcpb.RawDeleteRangeRequest,
) (*kvrpcpb.RawDeleteRangeResponse, error) {
	return refuseUntimed[kvrpcpb.RawDeleteRangeResponse](noRawWrites)
}

func (s *server) RawCompareAndSwap(
	ctx context.Context, req *kvrpcpb.RawCASRequest,
) (*kvrpcpb.RawCASResponse, error) {
	return refuseUntimed[kvrpcpb.RawCASResponse](noRawWrites)
}

func (s *server) KvDeleteRange(
	ctx context.Context, req *kvrpcpb.DeleteRangeRequest,
) (*kvrpcpb.DeleteRangeResponse, error) {
	return refuseUntimed[kvrpcpb.DeleteRangeResponse](noDeleteRange)
}

// RawBatchDelete is served only to `meridian raw drop`. Its copies are harmless, since the node
// lets it through only once no raw key can be written again.
func (s *server) RawBatchDelete(
	ctx context.Context, req *kvrpcpb.RawBatchDeleteRequest,
) (*kvrpcpb.RawBatchDeleteResponse, error) {
	if req.Context.GetRequestSource() != pdext.RawDropSource {
		return refuseUntimed[kvrpcpb.RawBatchDeleteResponse](noRawWrites)
	}
	action := port.ActionOf(ctx, "/tikvpb.Tikv/RawBatchDelete")
	if caller := trust.CallerFrom(ctx); !caller.Is(trust.Admin) {
		why := fmt.Errorf("%s may not drop raw keys: use a certificate with the role admin", caller)
		action.Denied(why)
		return reject[kvrpcpb.RawBatchDeleteResponse](codes.PermissionDenied, why.Error())
	}
	// The keys are users' data, of which there may be billions, so they are only counted.
	summary := fmt.Sprintf("%d raw keys of range %d", len(req.Keys), req.Context.GetRegionId())
	if err := action.Begin(ctx, summary); err != nil {
		return reject[kvrpcpb.RawBatchDeleteResponse](codes.FailedPrecondition, err.Error())
	}
	return write[kvrpcpb.RawBatchDeleteResponse](ctx, s, req)
}

func refuseUntimed[Reply any](why string) (*Reply, error) {
	return reject[Reply](codes.Unimplemented, why)
}
