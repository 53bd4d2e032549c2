// Package pdapi speaks the gRPC protocol of PD, TiKV's placement driver, so that PD's clients and
// tools work unchanged. A "stock client" is PD's own unmodified Go client, as opposed to
// Meridian's.
//
// PD's words and types end at this package: a region is a range, a peer is a replica, a store is a
// storage node, and an operator is a move. The package has four parts:
//
//   - Handlers translate each call for package placement (placement.go, regions.go, stores.go,
//     heartbeat.go, scatter.go, gc.go, etcd.go). fields.go says what is done with each request
//     field.
//   - The Forwarder lets a follower or a relay pass a call on to the leader (forward.go, path.go).
//   - tso.go serves PD's timestamp stream from the local frontend.
//   - Steering spreads stock clients over the frontends, and moves them off a bad one (steer.go).
package pdapi

import (
	"context"
	"time"

	storagepb "github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// leaderWait is how long GetMembers waits for an election to end. It is within the 1 s that a stock
// client allows for the call. Waiting is cheaper than answering at once: naming a dead leader costs
// that client another 500 ms, and naming none 100 ms.
const leaderWait = 400 * time.Millisecond

// Server is a member's PD service.
type Server struct {
	// PDServer handles the calls about placement.
	pdpb.PDServer
	Member *member.Member
	Etcd   *Etcd
	// Scheme is http or https.
	Scheme string
	// UnwrappedUses is what the frontends have told this member of PD's unwrapped client.
	UnwrappedUses UnwrappedUses

	*Steering
	announcer announcer
}

// GroupOfMember returns the group as a member knows it.
func GroupOfMember(m *member.Member) Group {
	leads := func() bool {
		_, err := m.Term()
		return err == nil
	}
	leader := func() string { return m.Status().LeaderAddr }
	return Group{
		Members: m.Addrs, Leader: leader, Cluster: m.ClusterID, Founding: m.Founding, Leads: leads,
		Relays: m.Frontend().Relays,
	}
}

// Register adds the PD, etcd, health and reflection services to a gRPC server, which must have been
// made with the option RefuseUnsupported.
func (s *Server) Register(server *grpc.Server) {
	pdpb.RegisterPDServer(server, s)
	etcdpb.RegisterKVServer(server, s.Etcd)
	storagepb.RegisterMetaStorageServer(server, &metaStorage{etcd: s.Etcd})
	etcdpb.RegisterClusterServer(server, &etcdMembers{server: s})
	grpc_health_v1.RegisterHealthServer(server,
		health{serving: func() bool { return s.Member.Status().Leader != "" }})
	registerReflection(server)
}

// AnnounceMembers makes the stock clients call GetMembers whenever the members change, until ctx
// ends. Left alone, such a client asks only once a minute while its stream works, and every member
// that it knows of could be replaced in that time.
func (s *Server) AnnounceMembers(ctx context.Context) {
	for known := s.Member.Addrs(); s.Member.AwaitOtherAddrs(ctx, known) == nil; s.renew() {
		known = s.Member.Addrs()
	}
}

// GetMembers lists the members and names the leader. It has three kinds of callers: a storage
// node's long poll, which carries a fence; a stock client, which is steered; and anyone else.
//
// It names a leader only if that leader has just passed a quorum check, even when it is this
// member. Otherwise clients would stay pinned to a leader that is dead or cut off.
func (s *Server) GetMembers(
	ctx context.Context, r *pdpb.GetMembersRequest,
) (*pdpb.GetMembersResponse, error) {
	if cluster := protocol.FencedIn(ctx); cluster != 0 && trust.CallerFrom(ctx).Is(trust.Store) {
		if from, ok := peer.FromContext(ctx); ok {
			s.Member.NoteOrphan(cluster, from.Addr.String())
		}
	}
	if known, polls := protocol.KnownFence(r.GetHeader()); polls {
		return s.awaitLeading(ctx, known), nil
	}
	if steered := s.steer(ctx, r); steered != nil {
		return steered, nil
	}
	if s.isGreeting(ctx, r) {
		defer s.noteGreeting(ctx)
	}
	nameCluster := s.clusterNamer(ctx, r) // This goes by the deadline, which is shortened next.
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	// The caller may have seen the leader die before this member has, so make a new quorum check.
	fence, err := s.Member.ConfirmLeader(ctx)
	group := s.Member.AwaitLeader(ctx)
	if group.Cluster == 0 {
		return nil, status.Errorf(codes.Unavailable, "no leader: %s has not joined a group: %s",
			group.Name, group.Waiting)
	}
	if err != nil || group.Term < fence.Term {
		group.Leader = ""
	}
	answer := MembersOf(group, s.Scheme)
	if group.Leader != "" {
		s.nameFence(answer.Header, fence)
	} else if group.Founding != 0 {
		protocol.AddFounding(answer.Header, protocol.Founding(group.Founding))
	}
	nameCluster(answer)
	return answer, nil
}

// nameFence gives an answer to GetMembers the leader's fence, and the founding that it belongs to.
func (s *Server) nameFence(h *pdpb.ResponseHeader, fence leadership.Fence) {
	protocol.SetFence(h, fence)
	protocol.AddFounding(h, protocol.Founding(leadership.FoundingIn(s.Member.State().Records)))
}

// MembersOf describes a group in PD's terms.
func MembersOf(group member.Status, scheme string) *pdpb.GetMembersResponse {
	answer := &pdpb.GetMembersResponse{Header: &pdpb.ResponseHeader{ClusterId: group.Cluster}}
	for _, m := range group.Members {
		urls := []string{scheme + "://" + m.Addr}
		member := &pdpb.Member{
			Name:       m.Name,
			MemberId:   uint64(m.ID),
			PeerUrls:   urls,
			ClientUrls: urls,
		}
		answer.Members = append(answer.Members, member)
		if m.Name == group.Leader {
			answer.Leader = member
			answer.EtcdLeader = member
		}
	}
	return answer
}

// GetClusterInfo says that there is no separate timestamp service, as there is in PD's microservice
// mode. Other frontends call it for this member's ruling (unwrapped.go).
func (s *Server) GetClusterInfo(
	ctx context.Context, _ *pdpb.GetClusterInfoRequest,
) (*pdpb.GetClusterInfoResponse, error) {
	s.UnwrappedUses.hear(ctx)
	sendRuling(ctx, s.Member.State())
	return clusterInfo(s.Member.ClusterID()), nil
}

func clusterInfo(cluster uint64) *pdpb.GetClusterInfoResponse {
	return &pdpb.GetClusterInfoResponse{
		Header:       &pdpb.ResponseHeader{ClusterId: cluster},
		ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_PD_SVC_MODE},
	}
}

