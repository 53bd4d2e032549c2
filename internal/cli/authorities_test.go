package cli

// These tests use a company's own authorities: a root, and issuing authorities that count their
// serial numbers from 1.

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

const year = 365 * 24 * time.Hour

type companyCert struct {
	cert *x509.Certificate
	key  ed25519.PrivateKey
	// chain and root are in PEM.
	chain, root []byte
	issued      int64
}

// sign makes a certificate below c, or a root if c is nil.
func (c *companyCert) sign(t *testing.T, template *x509.Certificate) *companyCert {
	public, key, err := ed25519.GenerateKey(nil)
	labtest.Must(t, err)
	if c == nil {
		c = &companyCert{cert: template, key: key}
	}
	c.issued++
	template.SerialNumber = big.NewInt(c.issued)
	der, err := x509.CreateCertificate(nil, template, c.cert, public, c.key)
	labtest.Must(t, err)
	cert, err := x509.ParseCertificate(der)
	labtest.Must(t, err)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	if c.root == nil {
		return &companyCert{cert: cert, key: key, root: encoded, issued: 1}
	}
	return &companyCert{cert: cert, key: key, chain: append(encoded, c.chain...), root: c.root}
}

func (c *companyCert) authority(t *testing.T, name string, lifetime time.Duration) *companyCert {
	return c.sign(t, &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotAfter:              time.Now().Add(lifetime),
		IsCA:                  true,
		BasicConstraintsValid: true,
	})
}

// certify writes the directory certs/NAME, which is good for a year.
func (c *companyCert) certify(s shell, role trust.Role, name string) {
	leaf := c.sign(s.T, &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		NotAfter:    time.Now().Add(year),
		IPAddresses: []net.IP{net.ParseIP("127.0.0.1")},
	})
	key, err := x509.MarshalPKCS8PrivateKey(leaf.key)
	labtest.Must(s, err)
	dir := filepath.Join(s.dir, "certs", name)
	labtest.Must(s, os.MkdirAll(dir, 0o700))
	for file, content := range map[string][]byte{
		trust.CAFile:   leaf.root,
		trust.CertFile: leaf.chain,
		trust.KeyFile:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	} {
		labtest.Must(s, os.WriteFile(filepath.Join(dir, file), content, 0o600))
	}
}

// startCompanyCluster runs member a, storage node s and relay r, whose serial numbers are 1 to 3.
// It returns the shell of admin ann, and the node's address.
func startCompanyCluster(t *testing.T, servers *companyCert) (s shell, node string) {
	s = shell{T: t, dir: t.TempDir()}
	servers.certify(s, trust.Member, "a")
	servers.certify(s, trust.Store, "s")
	servers.certify(s, trust.Relay, "r")
	servers.certify(s, trust.Admin, "ann")
	var addrs [3]string
	for i := range addrs {
		addr, reservation, err := cluster.ReserveAddr()
		labtest.Must(t, err)
		t.Cleanup(func() { reservation.Close() })
		addrs[i] = addr
	}
	s.env = []string{
		"MERIDIAN_BOOT_DIR=" + t.TempDir(), "MERIDIAN_ADDR=" + addrs[0], "MERIDIAN_CERTS=certs/ann",
	}
	start := func(program, line string) {
		server := s.command(line)
		server.Path = labtest.Program(t, program)
		labtest.Must(t, server.Start())
		t.Cleanup(func() {
			server.Process.Kill()
			server.Wait()
		})
	}
	start("meridian", fmt.Sprintf(
		"serve --name a --data a --certs certs/a --listen %s --peers a=%[1]s", addrs[0]))
	s.shows("init", "^Founded cluster")
	start("meridian-store", "--data s --certs certs/s --lone-member --listen "+addrs[1])
	start("meridian", "relay --certs certs/r --lone-member --listen "+addrs[2])
	s.shows("ready "+addrs[1], "is ready")
	return s, addrs[1]
}

func TestStatusWarnsOfAnExpiringAuthorityUntilEveryServerHasLeftIt(t *testing.T) {
	t.Parallel()
	root := (*companyCert)(nil).authority(t, "Root", 2*year)
	s, _ := startCompanyCluster(t, root.authority(t, "Issuing", 5*24*time.Hour))
	const why = "expires soon, together with the authority CN=Issuing"
	s.shows("cert show certs/s", "the authority CN=Issuing expires then")
	s.shows("status", `certificate of member a, and of relay \S+, and of node \d+ `+why)

	next := root.authority(t, "Next", 2*year)
	next.certify(s, trust.Member, "a")
	next.certify(s, trust.Relay, "r")
	s.shows("status", `certificate of node \d+ `+why)
	next.certify(s, trust.Store, "s")
	labtest.Await(t, func() error {
		out, err := s.try("status", 0, "^Storage")
		if strings.Contains(out, "expires") {
			return fmt.Errorf("status still warns:\n%s", out)
		}
		return err
	})
}

func TestRevokingACertificateSparesAnotherIssuersWithTheSameNumber(t *testing.T) {
	t.Parallel()
	root := (*companyCert)(nil).authority(t, "Root", 2*year)
	s, node := startCompanyCluster(t, root.authority(t, "Servers", 2*year))
	clients := root.authority(t, "Clients", 2*year)
	clients.certify(s, trust.Gateway, "first")
	clients.certify(s, trust.Gateway, "second") // It has the storage node's number.
	s.shows("ready --certs certs/second "+node, "is ready")

	s.fails(cmdline.ExitBadInput, "cert revoke --serial 2 --yes", "add --any-issuer")
	s.shows("cert revoke certs/second --yes", "^Revoked the certificate 2 of gateway second")
	s.until(cmdline.ExitUnavailable, "ready --certs certs/second "+node, "")
	s.shows("node list --certs certs/s", " up ")

	// That revokes the only keeper of the roll, which may be cut off before it has stored this.
	said, _ := s.command("cert revoke --serial 2 --any-issuer --yes").CombinedOutput()
	if !regexp.MustCompile("^Revoked|are in force, but").Match(said) {
		t.Fatalf("the revocation says: %s", said)
	}
	labtest.Await(t, func() error {
		if _, err := s.try("node list --certs certs/s", 0, ""); err == nil {
			return errors.New("the node's certificate is still accepted")
		}
		return nil
	})
}
