package trust

import (
	"context"
	"fmt"
	"net"
	"strings"

	"google.golang.org/grpc/peer"
)

// Credential is a caller, with the certificate that it has shown. A member that forwards a call
// passes both on, since it may have yet to learn of a revocation that the leader knows.
type Credential struct {
	Caller
	// Serial would revoke just that certificate. It is empty without TLS, and for a call that an
	// earlier release has forwarded.
	Serial Revocation
}

// CredentialOf returns what the other end of a connection has shown.
func CredentialOf(conn net.Conn) Credential {
	c := Credential{Caller: CallerOf(conn)}
	if cert := CertificateOf(conn); cert != nil {
		c.Serial = RevocationsOf(cert)[0]
	}
	return c
}

// Shown returns c, so that CredentialFrom finds one that is embedded in gRPC's credentials.
func (c Credential) Shown() Credential { return c }

type credentialKey struct{}

// WithCredential returns a context in which CredentialFrom finds c.
func WithCredential(ctx context.Context, c Credential) context.Context {
	return context.WithValue(ctx, credentialKey{}, c)
}

// CredentialFrom returns that of the gRPC call or HTTP request that ctx belongs to.
func CredentialFrom(ctx context.Context) Credential {
	if c, ok := ctx.Value(credentialKey{}).(Credential); ok {
		return c
	}
	if p, ok := peer.FromContext(ctx); ok {
		if info, ok := p.AuthInfo.(interface{ Shown() Credential }); ok {
			return info.Shown()
		}
	}
	return Credential{}
}

// CheckForwarded fails if a member has forwarded the call of a certificate that is revoked.
func (id *Identity) CheckForwarded(c Credential) error {
	if id == nil {
		return nil
	}
	holder, _ := RevocationOfHolder(c.Caller) // Nothing revokes a caller that is no holder.
	fromAnyIssuer, _, _ := strings.Cut(string(c.Serial), "@")
	r := &id.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.known[holder] || r.known[c.Serial] || r.known[Revocation(fromAnyIssuer)] {
		return fmt.Errorf("the certificate of %s %w", c.Caller, ErrRevoked)
	}
	return nil
}