// Tso is served by this member's frontend whether or not it leads, so a stream outlives a change of
// leader.
func (s *Server) Tso(stream pdpb.PD_TsoServer) error { return s.serve(s.Member.Frontend(), stream) }

// UpdateGCSafePoint refuses a safe point in the future. The safe point never falls, so such a value
// would fail every transaction until that time came, and a later recovery would have to start its
// timestamps above it.
func (s *Server) UpdateGCSafePoint(
	ctx context.Context, r *pdpb.UpdateGCSafePointRequest,
) (*pdpb.UpdateGCSafePointResponse, error) {
	now, _, err := s.Member.Frontend().Take(ctx, 1)
	if err != nil {
		return nil, statusOf(err)
	}
	if r.SafePoint > uint64(now) {
		return nil, status.Errorf(codes.InvalidArgument,
			"the safe point %d is above every timestamp so far: use one that has been issued",
			r.SafePoint)
	}
	return s.PDServer.UpdateGCSafePoint(ctx, r)
}

func checkClusterID(cluster uint64, h *pdpb.RequestHeader) error {
	if cluster == 0 {
		return status.Error(codes.Unavailable,
			"no leader: this process has not joined a cluster yet")
	}
	if h.GetClusterId() != cluster {
		return status.Errorf(codes.FailedPrecondition,
			"mismatch cluster id: this is cluster %d, not %d: check the address",
			cluster, h.GetClusterId())
	}
	return nil
}

type health struct {
	grpc_health_v1.UnimplementedHealthServer
	serving func() bool
}

func (h health) Check(
	context.Context, *grpc_health_v1.HealthCheckRequest,
) (*grpc_health_v1.HealthCheckResponse, error) {
	if h.serving() {
		return &grpc_health_v1.HealthCheckResponse{
			Status: grpc_health_v1.HealthCheckResponse_SERVING,
		}, nil
	}
	return &grpc_health_v1.HealthCheckResponse{
		Status: grpc_health_v1.HealthCheckResponse_NOT_SERVING,
	}, nil
}
