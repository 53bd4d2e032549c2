package stockclient

import (
	"context"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/pd/client/circuitbreaker"
	"google.golang.org/grpc"
)

// To find the range that ends at a key, client-go asks for the range at that key, and then for the
// one before it. If the two are merged in between and are the first, there is none, and the client
// repeats only the second question until it gives up. The range that it wants is then the first.

// findFirstRange gives that answer to the client's cache of routes, which alone makes its lookups
// under a circuit breaker. Any other caller of GetPrevRegion is told that there is no such range.
func findFirstRange(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, reply, conn, options...)
	if err != nil || method != "/pdpb.PD/GetPrevRegion" || circuitbreaker.FromContext(ctx) == nil {
		return err
	}
	before := reply.(*pdpb.GetRegionResponse)
	if before.Region != nil || before.GetHeader().GetError() != nil {
		return nil
	}
	var at pdpb.GetRegionResponse
	err = invoke(ctx, "/pdpb.PD/GetRegion", request, &at, conn, options...)
	if err == nil && at.Region != nil && len(at.Region.StartKey) == 0 {
		*before = at
	}
	return err
}
