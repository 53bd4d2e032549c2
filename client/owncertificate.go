package client

import (
	"crypto/tls"
	"crypto/x509"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/client/holder"
)

// ownCertificate watches the end of the client's certificate, for its self-report. No server can:
// a gateway with tickets shows its certificate only every few hours.
type ownCertificate struct {
	// latest is nil until it has been read.
	latest    atomic.Pointer[x509.Certificate]
	isReading atomic.Bool
}

// dueEnd returns when the certificate ends, if its renewal is overdue. Only then is it read again.
// That is done aside, since the caller holds the Client's lock, and the disk may hang.
func (o *ownCertificate) dueEnd(config *tls.Config) time.Time {
	cert := o.latest.Load()
	if config == nil || (cert != nil && time.Now().Before(holder.RenewalDue(cert))) {
		return time.Time{}
	}
	if !o.isReading.Swap(true) {
		go func() {
			defer o.isReading.Store(false)
			o.latest.Store(leafOf(config))
		}()
	}
	if cert == nil {
		return time.Time{}
	}
	return cert.NotAfter
}

// leafOf returns nil if the configuration gives no certificate.
func leafOf(config *tls.Config) *x509.Certificate {
	pair, err := contact.OwnCertificate(config)
	if err != nil {
		return nil
	}
	leaf, _ := x509.ParseCertificate(pair.Certificate[0])
	return leaf
}
