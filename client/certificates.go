package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/holder"
	"github.com/ledgerline/meridian/client/reread"
)

// Certificates is a certificate directory, as `meridian cert issue` writes it: ca.crt, tls.crt and
// tls.key. A Kubernetes TLS secret has the same files. It is safe for concurrent use.
//
// Each TLS handshake looks whether tls.crt or tls.key has changed, so a renewal needs no restart.
// If they are unusable at that moment, as they are halfway through a renewal, the last good pair is
// used. The authorities in ca.crt are read only once.
type Certificates struct {
	dir         string
	authorities *x509.CertPool
	// current is the last pair that was whole and valid.
	current atomic.Pointer[tls.Certificate]
	reading reread.Gate
	// stamp is from before current was read.
	stamp reread.Stamp
	// patience is how long a reading may take before others stop waiting for it.
	patience time.Duration
}

// LoadCertificates opens a certificate directory. It fails unless the certificate is valid now, and
// is signed by one of the directory's authorities.
func LoadCertificates(dir string) (*Certificates, error) {
	c := &Certificates{dir: dir, authorities: x509.NewCertPool(), patience: reread.Patience}
	err := c.readAuthorities()
	if err == nil {
		err = c.readPair()
	}
	if err != nil {
		return nil, fmt.Errorf("the certificate directory %s is unusable (%w): "+
			"make one with `meridian cert issue --role gateway`", dir, err)
	}
	return c, nil
}

// CoordinatorTLS returns the configuration for WithTLS. It accepts only members and relays.
func (c *Certificates) CoordinatorTLS() *tls.Config { return c.configFor("member", "relay") }

// StorageNodeTLS returns the configuration for calling the replicas of a Route. It accepts only
// storage nodes, so a relay that invents a route cannot pose as the node that the route names.
// Give it to Router.DialNode, because by itself it does not know who has been revoked.
func (c *Certificates) StorageNodeTLS() *tls.Config { return c.configFor("store") }

// configFor accepts servers that have one of the roles.
func (c *Certificates) configFor(roles ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    c.authorities,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.latestPair(), nil
		},
		// This runs after crypto/tls has checked the signature and the host name.
		VerifyConnection: func(state tls.ConnectionState) error {
			of := holder.Of(state.PeerCertificates[0])
			if slices.Contains(roles, of.Role) {
				return nil
			}
			return &tls.CertificateVerificationError{
				UnverifiedCertificates: state.PeerCertificates,
				Err: fmt.Errorf("%q has the role %v, and not one of %v: check the address",
					of.Name, []string{of.Role}, roles),
			}
		},
	}
}

// latestPair returns the previous pair if the files are unusable, or the disk hangs.
func (c *Certificates) latestPair() *tls.Certificate {
	c.reading.Do(c.patience, func() { _ = c.readPair() })
	return c.current.Load()
}

func (c *Certificates) readAuthorities() error {
	encoded, err := reread.PEM(filepath.Join(c.dir, "ca.crt"))
	if err != nil {
		return err
	}
	if !c.authorities.AppendCertsFromPEM(encoded) {
		return errors.New("ca.crt holds no certificate")
	}
	return nil
}

// readPair replaces the current pair, if the one in the directory is valid.
func (c *Certificates) readPair() error {
	stamp := reread.StampOf(c.dir, "tls.crt", "tls.key")
	if stamp.Matches(c.stamp) {
		return nil
	}
	pair, err := reread.KeyPair(
		filepath.Join(c.dir, "tls.crt"), filepath.Join(c.dir, "tls.key"))
	if err != nil {
		return err
	}
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{
		Roots:         c.authorities,
		Intermediates: x509.NewCertPool(),
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return err
	}
	c.current.Store(&pair)
	c.stamp = stamp
	return nil
}
