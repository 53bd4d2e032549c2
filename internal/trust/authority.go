package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerline/meridian/client/reread"
	"github.com/ledgerline/meridian/internal/syncedfile"
)

const (
	// CAKeyFile lies beside CAFile in an authority's directory, and nowhere else.
	CAKeyFile = "ca.key"

	authorityLifetime = 10 * 365 * 24 * time.Hour
	// A new certificate must work on a machine whose clock is behind.
	backdating = 24 * time.Hour
)

var (
	validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	validHost = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

// Authority signs a cluster's certificates.
type Authority struct {
	signer tls.Certificate
	// trusted is its CAFile: its own certificate, and any appended to it while authorities are
	// changed.
	trusted []byte
}

// NewAuthority makes an authority in dir, and refuses to replace one.
func NewAuthority(dir string) (*Authority, error) {
	lock, err := lockDir(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if holdsAuthority(dir) {
		return nil, fmt.Errorf("%s already holds a certificate authority: "+
			"use it with `meridian cert issue`, or choose another directory", dir)
	}
	cert, key, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Meridian CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		NotAfter:              time.Now().Add(authorityLifetime),
	}, nil)
	if err != nil {
		return nil, err
	}
	if err := replace(dir, CAFile, cert, 0o644); err != nil {
		return nil, err
	}
	// The key comes last, since a directory that has one is never written again.
	if err := replace(dir, CAKeyFile, key, 0o600); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

func holdsAuthority(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, CAKeyFile))
	return err == nil
}

// OpenAuthority reads the authority in dir.
func OpenAuthority(dir string) (*Authority, error) {
	signer, err := reread.KeyPair(filepath.Join(dir, CAFile), filepath.Join(dir, CAKeyFile))
	if err != nil && holdsAuthority(dir) {
		return nil, fmt.Errorf("the certificate authority in %s is unusable (%w): bring back a "+
			"copy of it, or change the authority as docs/operating.md says", dir, err)
	} else if err != nil {
		return nil, fmt.Errorf(
			"no certificate authority in %s (%w): make one with `meridian cert ca`", dir, err)
	}
	trusted, err := reread.PEM(filepath.Join(dir, CAFile))
	return &Authority{signer, trusted}, err
}

// Issue writes a certificate directory for the holder, replacing any there. Hosts are the names and
// IP addresses at which a server is called. The certificate never outlasts the authority.
func (a *Authority) Issue(dir string, holder Caller, hosts []string, lifetime time.Duration) error {
	template, err := templateFor(holder, hosts)
	if err != nil {
		return err
	}
	expiry := a.Expiry()
	if time.Now().After(expiry) {
		return fmt.Errorf("the authority expired on %s: make another with `meridian cert ca`, "+
			"as docs/operating.md says", expiry.Format(time.DateOnly))
	}
	template.NotAfter = time.Now().Add(lifetime)
	if template.NotAfter.After(expiry) {
		template.NotAfter = expiry
	}
	lock, err := lockDir(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if holdsAuthority(dir) {
		return fmt.Errorf("%s holds a certificate authority, "+
			"whose key must not travel with a certificate: choose another --out", dir)
	}
	cert, key, err := sign(template, &a.signer)
	if err != nil {
		return err
	}
	return errors.Join(replace(dir, CAFile, a.trusted, 0o644), replace(dir, KeyFile, key, 0o600),
		replace(dir, CertFile, cert, 0o644))
}

// Expiry is when the authority's certificate expires.
func (a *Authority) Expiry() time.Time { return a.signer.Leaf.NotAfter }

// IsForeignTo says whether a certificate directory trusts only other authorities.
func (a *Authority) IsForeignTo(dir string) bool {
	trusted, _ := reread.PEM(filepath.Join(dir, CAFile)) // A new directory has none.
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(trusted) {
		return false
	}
	_, err := a.signer.Leaf.Verify(x509.VerifyOptions{Roots: roots})
	_, isUnknown := errors.AsType[x509.UnknownAuthorityError](err)
	return isUnknown
}

// ChangeOfTrust names the authorities that Issue would add to a directory's CAFile, and those that
// it would drop. A file that is missing or damaged says nothing, and so nothing changes.
func (a *Authority) ChangeOfTrust(dir string) (added, dropped []string) {
	trusted, _ := reread.PEM(filepath.Join(dir, CAFile))
	before := certificatesIn(trusted)
	if len(before) == 0 {
		return nil, nil
	}
	after := certificatesIn(a.trusted)
	return namesExcept(after, before...), namesExcept(before, after...)
}

// AlsoTrusted names the other authorities that the directories which it issues trust.
func (a *Authority) AlsoTrusted() []string {
	return namesExcept(certificatesIn(a.trusted), a.signer.Leaf)
}

// certificatesIn passes over what it cannot parse, as a CertPool does.
func certificatesIn(encoded []byte) (certs []*x509.Certificate) {
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			certs = append(certs, cert)
		}
	}
	return certs
}

func namesExcept(certs []*x509.Certificate, except ...*x509.Certificate) (names []string) {
	for _, cert := range certs {
		if !slices.ContainsFunc(except, cert.Equal) {
			names = append(names, cert.Subject.CommonName)
		}
	}
	return names
}

func templateFor(holder Caller, hosts []string) (*x509.Certificate, error) {
	switch {
	case !slices.Contains(Roles, holder.Role):
		return nil, fmt.Errorf("%q is no role: choose one of %v", holder.Role, Roles)
	case !validName.MatchString(holder.Name):
		return nil, fmt.Errorf(
			"%q cannot name a certificate: use up to 64 letters, digits and . _ @ -", holder.Name)
	case holder.Role.Listens() && len(hosts) == 0:
		return nil, fmt.Errorf(
			"a %s is called by others: give its names and IP addresses with --host", holder.Role)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{
			CommonName:         holder.Name,
			OrganizationalUnit: []string{string(holder.Role)},
		},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if !holder.Role.Listens() {
		return template, nil
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if validHost.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf(
				"--host %q is neither a host name nor an IP address: leave out any port or scheme",
				host)
		}
	}
	return template, nil
}

// sign makes a key, and a certificate for it. Without a parent, the certificate signs itself.
func sign(template *x509.Certificate, parent *tls.Certificate) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore = time.Now().Add(-backdating)
	issuer := template
	issuerKey := crypto.PrivateKey(key)
	if parent != nil {
		issuer = parent.Leaf
		issuerKey = parent.PrivateKey
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

// lockDir makes dir, and keeps other runs from writing to it until the result is closed. A key and
// its certificate are two files, so two runs could otherwise each leave one.
func lockDir(dir string) (*os.File, error) {
	if err := syncedfile.MkdirAll(dir); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	// NFS cannot lock a directory. A single run must work there all the same.
	_ = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX)
	return lock, nil
}

// replace writes by renaming, since a running process may read the file at any moment.
func replace(dir, name string, content []byte, mode os.FileMode) error {
	return syncedfile.Replace(filepath.Join(dir, name), content, mode)
}
