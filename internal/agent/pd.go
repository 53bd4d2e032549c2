package agent

// This file serves PD's clients. The agent tells them that it is the only member and the leader, so
// they stay with it, and never see a failover. pdroutes.go has their lookups.

import (
	"context"
	"errors"
	"io"
	"net"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/net/netutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/pdapi"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

const (
	// maxPDRequestBytes has room for the 10,000 keys that PD's client puts in one query.
	maxPDRequestBytes = 1 << 20
	// pdCallWork is the cost of one gRPC message, in the units of allowance.go.
	pdCallWork = 50
)

// errUnwrapped has no setting that lifts it, as the members' refusal has. The agent cannot read the
// cluster's settings, and a Go program has no need of an agent.
var errUnwrapped = status.Error(codes.FailedPrecondition, "PD's unwrapped Go client is refused "+
	"timestamps, since it can return wrong ones after a cancelled call: open it with Dial of "+
	"github.com/ledgerline/meridian/stockclient, or use github.com/ledgerline/meridian/client")

// pdService answers every call that it does not define with Unimplemented. It passes nothing on.
type pdService struct {
	pdpb.UnimplementedPDServer
	*Agent
	nodes nodeAddrs
}

// ServePD speaks PD's protocol, without TLS, to the callers of a listener until ctx ends.
func (a *Agent) ServePD(ctx context.Context, listener net.Listener) error {
	server := grpc.NewServer(
		grpc.StatsHandler(allowancePerConnection{}),
		grpc.MaxConcurrentStreams(maxOpen),
		grpc.MaxRecvMsgSize(maxPDRequestBytes),
		// PD's clients ping far more often than grpc-go allows by default.
		grpc.KeepaliveEnforcementPolicy(
			keepalive.EnforcementPolicy{MinTime: fastlane.RetryAfter, PermitWithoutStream: true}),
	)
	pdpb.RegisterPDServer(server, &pdService{Agent: a})
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	defer context.AfterFunc(ctx, server.Stop)()
	err := server.Serve(netutil.LimitListener(listener, maxConnections))
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// allowancePerConnection is a stats.Handler, which is how grpc-go gives a connection a value.
type allowancePerConnection struct{}

func (h allowancePerConnection) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return context.WithValue(ctx, h, newAllowance())
}

func (allowancePerConnection) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	return ctx
}

func (allowancePerConnection) HandleConn(context.Context, stats.ConnStats) {}
func (allowancePerConnection) HandleRPC(context.Context, stats.RPCStats)   {}

func spendForPD(ctx context.Context, timestamps int) error {
	return ctx.Value(allowancePerConnection{}).(*allowance).spend(ctx, pdCallWork, timestamps)
}

func (p *pdService) header() *pdpb.ResponseHeader {
	return &pdpb.ResponseHeader{ClusterId: p.cluster.Cluster()}
}

// checkCluster keeps a caller from another cluster's answers, if the agent has been restarted with
// other addresses.
func (p *pdService) checkCluster(h *pdpb.RequestHeader) error {
	return pdapi.CheckClusterID(p.cluster.Cluster(), h)
}

func (p *pdService) GetMembers(
	ctx context.Context, _ *pdpb.GetMembersRequest,
) (*pdpb.GetMembersResponse, error) {
	caller, _ := peer.FromContext(ctx)
	urls := []string{"http://" + caller.LocalAddr.String()}
	self := &pdpb.Member{Name: "agent", MemberId: 1, ClientUrls: urls, PeerUrls: urls}
	return &pdpb.GetMembersResponse{
		Header: p.header(), Members: []*pdpb.Member{self}, Leader: self, EtcdLeader: self,
	}, spendForPD(ctx, 0)
}

func (p *pdService) GetClusterInfo(
	ctx context.Context, _ *pdpb.GetClusterInfoRequest,
) (*pdpb.GetClusterInfoResponse, error) {
	modes := []pdpb.ServiceMode{pdpb.ServiceMode_PD_SVC_MODE}
	return &pdpb.GetClusterInfoResponse{Header: p.header(), ServiceModes: modes}, spendForPD(ctx, 0)
}

// Tso serves one request of a stream at a time, as a member does.
func (p *pdService) Tso(stream pdpb.PD_TsoServer) error {
	ctx := stream.Context()
	mayBeUnwrapped := pdapi.MayBeUnwrapped(ctx)
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		// PD's client shows its caller an error only if that answers a request.
		if mayBeUnwrapped {
			return errUnwrapped
		}
		last, err := p.take(ctx, request)
		if err != nil {
			return err
		}
		err = stream.Send(&pdpb.TsoResponse{
			Header:    p.header(),
			Count:     request.Count,
			Timestamp: &pdpb.Timestamp{Physical: last.Millis(), Logical: last.Counter()},
		})
		if err != nil {
			return err
		}
	}
}

func (p *pdService) take(ctx context.Context, r *pdpb.TsoRequest) (last client.Timestamp, _ error) {
	if err := p.checkCluster(r.Header); err != nil {
		return 0, err
	}
	if err := frontend.CheckCount(r.Count); err != nil {
		return 0, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := spendForPD(ctx, int(r.Count)); err != nil {
		return 0, statusOf(err)
	}
	first, err := p.cluster.Timestamps(ctx, int(r.Count))
	return first + client.Timestamp(r.Count-1), statusOf(err)
}

// statusOf describes an error of the Go client.
func statusOf(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrWentBack):
		return status.Error(codes.DataLoss, err.Error())
	}
	return status.Error(codes.Unavailable, err.Error())
}
