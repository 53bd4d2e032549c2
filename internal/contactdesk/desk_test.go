package contactdesk

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const year = 365 * 24 * time.Hour

// world has real desks, which are joined by pipes. An address is a name and ":1".
type world struct {
	t      *testing.T
	ca     *trust.Authority
	roster []fastlane.Frontend
	at     map[string]*server

	mu sync.Mutex
	// calls has "caller>address" for each connection.
	calls []string
	// blocked says what a call meets in place of the server.
	blocked map[string]obstacle
}

type obstacle int

const (
	refusal obstacle = iota + 1
	blackHole
	frozen
	endlessQueue
)

type server struct {
	*Desk
	world   *world
	addr    string
	cluster uint64
	version uint64
}

func (s *server) Addr() string                   { return s.addr }
func (s *server) Frontends() []fastlane.Frontend { return s.world.roster }

func (s *server) Issue(
	_ *x509.Certificate, notAfter time.Time,
) (fastlane.Ticket, *x509.Certificate, error) {
	issuer := fastlane.NewIssuer([32]byte{}, 1)
	ticket, err := issuer.Issue(fastlane.Holder{Role: "gateway"}, time.Now(), notAfter)
	return ticket, s.identity.KeyPair().Leaf, err
}

// inWorld runs a test with the members a, b and c, and the relay r.
func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, at: map[string]*server{}, blocked: map[string]obstacle{}}
		w.ca = must(trust.NewAuthority(t.TempDir()))
		for _, name := range []string{"a", "b", "c"} {
			listed := fastlane.Frontend{Addr: name + ":1", Flags: fastlane.IsMember}
			w.roster = append(w.roster, listed)
			w.start(name, w.identity(trust.Member, name, year, name))
		}
		w.roster = append(w.roster, fastlane.Frontend{Addr: "r:1"})
		w.start("r", w.identity(trust.Relay, "r", year, "r"))
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Idle connections close.
		test(w)
	})
}

func (w *world) identity(
	role trust.Role, name string, life time.Duration, hosts ...string,
) *trust.Identity {
	dir := w.t.TempDir()
	must(0, w.ca.Issue(dir, trust.Caller{Role: role, Name: name}, hosts, life))
	return must(trust.Load(dir))
}

func (w *world) start(name string, id *trust.Identity) *server {
	s := &server{world: w, addr: name + ":1", cluster: 1, version: 1}
	s.Desk = New(nil, id, nil, s, func(context.Context, []byte, string) (contact.Contents, error) {
		answer := revoked.Answer{Cluster: s.cluster}
		return contact.Contents{Answer: answer, Revocations: s.version}, nil
	})
	s.peers.dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := w.dial(ctx, name, addr)
		if err != nil {
			return nil, err
		}
		config := id.ClientTLS()
		config.InsecureSkipVerify = true // It stands for a contact that passes anything on.
		return secure(ctx, conn, addr, config)
	}
	w.at[s.addr] = s
	return s
}

func secure(ctx context.Context, tcp net.Conn, addr string, config *tls.Config) (*tls.Conn, error) {
	config.ServerName, _, _ = net.SplitHostPort(addr)
	conn := tls.Client(tcp, config)
	return conn, conn.HandshakeContext(ctx)
}

func (w *world) block(call string, with obstacle) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blocked[call] = with
}

func (w *world) callsBy(caller string) []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	isOthers := func(call string) bool { return !strings.HasPrefix(call, caller+">") }
	return slices.DeleteFunc(slices.Clone(w.calls), isOthers)
}

func (w *world) dial(ctx context.Context, caller, addr string) (net.Conn, error) {
	w.mu.Lock()
	w.calls = append(w.calls, caller+">"+addr)
	met := max(w.blocked[caller+">"+addr], w.blocked[addr])
	w.mu.Unlock()
	near, far := net.Pipe()
	switch {
	case met == refusal || w.at[addr] == nil:
		return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
	case met == blackHole:
		<-ctx.Done()
		return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
	case met == frozen: // Nothing reads the far end.
	case met == endlessQueue:
		go func() {
			_, _ = far.Read(make([]byte, 1<<16))
			_, _ = far.Write([]byte(admission.QueuedAlert))
		}()
	default:
		go func() {
			conn := tls.Server(far, w.at[addr].identity.ServerTLS())
			if _, err := conn.Read(make([]byte, len(admission.Magic))); err == nil {
				w.at[addr].serveConn(conn)
			}
			far.Close()
		}()
	}
	return near, nil
}

