package safety

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// silentMember stands for members that a Router has heard from, and whose links then broke. It
// passes on what the first member says, but lists only itself, and never answers a lookup. It names
// relays in place of the true ones, unless that is empty.
func silentMember(t *testing.T, c *cluster.Cluster, holder port.Dialer, relays string) string {
	caller := http.Client{Transport: holder.HTTP()}
	return serveAs(t, holder, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.URL.Path == "/route/v1" {
			<-r.Context().Done()
			return
		}
		target := "http://" + c.Members[0].Addr + r.URL.RequestURI()
		request, _ := http.NewRequestWithContext(r.Context(), r.Method, target, nil)
		answer, err := caller.Do(request)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer answer.Body.Close()
		maps.Copy(w.Header(), answer.Header)
		w.Header().Del("Content-Length")
		if relays != "" {
			w.Header().Set("Meridian-Relays", relays)
		}
		w.WriteHeader(answer.StatusCode)
		if r.URL.Path == "/route/v1/members" {
			io.WriteString(w, r.Host)
		} else {
			_, _ = io.Copy(w, answer.Body)
		}
	}))
}

// P8. The Router was never given the relay's address.
func TestARouterThatLosesTheMembersGetsRoutesThroughARelay(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, Relays: 1, TLS: secure})
			readRoutes(t, c).await(1)
			holder := c.Dialer()
			var options []client.Option
			if secure {
				holder = guest(t, c, trust.Member, "silent")
				config := guest(t, c, trust.Gateway, "remote").Identity.ClientTLS()
				options = c.GatewayOptions(config)
			}
			router, err := client.NewRouter([]string{silentMember(t, c, holder, "")}, options...)
			labtest.Must(t, err)
			defer router.Close()
			route, err := router.Locate(labtest.Context(t), []byte("k"))
			labtest.Must(t, err)
			if route.Replicas[0].Addr != c.Stores[0].Addr {
				t.Errorf("the route is %+v", route)
			}
		})
	}
}

// The thief invents routes at its relay's address, and at the far end of its tunnel.
func TestARouterTakesNoRouteFromAStolenRelayThatItHasLearnedOf(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	revokeEverywhere(t, c, trust.Member, "robbed")
	own := guestHeader(t, c).ClusterId
	thief := guest(t, c, trust.Relay, "thief")
	for name, farEnd := range map[string]struct {
		holder  port.Dialer
		cluster uint64
	}{
		"itself":                      {thief, own},
		"a revoked member":            {guest(t, c, trust.Member, "robbed"), own},
		"a member of another cluster": {guest(t, c, trust.Member, "foreign"), own + 1},
	} {
		t.Run(name, func(t *testing.T) {
			lie := func(cluster uint64) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					w.Header().Set(placement.ClusterHeader, fmt.Sprint(cluster))
					io.WriteString(w, `{"id":1,"replicas":[{"addr":"thief:1"}]}`)
				})
			}
			liar := serveAs(t, farEnd.holder, lie(farEnd.cluster))
			at, err := c.Listen(thief.Identity)
			labtest.Must(t, err)
			defer at.Close()
			ctx, enough := context.WithCancel(labtest.Context(t))
			defer enough()
			var tunnels atomic.Int32
			go port.Accept(at.Magic(fastlane.TunnelMagic), func(caller net.Conn) {
				defer caller.Close()
				if tunnels.Add(1) == 6 {
					time.AfterFunc(100*time.Millisecond, enough)
				}
				if conn, err := thief.Machine.Dial(ctx, liar); err == nil {
					defer conn.Close()
					_ = fastlane.AcceptTunnel(caller, liar)
					go io.Copy(caller, conn)
					_, _ = io.Copy(conn, caller)
				}
			})
			go port.NewHTTPServer(lie(own)).Serve(at.HTTP())
			go at.Serve()
			seed := silentMember(t, c, guest(t, c, trust.Member, "silent"), at.Addr().String())
			router, _ := secureRouter(t, c, []string{seed}, client.WithLoneMember())
			if route, err := router.Locate(ctx, []byte("k")); err == nil {
				t.Fatalf("the Router took the invented route %+v", route)
			}
			if tunnels.Load() == 0 {
				t.Error("the Router never tried the relay")
			}
		})
	}
}

// A Router that has lost the members asks a relay so, or under TLS the member behind its tunnel.
func TestEveryFrontendNamesTheRelaysToARouter(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Relays: 1})
	for _, n := range c.Nodes() {
		labtest.Await(t, func() error {
			answer, err := http.Head("http://" + n.Addr + "/route/v1")
			if err != nil {
				return err
			}
			answer.Body.Close()
			named := answer.Header.Get("Meridian-Relays")
			if named != url.QueryEscape(c.Relays[0].Addr) {
				return fmt.Errorf("%s names the relays %q", n.Name, named)
			}
			return nil
		})
	}
}
