package trust

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
)

// Secret is what a member derives gateways' keys from (package proof). It is itself derived from a
// certificate's private key. So it needs no file, outlasts a restart, is known to just those who
// could pose as that member, and is worthless once the certificate is revoked.
type Secret struct {
	Bytes       [sha256.Size]byte
	Certificate *x509.Certificate
}

func secretOf(cert tls.Certificate) (*Secret, error) {
	private, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return nil, err
	}
	derived, err := hkdf.Key(sha256.New, private, cert.Leaf.Raw, "Meridian proofs", sha256.Size)
	if err != nil {
		return nil, err
	}
	return &Secret{Bytes: [sha256.Size]byte(derived), Certificate: cert.Leaf}, nil
}

// Secret returns that of the certificate which the latest handshake has read. It reads no file.
func (id *Identity) Secret() *Secret { return id.current.Load().secret }

// Refuses says whether a certificate is taken to be revoked.
func (id *Identity) Refuses(cert *x509.Certificate) bool { return id.revoked.check(cert) != nil }