// gateway is a Wallet, whose calls are by "g".
type gateway struct {
	*contact.Wallet
	world   *world
	config  contact.Config
	revoked string

	mu    sync.Mutex
	heard []revoked.Hearsay
}

func (w *world) gateway(id *trust.Identity, dir string, seeds ...string) *gateway {
	if id == nil {
		id = w.identity(trust.Gateway, "g", year)
	}
	g := &gateway{world: w}
	g.config = contact.Config{
		Seeds: seeds, TLS: id.ClientTLS(), Key: must(proof.NewRecipient()).Private(),
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return w.dial(ctx, "g", addr)
		},
		Secure: secure,
		Refuses: func(frontend *x509.Certificate, cluster uint64) bool {
			return cluster != 1 || frontend.Subject.CommonName == g.revoked
		},
		Overhear: func(h revoked.Hearsay) {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.heard = append(g.heard, h)
		},
		Changed: func(string) {},
		Spread:  func() time.Duration { return 0 },
	}
	var file *contact.File
	if dir != "" {
		file = contact.OpenFile(dir, g.config.TLS, seeds)
	}
	g.Wallet = contact.NewWallet(w.t.Context(), g.config, file)
	return g
}

// await asks as a link does, and returns the ticket and how long it has taken.
func (g *gateway) await(addr string) (*fastlane.HeldTicket, time.Duration) {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		_, _ = g.For(addr)
		synctest.Wait()
		if held, _ := g.For(addr); held != nil {
			return held, time.Since(began)
		}
	}
	return nil, time.Minute
}

// has says whether there is a ticket without a further application.
func (g *gateway) has(addr string) bool {
	synctest.Wait()
	held, _ := g.For(addr)
	return held != nil
}

func TestOneConnectionBringsEveryTicketAndEnds(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.gateway(nil, "", "a:1", "b:1", "c:1")
		g.Start()
		for addr := range w.at {
			if !g.has(addr) {
				w.t.Errorf("there is no ticket for %s", addr)
			}
		}
		if calls := w.callsBy("g"); len(calls) != 1 || len(g.heard) != 3 {
			w.t.Errorf("it has taken %v to hear %d members", calls, len(g.heard))
		}
		time.Sleep(2 * time.Second)
		w.start("s", w.identity(trust.Relay, "s", year, "s"))
		w.roster = append(w.roster, fastlane.Frontend{Addr: "s:1"})
		g.await("s:1")
		if len(w.callsBy("g")) != 2 {
			w.t.Error("the connection has stayed open")
		}
	})
}

func TestABadSeedCostsLittleTime(t *testing.T) {
	for met, limit := range map[obstacle]time.Duration{
		refusal: 0, blackHole: 250 * time.Millisecond, frozen: 500 * time.Millisecond,
		endlessQueue: 4 * time.Second,
	} {
		inWorld(t, func(w *world) {
			w.block("a:1", met)
			g := w.gateway(nil, "")
			_, _ = g.For("a:1")
			_, took := g.await("b:1")
			if took > limit || took < limit/2 || !g.has("c:1") {
				w.t.Errorf("obstacle %d is left after %v, and not about %v", met, took, limit)
			}
		})
	}
}

func TestADeadFrontendDelaysNoOthersAdmission(t *testing.T) {
	inWorld(t, func(w *world) {
		w.block("b:1", frozen)
		g := w.gateway(nil, "", "a:1")
		g.Start()
		if !g.has("a:1") || !g.has("c:1") || !g.has("r:1") {
			w.t.Error("the others wait for the dead one")
		}
	})
}

func TestWhatAContactCannotReachIsAskedDirectly(t *testing.T) {
	inWorld(t, func(w *world) {
		w.block("a>b:1", blackHole)
		g := w.gateway(nil, "")
		_, _ = g.For("a:1")
		if _, took := g.await("b:1"); took > 600*time.Millisecond {
			w.t.Errorf("a withheld admission costs %v", took)
		}
	})
}

func TestAContactCallsNoAddressOutsideItsRoster(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.gateway(nil, "")
		_, _ = g.For("a:1")
		g.has("unlisted:1")
		synctest.Wait()
		if slices.Contains(w.callsBy("a"), "a>unlisted:1") {
			w.t.Error("a gateway has aimed its contact at another host")
		}
	})
}

