package stockclient

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/util/async"
	"google.golang.org/grpc"
)

// GuardRawRoutes is an option for rawkv.NewClientWithOpts, with which the client takes routes only
// from the coordinator.
//
// A storage node that refuses a request with EpochNotMatch may list the ranges to use instead.
// client-go caches those, whatever keys they cover. So the thief of one node's certificate could
// have all of the client's requests sent to itself. Here the list is dropped, and the client then
// asks the coordinator.
func GuardRawRoutes() rawkv.ClientOpt {
	return rawkv.WithGRPCDialOptions(
		grpc.WithChainUnaryInterceptor(guardCall), grpc.WithChainStreamInterceptor(guardStream))
}

// listingRoutes returns the part of a reply that lists routes, or nil if it has none.
func listingRoutes(reply any) *errorpb.EpochNotMatch {
	refusable, canRefuse := reply.(interface{ GetRegionError() *errorpb.Error })
	if !canRefuse {
		return nil
	}
	if stale := refusable.GetRegionError().GetEpochNotMatch(); len(stale.GetCurrentRegions()) > 0 {
		return stale
	}
	return nil
}

func dropRoutes(reply any) {
	if stale := listingRoutes(reply); stale != nil {
		stale.CurrentRegions = nil
	}
}

func guardCall(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, reply, conn, options...)
	dropRoutes(reply)
	return err
}

func guardStream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return guardedStream{stream}, nil
}

type guardedStream struct{ grpc.ClientStream }

func (s guardedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	batch, _ := message.(*tikvpb.BatchCommandsResponse)
	for _, one := range batch.GetResponses() {
		if reply, err := tikvrpc.FromBatchCommandsResponse(one); err == nil {
			dropRoutes(reply.Resp)
		}
	}
	return err
}

// guardedClient does the same for a transactional client, which takes no options for gRPC.
type guardedClient struct{ tikv.Client }

func (c guardedClient) SendRequest(
	ctx context.Context, addr string, request *tikvrpc.Request, timeout time.Duration,
) (*tikvrpc.Response, error) {
	reply, err := c.Client.SendRequest(ctx, addr, request, timeout)
	return withoutRoutes(request, reply, err)
}

func (c guardedClient) SendRequestAsync(
	ctx context.Context, addr string, request *tikvrpc.Request,
	done async.Callback[*tikvrpc.Response],
) {
	done.Inject(func(reply *tikvrpc.Response, err error) (*tikvrpc.Response, error) {
		return withoutRoutes(request, reply, err)
	})
	c.Client.SendRequestAsync(ctx, addr, request, done)
}

// withoutRoutes makes a new reply, since client-go can hand the same one to several callers.
func withoutRoutes(
	request *tikvrpc.Request, reply *tikvrpc.Response, err error,
) (*tikvrpc.Response, error) {
	if err != nil || reply == nil || listingRoutes(reply.Resp) == nil {
		return reply, err
	}
	stale := &errorpb.Error{EpochNotMatch: new(errorpb.EpochNotMatch)}
	return tikvrpc.GenRegionErrorResp(request, stale)
}
