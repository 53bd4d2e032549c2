package revoked

import (
	"errors"
	"net"
	"strings"
)

// ErrOwnCertificate explains a handshake in which the server turned this process away. TLS does not
// carry the server's reason.
var ErrOwnCertificate = errors.New("the certificate of this process is refused: it may have been " +
	"revoked, have expired, or be from another authority. The member's log says which. " +
	"Make a new one with `meridian cert issue`")

// IsOwnCertificateRefused says whether err is a server's TLS alert about the caller's certificate.
func IsOwnCertificateRefused(err error) bool {
	var alert *net.OpError
	return errors.As(err, &alert) && alert.Op == "remote error" &&
		strings.Contains(alert.Err.Error(), "certificate")
}

// whyNoWord is the reason why the process has had no second word.
func (w *Watcher) whyNoWord() error {
	if w.isTurnedAway.Load() {
		return ErrOwnCertificate
	}
	return ErrNoSecond
}
