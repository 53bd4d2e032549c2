// Package trust says who a process is and who is calling it. It makes and loads certificates, and
// reads a name and a role from them. What each role may do is decided by whoever serves the call.
package trust

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"

	"google.golang.org/grpc/peer"

	"github.com/ledgerline/meridian/client/holder"
)

// Role is what a certificate entitles its holder to. It is written in the subject's organizational
// unit.
type Role string

// The roles.
const (
	Member  Role = "member"
	Relay   Role = "relay"
	Store   Role = "store"
	Gateway Role = "gateway"
	Admin   Role = "admin"
	// Observer is for monitoring. Package port lets it reach only a short list of reads.
	Observer Role = "observer"

	// nobody is the role of a certificate without a role or a name, so that it is never mistaken
	// for plaintext.
	nobody Role = "nobody"
)

// Roles lists every role.
var Roles = []Role{Member, Relay, Store, Gateway, Admin, Observer}

// Listens says whether holders of the role accept connections, and so need host names in their
// certificates.
func (r Role) Listens() bool { return r == Member || r == Relay || r == Store }

// Caller is the other end of a connection. The zero Caller is anyone, in a cluster without TLS.
type Caller struct {
	Role Role
	Name string
}

// Is says whether the caller has one of the roles. Without TLS, everyone has them all.
func (c Caller) Is(roles ...Role) bool { return c.Role == "" || slices.Contains(roles, c.Role) }

func (c Caller) String() string {
	if c.Role == "" {
		return "anonymous"
	}
	return fmt.Sprintf("%s %s", c.Role, c.Name)
}

// AuthType lets gRPC carry a Caller as a connection's credentials.AuthInfo.
func (Caller) AuthType() string { return "meridian" }

// Owner is the identity by which capacity is shared out: a certificate's role and name or, without
// TLS, the caller's host.
type Owner struct {
	Caller
	Host string
}

// OwnerOf returns the owner of a connection from addr.
func OwnerOf(caller Caller, addr net.Addr) Owner {
	if caller.Role != "" || addr == nil {
		return Owner{Caller: caller}
	}
	host, _, _ := net.SplitHostPort(addr.String())
	return Owner{Host: host}
}

// OwnerFrom returns the owner of the gRPC call that ctx belongs to.
func OwnerFrom(ctx context.Context) Owner {
	var addr net.Addr
	if p, ok := peer.FromContext(ctx); ok {
		addr = p.Addr
	}
	return OwnerOf(CallerFrom(ctx), addr)
}

func (o Owner) String() string {
	if o.Role == "" {
		return "the host " + o.Host
	}
	return o.Caller.String()
}

func holderOf(cert *x509.Certificate) Caller {
	of := holder.Of(cert)
	if of.Name == "" || !slices.Contains(Roles, Role(of.Role)) {
		return Caller{nobody, of.Name}
	}
	return Caller{Role(of.Role), of.Name}
}

// TLSOf returns the TLS connection that conn is or wraps, or nil if it is plaintext.
func TLSOf(conn net.Conn) *tls.Conn {
	for {
		switch c := conn.(type) {
		case *tls.Conn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// CallerOf returns who is at the other end of an accepted or dialled connection.
func CallerOf(conn net.Conn) Caller {
	secured := TLSOf(conn)
	if secured == nil {
		return Caller{}
	}
	certs := secured.ConnectionState().PeerCertificates
	if len(certs) == 0 {
		return Caller{Role: nobody}
	}
	return holderOf(certs[0])
}

// WithCaller returns a context in which CallerFrom finds c.
func WithCaller(ctx context.Context, c Caller) context.Context {
	return WithCredential(ctx, Credential{Caller: c})
}

// CallerFrom returns who made the gRPC call or HTTP request that ctx belongs to.
func CallerFrom(ctx context.Context) Caller { return CredentialFrom(ctx).Caller }
