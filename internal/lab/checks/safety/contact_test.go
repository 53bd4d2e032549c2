package safety

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

func startContact(
	t *testing.T, c *cluster.Cluster, asContact hostile.ContactLie, lie hostile.Lie,
) *hostile.Relay {
	thief := guest(t, c, trust.Relay, "thief")
	at, err := c.Listen(thief.Identity)
	labtest.Must(t, err)
	target := hostile.Target{
		Cluster: guestHeader(t, c).ClusterId, Members: c.Addrs(), AsContact: asContact,
	}
	return hostile.StartRelay(t.Context(), at, thief, target, lie)
}

// countingGateway is a gateway's certificate, which counts the handshakes that it is shown in.
type countingGateway struct {
	config     *tls.Config
	handshakes atomic.Int64
}

func newCountingGateway(t *testing.T, c *cluster.Cluster, name string) *countingGateway {
	g := &countingGateway{config: guest(t, c, trust.Gateway, name).Identity.ClientTLS()}
	show := g.config.GetClientCertificate
	g.config.GetClientCertificate = func(r *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if len(r.AcceptableCAs) > 0 { // Otherwise the client only opens its saved state.
			g.handshakes.Add(1)
		}
		return show(r)
	}
	return g
}

// run starts the gateway, has it take timestamps for a while, and returns its handshakes.
func (g *countingGateway) run(
	r record, addrs []string, span time.Duration, options ...client.Option,
) int64 {
	g.handshakes.Store(0)
	options = append(options, client.WithTLS(g.config))
	gateway, err := client.Dial(labtest.Context(r.t), addrs, options...)
	labtest.Must(r.t, err)
	defer gateway.Close()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		r.take(gateway)
	}
	return g.handshakes.Load()
}

// countsExactly is false on real processes, where a crowded machine can make any contact late.
var countsExactly = labtest.Simulated

func TestAGatewayMakesOneHandshakeWhateverItsSeeds(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 3})
	awaitPasses(t, c)
	time.Sleep(3 * time.Second) // The relays are in every roster by then.
	record := newRecord(t)
	g := newCountingGateway(t, c, "honest")
	for name, seeds := range map[string][]string{
		"the members": c.Addrs(), "one member": c.Addrs()[:1], "a relay": {c.Relays[0].Addr},
	} {
		const span = 15 * time.Second
		began := time.Now()
		made := g.run(record, seeds, span)
		if took := time.Since(began) - span; (made != 1 || took > time.Second/2) && countsExactly {
			t.Errorf("given %s, a gateway makes %d handshakes, and takes %v", name, made, took)
		}
	}
}

func TestALyingContactCostsOnlyAMoment(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	record := newRecord(t)
	g := newCountingGateway(t, c, "honest")
	for name, lie := range hostile.ContactLies {
		var told atomic.Int64
		thief := startContact(t, c, func(asked *hostile.Case) []admission.Message {
			told.Add(1)
			return lie(asked)
		}, hostile.Truth)
		for told.Load() == 0 && !t.Failed() { // A gateway draws its contact from its seeds.
			began := time.Now()
			g.run(record, append(c.Addrs(), thief.Addr), time.Nanosecond)
			if took := time.Since(began); took > 2*time.Second && countsExactly {
				t.Errorf("a contact that sends %s delays a gateway by %v", name, took)
			}
		}
	}
}

// The thief has a relay's certificate and a member's key, and is all that the gateway reaches.
func TestAContactCannotHideARevocation(t *testing.T) {
	labtest.Heavy(t)
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	received, err := dialOnly(t, c, c.Addrs()).Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	robbed := aFollower(t, c)
	forge := stealKey(t, c, robbed, received)
	var gateways []*client.Client
	for _, lie := range []hostile.ContactLie{hostile.ReplayingContact, hostile.HonestContact} {
		thief := startContact(t, c, lie, forge)
		gateways = append(gateways, awaitFooled(t, c, received, thief.Addr))
	}
	robbed.Kill()
	revokeEverywhere(t, c, trust.Member, robbed.Name)
	time.Sleep(revoked.WordLifetime)
	for _, gateway := range gateways {
		briefly, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, err := gateway.Timestamp(briefly)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a gateway still takes a proof under a revoked key: %v", err)
		}
	}
}

func savedFile(t *testing.T, dir string) string {
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	if len(files) != 1 {
		t.Fatalf("the state directory has %v", files)
	}
	return files[0]
}

func TestSavedTicketsSpareEveryHandshakeAndBadOnesCostOnlyTime(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1})
	awaitPasses(t, c)
	time.Sleep(3 * time.Second) // The relay is in every roster by then.
	record := newRecord(t)
	g := newCountingGateway(t, c, "honest")
	dir := filepath.Join(t.TempDir(), "not", "made")
	expect := func(g *countingGateway, when, dir string, want int64) {
		made := g.run(record, c.Addrs(), 4*time.Second, client.WithStateDir(dir))
		if made != want && countsExactly {
			t.Errorf("%s a gateway makes %d handshakes, and not %d", when, made, want)
		}
	}
	expect(g, "at first", dir, 1)
	file := savedFile(t, dir)
	if info, err := os.Stat(file); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("others can read the tickets: %v, %v", info, err)
	}
	expect(g, "with its tickets", dir, 0)

	for _, n := range c.Members {
		n.Kill()
		labtest.Must(t, n.Start())
		awaitPasses(t, c)
	}
	time.Sleep(3 * time.Second) // The relay has found the members again by then.
	expect(g, "after the members' restarts", dir, 0)

	saved, err := os.ReadFile(file)
	labtest.Must(t, err)
	labtest.Must(t, os.WriteFile(file, saved[:len(saved)/2], 0o600))
	expect(g, "with half a file", dir, 1)
	expect(g, "with the file mended", dir, 0)
	expect(g, "with a file for a directory", file, 1)
	expect(newCountingGateway(t, c, "other"), "beside another's file", dir, 1)
	expect(g, "after sharing the directory", dir, 0)
}

func TestASavedTicketLetsNoRevokedCertificateThrough(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	awaitPasses(t, c)
	record := newRecord(t)
	honest := newCountingGateway(t, c, "honest")
	stolen := newCountingGateway(t, c, "stolen")
	dir := t.TempDir()
	for _, g := range []*countingGateway{honest, stolen} {
		g.run(record, c.Addrs(), time.Second, client.WithStateDir(dir))
	}
	expectNoSession := func(g *countingGateway, failure string) {
		briefly, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		options := []client.Option{client.WithTLS(g.config), client.WithStateDir(dir)}
		if gateway, err := client.Dial(briefly, c.Addrs(), options...); err == nil {
			gateway.Close()
			t.Error(failure)
		}
	}

	// The robbed member never hears of its revocation, and so names the version that was saved.
	robbed := aFollower(t, c)
	others := cluster.Except(c.Members, robbed)
	robbed.Kill()
	revokeEverywhere(t, c, trust.Member, robbed.Name)
	awaitRefusal(t, c.Dialer(), revokeEverywhere(t, c, trust.Gateway, "stolen"), others...)
	expectNoSession(stolen, "a saved ticket lets a revoked gateway in")
	for _, n := range others {
		n.Kill()
	}
	labtest.Must(t, robbed.Start())
	expectNoSession(honest, "saved answers are a second word for a revoked member")
}
