package safety

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

func certCommand(t *testing.T, c *cluster.Cluster, args ...string) (string, error) {
	return labtest.Run(t, slices.Concat([]string{"cert"}, args, c.OperatorFlags())...)
}

// knock returns nil if a node answers a caller at all.
func knock(t *testing.T, dialer port.Dialer, n *cluster.Node) error {
	url := "http://" + n.Addr + "/healthz"
	request, err := http.NewRequestWithContext(labtest.Context(t), http.MethodGet, url, nil)
	labtest.Must(t, err)
	request.Close = true
	response, err := dialer.HTTP().RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// awaitRefusal waits until each node answers one caller, and refuses the other.
func awaitRefusal(t *testing.T, welcome, revoked port.Dialer, nodes ...*cluster.Node) {
	t.Helper()
	for _, n := range nodes {
		labtest.Await(t, func() error { return knock(t, welcome, n) })
		labtest.Await(t, func() error {
			if knock(t, revoked, n) == nil {
				return fmt.Errorf("%s answers %s", n.Name, revoked.Identity.Self())
			}
			return nil
		})
	}
}

func TestARevokedCertificateLosesItsConnectionsAndStaysRefused(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 1})
	ctx := labtest.Context(t)
	honest := guest(t, c, trust.Gateway, "honest")
	thief := guest(t, c, trust.Gateway, "thief")
	var conns []net.Conn
	var lanes []*client.Client
	for _, n := range c.Nodes() {
		labtest.Await(t, func() error { return knock(t, thief, n) })
		conn, err := thief.Dial(ctx, n.Addr)
		labtest.Must(t, err)
		defer conn.Close()
		io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
		_, err = conn.Read(make([]byte, 1))
		labtest.Must(t, err)
		conns = append(conns, conn)
	}
	for _, n := range slices.Concat(c.Members, c.Relays) {
		config := thief.Identity.ClientTLS()
		lane, err := client.Dial(ctx, []string{n.Addr}, client.Pinned(), client.WithTLS(config))
		labtest.Must(t, err)
		defer lane.Close()
		_, err = lane.Timestamp(ctx)
		labtest.Must(t, err)
		lanes = append(lanes, lane)
	}

	serial := thief.Identity.Certificate().SerialNumber.Text(16)
	_, err := certCommand(t, c, "revoke", "--serial", serial, "--yes")
	labtest.Must(t, err)
	for i, conn := range conns {
		conn.SetDeadline(time.Now().Add(time.Minute)) // The server would keep it for two.
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("%s keeps the connection open", c.Nodes()[i].Name)
		}
	}
	for _, lane := range lanes {
		briefly, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		_, err := lane.Timestamp(briefly)
		cancel()
		if err == nil {
			t.Error("a fast lane session outlived its certificate")
		}
	}
	awaitRefusal(t, honest, thief, c.Nodes()...)
	nodeID := fmt.Sprint(readRoutes(t, c).nodeAt(c.Stores[0]).Id)
	backup := filepath.Join(t.TempDir(), "backup")
	_, err = labtest.Run(t, "backup", backup,
		"--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin))
	labtest.Must(t, err)

	// With no leader to ask, a member and a storage node refuse it from their own disks.
	for _, n := range c.Nodes() {
		labtest.Must(t, n.Stop())
	}
	for _, n := range []*cluster.Node{c.Stores[0], c.Members[0]} {
		labtest.Must(t, n.Start())
		awaitRefusal(t, honest, thief, n)
		n.Kill()
	}

	for _, n := range slices.Concat(c.Members, c.Stores) {
		labtest.Must(t, n.Wipe())
	}
	for _, n := range c.Members {
		_, err = labtest.RunNaming(t, "restore", backup, "--name", n.Name, "--data", n.DataDir(),
			"--yes", "--certs", c.Certs(trust.Admin), "--disk-lost", nodeID)
		labtest.Must(t, err)
	}
	labtest.Must(t, c.Start(ctx))
	awaitRefusal(t, honest, thief, c.Nodes()...)
	listed, err := certCommand(t, c, "revoked")
	if !strings.Contains(listed, serial) || !strings.Contains(listed, "admin lab") {
		t.Errorf("after a restore the list is %q, %v", listed, err)
	}
}

