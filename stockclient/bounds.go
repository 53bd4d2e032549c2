package stockclient

import (
	"context"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
)

// A raw scan sends its whole span to every node, so its request does not say which keys are that
// node's to answer. The guard learns that by overhearing the client's lookups at the coordinator.

// rangeBounds is the last route that the coordinator has given the client for each range.
type rangeBounds struct {
	// byID maps a range's ID to its bounds.
	byID sync.Map
}

type bounds struct {
	version uint64
	keys    span
}

// boundedScan is a raw scan, with the keys of the range that it was sent to.
type boundedScan struct {
	*kvrpcpb.RawScanRequest
	within span
}

// unboundedScan stands for a raw scan whose route was not overheard, or has been replaced since.
type unboundedScan struct{}

func (b *rangeBounds) note(reply any) {
	store := func(r *metapb.Region) {
		keys := span{string(r.GetStartKey()), string(r.GetEndKey())}
		b.byID.Store(r.GetId(), bounds{r.GetRegionEpoch().GetVersion(), keys})
	}
	switch r := reply.(type) {
	case *pdpb.GetRegionResponse:
		store(r.Region)
	case *pdpb.QueryRegionResponse:
		for _, found := range r.RegionsById {
			store(found.GetRegion())
		}
	}
}

// narrow returns what to compare the reply to a request with.
func (b *rangeBounds) narrow(request any) any {
	scan, isScan := request.(*kvrpcpb.RawScanRequest)
	if !isScan {
		return request
	}
	found, _ := b.byID.Load(scan.Context.GetRegionId())
	known, isKnown := found.(bounds)
	if !isKnown || known.version != scan.Context.GetRegionEpoch().GetVersion() {
		return unboundedScan{}
	}
	return boundedScan{scan, known.keys}
}

func (b *rangeBounds) overhearCall(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, reply, conn, options...)
	if err == nil {
		b.note(reply)
	}
	return err
}

func (b *rangeBounds) overhearStream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return overheardStream{stream, b}, nil
}

type overheardStream struct {
	grpc.ClientStream
	bounds *rangeBounds
}

func (s overheardStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err == nil {
		s.bounds.note(message)
	}
	return err
}
