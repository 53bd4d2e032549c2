package revoked

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARelayIsSeldomAskedForTheList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		public, private, _ := ed25519.GenerateKey(rand.Reader)
		template := &x509.Certificate{
			Subject:  pkix.Name{CommonName: "r", OrganizationalUnit: []string{"relay"}},
			NotAfter: time.Now().AddDate(1, 0, 0),
		}
		cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		if err != nil {
			t.Fatal(err)
		}
		pair := tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: private}
		var polls atomic.Int64
		dial := func(ctx context.Context, _ string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				defer far.Close()
				relay := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{pair}})
				if _, err := http.ReadRequest(bufio.NewReader(relay)); err == nil {
					polls.Add(1)
					io.WriteString(relay, "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
					io.Copy(io.Discard, relay)
				}
			}()
			conn := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
			return conn, conn.HandshakeContext(ctx)
		}
		tally := NewTally(Seeds{Addrs: []string{"relay:1"}}, func(_, _ []string) {})
		Watch(t.Context(), tally, Home{Cluster: func() uint64 { return 1 }}, dial, false)
		time.Sleep(time.Hour)
		if n := polls.Load(); n < 5 || n > 15 {
			t.Errorf("the relay was asked %d times in an hour", n)
		}
	})
}