// The group has one member, so that no election can make the leader's certificate a follower's.
func TestNeitherTheAdminNorTheLeaderCanBeRevoked(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1})
	for path, want := range map[string]string{
		c.Certs(trust.Admin):            "lock you out",
		flagOf(c.Members[0], "--certs"): "uses this certificate",
	} {
		_, err := certCommand(t, c, "revoke", path, "--yes")
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("revoking %s got %v, want %q", path, err, want)
		}
	}
}

func TestRevokingAServerCutsItOffUntilItHasANewCertificate(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	var follower *cluster.Node
	labtest.Await(t, func() error {
		follower = cluster.Except(c.Members, labtest.Leader(t, c))[0]
		_, err := certCommand(t, c, "revoke", "--role", "member", "--name", follower.Name, "--yes")
		if err != nil && !strings.Contains(err.Error(), "uses this certificate") {
			t.Fatal(err)
		}
		return err // An election has made it the leader.
	})
	renewed := guest(t, c, trust.Member, follower.Name)
	awaitRefusal(t, c.Dialer(), renewed, cluster.Except(c.Members, follower)...)
	labtest.Await(t, func() error {
		status, err := c.Status(t.Context(), follower)
		if err == nil && status.Leader != "" {
			err = errors.New("the revoked member still has a leader")
		}
		return err
	})

	authority := filepath.Join(filepath.Dir(c.Certs(trust.Admin)), "authority")
	_, err := labtest.Run(t, "cert", "issue", "--ca", authority, "--role", "member",
		"--name", "new", "--host", "127.0.0.1", "--out", flagOf(follower, "--certs"), "--yes")
	labtest.Must(t, err)
	labtest.Must(t, c.Settle(labtest.Context(t)))
}

func TestRevokeSaysWhenItIsInForceEverywhere(t *testing.T) {
	t.Parallel()
	// The two nodes that stay awake are enough keepers to save a revocation.
	c := labtest.Start(t, cluster.Config{TLS: true, Stores: 3})
	awaitNodesInLog(t, c, labtest.Leader(t, c))
	labtest.AwaitNotaries(t, c) // Seats are given out only once a roll has them.
	node := c.Stores[0]
	revoke := func(want string) error {
		said, err := certCommand(t, c, "revoke", "--role", "member", "--name", "robbed", "--yes")
		if err == nil && node.Frozen() && strings.Contains(said, "Every member") {
			t.Fatalf("a frozen node is taken to have heard: %s", said)
		}
		if err == nil && !strings.Contains(said, want) {
			err = fmt.Errorf("the command says: %s", said)
		}
		return err
	}
	node.Freeze()
	labtest.Await(t, func() error { return revoke(": " + node.Addr + " did not confirm") })
	node.Thaw()
	labtest.Await(t, func() error { return revoke("Every member and storage node has confirmed") })
	addrs := []string{c.Members[0].Addr, node.Addr}
	left := revocation.Unconfirmed(t.Context(), c.Dialer().HTTP(), "member/other", addrs)
	if len(left) != len(addrs) {
		t.Errorf("only %v deny a revocation that was never made", left)
	}
}

func TestRevokeAsksTheRelaysThatRun(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	relay := c.Relays[0]
	awaitSaid := func(want string, args ...string) {
		t.Helper()
		labtest.Await(t, func() error {
			said, err := certCommand(t, c, append([]string{"revoke", "--yes"}, args...)...)
			if err == nil && !strings.Contains(said, want) {
				err = fmt.Errorf("the command says: %s", said)
			}
			return err
		})
	}
	const allConfirm = "and so has every relay"
	robbed := []string{"--role", "gateway", "--name", "robbed"}

	// This stands for a relay that announces itself, but confirms nothing.
	addr, reservation, err := cluster.ReserveAddr()
	labtest.Must(t, err)
	defer reservation.Close()
	deaf := guest(t, c, trust.Relay, "deaf")
	for _, member := range c.Members {
		announceAs(t, deaf, member, addr)
	}
	awaitSaid(": "+addr+" did not confirm", robbed...)
	awaitSaid(allConfirm, "--role", "relay", "--name", "deaf")

	labtest.Await(t, func() error {
		addrs := []string{relay.Addr}
		left := revocation.Unconfirmed(t.Context(), c.Dialer().HTTP(), "gateway/robbed", addrs)
		if len(left) > 0 {
			return errors.New("the honest relay does not confirm the revocation")
		}
		return nil
	})
}
