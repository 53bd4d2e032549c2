package drill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

func runAsAdmin(t *testing.T, c *cluster.Cluster, args ...string) (string, error) {
	flags := []string{"--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin)}
	return labtest.Run(t, slices.Concat(args, flags)...)
}

// expectAtMember starts a stock client, and fails if that is sent to anything but a member.
func expectAtMember(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	client := newSteered(t, c, trust.Gateway)
	labtest.Await(t, func() error {
		if addr := client.addr(); !slices.Contains(c.Addrs(), addr) {
			t.Fatalf("a stock client was sent to %s, which is no member", addr)
		}
		_, err := client.ask(t.Context())
		return err
	})
}

func TestStockClientsAreKeptFromRelaysUnderTLS(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, TLS: true})
	labtest.Await(t, func() error {
		expectAtMember(t, c)
		said, err := runAsAdmin(t, c, "status")
		if !strings.Contains(said, "--trust-relays") {
			return errors.Join(err, fmt.Errorf("status does not explain the idle relay: %s", said))
		}
		return nil
	})
	expectAtMember(t, c) // By now the members are sure to know the relay.
}

func TestStockClientsAreNotSentToARevokedRelay(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, TLS: true, Flags: trustingRelays})
	client := newSteered(t, c, trust.Gateway)
	startTraffic(t, client.ask)
	relay := client.awaitAt(c.Relays...)
	_, err := runAsAdmin(t, c, "cert", "revoke", "--role", "relay", "--name", relay.Name, "--yes")
	labtest.Must(t, err)
	client.awaitAt(c.Members...)
	expectAtMember(t, c)
}
