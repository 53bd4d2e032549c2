package safety

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// serveAs answers HTTP under a certificate, and returns the address.
func serveAs(t *testing.T, holder port.Dialer, handler http.Handler) string {
	p, err := port.Listen("127.0.0.1:0", holder.Identity)
	labtest.Must(t, err)
	t.Cleanup(func() { p.Close() })
	go port.NewHTTPServer(handler).Serve(p.HTTP())
	go p.Serve()
	return p.Addr().String()
}

func secureRouter(
	t *testing.T, c *cluster.Cluster, addrs []string, options ...client.Option,
) (*client.Router, *client.Certificates) {
	certificates, err := client.LoadCertificates(c.Certs(trust.Gateway))
	labtest.Must(t, err)
	options = append(options, c.GatewayOptions(certificates.CoordinatorTLS())...)
	router, err := client.NewRouter(addrs, options...)
	labtest.Must(t, err)
	t.Cleanup(router.Close)
	return router, certificates
}

// The thief has the first of the Router's addresses. One Router is older than the revocation.
func TestARouterTakesNoRouteFromARevokedMember(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Stores: 1})
	readRoutes(t, c).await(1)
	const trap = "127.0.0.1:1"
	mux := http.NewServeMux()
	mux.HandleFunc("/route/v1", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"id": 1, "Replicas": [{"ID": 1, "Node": 1, "Addr": %q}]}`, trap)
	})
	thief := serveAs(t, guest(t, c, trust.Member, "thief"), mux)
	seeds := append([]string{thief}, c.Addrs()...)
	ask := func(router *client.Router) error {
		route, err := router.Locate(labtest.Context(t), []byte("x"))
		labtest.Must(t, err)
		router.Forget(route)
		if route.Replicas[0].Addr == trap {
			return fmt.Errorf("a Router took the route of the revoked member at %s", thief)
		}
		return nil
	}
	running, _ := secureRouter(t, c, seeds)
	_ = ask(running)

	revokeEverywhere(t, c, trust.Member, "thief")
	fresh, _ := secureRouter(t, c, seeds)
	labtest.Must(t, ask(fresh))
	labtest.Await(t, func() error { return ask(running) })
}

func TestARouterLeavesAStorageNodeThatIsRevokedOrExpires(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1, Stores: 1})
	router, certificates := secureRouter(t, c, c.Addrs())
	dial := func(addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		return router.DialNode(ctx, addr, certificates.StorageNodeTLS())
	}
	hold := func(addr string) (conn net.Conn) {
		labtest.Await(t, func() (err error) {
			conn, err = dial(addr)
			return err
		})
		io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
		_, err := conn.Read(make([]byte, 1))
		labtest.Must(t, err)
		return conn
	}
	honest := hold(c.Stores[0].Addr)
	thief := serveAs(t, guest(t, c, trust.Store, "thief"), http.NotFoundHandler())
	stolen := hold(thief)
	old := issue(t, c, t.TempDir(), trust.Caller{Role: trust.Store, Name: "old"}, shortLifetime)
	expiring := hold(serveAs(t, old, http.NotFoundHandler()))

	revokeEverywhere(t, c, trust.Store, "thief")
	if isOpen(stolen) {
		t.Error("the connection to a revoked storage node stays open")
	}
	if _, err := dial(thief); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a new connection to a revoked storage node gets the error %v", err)
	}
	if !isOpen(honest) {
		t.Error("the connection to an honest storage node was closed")
	}
	sleepPastExpiry(old)
	if isOpen(expiring) {
		t.Error("the connection to a storage node outlasts its certificate")
	}
}

// The news comes over the client's sessions, on which its polls are held for a long time.
func TestAClientsRouterLeavesAStorageNodeThatIsRevoked(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	router := dialOnly(t, c, c.Addrs()).NewRouter()
	thief := serveAs(t, guest(t, c, trust.Store, "thief"), http.NotFoundHandler())
	config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS(trust.Store)
	stolen, err := router.DialNode(labtest.Context(t), thief, config)
	labtest.Must(t, err)
	io.WriteString(stolen, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
	_, err = stolen.Read(make([]byte, 1))
	labtest.Must(t, err)
	revokeEverywhere(t, c, trust.Store, "thief")
	if isOpen(stolen) {
		t.Error("the connection to a revoked storage node stays open")
	}
}
