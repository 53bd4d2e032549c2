package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"maps"
	"math/big"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/client/revoked"
)

// dialCallTaker connects to a member that answers every call with an empty body.
func dialCallTaker(ctx context.Context, _ string) (net.Conn, error) {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), NotAfter: time.Now().AddDate(1, 0, 0),
		Subject: pkix.Name{OrganizationalUnit: []string{"member"}},
	}
	cert, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	pair := tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: private}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		member := tls.Server(far, &tls.Config{Certificates: []tls.Certificate{pair}})
		_, _ = io.ReadFull(member, make([]byte, len(fastlane.Magic)))
		s, _, _ := fastlane.Accept(member)
		s.Features = fastlane.FeatureCalls | fastlane.FeatureLookups
		s.Welcome(1)
		for f, err := s.Read(); err == nil; f, err = s.Read() {
			if f.Kind == fastlane.Lookup {
				tag, _ := s.LookupTag(f.Body, fastlane.LookupAnswered, nil)
				s.WriteResult(f.Serial, []byte{fastlane.LookupAnswered}, tag)
				continue
			}
			s.WriteResult(f.Serial, fastlane.AppendResult(nil, http.StatusOK, nil, nil))
		}
	}()
	conn := tls.Client(near, &tls.Config{InsecureSkipVerify: true})
	return conn, conn.HandshakeContext(ctx)
}

// A session takes a moment to end after a revocation, and stays open through a lapse.
func TestNoRouteComesOverTheSessionOfARevokedMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := fastlane.Caller{
			Dial: dialCallTaker, MakesCalls: true, MaxBackoff: time.Second,
			CheckCluster: func(uint64) error { return nil },
			Changed:      func(*fastlane.Link, error) {},
		}
		c := new(Client)
		link := caller.Link(t.Context(), "member:1")
		c.links.frontends = []*gateway.Frontend{{Addr: link.Addr, Session: link}}
		tally := revoked.NewTally(revoked.Seeds{}, func(_, _ []string) {})
		home := revoked.Home{Cluster: func() uint64 { return 1 }}
		g := sharedGuard(t.Context(), tally, revoked.Watch(t.Context(), tally, home, nil, true))
		synctest.Wait()
		lookups := &overSessions{client: c, guard: g, hedgeBudget: new(hedgeBudget)}
		request, _ := http.NewRequest(http.MethodGet, "https://member:1/route/v1", nil)
		if _, err := lookups.RoundTrip(request); err != nil {
			t.Fatal(err)
		}
		frames := lookups.forLookups(link.Addr)
		if _, err := frames.LookUp(t.Context(), nil); err != nil {
			t.Fatal(err)
		}
		shielded := &shieldedLookups{sessions: lookups}
		relay := link.Session().Calls // The member stands in for its own relay.
		if err := shielded.ask(t.Context(), relay, nil).err; err != nil {
			t.Fatal(err)
		}
		tally.Confirm([]string{"serial/1"})
		if err := shielded.ask(t.Context(), relay, nil).err; err == nil {
			t.Error("a revoked member's answer through a relay is taken")
		}
		if _, err := frames.LookUp(t.Context(), nil); err == nil {
			t.Error("a revoked member's answer to a Lookup is taken")
		}
		if _, err := lookups.RoundTrip(request); err == nil {
			t.Error("a revoked member's answer is taken")
		}
	})
}

func TestARouterTakesItsMembersOnlyFromAMemberThatKnowsALeader(t *testing.T) {
	c := &Client{life: t.Context(), seeds: []string{"seed:1"}}
	r := c.NewRouter()
	hear := func(isRelay bool, listings ...gateway.Listing) {
		c.links.listings = listings
		session := &fastlane.Session{MustProve: isRelay}
		c.noteMembersRoster("seed:1", &fastlane.CallerSession{Session: session})
	}
	hear(false, gateway.Listing{Addr: "a:1", Member: true, Leader: true},
		gateway.Listing{Addr: "relay:1"}, gateway.Listing{Addr: "relay:2/api/memory?"})
	hear(true, gateway.Listing{Addr: "thief:1", Member: true, Leader: true})
	hear(false, gateway.Listing{Addr: "removed:1", Member: true})
	for _, router := range []*Router{r, c.NewRouter()} {
		relays := router.detours.toFollow()
		if addrs := router.addrs(); !slices.Equal(addrs, []string{"a:1", "seed:1"}) {
			t.Errorf("it asks %v", addrs)
		} else if !slices.Equal(relays, []string{"relay:1"}) {
			t.Errorf("it knows the relays %v", relays)
		}
	}
}

func TestARelaysRostersDoNotHoldBackTheSearchForADetour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{life: t.Context(), seeds: []string{"a:1"}}
		r := new(Router)
		r.members.Store(&c.seeds)
		c.sharing.routers = []*Router{r}
		c.links.listings = []gateway.Listing{
			{Addr: "a:1", Member: true, Leader: true}, {Addr: "relay:1"},
		}
		searchesAmidRostersOf := func(addr string) (searches bool) {
			for range 2 * rosterPeriod / time.Second {
				c.noteMembersRoster(addr, &fastlane.CallerSession{Session: new(fastlane.Session)})
				time.Sleep(time.Second)
				_, isDue := r.detours.search()
				searches = searches || isDue
			}
			return searches
		}
		if searchesAmidRostersOf("a:1") {
			t.Error("it searches while a member is in reach")
		}
		if !searchesAmidRostersOf("relay:1") {
			t.Error("it does not search while only a relay is in reach")
		}
	})
}

// The relay "back" was down when the member's last roster came. Sessions with all but "other" and
// "gone" are up.
func TestARouterSearchesTheRelaysWithWhichItsClientHasASession(t *testing.T) {
	for _, listed := range [][]string{nil, {"other:1"}, {"back:1", "other:1"}} {
		synctest.Test(t, func(t *testing.T) {
			caller := fastlane.Caller{
				Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if addr == "gone:1" {
						return nil, net.ErrClosed
					}
					return dialCallTaker(ctx, addr)
				},
				MakesCalls: true, MaxBackoff: time.Second,
				CheckCluster: func(uint64) error { return nil },
				Changed:      func(*fastlane.Link, error) {},
			}
			c := &Client{life: t.Context(), seeds: []string{"seed:1"}}
			c.sharing = sharing{members: []string{"member:1"}, relays: listed}
			for _, addr := range []string{"seed:1", "member:1", "back:1", "gone:1", "revoked:1"} {
				link := caller.Link(t.Context(), addr)
				f := &gateway.Frontend{Addr: addr, Session: link}
				c.links.frontends = append(c.links.frontends, f)
			}
			synctest.Wait()
			c.links.linkTo("revoked:1").Session().IsRevoked = true
			r := c.NewRouter()
			r.Close() // This ends watchRelays, which would dial.
			synctest.Wait()
			r.detours.areBarred = nil
			tried := map[string]bool{}
			for range 2 * rosterPeriod / time.Second {
				time.Sleep(time.Second)
				if detour, isDue := r.detours.search(); isDue {
					tried[detour] = true
				}
			}
			want := map[string]bool{"via/back:1": true}
			for _, relay := range listed {
				want[detourPrefix+relay] = true
			}
			if !maps.Equal(tried, want) {
				t.Errorf("after a roster with %v, it tries %v", listed, tried)
			}
		})
	}
}
