package client

// The thief of a revoked member's certificate could give a Router false routes, or keep it from all
// others. The thief of a storage node's could answer reads and writes at that node's address. So
// with TLS a Router follows the list of revoked certificates too, and its connections end when the
// other end's certificate is revoked or expires.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/dial"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
)

// DialNode connects to the storage node at addr, and makes the TLS handshake with config, which
// should be Certificates.StorageNodeTLS. It refuses a revoked certificate. The connection is closed
// if the node's certificate is revoked later or expires, and when the Router is closed. The Router
// must have been made WithTLS.
//
// For gRPC, call it from grpc.WithContextDialer, and use insecure transport credentials, since the
// connection is already secured.
func (r *Router) DialNode(ctx context.Context, addr string, config *tls.Config) (net.Conn, error) {
	if r.guard == nil || config == nil {
		return nil, errors.New("DialNode needs a TLS configuration, and a Router made WithTLS")
	}
	if err := r.guard.watcher.AwaitSurvey(ctx); err != nil {
		return nil, fmt.Errorf("the members have yet to say who is revoked: %w", err)
	}
	return r.guard.dial(ctx, addr, config)
}

// CheckServer is for a TLS connection to the member or relay at addr that the Router has not made.
// It returns an error if that server's certificate is revoked, or is a member's and the Router has
// no second word. It may wait for either. The Router must have been made WithTLS.
func (r *Router) CheckServer(ctx context.Context, addr string, state tls.ConnectionState) error {
	if r.guard == nil || len(state.PeerCertificates) == 0 {
		return errors.New("CheckServer needs a TLS connection, and a Router made WithTLS")
	}
	if err := r.guard.awaitList(ctx, addr, state); err != nil {
		return err
	}
	// The caller believes relays too, so it must have the list before it uses one.
	if err := r.guard.watcher.AwaitSurvey(ctx); err != nil {
		return fmt.Errorf("the members have yet to say who is revoked: %w", err)
	}
	return r.guard.check(state.PeerCertificates[0])
}

// guard makes a Router's TLS connections, and keeps watch over them.
type guard struct {
	life    context.Context
	tally   *revoked.Tally
	watcher *revoked.Watcher

	mu   sync.Mutex
	open map[*guardedConn]bool
}

// guardedConn is the connection below TLS. Closing that does not wait for a thief to read.
type guardedConn struct {
	net.Conn
	guard *guard
	// The guard's lock covers these, which are set once the connection is admitted.
	cert   *x509.Certificate
	expiry *time.Timer
}

// NetConn lets a caller reach the socket.
func (c *guardedConn) NetConn() net.Conn { return c.Conn }

func newGuard(
	life context.Context, seeds revoked.Seeds, home revoked.Home, config *tls.Config,
) *guard {
	g := &guard{life: life, open: map[*guardedConn]bool{}}
	g.tally = revoked.NewTally(seeds, func(_, _ []string) { g.closeRefused() })
	home.Roots = func() *x509.CertPool { return config.RootCAs }
	home.Lapsed = g.closeRefused
	home.Tunnel = tunnelForList(config)
	g.watcher = revoked.Watch(life, g.tally, home, dialForList(config), false)
	context.AfterFunc(life, g.closeRefused)
	return g
}

// sharedGuard goes by a Client's list. The Client calls closeRefused when that changes or lapses.
func sharedGuard(life context.Context, tally *revoked.Tally, watcher *revoked.Watcher) *guard {
	g := &guard{life: life, tally: tally, watcher: watcher, open: map[*guardedConn]bool{}}
	context.AfterFunc(life, g.closeRefused)
	return g
}

func (g *guard) dial(ctx context.Context, addr string, config *tls.Config) (net.Conn, error) {
	raw, err := dial.Dialer{Timeout: connectTimeout}.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	guarded := &guardedConn{Conn: raw, guard: g}
	conn := tls.Client(guarded, config)
	briefly, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	err = fastlane.ExplainHandshake(conn.HandshakeContext(briefly))
	if err == nil {
		err = g.admit(ctx, addr, guarded, conn.ConnectionState())
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// awaitList believes no member until the list rests on more than one member's word. Nothing that a
// relay says is believed anyway.
func (g *guard) awaitList(ctx context.Context, addr string, state tls.ConnectionState) error {
	if fastlane.MustProve(&state) {
		return nil
	}
	g.watcher.Add(addr)
	if err := g.watcher.AwaitSurvey(ctx); err != nil {
		return fmt.Errorf("no second member has said whether this one is revoked: %w", err)
	}
	if err := g.watcher.AwaitSecond(ctx); err != nil {
		return err
	}
	briefly, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return g.watcher.AwaitRenewal(briefly)
}

func (g *guard) admit(
	ctx context.Context, addr string, conn *guardedConn, state tls.ConnectionState,
) error {
	if err := g.awaitList(ctx, addr, state); err != nil {
		return err
	}
	cert := state.PeerCertificates[0]
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.check(cert); err != nil {
		return err
	}
	conn.cert = cert
	conn.expiry = time.AfterFunc(revoked.ConnLifetime(cert), func() { conn.Close() })
	g.open[conn] = true
	return nil
}

func (g *guard) check(cert *x509.Certificate) error {
	if g.life.Err() != nil {
		return ErrClosed
	}
	if g.tally.Refuses(cert) {
		return errRevoked(cert)
	}
	if revoked.IsMember(cert) && g.watcher.HasLapsed() {
		return revoked.ErrLapsed
	}
	return nil
}

func (g *guard) closeRefused() {
	var refused []*guardedConn
	g.mu.Lock()
	for conn := range g.open {
		if g.check(conn.cert) != nil {
			refused = append(refused, conn)
		}
	}
	g.mu.Unlock()
	for _, conn := range refused {
		conn.Close()
	}
}

func (c *guardedConn) Close() error {
	c.guard.mu.Lock()
	if c.guard.open[c] {
		c.expiry.Stop()
		delete(c.guard.open, c)
	}
	c.guard.mu.Unlock()
	return c.Conn.Close()
}
