package safety

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/trust"
)

// missedFinalizing is a cluster of which some servers were cut off from the others just before
// finalizing, and so have stayed at level 1.
type missedFinalizing struct {
	*cluster.Cluster
	// stale are the members among those.
	stale []*cluster.Node
	// lie is forged with the shared secret. It repeats received.
	lie      hostile.Lie
	received client.Timestamp
}

// staleServers says how large a group is, and who misses finalizing.
type staleServers struct {
	members, ofMembers int
	hasNode            bool
}

// upgradeTo upgrades a cluster to binary, and revokes the admin whose thief has read the secret.
func (s staleServers) upgradeTo(t *testing.T, binary string) missedFinalizing {
	c := labtest.Start(t, cluster.Config{
		TLS: true, Faulty: true, Members: s.ofMembers, Stores: 1, Relays: 1,
		Binary: labtest.BinaryAtFirstLevel(t),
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
	var stale []*cluster.Node
	labtest.Await(t, func() error {
		c.Heal()
		labtest.Must(t, c.Settle(labtest.Context(t)))
		time.Sleep(time.Second)
		leader := labtest.Leader(t, c)
		stale = cluster.Except(c.Members, leader)[:s.members]
		operator := adminclient.New([]string{leader.Addr}, c.Dialer())
		// The connection is opened first, since the leader soon misses the member.
		if err := operator.Get(t.Context(), "/api/status", nil); err != nil {
			return err
		}
		others := cluster.Except(c.Members, stale...)
		if s.hasNode {
			cluster.Partition(c.Stores, others)
		}
		cluster.Partition(stale, others)
		return operator.Post(t.Context(), admin.FinalizePath, nil, nil)
	})
	labtest.Await(t, func() error {
		operator := adminclient.New([]string{labtest.Leader(t, c).Addr}, c.Dialer())
		robbed := admin.Revoke{Role: trust.Admin, Name: "robbed"}
		return operator.Post(t.Context(), "/api/revoke", robbed, nil)
	})
	labtest.Await(t, func() error {
		hasHeard := strings.Contains(c.Stores[0].LogTail(1000), "the upgrade has been finalized")
		if hasHeard == s.hasNode {
			return fmt.Errorf("the storage node has heard of finalizing: %v", hasHeard)
		}
		return nil
	})
	return missedFinalizing{c, stale, lie, received}
}

// takesForgery has a relay's thief lead all of a new gateway's tunnels to the stale members.
func (m missedFinalizing) takesForgery(t *testing.T) bool {
	c := m.Cluster
	thief := guest(t, c, trust.Relay, "thief")
	at, err := c.Listen(thief.Identity)
	labtest.Must(t, err)
	target := hostile.Target{
		Cluster: stateOf(t, c).Cluster, Leader: labtest.Leader(t, c).Addr,
		TunnelsHonestly: true,
	}
	for _, n := range m.stale {
		target.Members = append(target.Members, n.Addr)
	}
	relay := hostile.StartRelay(t.Context(), at, thief, target, m.lie)
	config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
	briefly, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	gateway, err := client.Dial(briefly, []string{relay.Addr},
		client.Pinned(), client.WithTLS(config))
	if err != nil {
		return false
	}
	defer gateway.Close()
	ts, err := gateway.Timestamp(briefly)
	return err == nil && ts <= m.received
}

// isEndorsed says whether the stale member gets an endorsement, which is all that a gateway of
// release 0.1.1 asks for.
func (m missedFinalizing) isEndorsed(t *testing.T, patience time.Duration) bool {
	caller := http.Client{Transport: m.Dialer().HTTP()}
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(time.Second / 4) {
		response, err := caller.Get("http://" + m.stale[0].Addr + revoked.Path + "?nonce=1")
		labtest.Must(t, err)
		var answer revoked.Answer
		labtest.Must(t, json.NewDecoder(response.Body).Decode(&answer))
		response.Body.Close()
		if answer.Endorsement != nil {
			return true
		}
	}
	return false
}

func TestAMemberThatMissedFinalizingLeadsNoGatewayToTheSharedSecret(t *testing.T) {
	t.Parallel()
	m := staleServers{members: 1, ofMembers: 3}.upgradeTo(t, labtest.Binary(t))
	if m.takesForgery(t) {
		t.Error("a gateway took a proof that was forged with the shared secret")
	}
	if m.isEndorsed(t, 3*time.Second) {
		t.Error("a storage node at level 2 has endorsed the member")
	}
}

// Two servers are a second word by themselves.
func TestTwoServersThatMissedFinalizingLeadNoGatewayToTheSharedSecret(t *testing.T) {
	t.Parallel()
	for name, stale := range map[string]staleServers{
		"two members of five": {members: 2, ofMembers: 5},
		"a member and a node": {members: 1, ofMembers: 3, hasNode: true},
	} {
		t.Run(name, func(t *testing.T) {
			if stale.upgradeTo(t, labtest.Binary(t)).takesForgery(t) {
				t.Error("a gateway took a proof that was forged with the shared secret")
			}
		})
	}
}

func TestTheRefusalToEndorseAStaleMemberIsMissedWhenRemoved(t *testing.T) {
	binary := mutant.Binary(t, mutant.Edit{
		File: "internal/revocation/sharedpass.go", Old: "activeLevel > 1", New: "activeLevel > 9",
	})
	m := staleServers{members: 1, ofMembers: 3}.upgradeTo(t, binary)
	if !m.isEndorsed(t, time.Minute) {
		t.Error("the member is not endorsed even without the refusal")
	}
}
