package cluster

import (
	"context"
	"sync"

	"google.golang.org/grpc"
)

// GRPCToLeader connects to leader as an admin, until ctx ends. Calls stay with one member until one
// fails, and later ones go to whichever member leads then. An election can come at any time, so a
// follower that a test kills may be the member that led when the connection was made.
func (c *Cluster) GRPCToLeader(
	ctx context.Context, leader *Node, options ...grpc.DialOption,
) (*grpc.ClientConn, error) {
	f := &leaderFollower{cluster: c, ctx: ctx, options: options}
	if err := f.moveTo(leader); err != nil {
		return nil, err
	}
	// PD's generated clients take no interface. This connection carries no call itself.
	return c.Dialer().GRPC(leader.Addr,
		grpc.WithUnaryInterceptor(f.invoke), grpc.WithStreamInterceptor(f.newStream))
}

// leaderFollower holds the connections behind one of GRPCToLeader.
type leaderFollower struct {
	cluster *Cluster
	ctx     context.Context
	options []grpc.DialOption

	mu    sync.Mutex // guards the fields below
	addr  string
	inUse *grpc.ClientConn
}

func (f *leaderFollower) invoke(
	ctx context.Context, method string, request, answer any,
	_ *grpc.ClientConn, _ grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := f.conn().Invoke(ctx, method, request, answer, options...)
	if err != nil {
		f.follow()
	}
	return err
}

func (f *leaderFollower) newStream(
	ctx context.Context, desc *grpc.StreamDesc,
	_ *grpc.ClientConn, method string, _ grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := f.conn().NewStream(ctx, desc, method, options...)
	if err != nil {
		f.follow()
	}
	return stream, err
}

func (f *leaderFollower) conn() *grpc.ClientConn {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.inUse
}

// follow asks the members once, and changes nothing unless most of them name one leader.
func (f *leaderFollower) follow() {
	leader, err := f.cluster.agreedLeader(f.ctx, len(f.cluster.Members)/2+1)
	if err == nil {
		_ = f.moveTo(leader) // It fails only on a malformed option, which the first call has seen.
	}
}

// moveTo leaves the connection that was in use open, for the calls that it still carries.
func (f *leaderFollower) moveTo(member *Node) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.addr == member.Addr {
		return nil
	}
	conn, err := f.cluster.Dialer().GRPC(member.Addr, f.options...)
	if err != nil {
		return err
	}
	context.AfterFunc(f.ctx, func() { conn.Close() })
	f.addr = member.Addr
	f.inUse = conn
	return nil
}
