package txntest

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/holder"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// reissue has the cluster's authority sign an edited copy of a directory's certificate.
func reissue(t *testing.T, c *cluster.Cluster, dir string, edit func(*x509.Certificate)) {
	authority := filepath.Join(c.Certs(trust.Admin), "..", "authority")
	signer, err := tls.LoadX509KeyPair(
		filepath.Join(authority, trust.CAFile), filepath.Join(authority, "ca.key"))
	labtest.Must(t, err)
	path := filepath.Join(dir, trust.CertFile)
	pair, err := tls.LoadX509KeyPair(path, filepath.Join(dir, trust.KeyFile))
	labtest.Must(t, err)
	edit(pair.Leaf)
	signed, err := x509.CreateCertificate(
		rand.Reader, pair.Leaf, signer.Leaf, pair.Leaf.PublicKey, signer.PrivateKey)
	labtest.Must(t, err)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
	labtest.Must(t, os.WriteFile(path, encoded, 0o600))
}

func awaitStatus(t *testing.T, c *cluster.Cluster, part string) {
	t.Helper()
	labtest.Await(t, func() error {
		if status, err := operate(t, c, "status"); !strings.Contains(status, part) {
			return fmt.Errorf("status lacks %q: %s, %v", part, status, err)
		}
		return nil
	})
}

func TestAClusterRunsOnSPIFFEIDsAlone(t *testing.T) {
	c := labtest.New(t, cluster.Config{Stores: 3, Ranges: 2, Relays: 1, TLS: true})
	asSPIFFE := func(cert *x509.Certificate) {
		path := "/prod/meridian/" + holder.Of(cert).String()
		cert.URIs = []*url.URL{{Scheme: "spiffe", Host: "bank.example", Path: path}}
		cert.RawSubject = nil
		cert.Subject = pkix.Name{Organization: []string{"SPIRE"}}
	}
	reissued := 0
	labtest.Must(t, filepath.WalkDir(filepath.Dir(c.Certs(trust.Admin)),
		func(path string, _ fs.DirEntry, err error) error {
			if filepath.Base(path) == trust.CertFile {
				reissue(t, c, filepath.Dir(path), asSPIFFE)
				reissued++
			}
			return err
		}))
	if reissued < 9 {
		t.Fatalf("only %d certificates were found", reissued)
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	db := labtest.DB(t, c)
	labtest.Must(t, db.Put(labtest.Context(t), keyIn(1, "/account"), []byte("1")))
	awaitStatus(t, c, "HEALTHY")

	asGateway := []string{"pause", "--addr", c.AddrFlag(), "--certs", c.Certs(trust.Gateway)}
	if _, err := labtest.Run(t, asGateway...); !strings.Contains(fmt.Sprint(err), "role admin") {
		t.Errorf("a gateway's pause ends with %v", err)
	}
}

func TestAHolderWithALongNameCanBeRevoked(t *testing.T) {
	c := labtest.Start(t, cluster.Config{TLS: true})
	for _, length := range []int{70, 200} {
		for _, isByName := range []bool{false, true} {
			short := trust.Caller{Role: trust.Gateway, Name: fmt.Sprint(length, "-", isByName)}
			_, err := c.DialerAs(short)
			labtest.Must(t, err)
			dir := filepath.Join(filepath.Dir(c.Certs(trust.Admin)), "guests", short.String())
			name := fmt.Sprintf("%0*s", length, short.Name)
			reissue(t, c, dir, func(cert *x509.Certificate) {
				path := "/meridian/gateway/" + name
				cert.URIs = []*url.URL{{Scheme: "spiffe", Host: "bank.example", Path: path}}
				cert.RawSubject = nil
				cert.Subject = pkix.Name{}
			})
			ask := func() error {
				_, err := labtest.Run(t, "timestamp", "--addr", c.AddrFlag(), "--certs", dir,
					"--timeout", "2s")
				return err
			}
			labtest.Await(t, ask)
			which := []string{dir}
			if isByName {
				which = []string{"--role", "gateway", "--name", name}
			}
			_, err = operate(t, c, append([]string{"cert", "revoke", "--yes"}, which...)...)
			labtest.Must(t, err)
			listed, err := operate(t, c, "cert", "revoked")
			if isByName && !strings.Contains(listed, "gateway/"+name) {
				t.Errorf("the list lacks the plain name, which 0.3.0 compares: %s%v", listed, err)
			}
			if ask() == nil {
				t.Errorf("a name of %d bytes is served after `cert revoke %s`", length, which[0])
			}
		}
	}
}

func TestStatusNamesTheSlowestGatewayAndCertificatesThatEnd(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 1, TLS: true})
	endingIn := func(days time.Duration) func(*x509.Certificate) {
		return func(cert *x509.Certificate) {
			cert.NotAfter = time.Now().Add(days * 24 * time.Hour)
			cert.NotBefore = cert.NotAfter.AddDate(-1, 0, 0)
		}
	}
	reissue(t, c, c.Certs(trust.Gateway), endingIn(1))
	keepReading(t, labtest.DB(t, c, txn.WithClientOptions(client.WithName("pay-7"))), 1)
	awaitStatus(t, c, `, at "pay-7".`)
	awaitStatus(t, c, `the certificate of gateway "pay-7"`)
	for _, member := range c.Members {
		labtest.Await(t, func() error {
			var o health.Overview
			err := c.GetWithin(labtest.Context(t), member, "/api/overview", &o)
			if err != nil || len(o.Gateways.Unanswered) > 0 || o.Gateways.Count == 0 {
				return fmt.Errorf("%s knows the gateways as %+v: %v", member.Name, o.Gateways, err)
			}
			return nil
		})
	}
	reissue(t, c, c.Certs(trust.Gateway), endingIn(300))
	awaitStatus(t, c, "HEALTHY")

	reissue(t, c, c.Certs(trust.Admin), endingIn(1))
	awaitStatus(t, c, "Your own certificate ends soon")

	bundle := filepath.Join(c.Certs(trust.Admin), trust.CAFile)
	sound, err := os.ReadFile(bundle)
	labtest.Must(t, err)
	cut := string(sound[:200]) + "\n-----END CERTIFICATE-----\n"
	labtest.Must(t, os.WriteFile(bundle, append(sound, cut...), 0o600))
	awaitStatus(t, c, "1 of the authorities in "+bundle+" cannot be read")
}
