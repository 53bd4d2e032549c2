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

	"github.com/ledgerline/meridian/client/dial"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/holder"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// Dialer calls the ports of other processes.
type Dialer struct {
	Machine  *machine.Machine
	Identity *trust.Identity
	// Expect lists the roles that the other end may have. Empty accepts any.
	Expect []trust.Role
	// IsRevoked, if set, refuses more certificates than the identity does.
	IsRevoked func(*x509.Certificate) bool
}

// Dial connects and, with an identity, finishes the handshake. The caller writes the first bytes.
func (d Dialer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if err := d.Identity.Doubt(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	release := takeDescriptor()
	conn, err := d.Machine.Dial(ctx, addr)
	if err != nil {
		release()
		return nil, err
	}
	conn = &tracked{conn, d.Identity, release}
	if d.Identity == nil {
		return conn, nil
	}
	config := d.Identity.ClientTLS(d.Expect...)
	config.ServerName, _, _ = net.SplitHostPort(addr)
	// A port refuses a list of protocols unless it knows one of them.
	switch d.Identity.Self().Role {
	case trust.Member:
		config.NextProtos = []string{"http/1.1", memberHint}
	case trust.Relay, trust.Store, trust.Admin, trust.Observer:
		config.NextProtos = []string{"http/1.1", staffHint}
	}
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, withRemedy(addr, fastlane.ExplainHandshake(err))
	}
	cert := trust.CertificateOf(secured)
	if d.IsRevoked != nil && d.IsRevoked(cert) {
		conn.Close()
		return nil, fmt.Errorf("a member says that the certificate of %s %w",
			holder.Of(cert).Name, trust.ErrRevoked)
	}
	err = d.Identity.Track(conn, cert)
	if err == nil {
		err = d.Identity.Doubt() // It may have begun during the handshake.
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}

// tracked is a dialled connection, which ends if the server's certificate is revoked or expires.
type tracked struct {
	net.Conn
	by *trust.Identity
	// release gives its descriptor back.
	release func()
}

func (t *tracked) Close() error {
	defer t.release()
	t.by.Untrack(t)
	return t.Conn.Close()
}

// NetConn lets a caller reach the socket.
func (t *tracked) NetConn() net.Conn { return t.Conn }

// ErrMismatch is in the chain of a handshake that failed for a reason that trying again will not
// mend.
var ErrMismatch = errors.New("TLS mismatch")

func withRemedy(addr string, err error) error {
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return fmt.Errorf("%w: %s does not use TLS: leave out --certs, or start it with --certs",
			ErrMismatch, addr)
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		return fmt.Errorf("%w: %s has a certificate from another authority: "+
			"issue both with the same `meridian cert ca`", ErrMismatch, addr)
	}
	if wrong, ok := errors.AsType[x509.HostnameError](err); ok {
		return fmt.Errorf(
			"%w: the certificate of %s is not for that host: issue it again with --host %s",
			ErrMismatch, addr, wrong.Host)
	}
	return fmt.Errorf("TLS with %s: %w", addr, err)
}

// UserAgent begins the user agent of every gRPC call that Meridian itself makes.
const UserAgent = "meridian"

// deadAfter is how long data, or a keep-alive, may go unanswered on a gRPC connection.
const deadAfter = 3 * time.Second

// GRPC returns a client that connects when first used, and again soon after any failure.
func (d Dialer) GRPC(addr string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+addr, append([]grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := d.Dial(ctx, addr)
			dial.EndIfUnacknowledged(conn, deadAfter)
			return conn, err
		}),
		grpc.WithUserAgent(UserAgent),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // Dial has done the TLS.
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(4 * maxMessageBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time:    10 * time.Second,
			Timeout: deadAfter,
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay:  50 * time.Millisecond,
				Multiplier: 1.6,
				Jitter:     0.2,
				MaxDelay:   time.Second,
			},
			MinConnectTimeout: 3 * time.Second,
		}),
	}, options...)...)
}

// PromptRedial is an option of GRPC for a peer that may be needed soon after it has restarted.
func PromptRedial() grpc.DialOption {
	return grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{
			BaseDelay:  100 * time.Millisecond,
			Multiplier: 2,
			Jitter:     0.2,
			MaxDelay:   400 * time.Millisecond,
		},
		MinConnectTimeout: 3 * time.Second,
	})
}

// HTTP returns a transport for http:// URLs, which it secures like any other connection.
func (d Dialer) HTTP() *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return d.Dial(ctx, addr)
		},
		IdleConnTimeout: time.Minute,
	}
}
