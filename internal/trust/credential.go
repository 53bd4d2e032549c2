package trust

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"strings"

	"google.golang.org/grpc/peer"

	"github.com/ledgerline/meridian/client/fastlane"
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
	if cert := CertificateOf(conn); cert != nil {
		return CredentialIn(cert)
	}
	return Credential{Caller: CallerOf(conn)}
}

// CredentialIn returns that of a certificate.
func CredentialIn(cert *x509.Certificate) Credential {
	return Credential{holderOf(cert), RevocationsOf(cert)[0]}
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
	r := &id.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.isIn(r.known) {
		return fmt.Errorf("the certificate of %s %w", c.Caller, ErrRevoked)
	}
	return nil
}

// RefusesCredential is Refuses for a certificate of which only the credential has been kept.
func (id *Identity) RefusesCredential(c Credential) bool {
	if id == nil {
		return false
	}
	r := &id.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	return c.isIn(r.known) || c.isIn(r.suspended)
}

// Revocations is RevocationsOf for a certificate of which only the credential has been kept.
func (c Credential) Revocations() [3]Revocation {
	holder, _ := RevocationOfHolder(c.Caller) // Nothing revokes a caller that is no holder.
	fromAnyIssuer, _, _ := strings.Cut(string(c.Serial), "@")
	return [3]Revocation{holder, c.Serial, Revocation(fromAnyIssuer)}
}

func (c Credential) isIn(list map[Revocation]bool) bool {
	covering := c.Revocations()
	return slices.ContainsFunc(covering[:], func(r Revocation) bool { return list[r] })
}

// Holder is the credential as a ticket has it.
func (c Credential) Holder() fastlane.Holder {
	return fastlane.Holder{Role: string(c.Role), Name: c.Name, Serial: string(c.Serial)}
}
