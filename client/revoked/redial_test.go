package revoked

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// dialMember connects to a member that gives every poll the same answer.
func dialMember(ctx context.Context, serial int64, answer string) (net.Conn, error) {
	return dialNamed(ctx, "m", serial, answer)
}

func dialNamed(ctx context.Context, name string, serial int64, answer string) (net.Conn, error) {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(serial),
		Subject:      pkix.Name{CommonName: name, OrganizationalUnit: []string{"member"}},
		NotAfter:     time.Now().AddDate(1, 0, 0),
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	pair := tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: private}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		member := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{pair}})
		for in := bufio.NewReader(member); ; {
			if _, err := http.ReadRequest(in); err != nil {
				return
			}
			fmt.Fprintf(member, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s",
				len(answer), answer)
		}
	}()
	conn := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	return conn, conn.HandshakeContext(ctx)
}

// A member is issued a new certificate, and its old one is revoked. No second member confirms that.
func TestAMemberIsHeardUnderItsNewCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answer = `{"cluster": "1", "revoked": ["serial/1"]}`
		var serial, giver atomic.Int64
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != "member:1" {
				return nil, errNoMember
			}
			return dialMember(ctx, serial.Add(1), answer)
		}
		take := func(from *x509.Certificate, _ Answer) { giver.Store(from.SerialNumber.Int64()) }
		home := Home{Cluster: func() uint64 { return 1 }, TakeKeys: take}
		tally := NewTally(Seeds{Addrs: []string{"relay:1", "member:1"}}, func(_, _ []string) {})
		Watch(t.Context(), tally, home, dial, true)
		time.Sleep(2 * retryPause)
		if got := giver.Load(); got != 2 {
			t.Errorf("passes come from the certificate %d, and not from the second", got)
		}
	})
}

// A relay can list any address as a member's. That must not keep a gateway from other relays.
func TestListedAddressesDelayRelaysOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		tally := NewTally(Seeds{Addrs: []string{"relay:1"}}, func(_, _ []string) {})
		w := Watch(t.Context(), tally, Home{Cluster: func() uint64 { return 1 }}, silent, false)
		go func() {
			for i := range maxWatched {
				w.Add(fmt.Sprint("invented:", i))
				time.Sleep(SilentWait / 2)
			}
		}()
		began := time.Now()
		if err := w.AwaitFirstPolls(t.Context()); err != nil || time.Since(began) != 3*SilentWait {
			t.Errorf("a relay waits for %v, and gets the error %v", time.Since(began), err)
		}
		_ = w.AwaitSurvey(t.Context()) // It fails only if the context ends.
		if waited := time.Since(began); waited < maxWatched*SilentWait/2 {
			t.Errorf("a member waits for only %v", waited)
		}
	})
}

func TestAGatewayThatLosesTheMembersOpensFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reachable, cutOff := context.WithCancel(t.Context())
		var toMembers, toRelays atomic.Int64
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "relay:1" {
				toRelays.Add(1)
				return nil, net.ErrClosed
			}
			if reachable.Err() != nil {
				toMembers.Add(1)
				return nil, net.ErrClosed
			}
			conn, err := dialNamed(ctx, addr, 1, `{"cluster": "1"}`)
			context.AfterFunc(reachable, func() { conn.(*tls.Conn).NetConn().Close() })
			return conn, err
		}
		home := Home{
			Cluster: func() uint64 { return 1 }, Tunnel: dial,
			Line:   func(string) Line { return Line{} },
			Relays: func() []string { return []string{"relay:1"} },
		}
		tally := NewTally(Seeds{Addrs: []string{"a:1", "b:1"}}, func(_, _ []string) {})
		Watch(t.Context(), tally, home, dial, true)
		time.Sleep(2 * time.Second)
		cutOff()
		time.Sleep(2 * time.Second)
		if toRelays.Load() > 0 {
			t.Error("it has turned to a relay within 2 s")
		}
		time.Sleep(time.Minute)
		if toRelays.Load() == 0 || toMembers.Load() > 24 {
			t.Errorf("it has dialled a relay %d times, and members %d", toRelays.Load(),
				toMembers.Load())
		}
	})
}
