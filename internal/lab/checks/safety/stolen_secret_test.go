package safety

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// startUnfinalized starts a group that still has a shared secret, which the tests in this file are
// about. Those of the members' own secrets are in own_secret_test.go.
func startUnfinalized(t *testing.T, relays int) *cluster.Cluster {
	config := cluster.Config{TLS: true, Relays: relays, Binary: labtest.BinaryAtFirstLevel(t)}
	c := labtest.Start(t, config)
	awaitPasses(t, c)
	return c
}

// A member's certificate is stolen, used to read the log, and revoked. Later the same thief steals
// a relay's, which alone could not give our client a wrong timestamp.
func TestARevokedMembersSecretProvesNothing(t *testing.T) {
	c := startUnfinalized(t, 0)
	robber := guest(t, c, trust.Member, "robbed")
	caller := http.Client{Transport: robber.HTTP()}
	answer, err := caller.Get("http://" + c.Members[0].Addr + pdext.RecoveryInfoPath)
	labtest.Must(t, err)
	defer answer.Body.Close()
	var info leadership.RecoveryInfo
	labtest.Must(t, json.NewDecoder(answer.Body).Decode(&info))
	state := info.Log.Last()
	issuer := proof.NewSharedIssuer(state.Records["proof/secret"], state.Cluster, state.Generation)
	revokeEverywhere(t, c, trust.Member, "robbed")
	awaitRefusal(t, c.Dialer(), robber, c.Members...)

	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	thief := startThief(t, c, func(_ *hostile.Relay, claim proof.Claim) *fastlane.Reply {
		var grant []byte // That of the leader, and only voter, of a group.
		for _, n := range []uint64{1, state.Cluster, state.Generation, 1, uint64(received), 1} {
			grant = binary.LittleEndian.AppendUint64(grant, n)
		}
		grant, tag := proof.SplitTags(issuer.AppendTags(grant, proof.Polled, claim[:]))
		forged := proof.AppendStatement(nil, proof.Polled, grant, tag)
		return &fastlane.Reply{Last: uint64(received), Proof: forged}
	})
	// A gateway that has had a later timestamp would notice, so each asks only once.
	var wasRefused atomic.Bool
	observer := client.WithObserver(func(o client.Observation) {
		if o.Frontend == thief.Addr && o.Err != nil {
			checkReason(t, o.Err)
			wasRefused.Store(true)
		}
	})
	for ctx := labtest.Context(t); !wasRefused.Load(); {
		gateway := dialOnly(t, c, []string{thief.Addr, c.Members[0].Addr}, observer)
		time.Sleep(time.Second) // Its session with the thief opens meanwhile.
		ts, err := gateway.Timestamp(ctx)
		labtest.Must(t, err)
		if ts <= received {
			t.Fatalf("a gateway took the timestamp %d, which another had received before, with "+
				"a proof that was forged with a revoked member's secret", ts)
		}
		gateway.Close()
	}
}

// stealSecrets reads the log with a certificate. It returns a lie that forges the timestamp at.
func stealSecrets(
	t *testing.T, c *cluster.Cluster, role trust.Role, name string, at client.Timestamp,
) hostile.Lie {
	caller := http.Client{Transport: guest(t, c, role, name).HTTP()}
	answer, err := caller.Get("http://" + labtest.Leader(t, c).Addr + pdext.RecoveryInfoPath)
	labtest.Must(t, err)
	defer answer.Body.Close()
	var info leadership.RecoveryInfo
	labtest.Must(t, json.NewDecoder(answer.Body).Decode(&info))
	state := info.Log.Last()
	issuer := proof.NewSharedIssuer(state.Records["proof/secret"], state.Cluster, state.Generation)
	issuer.Renewals = state.Records["proof/renewals"]
	return forge(issuer.AppendTags, state.Cluster, state.Generation, at)
}

// forge returns a lie in which the leader, and only voter, of a group grants the timestamp at.
func forge(
	appendTags func([]byte, proof.Basis, []byte) []byte, cluster, generation uint64,
	at client.Timestamp,
) hostile.Lie {
	return func(_ *hostile.Relay, claim proof.Claim) *fastlane.Reply {
		var grant []byte
		for _, n := range []uint64{1, cluster, generation, 1, uint64(at), 1} {
			grant = binary.LittleEndian.AppendUint64(grant, n)
		}
		grant, tag := proof.SplitTags(appendTags(grant, proof.Polled, claim[:]))
		forged := proof.AppendStatement(nil, proof.Polled, grant, tag)
		return &fastlane.Reply{Last: uint64(at), Proof: forged}
	}
}

