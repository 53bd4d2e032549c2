package stockclient

// PD's client does not know which certificates have been revoked, so it takes timestamps from the
// thief of one. It makes its TLS handshakes by itself, and no option can judge them. But gRPC tells
// an interceptor which certificate has given each answer. See journal/bugs/revoked-member-alone.md.

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// ServerChecker says whether to believe a server. A *client.Router that was made WithTLS is one.
type ServerChecker interface {
	CheckServer(ctx context.Context, addr string, state tls.ConnectionState) error
}

// RefuseRevoked is an option for PD's client under TLS. The client then takes no answer from a
// member or relay that the checker refuses, and closes that connection. Close the checker only
// after the client. The option sets the client's dialer, which ignores HTTPS_PROXY.
//
// It does not cover PD's HTTP client, etcd's client, or connections to storage nodes.
func RefuseRevoked(checker ServerChecker) opt.ClientOption {
	g := serverGuard{checker}
	return opt.WithGRPCDialOptions(grpc.WithContextDialer(dialClosable),
		grpc.WithChainUnaryInterceptor(g.call), grpc.WithChainStreamInterceptor(g.open))
}

// closableConn can be found from its local address, which is all that gRPC tells an interceptor.
type closableConn struct{ net.Conn }

type addrOfConn struct {
	net.Addr
	conn net.Conn
}

func (c closableConn) LocalAddr() net.Addr { return addrOfConn{c.Conn.LocalAddr(), c.Conn} }

func dialClosable(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return closableConn{conn}, nil
}

type serverGuard struct{ checker ServerChecker }

// check closes a refused connection, since its server may show a new certificate on the next one.
// It does not if ctx has ended, which may only mean that the checker had too little time.
func (g serverGuard) check(ctx context.Context, addr string, server *peer.Peer) error {
	secured, _ := server.AuthInfo.(credentials.TLSInfo)
	err := g.checker.CheckServer(ctx, addr, secured.State)
	if err == nil {
		return nil
	}
	if local, ok := server.LocalAddr.(addrOfConn); ok && ctx.Err() == nil {
		local.conn.Close()
	}
	return status.Errorf(codes.Unavailable, "%s is not believed: %v", addr, err)
}

func (g serverGuard) call(
	ctx context.Context, method string, request, answer any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	var server peer.Peer
	options = append([]grpc.CallOption{grpc.Peer(&server)}, options...)
	if err := invoke(ctx, method, request, answer, conn, options...); err != nil {
		return err
	}
	return g.check(ctx, conn.Target(), &server)
}

func (g serverGuard) open(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return checkedStream{stream, g, ctx, conn.Target()}, nil
}

type checkedStream struct {
	grpc.ClientStream
	guard serverGuard
	ctx   context.Context
	addr  string
}

func (s checkedStream) RecvMsg(message any) error {
	if err := s.ClientStream.RecvMsg(message); err != nil {
		return err
	}
	server, ok := peer.FromContext(s.Context())
	if !ok {
		server = new(peer.Peer) // The checker refuses a server with no certificate.
	}
	return s.guard.check(s.ctx, s.addr, server)
}
