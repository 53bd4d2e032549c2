package safety

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// shortLifetime leaves a crowded machine the time to connect.
const shortLifetime = 15 * time.Second

// issue writes a certificate of the cluster's authority into dir, and returns a caller that has it.
func issue(
	t *testing.T, c *cluster.Cluster, dir string, holder trust.Caller, lifetime time.Duration,
) port.Dialer {
	authority, err := trust.OpenAuthority(
		filepath.Join(filepath.Dir(c.Certs(trust.Admin)), "authority"))
	labtest.Must(t, err)
	labtest.Must(t, authority.Issue(dir, holder, []string{"127.0.0.1"}, lifetime))
	dialer := c.Dialer()
	dialer.Identity, err = trust.Load(dir)
	labtest.Must(t, err)
	return dialer
}

// holdOpen returns a connection on which a request has been answered. A server would keep it for
// two more minutes.
func holdOpen(t *testing.T, dialer port.Dialer, n *cluster.Node) net.Conn {
	conn, err := dialer.Dial(labtest.Context(t), n.Addr)
	labtest.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
	_, err = conn.Read(make([]byte, 1))
	labtest.Must(t, err)
	return conn
}

func sleepPastExpiry(of port.Dialer) {
	time.Sleep(time.Until(of.Identity.Certificate().NotAfter) + time.Second)
}

func isOpen(conn net.Conn) bool {
	conn.SetDeadline(time.Now().Add(10 * time.Second))
	_, err := io.ReadAll(conn)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

// awaitNoTimestamps fails if a gateway goes on being served for 10 s.
func awaitNoTimestamps(t *testing.T, gateway *client.Client, what string) {
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(time.Millisecond) {
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := gateway.Timestamp(briefly)
		cancel()
		if err != nil {
			return
		}
	}
	t.Errorf("timestamps still flow after the certificate of %s has expired", what)
}

//suite:quiet
func TestACallerLosesItsConnectionsWhenItsCertificateExpires(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1, Relays: 1, Stores: 1})
	awaitPasses(t, c)
	dial := func(as port.Dialer, n *cluster.Node) *client.Client {
		gateway, err := client.Dial(labtest.Context(t), []string{n.Addr}, client.Pinned(),
			client.WithTLS(as.Identity.ClientTLS()), client.WithLoneMember())
		labtest.Must(t, err)
		t.Cleanup(func() { gateway.Close() })
		return gateway
	}
	for _, n := range c.Nodes() {
		labtest.Await(t, func() error { return knock(t, c.Dialer(), n) })
	}
	dir := t.TempDir()
	honest := trust.Caller{Role: trust.Gateway, Name: "honest"}
	renewed := dial(issue(t, c, dir, honest, shortLifetime), c.Members[0])
	issue(t, c, dir, honest, time.Hour)
	thief := issue(t, c, t.TempDir(), trust.Caller{Role: trust.Gateway, Name: "x"}, shortLifetime)
	conns := map[string]net.Conn{}
	for _, n := range c.Nodes() {
		conns[n.Name] = holdOpen(t, thief, n)
	}
	var lanes []*client.Client
	for _, n := range slices.Concat(c.Members, c.Relays) {
		lanes = append(lanes, dial(thief, n))
	}

	sleepPastExpiry(thief)
	for name, conn := range conns {
		if isOpen(conn) {
			t.Errorf("%s keeps the connection of a certificate that has expired", name)
		}
	}
	for _, lane := range lanes {
		awaitNoTimestamps(t, lane, "the gateway")
	}
	newRecord(t).take(renewed)
}

//suite:quiet
func TestCallersLeaveAServerWhoseCertificateExpires(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1})
	member := c.Members[0]
	dir := flagOf(member, "--certs")
	holder := trust.Caller{Role: trust.Member, Name: member.Name}
	expiring := issue(t, c, dir, holder, shortLifetime)
	conn := holdOpen(t, c.Dialer(), member)
	gateway := dialOnly(t, c, c.Addrs())
	record := newRecord(t)
	record.take(gateway)

	sleepPastExpiry(expiring)
	if isOpen(conn) {
		t.Error("a caller keeps its connection to a certificate that has expired")
	}
	awaitNoTimestamps(t, gateway, "the member")
	issue(t, c, dir, holder, time.Hour)
	record.take(gateway)
}