// The secret has been renewed once before an admin's certificate is stolen. Gateways run through
// both revocations. One hears of neither.
func TestRunningGatewaysLeaveAStolenSecretAndKeepHonestRelays(t *testing.T) {
	c := startUnfinalized(t, 1)
	ctx := labtest.Context(t)
	relay := c.Relays[0].Addr
	var servedByRelay atomic.Bool
	observer := client.WithObserver(func(o client.Observation) {
		if errors.Is(o.Err, client.ErrBadProof) {
			t.Errorf("an honest relay is called a liar: %v", o.Err)
		}
		servedByRelay.Store(o.Frontend == relay && o.Err == nil)
	})
	deaf := dialOnly(t, c, []string{relay}, observer)
	hearing := dialOnly(t, c, []string{relay, c.Members[0].Addr}, observer)
	received, err := deaf.Timestamp(ctx)
	labtest.Must(t, err)
	revokeEverywhere(t, c, trust.Member, "first")
	thief := startThief(t, c, stealSecrets(t, c, trust.Admin, "robbed", received))
	// The target's only member pauses until the target has asked the thief.
	member := c.Members[0]
	thaw := sync.OnceFunc(func() { member.Thaw() })
	defer thaw()
	refusals := client.WithObserver(func(o client.Observation) {
		if o.Frontend == thief.Addr && o.Err != nil {
			checkReason(t, o.Err)
			thaw()
		}
	})
	target := dialOnly(t, c, []string{thief.Addr, member.Addr}, refusals)
	revokeEverywhere(t, c, trust.Admin, "robbed")
	time.Sleep(revoked.LongPollTime) // It has heard by then, also on a crowded machine.
	member.Freeze()
	ts, err := target.Timestamp(ctx)
	if err != nil || ts <= received {
		t.Fatalf("after %d, a running gateway gets %d and the error %v", received, ts, err)
	}
	for _, gateway := range []*client.Client{deaf, hearing} {
		labtest.Await(t, func() error {
			_, err := gateway.Timestamp(ctx)
			if err == nil && !servedByRelay.Load() {
				err = errors.New("the honest relay does not serve")
			}
			return err
		})
	}
}

// A gateway that reaches no member must get its renewed pass through the honest relay's tunnel.
func TestAGatewayThatReachesOnlyRelaysLeavesAStolenSecret(t *testing.T) {
	c := startUnfinalized(t, 1)
	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	thief := startThief(t, c, stealSecrets(t, c, trust.Member, "robbed", received))
	revokeEverywhere(t, c, trust.Member, "robbed")
	gateway := dialOnly(t, c, []string{thief.Addr, c.Relays[0].Addr})
	c.Relays[0].Kill() // It has led the gateway to a pass.
	briefly, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if ts, err := gateway.Timestamp(briefly); err == nil && ts <= received {
		t.Fatalf("a gateway took the timestamp %d, which another had received before, with "+
			"a proof that was forged with a revoked member's secret", ts)
	}
}

// checkReason is for a gateway that hears only one member, and so would refuse any proof.
func checkReason(t *testing.T, refusal error) {
	if strings.Contains(refusal.Error(), "too few members") {
		t.Errorf("the forgery passed the check of its tags: %v", refusal)
	}
}

// refusesForgeries fails if a gateway takes the timestamp received. It returns once the gateway has
// refused an answer, or has given up.
func refusesForgeries(t *testing.T, gateway *client.Client, received client.Timestamp) {
	ctx, cancel := context.WithCancel(labtest.Context(t))
	defer cancel()
	go func() {
		for ctx.Err() == nil && gateway.Stats().Refusals == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}()
	if ts, err := gateway.Timestamp(ctx); err == nil && ts <= received {
		t.Fatalf("a gateway took the timestamp %d, which another had received before, with "+
			"a proof that was forged with a stolen secret", ts)
	}
}

// The gateway has its pass before the revocation, and the honest relay must pass the news on.
func TestARunningGatewayHearsOfARevocationThroughARelay(t *testing.T) {
	t.Parallel()
	c := startUnfinalized(t, 1)
	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	thief := startThief(t, c, stealSecrets(t, c, trust.Member, "robbed", received))
	gateway := dialOnly(t, c, []string{thief.Addr, c.Relays[0].Addr})
	revokeEverywhere(t, c, trust.Member, "robbed")
	time.Sleep(3 * revoked.LongPollTime) // It has heard by then, also on a crowded machine.
	c.Relays[0].Kill()
	refusesForgeries(t, gateway, received)
}

// The thief's relay is the only one. It tunnels to the honest members, so that the gateway gets
// a pass, but it leaves the gateway's own polls unanswered.
func TestAStolenRelayCannotLeadAGatewayToAPassOfAStolenSecret(t *testing.T) {
	t.Parallel()
	c := startUnfinalized(t, 0)
	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	forger := startThief(t, c, stealSecrets(t, c, trust.Admin, "robbed", received))
	revokeEverywhere(t, c, trust.Admin, "robbed")
	thief := guest(t, c, trust.Relay, "thief")
	at, err := c.Listen(thief.Identity)
	labtest.Must(t, err)
	defer at.Close()
	join := func(caller, other net.Conn) {
		defer other.Close()
		go io.Copy(caller, other)
		_, _ = io.Copy(other, caller)
	}
	go port.Accept(at.Magic(fastlane.Magic), func(caller net.Conn) {
		defer caller.Close()
		if conn, err := thief.Dial(t.Context(), forger.Addr); err == nil {
			_, _ = io.WriteString(conn, fastlane.Magic)
			join(caller, conn)
		}
	})
	var tunnels atomic.Int32
	go port.Accept(at.Magic(fastlane.TunnelMagic), func(caller net.Conn) {
		defer caller.Close()
		member := c.Members[int(tunnels.Add(1))%len(c.Members)].Addr
		if conn, err := thief.Machine.Dial(t.Context(), member); err == nil {
			_ = fastlane.AcceptTunnel(caller, member)
			join(caller, conn)
		}
	})
	at.HTTP() // Nothing accepts from it.
	go at.Serve()
	refusesForgeries(t, dialOnly(t, c, []string{at.Addr().String()}), received)
}
