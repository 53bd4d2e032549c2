package trust

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"
)

// Secret is what a member derives gateways' keys from (package proof). It is itself derived from a
// certificate's private key. So it needs no file, outlasts a restart, is known to just those who
// could pose as that member, and is worthless once the certificate is revoked.
type Secret struct {
	Bytes       [sha256.Size]byte
	Certificate *x509.Certificate
	// ForTickets is what a frontend derives its key for tickets from (package fastlane). It changes
	// with the authorities too, so that no ticket outlasts the trust in its holder's authority.
	ForTickets [sha256.Size]byte
	// Ends is when the certificate's chain expires.
	Ends time.Time
}

func secretOf(cert tls.Certificate, authorities []byte, ends time.Time) (*Secret, error) {
	private, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return nil, err
	}
	derived, err := hkdf.Key(sha256.New, private, cert.Leaf.Raw, "Meridian proofs", sha256.Size)
	if err != nil {
		return nil, err
	}
	salt := slices.Concat(cert.Leaf.Raw, authorities)
	forTickets, err := hkdf.Key(sha256.New, private, salt, "Meridian tickets", sha256.Size)
	if err != nil {
		return nil, err
	}
	return &Secret{
		Bytes: [sha256.Size]byte(derived), ForTickets: [sha256.Size]byte(forTickets),
		Certificate: cert.Leaf, Ends: ends,
	}, nil
}

// Secret returns that of the certificate which the latest handshake has read. It reads no file.
func (id *Identity) Secret() *Secret { return id.current.Load().secret }

// Refuses says whether a certificate is taken to be revoked.
func (id *Identity) Refuses(cert *x509.Certificate) bool { return id.revoked.check(cert) != nil }
