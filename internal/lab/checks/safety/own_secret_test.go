package safety

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

func aFollower(t *testing.T, c *cluster.Cluster) *cluster.Node {
	return cluster.Except(c.Members, labtest.Leader(t, c))[0]
}

func stateOf(t *testing.T, c *cluster.Cluster) leadership.State {
	var info leadership.RecoveryInfo
	labtest.Await(t, func() error {
		return c.Get(t.Context(), labtest.Leader(t, c), pdext.RecoveryInfoPath, &info)
	})
	return info.Log.Last()
}

// stealKey copies a member's certificate directory. It returns a lie that forges the timestamp at.
func stealKey(t *testing.T, c *cluster.Cluster, n *cluster.Node, at client.Timestamp) hostile.Lie {
	id, err := n.Identity()
	labtest.Must(t, err)
	state := stateOf(t, c)
	issuer := proof.NewIssuer(id.Secret().Bytes, state.Cluster, state.Generation)
	return func(_ *hostile.Relay, claim proof.Claim) *fastlane.Reply {
		var grant []byte // That of the leader, and only voter, of a group.
		for _, n := range []uint64{1, state.Cluster, state.Generation, 1, uint64(at), 1} {
			grant = binary.LittleEndian.AppendUint64(grant, n)
		}
		grant, tag := proof.SplitTags(issuer.AppendTags(grant, proof.Polled, claim[:]))
		forged := proof.AppendStatement(nil, proof.Polled, grant, tag)
		return &fastlane.Reply{Last: uint64(at), Proof: forged}
	}
}

// awaitFooled returns a gateway that has taken a forged timestamp, which is the control for a later
// refusal. One that has first had a true timestamp would notice, and is replaced.
func awaitFooled(
	t *testing.T, c *cluster.Cluster, forged client.Timestamp, addrs ...string,
) (gateway *client.Client) {
	labtest.Await(t, func() error {
		gateway = dialOnly(t, c, addrs)
		time.Sleep(time.Second) // It opens its sessions, and gathers the keys.
		ts, err := gateway.Timestamp(labtest.Context(t))
		if ts != forged {
			gateway.Close()
			return fmt.Errorf("a gateway gets %d and %v, and not the forgery", ts, err)
		}
		return nil
	})
	return gateway
}

// expectNoForgery returns once the gateway has refused a relay. It fails if the gateway has taken a
// forgery by then, which after its first timestamp it shows as ErrWentBack.
func expectNoForgery(t *testing.T, gateway *client.Client, forged client.Timestamp) {
	before := gateway.Stats().Refusals
	labtest.Await(t, func() error {
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ts, err := gateway.Timestamp(briefly)
		if errors.Is(err, client.ErrWentBack) || (err == nil && ts <= forged) {
			t.Fatalf("a gateway took a proof that was forged with a stolen secret: %d, %v", ts, err)
		}
		if gateway.Stats().Refusals == before {
			return errors.New("the gateway has not refused the thief yet")
		}
		return nil
	})
}

// reissue gives a member a new certificate of the same name, and returns a copy of the former one.
func reissue(t *testing.T, c *cluster.Cluster, n *cluster.Node) (former string) {
	former = t.TempDir()
	labtest.Must(t, os.CopyFS(former, os.DirFS(n.Flag("--certs"))))
	dir := filepath.Join(filepath.Dir(c.Certs(trust.Admin)), "authority")
	authority, err := trust.OpenAuthority(dir)
	labtest.Must(t, err)
	holder := trust.Caller{Role: trust.Member, Name: n.Name}
	labtest.Must(t, authority.Issue(n.Flag("--certs"), holder, []string{"127.0.0.1"}, time.Hour))
	labtest.Await(t, func() error { return knock(t, c.Dialer(), n) }) // A handshake reads it.
	return former
}

// keepAsking has a gateway that reaches only the first relay ask until the test ends. It returns a
// function that waits until that gateway has been served again.
func keepAsking(t *testing.T, c *cluster.Cluster) (awaitService func()) {
	observer := client.WithObserver(func(o client.Observation) {
		if errors.Is(o.Err, client.ErrBadProof) {
			t.Errorf("an honest relay is called a liar: %v", o.Err)
		}
	})
	gateway := dialOnly(t, c, []string{c.Relays[0].Addr}, observer)
	record := newRecord(t)
	var asking sync.WaitGroup
	t.Cleanup(asking.Wait)
	asking.Go(func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			call := record.Begin(history.Client{})
			if ts, err := gateway.Timestamp(ctx); err == nil {
				call.Timestamps(uint64(ts), 1)
			} else if ctx.Err() == nil {
				t.Errorf("a request failed: %v", err)
			}
		}
	})
	return func() { record.take(gateway) }
}

// The member goes on with the same name, disk and process, under a new certificate.
func TestAMembersSecretGoesWithItsCertificate(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	awaitPasses(t, c)
	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	robbed := labtest.Leader(t, c)
	thief := startTunnellingThief(t, c, stealKey(t, c, robbed, received))
	running := awaitFooled(t, c, received, thief.Addr, c.Relays[0].Addr)
	awaitService := keepAsking(t, c)

	former := reissue(t, c, robbed)
	labtest.Await(t, func() error {
		_, err := certCommand(t, c, "revoke", former, "--yes")
		return err
	})
	time.Sleep(3 * revoked.LongPollTime)        // The honest relay has passed the news on by then.
	cluster.Except(c.Members, robbed)[0].Kill() // No majority is now without the robbed member.
	awaitService()
	expectNoForgery(t, dialOnly(t, c, []string{thief.Addr}), received)
	c.Relays[0].Freeze()
	defer c.Relays[0].Thaw()
	expectNoForgery(t, running, received)
}
