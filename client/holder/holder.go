// Package holder reads from a certificate whose it is, and when it should have been renewed.
package holder

import (
	"crypto/x509"
	"regexp"
	"slices"
	"time"
)

// Holder is who a certificate says that its owner is. Its Role may be empty, or an unknown one.
type Holder struct{ Role, Name string }

func (h Holder) String() string { return h.Role + "/" + h.Name }

// spiffePath has the segment "meridian", since an authority of SPIFFE's signs for a whole company,
// and another system's "admin" must not become one here.
var spiffePath = regexp.MustCompile(`/meridian/([^/]+)/([^/]+)$`)

// roles are those that a subject can give. Any other unit is the issuer's own.
var roles = []string{"admin", "gateway", "member", "observer", "relay", "store"}

// Of takes the role from the subject's one organizational unit, and the name from its common name.
// If that gives no role, it takes both from a SPIFFE ID that ends in /meridian/ROLE/NAME.
func Of(cert *x509.Certificate) Holder {
	subject := cert.Subject
	if units := subject.OrganizationalUnit; len(units) == 1 && slices.Contains(roles, units[0]) {
		return Holder{units[0], subject.CommonName}
	}
	if len(cert.URIs) == 1 && cert.URIs[0].Scheme == "spiffe" {
		if parts := spiffePath.FindStringSubmatch(cert.URIs[0].EscapedPath()); parts != nil {
			return Holder{parts[1], parts[2]}
		}
	}
	return Holder{Name: subject.CommonName}
}

// MaxNotice is the longest before a certificate's end that its renewal falls due.
const MaxNotice = 14 * 24 * time.Hour

// RenewalDue leaves a quarter of a short lifetime, since issuers that renew by themselves commonly
// do so while a half or a third is left.
func RenewalDue(cert *x509.Certificate) time.Time {
	return cert.NotAfter.Add(-min(cert.NotAfter.Sub(cert.NotBefore)/4, MaxNotice))
}
