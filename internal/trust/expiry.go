package trust

import (
	"crypto/x509"
	"time"

	"github.com/ledgerline/meridian/client/holder"
)

// Expiry says when a certificate stops being accepted.
type Expiry struct {
	At time.Time `json:"at"`
	// Authority names the root or intermediate authority that expires then. It is empty if the
	// holder's own certificate is the first to go, so that renewing that is enough.
	Authority string  `json:"authority,omitempty"`
	Renewal   Renewal `json:"renewal,omitzero"`
}

// Renewal says when an operator should hear that a link of a chain has not been renewed.
type Renewal struct {
	Due time.Time `json:"due"`
	// Authority is empty if that link is the holder's own certificate.
	Authority string `json:"authority,omitempty"`
}

// RenewalBefore is for an Expiry whose lifetime is not known, as from a member of release 0.2.0.
func RenewalBefore(e Expiry) Renewal {
	return Renewal{e.At.Add(-holder.MaxNotice), e.Authority}
}

// ExpiryOf takes a certificate's verified chains. Each chain lasts as long as all its links do, and
// one chain is enough.
func ExpiryOf(chains [][]*x509.Certificate) (latest Expiry) {
	for _, chain := range chains {
		first := Expiry{At: chain[0].NotAfter}
		first.Renewal.Due = holder.RenewalDue(chain[0])
		for _, authority := range chain[1:] {
			if !authority.NotAfter.After(first.At) {
				first.At = authority.NotAfter
				first.Authority = authority.Subject.String()
			}
			if due := holder.RenewalDue(authority); !due.After(first.Renewal.Due) {
				first.Renewal = Renewal{due, authority.Subject.String()}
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
