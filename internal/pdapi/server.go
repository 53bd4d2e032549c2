// Package pdapi speaks TiKV's placement driver protocol, so that its clients and tools work unchanged.
// PD's words and types end here: what lies behind uses its own.
package pdapi

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/coordinator"
)

// leaderWait holds GetMembers through an election, within the second that PD's client allows. Naming a dead
// leader would cost that client half a second more, and naming none a tenth.
const leaderWait = 400 * time.Millisecond

// Server is a member's PD service.
type Server struct {
	// PDServer takes the calls about placement.
	pdpb.PDServer
	Member *coordinator.Member
	// Scheme is http or https.
	Scheme string

	tsoStreams
}

// Register adds the PD and health services.
func (s *Server) Register(server *grpc.Server) {
	pdpb.RegisterPDServer(server, s)
	etcdpb.RegisterClusterServer(server, &etcdMembers{server: s})
	grpc_health_v1.RegisterHealthServer(server, health{serving: func() bool { return s.Member.Status().Leader != "" }})
}

// AnnounceMembers has the stock clients ask for the members whenever those change, until ctx ends. Otherwise they ask
// once a minute while their stream lasts, and could outlive every member that they know.
func (s *Server) AnnounceMembers(ctx context.Context) {
	for known := s.Member.Addrs(); s.Member.AwaitOtherAddrs(ctx, known) == nil; s.renew() {
		known = s.Member.Addrs()
	}
}

// GetMembers names no leader that is suspected, this member included, or clients would stay pinned to it.
func (s *Server) GetMembers(ctx context.Context, _ *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	// The caller may have seen the leader die before this member has, so the leader must answer now.
	_, fence, err := s.Member.Door().Take(ctx, 0)
	group := s.Member.AwaitLeader(ctx)
	if group.Cluster == 0 {
		return nil, status.Errorf(codes.Unavailable, "no leader: %s has not joined a group: %s", group.Name, group.Waiting)
	}
	if err != nil || group.Term < fence.Term {
		group.Leader = ""
	}
	return MembersOf(group, s.Scheme), nil
}

// MembersOf describes a group in PD's terms.
func MembersOf(group coordinator.Status, scheme string) *pdpb.GetMembersResponse {
	answer := &pdpb.GetMembersResponse{Header: &pdpb.ResponseHeader{ClusterId: group.Cluster}}
	for _, m := range group.Members {
		urls := []string{scheme + "://" + m.Addr}
		member := &pdpb.Member{Name: m.Name, MemberId: uint64(m.ID), PeerUrls: urls, ClientUrls: urls}
		answer.Members = append(answer.Members, member)
		if m.Name == group.Leader {
			answer.Leader, answer.EtcdLeader = member, member
		}
	}
	return answer
}

// GetClusterInfo says that there is no separate timestamp service.
func (s *Server) GetClusterInfo(context.Context, *pdpb.GetClusterInfoRequest) (*pdpb.GetClusterInfoResponse, error) {
	return clusterInfo(s.Member.ClusterID()), nil
}

func clusterInfo(cluster uint64) *pdpb.GetClusterInfoResponse {
	return &pdpb.GetClusterInfoResponse{
		Header:       &pdpb.ResponseHeader{ClusterId: cluster},
		ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_PD_SVC_MODE},
	}
}

// Tso is served by every member's door, so a stream outlives a change of leader.
func (s *Server) Tso(stream pdpb.PD_TsoServer) error { return s.serve(s.Member.Door(), stream) }

func checkClusterID(cluster uint64, h *pdpb.RequestHeader) error {
	if cluster == 0 {
		return status.Error(codes.Unavailable, "no leader: this process has not joined a cluster yet")
	}
	if h.GetClusterId() != cluster {
		return status.Errorf(codes.FailedPrecondition, "mismatch cluster id: this is cluster %d, not %d: check the address", cluster, h.GetClusterId())
	}
	return nil
}

type health struct {
	grpc_health_v1.UnimplementedHealthServer
	serving func() bool
}

func (h health) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if h.serving() {
		return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING}, nil
}
