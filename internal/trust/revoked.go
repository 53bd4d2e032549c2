package trust

import (
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	clientrevoked "github.com/ledgerline/meridian/client/revoked"

	"github.com/ledgerline/meridian/client/reread"
)

// ErrRevoked is in the chain of an error that a revoked certificate caused.
var ErrRevoked = errors.New("has been revoked")

const (
	// maxSerialBits is the longest serial number that RFC 5280 allows.
	maxSerialBits = 160
	// minRandomSerialBits tells a serial number that was drawn from one that was counted. Those
	// that are drawn have at least 64 bits, of which the first few may be zero.
	minRandomSerialBits = 56
)

// Revocation names the certificates that nobody may accept any more. "serial/HEX@ISSUER" is one
// certificate, and "serial/HEX" is that number from any issuer. "ROLE/NAME" is every certificate of
// a holder, also future ones.
//
// A revocation is never taken back. Lists of them therefore merge by union, in any order, and an
// old list from a lagging member or a backup cannot make a certificate valid again.
type Revocation string

// SerialOf returns a certificate's serial number in hexadecimal.
func SerialOf(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }

// parseSerial accepts a serial number as SerialOf or OpenSSL prints it.
func parseSerial(number string) (*big.Int, error) {
	serial, ok := new(big.Int).SetString(strings.ReplaceAll(number, ":", ""), 16)
	if !ok || serial.Sign() <= 0 || serial.BitLen() > maxSerialBits {
		return nil, fmt.Errorf("%q is no serial number: take one from `meridian cert show`", number)
	}
	return serial, nil
}

// IsCounted says whether a serial number is so short that another authority may have given it too.
func IsCounted(number string) bool {
	serial, err := parseSerial(number)
	return err == nil && serial.BitLen() < minRandomSerialBits
}

// RevocationOfSerial covers a serial number from the issuer with a tag, or from any if the tag is
// empty.
func RevocationOfSerial(number, issuerTag string) (Revocation, error) {
	serial, err := parseSerial(number)
	if err != nil {
		return "", err
	}
	tag, err := hex.DecodeString(issuerTag)
	if err != nil || (len(tag) != 0 && len(tag) != clientrevoked.IssuerTagBytes) {
		return "", fmt.Errorf("%q is no issuer's tag: use `meridian cert revoke`", issuerTag)
	}
	return Revocation(clientrevoked.SerialEntry(serial, hex.EncodeToString(tag))), nil
}

// RevocationOfHolder covers every certificate with a role and a name.
func RevocationOfHolder(holder Caller) (Revocation, error) {
	if !slices.Contains(Roles, holder.Role) || holder.Name == "" {
		return "", fmt.Errorf("a holder has a name, and a role among %v", Roles)
	}
	return Revocation(string(holder.Role) + "/" + holder.Name), nil
}

// RevocationsOf returns the revocations that cover a certificate.
func RevocationsOf(cert *x509.Certificate) (covering []Revocation) {
	for _, entry := range clientrevoked.EntriesOf(cert) {
		covering = append(covering, Revocation(entry))
	}
	return covering
}

// Covers says whether r revokes a certificate.
func (r Revocation) Covers(cert *x509.Certificate) bool {
	return slices.Contains(RevocationsOf(cert), r)
}

// ReadCertificate reads the certificate in a file or a certificate directory. It needs no key, and
// does not check that the certificate is valid.
func ReadCertificate(path string) (*x509.Certificate, Caller, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, CertFile)
	}
	content, err := reread.PEM(path)
	if err != nil {
		return nil, Caller{}, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, Caller{}, fmt.Errorf("%s holds no certificate: give a %s", path, CertFile)
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil || cert.IsCA {
		return nil, Caller{}, fmt.Errorf("%s is no holder's certificate: give a %s", path, CertFile)
	}
	return cert, holderOf(cert), nil
}

// CertificateOf returns the certificate of a connection's other end, or nil in plaintext.
func CertificateOf(conn net.Conn) *x509.Certificate {
	secured := TLSOf(conn)
	if secured == nil {
		return nil
	}
	certs := secured.ConnectionState().PeerCertificates
	if len(certs) == 0 {
		return nil
	}
	return certs[0]
}

// revoked is the revocations that a process knows, and the connections that a new one may end.
type revoked struct {
	mu    sync.Mutex
	known map[Revocation]bool
	// suspended is refused like known, but may be taken back.
	suspended map[Revocation]bool
	open      map[io.Closer]trackedConn
	// reviews are from OnRefusal.
	reviews []func()
}

type trackedConn struct {
	cert   *x509.Certificate
	expiry *time.Timer
}