func TestAForwardedAdmissionIsRefusedIfItsFrontendIs(t *testing.T) {
	for name, spoil := range map[string]func(*world, *gateway){
		"another cluster's": func(w *world, _ *gateway) { w.at["b:1"].cluster = 2 },
		"a revoked one's":   func(_ *world, g *gateway) { g.revoked = "b" },
		"another host's": func(w *world, _ *gateway) {
			w.start("b", w.identity(trust.Member, "b", year, "elsewhere"))
		},
	} {
		inWorld(t, func(w *world) {
			w.block("g>b:1", refusal)
			g := w.gateway(nil, "", "a:1")
			spoil(w, g)
			g.Start()
			if !g.has("c:1") || g.has("b:1") {
				w.t.Errorf("%s admission is misjudged", name)
			}
		})
	}
}

func TestAnExpiredMemberIsNotHeardThoughItsChainIsRemembered(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("b", w.identity(trust.Member, "b", time.Hour, "b"))
		g := w.gateway(nil, "")
		for _, want := range []int{3, 2} {
			g.heard = nil
			_, _, _ = g.ApplyAt(w.t.Context(), "r:1", "")
			if len(g.heard) != want {
				w.t.Errorf("of %d members, %d are heard: one that has expired is still heard",
					want, len(g.heard))
			}
			time.Sleep(2 * time.Hour)
		}
	})
}

func TestAContactCannotSpoilATicketThatWorks(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.gateway(nil, "")
		before, _ := g.await("b:1")
		w.start("b", w.identity(trust.Relay, "thief", year, "b"))
		time.Sleep(time.Minute)
		if heard, _, err := g.ApplyAt(w.t.Context(), "r:1", ""); !heard {
			w.t.Fatal(err)
		}
		if after, _ := g.For("b:1"); after != before {
			w.t.Error("another certificate's ticket has replaced it")
		}
	})
}

func TestATicketEndsWithEitherCertificate(t *testing.T) {
	for _, brief := range []string{"gateway", "member", "neither"} {
		inWorld(t, func(w *world) {
			life := map[string]time.Duration{"gateway": year, "member": year, brief: time.Hour}
			w.start("a", w.identity(trust.Member, "a", life["member"], "a"))
			g := w.gateway(w.identity(trust.Gateway, "g", life["gateway"]), "")
			g.await("a:1")
			w.block("a:1", refusal)
			want := min(life["gateway"], life["member"], fastlane.MaxTicketLife)
			began := time.Now()
			for g.has("a:1") && time.Since(began) < 2*want {
				time.Sleep(time.Minute)
				g.Review(time.Minute)
			}
			if took := time.Since(began); took > want || took < want-2*time.Minute {
				w.t.Errorf("if %s is brief, the ticket ends after %v", brief, took)
			}
		})
	}
}

func TestTicketsInUseAreRenewedTogetherBeforeTheyEnd(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.gateway(nil, "")
		g.await("a:1")
		for range 24 * 60 {
			for _, addr := range []string{"a:1", "b:1", "r:1"} {
				held, _ := g.For(addr)
				if held == nil {
					w.t.Fatalf("the ticket for %s has run out", addr)
				}
				g.Heard(addr, held, 1, time.Now())
			}
			g.Review(time.Minute)
			time.Sleep(time.Minute)
		}
		if calls := w.callsBy("g"); len(calls) > 9 {
			w.t.Errorf("a day has taken %d connections", len(calls))
		}
	})
}

func TestForgedRefusalsCauseFewHandshakes(t *testing.T) {
	inWorld(t, func(w *world) {
		g := w.gateway(nil, "")
		replaced := map[*fastlane.HeldTicket]bool{}
		for range 600 {
			held, _ := g.await("a:1")
			replaced[held] = true
			g.Refused("a:1", held)
			time.Sleep(100 * time.Millisecond)
		}
		if len(replaced) < 2 || len(replaced) > 8 {
			w.t.Errorf("a minute of refusals has brought %d tickets", len(replaced))
		}
	})
}

