package stockclient

import (
	"context"
	"slices"
	"time"

	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
)

// markKey is the gRPC metadata that tells Meridian that a stream's calls are safe to cancel.
const markKey = "meridian-safe-to-cancel"

// Dial replaces pd.NewClientWithContext. It returns PD's client wrapped by WrapPD, and marked so
// that a cluster which refuses the unwrapped client serves it. The client lives until it is closed
// or life ends, so do not give life a deadline.
func Dial(
	life context.Context, addrs []string, security pd.SecurityOption, options ...opt.ClientOption,
) (pd.Client, error) {
	detour := grpc.WithChainUnaryInterceptor(new(startDetour).intercept)
	// Without a keepalive, gRPC stays for many minutes on a connection that a firewall has
	// forgotten. It comes first, so that the caller's own replaces it.
	alive := grpc.WithKeepaliveParams(
		keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second})
	options = slices.Concat([]opt.ClientOption{opt.WithGRPCDialOptions(alive)}, options)
	options = append(options, opt.WithGRPCDialOptions(Mark(), detour))
	client, err := pd.NewClientWithContext(life, addrs, security, options...)
	if err != nil {
		return nil, err
	}
	return WrapPD(life, client), nil
}

// Mark is for a program that makes the gRPC call Tso by itself, which a cluster cannot tell from
// PD's unwrapped client. For PD's client use Dial, since the mark alone makes nothing safe.
func Mark() grpc.DialOption { return grpc.WithChainStreamInterceptor(openMarked) }

func openMarked(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return open(metadata.AppendToOutgoingContext(ctx, markKey, "1"), desc, conn, method, options...)
}
