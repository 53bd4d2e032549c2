package kvapi

import (
	"bytes"
	"context"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/resend"
)

// isRawWrite says whether a reply is to a request that does harm if it is carried out twice.
func isRawWrite[Reply any]() bool {
	switch any((*Reply)(nil)).(type) {
	case *kvrpcpb.RawPutResponse, *kvrpcpb.RawBatchPutResponse, *kvrpcpb.RawCASResponse,
		*kvrpcpb.RawDeleteResponse, *kvrpcpb.RawBatchDeleteResponse,
		*kvrpcpb.RawDeleteRangeResponse, *kvrpcpb.DeleteRangeResponse:
		return true
	}
	return false
}

// answerCopy answers a put or a deletion that may have been applied before, and so is not applied
// now. If the keys already are as it would leave them, it has succeeded in either case.
func answerCopy[Reply any](ctx context.Context, s *server, request routed) (*Reply, error) {
	if s.changesNothing(ctx, request) {
		return new(Reply), nil
	}
	return answer[Reply](request.GetContext(), mvcc.Result{}, resend.ErrSeen)
}

// changesNothing is false if it cannot tell.
func (s *server) changesNothing(ctx context.Context, request routed) bool {
	route := request.GetContext()
	get := &kvrpcpb.RawBatchGetRequest{Context: route}
	var want []*kvrpcpb.KvPair
	switch r := request.(type) {
	case *kvrpcpb.RawPutRequest:
		want = []*kvrpcpb.KvPair{{Key: r.Key, Value: r.Value}}
	case *kvrpcpb.RawBatchPutRequest:
		want = r.Pairs
	case *kvrpcpb.RawDeleteRequest:
		get.Keys = [][]byte{r.Key}
	case *kvrpcpb.RawBatchDeleteRequest:
		get.Keys = r.Keys
	default:
		return false
	}
	for _, pair := range want {
		get.Keys = append(get.Keys, pair.GetKey())
	}
	found, err := s.RawBatchGet(ctx, get)
	if err != nil || found.RegionError != nil {
		return false
	}
	return slices.EqualFunc(found.Pairs, want, func(a, b *kvrpcpb.KvPair) bool {
		return bytes.Equal(a.GetValue(), b.GetValue())
	})
}
