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
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

// answerOnePoll connects to a member that is never heard again.
func answerOnePoll(ctx context.Context) (net.Conn, error) {
	return answerOnePollWith(ctx, "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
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
		c.began = time.Now()
		c.cluster.Adopt(1)
		c.revoked = revoked.NewTally([]string{"member:1"}, func(_, _ []string) {})
		var once sync.Once
		dial := func(ctx context.Context, _ string) (conn net.Conn, err error) {
			err = net.ErrClosed
			once.Do(func() { conn, err = answerOnePoll(ctx) })
			return conn, err
		}
		home := revoked.Home{Cluster: c.cluster.Chosen}
		c.watcher = revoked.Watch(t.Context(), c.revoked, home, dial, true)
		member := &x509.Certificate{SerialNumber: big.NewInt(1)}
		stolen := proof.NewIssuer(make([]byte, proof.SecretSize), 1, 1)
		c.offerPass(member, proof.ParsePass(stolen.Issue([8]byte{1})))
		time.Sleep(revoked.WordLifetime)
		if !c.hasLapsed(c.now()) {
			t.Fatal("the gateway still takes answers")
		}

		heldBack := forgery(c, 1, stolen)
		current := stolen
		current.Renewals = current.Renewals.Next()
		c.takeRenewedPass(member, current.IssueRenewed(current.Renewals, [7]byte{1}))
		if heldBack() == nil {
			t.Error("it takes a proof under the stolen secret")
		}
		if err := forgery(c, 2, current)(); err != nil {
			t.Errorf("it refuses an honest proof: %v", err)
		}
	})
}

// Two members of release 0.1.0 must answer to renew a second word, and they name no others.
func TestARouterPollsEveryListedMemberForASecondWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := routerThrough(1, func(q *http.Request) (*http.Response, error) {
			return answerAfter(q, time.Second, "m0:1,m1:1,m2:1")
		})
		var polled sync.Map
		dial := func(_ context.Context, addr string) (net.Conn, error) {
			polled.Store(addr, true)
			return nil, net.ErrClosed
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		tally := revoked.NewTally(r.seeds, func(_, _ []string) {})
		home := revoked.Home{Cluster: r.cluster.Chosen}
		r.guard = &guard{watcher: revoked.Watch(ctx, tally, home, dial, false)}
		r.watchMembers(ctx)
		for _, addr := range []string{"m1:1", "m2:1"} {
			if _, ok := polled.Load(addr); !ok {
				t.Errorf("the Router never polls %s", addr)
			}
		}
	})
}

// The watcher gives up a member of release 0.1.0 once an upgraded one has answered for 10 minutes.
// If that one has just died, it does not name the other again.
func TestARouterGoesOnPollingAnOldMemberAfterAnUpgradedOneHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := routerThrough(1, func(q *http.Request) (*http.Response, error) {
			return answerAfter(q, 20*time.Second, "m0:1,m1:1,m2:1")
		})
		began := time.Now()
		var isPolledLate atomic.Bool
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			age := time.Since(began)
			switch {
			case addr == "m1:1" && age < 11*time.Minute:
				time.Sleep(revoked.LongPollTime)
				return answerOnePollWith(ctx, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
			case addr == "m2:1":
				isPolledLate.Store(age > 13*time.Minute)
				return answerOnePoll(ctx)
			}
			return nil, net.ErrClosed
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
		defer cancel()
		tally := revoked.NewTally(r.seeds, func(_, _ []string) {})
		home := revoked.Home{Cluster: r.cluster.Chosen}
		r.guard = &guard{watcher: revoked.Watch(ctx, tally, home, dial, false)}
		r.watchMembers(ctx)
		if !isPolledLate.Load() {
			t.Error("the Router has stopped polling the old member")
		}
	})
}
