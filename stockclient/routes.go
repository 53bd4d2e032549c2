package stockclient

import (
	"context"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/util/async"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
)

// GuardRawRoutes is an option for rawkv.NewClientWithOpts, with which the client takes routes only
// from the coordinator.
//
// A storage node that refuses a request with EpochNotMatch may list the ranges to use instead.
// client-go caches those, whatever keys they cover. So the thief of one node's certificate could
// have all of the client's requests sent to itself. Here the list is dropped, and the client then
// asks the coordinator.
//
// A read also fails if a node answers it with a key that was not asked for. And a write that may
// have reached a node is not sent again: it ends in "the outcome is unknown". Such a write may
// still arrive, even after a read. To have the nodes refuse it, repeat it through the same client.
func GuardRawRoutes() rawkv.ClientOpt { return perClient(newRawGuard) }

// newRawGuard returns the options of one client. Another may be of a cluster with other bounds.
func newRawGuard() []rawkv.ClientOpt {
	b := new(rangeBounds)
	atCoordinator := rawkv.WithPDOptions(opt.WithGRPCDialOptions(
		grpc.WithChainUnaryInterceptor(b.overhearCall, findFirstRange),
		grpc.WithChainStreamInterceptor(b.overhearStream)))
	w := newRawWrites()
	atNodes := rawkv.WithGRPCDialOptions(
		grpc.WithChainUnaryInterceptor(b.guardCall, w.guardCall),
		grpc.WithChainStreamInterceptor(b.guardStream, w.guardStream))
	return []rawkv.ClientOpt{atCoordinator, atNodes}
}

// perClient joins options that are made anew for each client. It is generic because client-go does
// not export what they apply to.
func perClient[Option ~func(Settings), Settings any](newOptions func() []Option) Option {
	return func(s Settings) {
		for _, apply := range newOptions() {
			apply(s)
		}
	}
}

func regionErrorOf(reply any) *errorpb.Error {
	refusable, canRefuse := reply.(interface{ GetRegionError() *errorpb.Error })
	if !canRefuse {
		return nil
	}
	return refusable.GetRegionError()
}

// listingRoutes returns the part of a reply that lists routes, or nil if it has none.
func listingRoutes(reply any) *errorpb.EpochNotMatch {
	if stale := regionErrorOf(reply).GetEpochNotMatch(); len(stale.GetCurrentRegions()) > 0 {
		return stale
	}
	return nil
}

func dropRoutes(reply any) {
	if stale := listingRoutes(reply); stale != nil {
		stale.CurrentRegions = nil
	}
}

func (b *rangeBounds) guardCall(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	asked := b.narrow(request)
	err := invoke(ctx, method, request, reply, conn, options...)
	dropRoutes(reply)
	refuseForeignPairs(asked, reply)
	return err
}

func (b *rangeBounds) guardStream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return &guardedStream{ClientStream: stream, bounds: b}, nil
}

type guardedStream struct {
	grpc.ClientStream
	bounds *rangeBounds
	// reads maps the ID of each batch read or scan that awaits its reply to its request.
	reads sync.Map
}

// decode is needed because client-go has encoded the request already, in a type of its own.
func decode(one *batchedRequest) (*batchedRequest, error) {
	decoded := new(batchedRequest)
	encoded, err := one.Marshal()
	if err == nil {
		err = decoded.Unmarshal(encoded)
	}
	return decoded, err
}

func (s *guardedStream) SendMsg(message any) error {
	batch, _ := message.(*tikvpb.BatchCommandsRequest)
	for i, one := range batch.GetRequests() {
		decoded, err := decode(one)
		if err != nil {
			return err
		}
		if read := decoded.GetRawBatchGet(); read != nil {
			s.reads.Store(batch.RequestIds[i], read)
		} else if read := decoded.GetRawScan(); read != nil {
			s.reads.Store(batch.RequestIds[i], s.bounds.narrow(read))
		}
	}
	return s.ClientStream.SendMsg(message)
}

func (s *guardedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	batch, _ := message.(*tikvpb.BatchCommandsResponse)
	for i, one := range batch.GetResponses() {
		var request any
		if i < len(batch.RequestIds) {
			request, _ = s.reads.LoadAndDelete(batch.RequestIds[i])
		}
		if reply, err := tikvrpc.FromBatchCommandsResponse(one); err == nil {
			dropRoutes(reply.Resp)
			refuseForeignPairs(request, reply.Resp)
		}
	}
	return err
}

// guardedClient does the same for a transactional client, which takes no options for gRPC.
type guardedClient struct {
	tikv.Client
	deletions *failedDeletions
}

func (c guardedClient) SendRequest(
	ctx context.Context, addr string, request *tikvrpc.Request, timeout time.Duration,
) (*tikvrpc.Response, error) {
	reply, err := c.deletions.guard(ctx, request, func() (*tikvrpc.Response, error) {
		return c.Client.SendRequest(ctx, addr, request, timeout)
	})
	return guardReply(request, reply, err)
}

func (c guardedClient) SendRequestAsync(
	ctx context.Context, addr string, request *tikvrpc.Request,
	done async.Callback[*tikvrpc.Response],
) {
	done.Inject(func(reply *tikvrpc.Response, err error) (*tikvrpc.Response, error) {
		return guardReply(request, reply, err)
	})
	c.Client.SendRequestAsync(ctx, addr, request, detachedCallback{done})
}

// detachedCallback hands its result over in a goroutine of its own. The client's Schedule can block
// for ever if the caller's context has just ended, and would stop all replies on its connection.
type detachedCallback struct {
	async.Callback[*tikvrpc.Response]
}

func (c detachedCallback) Schedule(reply *tikvrpc.Response, err error) {
	go c.Callback.Schedule(reply, err)
}

// guardReply makes a new reply, since client-go can hand the same one to several callers.
func guardReply(
	request *tikvrpc.Request, reply *tikvrpc.Response, err error,
) (*tikvrpc.Response, error) {
	if err != nil || reply == nil {
		return reply, err
	}
	if hasForeignPairs(request.Req, reply.Resp) {
		return tikvrpc.GenRegionErrorResp(request, foreignPairs())
	}
	if listingRoutes(reply.Resp) == nil {
		return reply, nil
	}
	stale := &errorpb.Error{EpochNotMatch: new(errorpb.EpochNotMatch)}
	return tikvrpc.GenRegionErrorResp(request, stale)
}
