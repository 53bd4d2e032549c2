package trust

import (
	"crypto/x509"
	"time"
)

// Expiry says when a certificate stops being accepted.
type Expiry struct {
	At time.Time `json:"at"`
	// Authority names the root or intermediate authority that expires then. It is empty if the
	// holder's own certificate is the first to go, so that renewing that is enough.
	Authority string `json:"authority,omitempty"`
}

// ExpiryOf takes a certificate's verified chains. Each chain lasts as long as all its links do, and
// one chain is enough.
func ExpiryOf(chains [][]*x509.Certificate) (latest Expiry) {
	for _, chain := range chains {
		first := Expiry{At: chain[0].NotAfter}
		for _, authority := range chain[1:] {
			if !authority.NotAfter.After(first.At) {
				first = Expiry{authority.NotAfter, authority.Subject.String()}
			}
		}
		if first.At.After(latest.At) {
			latest = first
		}
	}
	return latest
}

// Expiry is that of the certificate in use, and is zero in plaintext.
func (id *Identity) Expiry() Expiry {
	if id == nil {
		return Expiry{}
	}
	return id.fresh().expiry
}
