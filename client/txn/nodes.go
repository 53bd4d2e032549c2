package txn

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/dial"
	"github.com/ledgerline/meridian/client/holder"
)

const (
	// maxNodes is four times the largest cluster. Beyond it, a new address evicts another.
	maxNodes = 4096
	// maxReplyBytes is above the 64 MiB of keys and values that a node puts into one reply.
	maxReplyBytes = 80 << 20
	// windowBytes is fixed, because gRPC's probe for a better size adds a ping to most calls.
	windowBytes = 4 << 20
	// deadAfter is how long data, or a keep-alive, may go unanswered.
	deadAfter = 5 * time.Second
)

// nodes holds one connection to each storage node that has been called.
type nodes struct {
	dial []grpc.DialOption

	mu sync.Mutex
	// conns is by address, and is nil once it is closed.
	conns map[string]*nodeConn
}

type nodeConn struct {
	*grpc.ClientConn
	lanes lanes
	// isSuperseded says that the node has answered no call since it last lost a range during one.
	isSuperseded atomic.Bool
}

func newNodes(dial []grpc.DialOption) *nodes {
	return &nodes{dial: dial, conns: map[string]*nodeConn{}}
}

func (n *nodes) at(addr string) (*nodeConn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conns == nil {
		return nil, client.ErrClosed
	}
	if conn := n.conns[addr]; conn != nil {
		return conn, nil
	}
	for other, conn := range n.conns {
		if len(n.conns) < maxNodes {
			break
		}
		conn.Close()
		delete(n.conns, other)
	}
	conn, err := newConn(addr, n.dial...)
	if err != nil {
		return nil, err
	}
	n.conns[addr] = &nodeConn{ClientConn: conn, lanes: newLanes()}
	return n.conns[addr], nil
}

func (n *nodes) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range n.conns {
		conn.Close()
	}
	n.conns = nil
}

// newConn makes a connection that dials at its first call. TLS, if any, is the dialer's job.
func newConn(addr string, extra ...grpc.DialOption) (*grpc.ClientConn, error) {
	redial := grpcbackoff.DefaultConfig
	redial.BaseDelay = 50 * time.Millisecond
	redial.MaxDelay = time.Second
	return grpc.NewClient("passthrough:///"+addr, append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(dial.Dialer{}.Dial),
		grpc.WithConnectParams(
			grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 5 * time.Second}),
		grpc.WithKeepaliveParams(
			keepalive.ClientParameters{Time: 10 * time.Second, Timeout: deadAfter}),
		grpc.WithStatsHandler(replyWatcher{}),
		grpc.WithInitialWindowSize(windowBytes),
		grpc.WithInitialConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxReplyBytes)),
	}, extra...)...)
}

// throughRouter has the Router make the TLS connections, since it knows who has been revoked.
func throughRouter(router *client.Router, config *tls.Config) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := router.DialNode(ctx, addr, config)
		if err != nil {
			return nil, err
		}
		dial.EndIfUnacknowledged(conn, deadAfter)
		state := conn.(interface{ ConnectionState() tls.ConnectionState }).ConnectionState()
		return namedConn{conn, holder.Of(state.PeerCertificates[0]).Name}, nil
	})
}

// namedConn puts the name of the server's certificate into its address. That is all that gRPC tells
// a caller about a connection which it has not secured itself.
type namedConn struct {
	net.Conn
	name string
}

type namedAddr struct {
	net.Addr
	name string
}

func (c namedConn) RemoteAddr() net.Addr { return namedAddr{c.Conn.RemoteAddr(), c.name} }

// nameOf returns the certificate name of the server that has answered a call.
func nameOf(server *peer.Peer) string {
	addr, _ := server.Addr.(namedAddr)
	return addr.name
}
