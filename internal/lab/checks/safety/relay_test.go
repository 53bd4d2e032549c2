package safety

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

func startThief(t *testing.T, c *cluster.Cluster, lie hostile.Lie) *hostile.Relay {
	return startThiefWith(t, c, lie, false)
}

// startTunnellingThief lets a gateway that uses only this relay have every member's key.
func startTunnellingThief(t *testing.T, c *cluster.Cluster, lie hostile.Lie) *hostile.Relay {
	return startThiefWith(t, c, lie, true)
}

func startThiefWith(
	t *testing.T, c *cluster.Cluster, lie hostile.Lie, tunnels bool,
) *hostile.Relay {
	thief := guest(t, c, trust.Relay, "thief")
	at, err := c.Listen(thief.Identity)
	labtest.Must(t, err)
	target := hostile.Target{
		Cluster: guestHeader(t, c).ClusterId, Leader: labtest.Leader(t, c).Addr, Members: c.Addrs(),
		TunnelsHonestly: tunnels,
	}
	return hostile.StartRelay(t.Context(), at, thief, target, lie)
}

// dialOnly returns a client that uses only these addresses, and prefers the first.
func dialOnly(
	t *testing.T, c *cluster.Cluster, addrs []string, options ...client.Option,
) *client.Client {
	config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
	options = append(options, client.Pinned())
	options = append(options, c.GatewayOptions(config)...)
	gateway, err := client.Dial(labtest.Context(t), addrs, options...)
	labtest.Must(t, err)
	t.Cleanup(func() { gateway.Close() })
	return gateway
}

// awaitPasses waits until each member can give a new client its key.
func awaitPasses(t *testing.T, c *cluster.Cluster) {
	gateway, err := proof.NewRecipient()
	labtest.Must(t, err)
	poll := revoked.Path + "?recipient=" + hex.EncodeToString(gateway.Public())
	for _, n := range c.Members {
		labtest.Await(t, func() error { return c.Get(t.Context(), n, poll, new(revoked.Answer)) })
	}
}

// record checks every timestamp that its clients get.
type record struct {
	t *testing.T
	*history.History
}

func newRecord(t *testing.T) record {
	r := record{t, history.New(io.Discard)}
	t.Cleanup(func() {
		for _, problem := range r.Summary().Problems {
			t.Error(problem)
		}
	})
	return r
}

func (r record) take(gateway *client.Client) {
	call := r.Begin(history.Client{})
	ts, err := gateway.Timestamp(labtest.Context(r.t))
	if err != nil {
		r.t.Errorf("a request failed: %v", err)
		return
	}
	call.Timestamps(uint64(ts), 1)
}

func TestALyingRelayIsLeftAndReported(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	awaitPasses(t, c)

	// As a control, a gateway is left with nothing but a thief that tells the truth.
	truthful := startTunnellingThief(t, c, hostile.Truth)
	control := dialOnly(t, c, []string{truthful.Addr, c.Relays[0].Addr})
	c.Relays[0].Kill()
	newRecord(t).take(control)
	if control.Stats().Refusals > 0 {
		t.Fatal("the truth was refused")
	}

	direct := dialOnly(t, c, c.Addrs())
	for name, lie := range hostile.Lies {
		t.Run(name, func(t *testing.T) {
			thief := startTunnellingThief(t, c, lie)
			var first atomic.Pointer[client.Observation]
			victim := dialOnly(t, c, []string{thief.Addr, c.Members[0].Addr},
				client.WithObserver(func(o client.Observation) {
					if o.Frontend == thief.Addr {
						first.CompareAndSwap(nil, &o)
					}
				}))
			record := newRecord(t)
			for ctx := labtest.Context(t); first.Load() == nil; time.Sleep(5 * time.Millisecond) {
				labtest.Must(t, ctx.Err())
				record.take(victim)
				record.take(direct)
			}
			record.take(direct)
			record.take(victim)
			if err := first.Load().Err; !errors.Is(err, client.ErrBadProof) {
				t.Errorf("the gateway took it, with the error %v", err)
			}
		})
	}
}

func TestARelayCannotGiveAGatewayItsOwnPass(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	thief := startThief(t, c, func(*hostile.Relay, proof.Claim) *fastlane.Reply { return nil })
	config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
	labtest.Await(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.Dial(ctx, []string{thief.Addr}, client.Pinned(), client.WithTLS(config))
		if err == nil {
			t.Fatal("the gateway has a session, and so a key that the thief knows")
		}
		if !strings.Contains(err.Error(), "is no member") {
			return err
		}
		return nil
	})
}

// More gateways ask at once than fit into a poll, and none of them ever calls a member.
func TestGatewaysThatReachOnlyARelayGetProvenTimestamps(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Faulty: true})
	relay := []string{c.Relays[0].Addr}
	var refusals atomic.Pointer[error]
	observer := client.WithObserver(func(o client.Observation) {
		if errors.Is(o.Err, client.ErrBadProof) {
			refusals.Store(&o.Err)
		}
	})
	gateways := []*client.Client{dialOnly(t, c, relay, observer, client.WithoutDatagrams())}
	for range 2 * proof.MaxClaims {
		gateways = append(gateways, dialOnly(t, c, relay, observer))
	}
	record := newRecord(t)
	// during makes a fault while every gateway asks, and returns when each has been served after
	// it.
	during := func(fault func()) {
		var made atomic.Bool
		var asking sync.WaitGroup
		for _, gateway := range gateways {
			for range 2 {
				asking.Go(func() {
					for !made.Load() && !t.Failed() {
						record.take(gateway)
						time.Sleep(10 * time.Millisecond)
					}
					record.take(gateway)
				})
			}
		}
		defer asking.Wait()
		defer made.Store(true)
		fault()
	}
	during(func() { cluster.Partition(c.Relays, []*cluster.Node{labtest.Leader(t, c)}) })
	during(c.Heal)
	leader := labtest.Leader(t, c)
	during(leader.Kill)
	survivors := cluster.Except(c.Members, leader)
	during(func() {
		survivors[0].Kill()
		labtest.Await(t, func() error {
			_, err := labtest.RunNaming(t, "recover", "--yes",
				"--addr", survivors[1].Addr, "--certs", survivors[1].Flag("--certs"))
			return err
		})
	})
	if err := refusals.Load(); err != nil {
		t.Errorf("an honest relay was accused: %v", *err)
	}
}
