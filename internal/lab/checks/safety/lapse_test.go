package safety

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// Each scene has its own cluster, which is idle while they all wait out one second word together.
func TestNoThiefIsBelievedOnceASecondWordHasLapsed(t *testing.T) {
	labtest.Heavy(t)
	checks := []func(){
		leaveWithAStolenSecret(t), leaveWithARevokedMember(t), leaveWithOneHonestMember(t),
	}
	time.Sleep(revoked.WordLifetime)
	for _, check := range checks {
		check()
	}
}

func expectNoTimestamp(t *testing.T, gateway *client.Client, from string) {
	briefly, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if ts, err := gateway.Timestamp(briefly); err == nil {
		t.Errorf("a gateway still takes the timestamp %d from %s", ts, from)
	}
}

// The gateway has a member's key, and its last honest relay is lost before that is revoked.
func leaveWithAStolenSecret(t *testing.T) (check func()) {
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	awaitPasses(t, c)
	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	robbed := aFollower(t, c)
	thief := startThief(t, c, stealKey(t, c, robbed, received))
	gateway := awaitFooled(t, c, received, thief.Addr, c.Relays[0].Addr)
	c.Relays[0].Kill()
	robbed.Kill()
	revokeEverywhere(t, c, trust.Member, robbed.Name)
	return func() {
		expectNoTimestamp(t, gateway, "a relay that forges proofs")
		labtest.Must(t, c.Relays[0].Start())
		if ts, err := gateway.Timestamp(labtest.Context(t)); err != nil || ts <= received {
			t.Errorf("with its relay back, and after %d, a gateway gets %d and the error %v",
				received, ts, err)
		}
	}
}

// Nobody hears of the revocation, which is as if it came after the honest members were lost. When
// those are back, the thief has gone, and this is the end of a long outage.
func leaveWithARevokedMember(t *testing.T) (check func()) {
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	awaitPasses(t, c)
	r := revokedMember{Cluster: c, clusterID: guestHeader(t, c).ClusterId}
	r.robbed = c.Members[0]
	r.honest = c.Members[1:]
	relay := c.Relays[0]
	received := askAsStockClient(t, r, relay)
	gateway := dialOnly(t, c, c.Addrs())
	behindRelay := dialOnly(t, c, onlyOneAnswers(t, c, relay.Addr))
	router := newHonestRouter(t, c, c.Addrs())
	time.Sleep(revoked.LongPollTime) // The Router has heard the members by then.
	for _, n := range c.Members {
		n.Kill()
	}
	stop := r.impersonateWith(t, received, func(*http.Request) any {
		return revoked.Answer{Version: "1", Cluster: r.clusterID}
	})
	return func() {
		expectNoTimestamp(t, gateway, "the only member that it hears")
		pd := guestPD(t, guest(t, c, trust.Gateway, "stock"), relay)
		if ts, err := r.askOnce(t, pd); err == nil {
			t.Errorf("a relay still gives the timestamp %d from the only member that it hears", ts)
		}
		config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
		_, err := router.DialNode(labtest.Context(t), r.robbed.Addr, config)
		if !errors.Is(err, revoked.ErrLapsed) {
			t.Errorf("a Router calls the only member that it hears, with the error %v", err)
		}
		stop()
		for _, n := range c.Members {
			labtest.Must(t, n.Start())
		}
		askAsStockClient(t, r, r.honest[0])
		began := time.Now()
		for _, g := range []*client.Client{gateway, behindRelay} {
			if ts, err := g.Timestamp(labtest.Context(t)); err != nil || ts <= received {
				t.Errorf("after the outage and %d, a gateway gets %d and %v", received, ts, err)
			}
			t.Logf("a gateway has a timestamp %v after a stock client", time.Since(began))
		}
		conn, err := router.DialNode(labtest.Context(t), r.robbed.Addr, config)
		labtest.Must(t, err)
		conn.Close()
	}
}

func newHonestRouter(t *testing.T, c *cluster.Cluster, addrs []string) *client.Router {
	config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
	router, err := client.NewRouter(addrs, c.GatewayOptions(config)...)
	labtest.Must(t, err)
	t.Cleanup(router.Close)
	return router
}

// These gateways need endorsements, and their words must never lapse.
func leaveWithOneHonestMember(t *testing.T) (check func()) {
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	awaitPasses(t, c)
	observer := client.WithObserver(func(o client.Observation) {
		if o.Err != nil {
			t.Errorf("a gateway that reaches an honest server reports: %v", o.Err)
		}
	})
	gateways := []*client.Client{
		dialOnly(t, c, onlyOneAnswers(t, c, c.Members[0].Addr), observer),
		dialOnly(t, c, onlyOneAnswers(t, c, c.Relays[0].Addr), observer),
	}
	c.Members[2].Kill()
	return func() {
		for _, gateway := range gateways {
			_, err := gateway.Timestamp(labtest.Context(t))
			labtest.Must(t, err)
		}
	}
}
