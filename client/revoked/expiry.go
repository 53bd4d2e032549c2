package revoked

import (
	"crypto/x509"
	"math/rand/v2"
	"time"
)

// maxExpirySpread bounds how long before a certificate expires its connections begin to close.
const maxExpirySpread = 10 * time.Minute

// ConnLifetime is how long a connection may stay open that has just been made with the holder of a
// certificate. TLS looks at the expiry only in the handshake.
//
// A holder that has renewed its certificate still has the connections of the old one, perhaps
// thousands. So each ends at a random moment in the last tenth of the time that is left, and their
// handshakes do not all come at once. The result is a duration, so that a wall clock which later
// leaps ahead closes nothing.
func ConnLifetime(cert *x509.Certificate) time.Duration {
	left := max(time.Until(cert.NotAfter), 0)
	return left - rand.N(min(left/10, maxExpirySpread)+1)
}