func markRevoked(conn io.Closer) {
	if marked, ok := conn.(interface{ MarkRevoked() }); ok {
		marked.MarkRevoked()
	}
}

func (r *revoked) checkLocked(cert *x509.Certificate) error {
	for _, revocation := range RevocationsOf(cert) {
		if r.known[revocation] || r.suspended[revocation] {
			return fmt.Errorf("the certificate of %s, with the serial number %s, %w",
				holderOf(cert), SerialOf(cert), ErrRevoked)
		}
	}
	return nil
}

func (r *revoked) check(cert *x509.Certificate) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checkLocked(cert)
}

// Track has conn closed when the certificate of its other end is revoked or expires. It fails if
// that is already revoked, which covers a revocation that arrives during the handshake. If conn has
// a method MarkRevoked, that is called first. After a revocation it is called before any of the
// certificate's connections is closed.
func (id *Identity) Track(conn io.Closer, cert *x509.Certificate) error {
	if id == nil {
		return nil
	}
	r := &id.revoked
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.checkLocked(cert); err != nil {
		return err
	}
	expiry := time.AfterFunc(clientrevoked.ConnLifetime(cert), func() {
		markRevoked(conn)
		_ = conn.Close()
	})
	r.open[conn] = trackedConn{cert, expiry}
	return nil
}

// Untrack must be called when a tracked connection is closed.
func (id *Identity) Untrack(conn io.Closer) {
	if id == nil {
		return
	}
	id.revoked.mu.Lock()
	defer id.revoked.mu.Unlock()
	if tracked, ok := id.revoked.open[conn]; ok {
		tracked.expiry.Stop()
		delete(id.revoked.open, conn)
	}
}

// Revoke refuses these certificates from now on, and closes their connections. It reports whether
// any of the revocations was new.
func (id *Identity) Revoke(revocations ...Revocation) (grew bool) {
	r := &id.revoked
	r.mu.Lock()
	before := len(r.known)
	for _, revocation := range revocations {
		r.known[revocation] = true
	}
	total := len(r.known)
	r.mu.Unlock()
	if total == before {
		return false
	}
	closed := r.closeRevoked()
	slog.Info("learned of revoked certificates", "revocations", total, "closed", closed)
	if err := r.check(id.current.Load().cert.Leaf); err != nil {
		slog.Error("others refuse this process until it is issued a new certificate", "why", err)
	}
	return true
}

// Suspend refuses these certificates, and closes their connections, as Revoke does. But they are
// refused only until the next call, and Revoked does not list them.
func (id *Identity) Suspend(revocations []Revocation) {
	r := &id.revoked
	r.mu.Lock()
	r.suspended = map[Revocation]bool{}
	for _, revocation := range revocations {
		r.suspended[revocation] = true
	}
	r.mu.Unlock()
	if len(revocations) > 0 {
		closed := r.closeRevoked()
		slog.Info("refusing certificates that one member says are revoked",
			"revocations", len(revocations), "closed", closed)
	}
}

// OnRefusal has review called whenever more certificates are refused, before Revoke or Suspend
// returns. It is for what has no connection to close.
func (id *Identity) OnRefusal(review func()) {
	if id == nil {
		return
	}
	id.revoked.mu.Lock()
	defer id.revoked.mu.Unlock()
	id.revoked.reviews = append(id.revoked.reviews, review)
}

// closeRevoked closes the connections of all refused certificates, and counts them.
func (r *revoked) closeRevoked() int {
	r.mu.Lock()
	reviews := r.reviews
	r.mu.Unlock()
	for _, review := range reviews {
		review()
	}
	return r.closeIf(func(cert *x509.Certificate) bool { return r.checkLocked(cert) != nil })
}

// CloseConnsWith closes the connections whose other end has a role, as a revocation would.
func (id *Identity) CloseConnsWith(role Role) {
	id.revoked.closeIf(func(cert *x509.Certificate) bool { return holderOf(cert).Role == role })
}

// closeIf calls mustEnd with the lock held.
func (r *revoked) closeIf(mustEnd func(*x509.Certificate) bool) int {
	r.mu.Lock()
	var ended []io.Closer
	for conn, tracked := range r.open {
		if mustEnd(tracked.cert) {
			ended = append(ended, conn)
			markRevoked(conn)
		}
	}
	r.mu.Unlock()

	for _, conn := range ended {
		_ = conn.Close()
	}
	return len(ended)
}

// Revoked lists, in order, the revocations that this process knows.
func (id *Identity) Revoked() []Revocation {
	if id == nil {
		return nil
	}
	id.revoked.mu.Lock()
	defer id.revoked.mu.Unlock()
	return slices.Sorted(maps.Keys(id.revoked.known))
}
