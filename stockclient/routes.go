package stockclient

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/util/async"
)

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

// guardedClient takes routes only from the coordinator, and no keys that it has not asked for.
//
// A storage node that refuses a request with EpochNotMatch may list the ranges to use instead.
// client-go caches those, whatever keys they cover. So the thief of one node's certificate could
// have all of the client's requests sent to itself. Here the list is dropped, and the client then
// asks the coordinator.
type guardedClient struct{ tikv.Client }

func (c guardedClient) SendRequest(
	ctx context.Context, addr string, request *tikvrpc.Request, timeout time.Duration,
) (*tikvrpc.Response, error) {
	reply, err := c.Client.SendRequest(ctx, addr, request, timeout)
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
