package pdapi

import (
	"context"
	"net/http"
	"strings"

	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

// Relay is a relay's PD service. It tells a stock client that the relay is the leader, so the
// client stays with it and never sees a failover. Timestamps come from its frontend, and every
// other call is passed on to the true leader.
type Relay struct {
	Frontend  *frontend.Frontend
	Dialer    port.Dialer
	Forwarder *Forwarder

	*Steering
}

// GroupOfRelay returns the group as a relay's frontend knows it. A frontend can serve for a moment
// before it has received the list of frontends. Its seed addresses stand in for the members then,
// because a stock client that is given no member could never leave this relay.
func GroupOfRelay(d *frontend.Frontend, seeds []string) Group {
	members := func() (addrs []string) {
		for _, listed := range d.Frontends() {
			if listed.Flags&fastlane.IsMember != 0 {
				addrs = append(addrs, listed.Addr)
			}
		}
		if len(addrs) == 0 {
			return seeds
		}
		return addrs
	}
	never := func() bool { return false }
	return Group{
		Members: members, Leader: d.Leader, Cluster: d.Cluster, Leads: never, Relays: d.Relays,
		Founding: d.Founding,
	}
}

// Server returns the relay's gRPC server.
func (r *Relay) Server() *grpc.Server {
	options := append(Gated(r.Forwarder.Gate), grpc.UnknownServiceHandler(r.handle))
	server := port.NewGRPCServer(r.Dialer.Identity, options...)
	grpc_health_v1.RegisterHealthServer(server,
		health{serving: func() bool { return r.Ready(context.Background()) }})
	return server
}

// Ready says whether a quorum check through this relay succeeds.
func (r *Relay) Ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	_, err := r.Frontend.ConfirmLeader(ctx)
	return err == nil
}

func (r *Relay) handle(_ any, call grpc.ServerStream) error {
	if err := r.Forwarder.checkCall(call.Context()); err != nil {
		return err
	}
	switch method, _ := grpc.MethodFromServerStream(call); method {
	case "/pdpb.PD/Tso":
		return r.serve(r.Frontend, call)
	case "/pdpb.PD/GetClusterInfo":
		return call.SendMsg(clusterInfo(r.Frontend.Cluster()))
	case "/pdpb.PD/GetMembers":
		return r.getMembers(call)
	case "/etcdserverpb.Cluster/MemberList":
		return r.listEtcdMembers(method, call)
	default:
		return r.Forwarder.passOn(method, call)
	}
}

func (r *Relay) getMembers(call grpc.ServerStream) error {
	ctx := call.Context()
	request := new(pdpb.GetMembersRequest)
	if err := call.RecvMsg(request); err != nil {
		return err
	}
	if steered := r.steer(ctx, request); steered != nil {
		return call.SendMsg(steered)
	}
	if r.isGreeting(ctx, request) {
		r.noteGreeting(ctx)
	}
	if request.GetHeader().GetClusterId() != 0 {
		// A caller that sends the cluster ID is past discovery, and wants the true members.
		answer, err := r.Forwarder.invoke(ctx, "/pdpb.PD/GetMembers", request)
		if err != nil {
			return err
		}
		return call.SendMsg(answer)
	}
	if r.leaving.Load() {
		return errLeaving
	}
	nameCluster := r.clusterNamer(ctx, request)
	if !r.Ready(ctx) {
		return status.Error(codes.Unavailable, frontend.ErrNoLeader.Error())
	}
	scheme := r.Dialer.Identity.Scheme()
	if trust.CallerFrom(ctx).Is(trust.Gateway) {
		answer := r.answerNaming(dialledAddr(ctx))
		// This is not PD's Go client, so it may not accept a scheme in capitals. See steer.go.
		answer.Leader = memberAt(scheme, dialledAddr(ctx))
		nameCluster(answer)
		return call.SendMsg(answer)
	}
	// A relay cannot forward calls with the rights of a storage node or an admin, so it sends those
	// callers to the members.
	answer := &pdpb.GetMembersResponse{
		Header: &pdpb.ResponseHeader{ClusterId: r.Frontend.Cluster()},
	}
	leader := r.Frontend.Leader()
	for _, addr := range r.config.Members() {
		answer.Members = append(answer.Members, memberAt(scheme, addr))
		if addr == leader {
			answer.Leader = memberAt(scheme, addr)
		}
	}
	nameCluster(answer)
	return call.SendMsg(answer)
}

// listEtcdMembers adds this relay to the members. etcd's client replaces its addresses with that
// list, and a gateway may reach no other. An admin is not given the relay, which cannot pass its
// writes on. No other relay is added: see etcdMembers.
func (r *Relay) listEtcdMembers(method string, call grpc.ServerStream) error {
	ctx := call.Context()
	request := new(etcdpb.MemberListRequest)
	if err := call.RecvMsg(request); err != nil {
		return err
	}
	list := new(etcdpb.MemberListResponse)
	if err := r.Forwarder.invokeInto(ctx, method, request, list); err != nil {
		return err
	}
	if trust.CallerFrom(ctx).Is(trust.Gateway) {
		self := memberAt(r.Dialer.Identity.Scheme(), dialledAddr(ctx))
		list.Members = append(list.Members, etcdMemberOf(self))
	}
	return call.SendMsg(list)
}

// RedirectPattern is PD's HTTP API, which tools call at the address that GetMembers has named.
const RedirectPattern = "/pd/api/"

// Redirect sends a tool to the leader, where the tool presents its own certificate.
func (r *Relay) Redirect(w http.ResponseWriter, request *http.Request) {
	leader := r.Frontend.Leader()
	if leader == "" {
		http.Error(w, frontend.ErrNoLeader.Error(), http.StatusServiceUnavailable)
		return
	}
	scheme := r.Dialer.Identity.Scheme()
	url := scheme + "://" + leader
	if user, _, _ := request.BasicAuth(); strings.HasPrefix(user, clusterUser) {
		url = urlInCluster(scheme, r.Frontend.Cluster(), leader)
	}
	http.Redirect(w, request, url+request.URL.RequestURI(), http.StatusTemporaryRedirect)
}
