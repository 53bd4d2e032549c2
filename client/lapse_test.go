package client

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"math/big"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

// answerOnePoll connects to a member that is never heard again.
func answerOnePoll(ctx context.Context) (net.Conn, error) {
	return answerOnePollWith(ctx, "HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\n"+`{"cluster":"1"}`)
}

func answerOnePollWith(ctx context.Context, answer string) (net.Conn, error) {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		Subject:  pkix.Name{OrganizationalUnit: []string{"member"}},
		NotAfter: time.Now().AddDate(1, 0, 0),
	}
	cert, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	pair := tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: private}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		member := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{pair}})
		if _, err := http.ReadRequest(bufio.NewReader(member)); err == nil {
			io.WriteString(member, answer)
		}
	}()
	conn := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	return conn, conn.HandshakeContext(ctx)
}

// The thief's relay keeps a claim, lets the gateway hear an honest member, and only then answers.
func TestAProofThatWasHeldBackOverALapseIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{cluster: fastlane.NewClusterChoice(nil), offers: map[string]offer{}}
		c.links.verifier = newVerifier()
		c.began = time.Now()
		c.cluster.Adopt(1)
		c.loneMember = true
		c.revoked = revoked.NewTally(c.seedsAt([]string{"member:1"}), func(_, _ []string) {})
		var once sync.Once
		dial := func(ctx context.Context, _ string) (conn net.Conn, err error) {
			err = net.ErrClosed
			once.Do(func() { conn, err = answerOnePoll(ctx) })
			return conn, err
		}
		home := revoked.Home{Cluster: c.cluster.Chosen}
		c.watcher = revoked.Watch(t.Context(), c.revoked, home, dial, true)
		member := &x509.Certificate{SerialNumber: big.NewInt(1)}
		stolen := proof.NewSharedIssuer(make([]byte, proof.SecretSize), 1, 1)
		c.offerPass(member, proof.ParsePass(stolen.Issue([8]byte{1})))
		time.Sleep(revoked.WordLifetime)
		if !c.hasLapsed(c.now()) {
			t.Fatal("the gateway still takes answers")
		}

		heldBack := forgery(c, 1, stolen)
		current := stolen
		current.Renewals = current.Renewals.Next()
		renewed := current.IssueRenewed(current.Renewals, [7]byte{1})
		c.offerPass(member, proof.ParseRenewedPass(renewed))
		if heldBack() == nil {
			t.Error("it takes a proof under the stolen secret")
		}
		if err := forgery(c, 2, current)(); err != nil {
			t.Errorf("it refuses an honest proof: %v", err)
		}
	})
}

// A session with a relay can outlast the vouchers with which it was opened.
func TestAPassProvesNothingWithoutVouchers(t *testing.T) {
	c := newKeyedClient()
	c.watcher = revoked.Watch(t.Context(), c.revoked, revoked.Home{Cluster: c.Cluster}, nil, true)
	shared := proof.NewSharedIssuer(make([]byte, proof.SecretSize), 1, 1)
	c.offerPass(certificate(1), proof.ParsePass(shared.Issue([8]byte{1})))
	if err := c.claim(&shared)(); err != errUnvouched {
		t.Errorf("an unvouched proof causes the error %v", err)
	}
}