func TestAnAnswerIsAWordOnlyOnceItsMemberNamesItsVersion(t *testing.T) {
	inWorld(t, func(w *world) {
		id := w.identity(trust.Gateway, "g", year)
		dir := w.t.TempDir()
		w.gateway(id, dir).await("a:1")
		time.Sleep(time.Minute)
		w.block("g>a:1", refusal)
		g := w.gateway(id, dir)
		held, _ := g.For("a:1")
		if held == nil || len(g.heard) > 0 {
			w.t.Fatalf("the saved ticket is %v, and %d members are heard", held, len(g.heard))
		}
		isWord := func(version uint64, askedAt time.Time) bool {
			g.Heard("a:1", held, version, askedAt)
			briefly, cancel := context.WithTimeout(w.t.Context(), time.Second)
			defer cancel()
			_, err := g.AwaitWord(briefly, "a:1", time.Time{})
			return err == nil
		}
		if isWord(2, time.Now()) {
			w.t.Error("an outdated answer is a word")
		}
		if isWord(1, time.Time{}) {
			w.t.Error("a Notice is a word")
		}
		if !isWord(1, time.Now()) {
			w.t.Error("the member's own answer is no word")
		}
		w.block("g>a:1", 0)
		w.at["a:1"].version = 3
		if !isWord(3, time.Now()) || !g.has("b:1") || len(g.heard) != 3 {
			w.t.Errorf("a new version has brought %d members' lists", len(g.heard))
		}
	})
}

func TestASavedFileIsOfNoUseWithoutItsKeyOrItsAuthority(t *testing.T) {
	inWorld(t, func(w *world) {
		id := w.identity(trust.Gateway, "g", year)
		dir := w.t.TempDir()
		w.gateway(id, dir).await("b:1")
		time.Sleep(time.Minute)
		w.block("a:1", refusal)

		thief := id.ClientTLS()
		thief.GetClientCertificate = nil
		thief.Certificates = []tls.Certificate{*w.identity(trust.Gateway, "g", year).KeyPair()}
		thief.Certificates[0].Certificate = id.KeyPair().Certificate
		if contact.OpenFile(dir, thief, nil).Key() != nil {
			w.t.Error("the file opens without the private key")
		}
		config := w.gateway(id, "").config
		config.TLS.RootCAs = x509.NewCertPool()
		file := contact.OpenFile(dir, config.TLS, nil)
		if file.Key() == nil {
			w.t.Fatal("the file does not open with the private key")
		}
		if held, _ := contact.NewWallet(w.t.Context(), config, file).For("a:1"); held != nil {
			w.t.Error("a saved ticket outlasts the trust in its authority")
		}
	})
}

// apply sends applications on one connection to a, until ctx ends, and returns how they have ended.
func (w *world) apply(ctx context.Context, count int) (errs []error) {
	id := w.identity(trust.Gateway, "g", year)
	secured := must(secure(ctx, must(w.dial(ctx, "g", "a:1")), "a:1", id.ClientTLS()))
	conn := contact.NewConn(secured, admission.MaxAnswer, time.Second)
	signed := must(admission.Apply(id.KeyPair(), must(proof.NewRecipient()).Private())).Signed
	ended := make(chan error)
	for range count {
		go func() {
			ended <- conn.Apply(ctx, admission.Request{Members: true}, signed,
				func(admission.Message) {})
		}()
	}
	for range count {
		errs = append(errs, <-ended)
	}
	return errs
}

func TestAConnectionHasFewOpenApplications(t *testing.T) {
	inWorld(t, func(w *world) {
		w.block("b:1", frozen)
		errs := w.apply(w.t.Context(), 3*maxOpen)
		served := slices.DeleteFunc(errs, func(err error) bool { return err != nil })
		if len(served) != maxOpen {
			w.t.Errorf("%d applications were open at once", len(served))
		}
	})
}

func TestWorkWhoseCallerHasLeftIsDroppedAtTheOtherFrontendsToo(t *testing.T) {
	inWorld(t, func(w *world) {
		gate := workgate.New(0.001)
		other := workgate.Work{Class: workgate.Lookups, Cost: time.Second}
		must(0, gate.Admit(w.t.Context(), other))
		go gate.Admit(w.t.Context(), workgate.Work{Class: workgate.Heartbeats, Cost: time.Second})
		synctest.Wait()
		w.at["b:1"].gate = gate
		ctx, leave := context.WithCancel(w.t.Context())
		time.AfterFunc(100*time.Millisecond, leave)
		w.apply(ctx, 1)
		time.Sleep(10 * time.Second)
		if counts := gate.Counts()[workgate.Admissions]; counts.Started > 0 {
			w.t.Errorf("the other frontend has done the work: %+v", counts)
		}
	})
}

func TestNoTicketIsGivenUnderALaterCertificateThanItsOwn(t *testing.T) {
	inWorld(t, func(w *world) {
		former := w.identity(trust.Member, "a", year, "a").KeyPair().Leaf
		if _, err := w.at["a:1"].keysFor(former, nil); err == nil {
			w.t.Error("the former key's ticket passes for the new one's")
		}
	})
}
