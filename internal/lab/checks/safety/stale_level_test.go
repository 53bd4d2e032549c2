package safety

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/trust"
)

// takesForgeryThroughStaleMember upgrades a cluster to binary. A member is cut off from the others
// just before finalizing, and so stays at level 1. A thief has the shared secret and a relay's
// certificate, and leads all of a gateway's tunnels to that member.
func takesForgeryThroughStaleMember(t *testing.T, binary string, patience time.Duration) bool {
	c := labtest.Start(t, cluster.Config{
		TLS: true, Faulty: true, Stores: 1, Relays: 1, Binary: labtest.BinaryAtFirstLevel(t),
	})
	awaitPasses(t, c)
	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	lie := stealSecrets(t, c, trust.Admin, "robbed", received)
	for _, n := range c.Nodes() {
		labtest.Must(t, n.Stop())
		n.Install(binary)
		labtest.Must(t, n.Start())
		labtest.Must(t, c.Settle(labtest.Context(t)))
	}
	var stale *cluster.Node
	labtest.Await(t, func() error {
		c.Heal()
		labtest.Must(t, c.Settle(labtest.Context(t)))
		time.Sleep(time.Second)
		stale = aFollower(t, c)
		operator := adminclient.New([]string{labtest.Leader(t, c).Addr}, c.Dialer())
		// The connection is opened first, since the leader soon misses the member.
		if err := operator.Get(t.Context(), "/api/status", nil); err != nil {
			return err
		}
		cluster.Partition([]*cluster.Node{stale}, cluster.Except(c.Members, stale))
		return operator.Post(t.Context(), admin.FinalizePath, nil, nil)
	})
	revokeEverywhere(t, c, trust.Admin, "robbed")
	labtest.Await(t, func() error {
		if !strings.Contains(c.Stores[0].LogTail(1000), "the upgrade has been finalized") {
			return errors.New("the storage node has not heard of finalizing")
		}
		return nil
	})

	thief := guest(t, c, trust.Relay, "thief")
	at, err := c.Listen(thief.Identity)
	labtest.Must(t, err)
	target := hostile.Target{
		Cluster: stateOf(t, c).Cluster, Leader: labtest.Leader(t, c).Addr,
		Members: []string{stale.Addr}, TunnelsHonestly: true,
	}
	relay := hostile.StartRelay(t.Context(), at, thief, target, lie)
	config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
	briefly, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	gateway, err := client.Dial(briefly, []string{relay.Addr},
		client.Pinned(), client.WithTLS(config))
	if err != nil {
		return false
	}
	defer gateway.Close()
	ts, err := gateway.Timestamp(briefly)
	return err == nil && ts <= received
}

func TestAMemberThatMissedFinalizingLeadsNoGatewayToTheSharedSecret(t *testing.T) {
	t.Parallel()
	if takesForgeryThroughStaleMember(t, labtest.Binary(t), 10*time.Second) {
		t.Error("a gateway took a proof that was forged with the shared secret")
	}
}

func TestTheRefusalToEndorseAStaleMemberIsMissedWhenRemoved(t *testing.T) {
	binary := mutant.Binary(t, mutant.Edit{
		File: "internal/revocation/sharedpass.go", Old: "activeLevel > 1", New: "activeLevel > 9",
	})
	if !takesForgeryThroughStaleMember(t, binary, time.Minute) {
		t.Error("the thief is harmless even if the member is endorsed")
	}
}
