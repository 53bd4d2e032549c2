package pdapi

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/meridian/internal/door"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/port"
)

// Relay is a relay's PD service. It tells a stock client that the relay is the leader, so the client stays with it
// and never sees a failover. Timestamps come from its door, and every other call is passed on to the true leader.
type Relay struct {
	Door   *door.Door
	Dialer port.Dialer

	tsoStreams
	leader leaderConn
}

// Server returns the relay's gRPC server.
func (r *Relay) Server() *grpc.Server {
	server := port.NewGRPCServer(r.Dialer.Identity, grpc.UnknownServiceHandler(r.handle))
	grpc_health_v1.RegisterHealthServer(server, health{serving: func() bool { return r.Ready(context.Background()) }})
	return server
}

// Ready says whether the relay can reach a leader and its witnesses.
func (r *Relay) Ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	_, _, err := r.Door.Take(ctx, 0)
	return err == nil
}

func (r *Relay) handle(_ any, call grpc.ServerStream) error {
	switch method, _ := grpc.MethodFromServerStream(call); method {
	case "/pdpb.PD/Tso":
		return r.serve(r.Door, call)
	case "/pdpb.PD/GetClusterInfo":
		return call.SendMsg(clusterInfo(r.Door.Cluster()))
	case "/pdpb.PD/GetMembers":
		if r.leaving.Load() {
			return errLeaving
		} else if !r.Ready(call.Context()) {
			return status.Error(codes.Unavailable, door.ErrNoLeader.Error())
		}
		return call.SendMsg(r.members(call.Context()))
	default:
		return r.passOn(method, call)
	}
}

// members lists the true members too, for when the relay dies. The client asks them all in the order of their URLs
// each minute and believes the first, so the relay's own is in capitals, which sort first.
func (r *Relay) members(ctx context.Context) *pdpb.GetMembersResponse {
	scheme := r.Dialer.Identity.Scheme() + "://"
	member := func(scheme, addr string) *pdpb.Member {
		return &pdpb.Member{Name: addr, MemberId: uint64(leadership.IDOf(addr)), ClientUrls: []string{scheme + addr}}
	}
	dialled := strings.Join(metadata.ValueFromIncomingContext(ctx, ":authority"), "")
	answer := &pdpb.GetMembersResponse{
		Header:  &pdpb.ResponseHeader{ClusterId: r.Door.Cluster()},
		Leader:  member(scheme, dialled),
		Members: []*pdpb.Member{member(strings.ToUpper(scheme), dialled)},
	}
	for _, d := range r.Door.Doors() {
		if d.Flags&fastlane.IsMember != 0 {
			answer.Members = append(answer.Members, member(scheme, d.Addr))
		}
	}
	return answer
}

// passOn copies a call's messages both ways without knowing their types: an Empty keeps all that it does not understand.
func (r *Relay) passOn(method string, call grpc.ServerStream) error {
	conn, err := r.leader.to(r.Dialer, r.Door.Leader())
	if err != nil {
		return statusOf(err)
	}
	onward, err := conn.NewStream(call.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	go func() {
		_ = copyMessages(onward, call) // The leader's verdict comes back the other way.
		_ = onward.CloseSend()
	}()
	return copyMessages(call, onward)
}

func copyMessages(to interface{ SendMsg(any) error }, from interface{ RecvMsg(any) error }) error {
	for {
		message := new(emptypb.Empty)
		if err := from.RecvMsg(message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := to.SendMsg(message); err != nil {
			return err
		}
	}
}

// leaderConn leads to the last leader that a call was passed to.
type leaderConn struct {
	mu   sync.Mutex
	addr string
	conn *grpc.ClientConn
}

func (l *leaderConn) to(dialer port.Dialer, addr string) (conn *grpc.ClientConn, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if addr == "" {
		return nil, door.ErrNoLeader
	}
	if addr != l.addr {
		if conn, err = dialer.GRPC(addr); err != nil {
			return nil, err
		}
		if l.conn != nil {
			_ = l.conn.Close()
		}
		l.addr, l.conn = addr, conn
	}
	return l.conn, nil
}

func (l *leaderConn) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil {
		_ = l.conn.Close()
	}
}
