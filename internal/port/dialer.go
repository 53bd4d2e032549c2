package port

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// Dialer calls the ports of other processes.
type Dialer struct {
	Machine  *machine.Machine
	Identity *trust.Identity
	// Expect lists the roles that the other end may have. Empty accepts any.
	Expect []trust.Role
}

// Dial connects and, with an identity, finishes the handshake. The caller writes the first bytes.
func (d Dialer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	conn, err := d.Machine.Dial(ctx, addr)
	if err != nil || d.Identity == nil {
		return conn, err
	}
	config := d.Identity.ClientTLS(d.Expect...)
	config.ServerName, _, _ = net.SplitHostPort(addr)
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, withRemedy(addr, err)
	}
	return secured, nil
}

// ErrMismatch is in the chain of a handshake that failed for a reason that trying again will not mend.
var ErrMismatch = errors.New("TLS mismatch")

func withRemedy(addr string, err error) error {
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return fmt.Errorf("%w: %s does not use TLS: leave out --certs, or start it with --certs", ErrMismatch, addr)
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		return fmt.Errorf("%w: %s has a certificate from another authority: issue both with the same `meridian cert ca`", ErrMismatch, addr)
	}
	if wrong, ok := errors.AsType[x509.HostnameError](err); ok {
		return fmt.Errorf("%w: the certificate of %s is not for that host: issue it again with --host %s", ErrMismatch, addr, wrong.Host)
	}
	return fmt.Errorf("TLS with %s: %w", addr, err)
}

// GRPC returns a client that connects when first used, and again soon after any failure.
func (d Dialer) GRPC(addr string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+addr, append([]grpc.DialOption{
		grpc.WithContextDialer(d.Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // Dial has done the TLS.
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(4 * maxMessageBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: 3 * time.Second,
		}),
	}, options...)...)
}

// HTTP returns a transport for http:// URLs, which it secures like any other connection.
func (d Dialer) HTTP() *http.Transport {
	return &http.Transport{
		DialContext:     func(ctx context.Context, _, addr string) (net.Conn, error) { return d.Dial(ctx, addr) },
		IdleConnTimeout: time.Minute,
	}
}
