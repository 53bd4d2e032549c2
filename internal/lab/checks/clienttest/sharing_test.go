package clienttest

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// lookUp asks the cluster, and not the Router's cache.
func lookUp(t *testing.T, router *client.Router, key []byte) {
	t.Helper()
	route, err := router.Locate(labtest.Context(t), key)
	labtest.Must(t, err)
	router.Forget(route)
}

func TestAGatewayWithARouterMakesOneConnectionToEachMember(t *testing.T) {
	t.Parallel()
	group := labtest.Start(t, cluster.Config{TLS: true, Stores: 1})
	certs := loadCertificates(t, group.Certs(trust.Gateway))
	// On a crowded machine a handshake can time out, so one gateway that needs no more is enough.
	labtest.Await(t, func() error {
		var handshakes atomic.Int32
		config := certs.CoordinatorTLS()
		verify := config.VerifyConnection
		config.VerifyConnection = func(state tls.ConnectionState) error {
			handshakes.Add(1)
			return verify(state)
		}
		gateway := dial(t, group.Addrs(), client.WithTLS(config))
		defer gateway.Close()
		router := gateway.NewRouter()
		for range 30 {
			_, err := gateway.Timestamp(labtest.Context(t))
			labtest.Must(t, err)
			lookUp(t, router, []byte("key"))
			time.Sleep(100 * time.Millisecond)
		}
		if made := handshakes.Load(); made != 3 || gateway.Stats().Sessions != 3 {
			return fmt.Errorf("a gateway has made %d handshakes with three members", made)
		}
		return nil
	})
}

// lookupsAt counts the lookups that have passed a server's work gate.
func lookupsAt(t *testing.T, group *cluster.Cluster, server *cluster.Node) float64 {
	const series = `meridian_gated_work_total{class="lookup_frames",outcome="started"}`
	count, err := group.Metric(labtest.Context(t), server, series)
	labtest.Must(t, err)
	return count
}

func TestAGatewayOnARelayGetsItsRoutesThroughItOrElseDirectly(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			const lookups = 20
			group := labtest.Start(t, cluster.Config{TLS: secure, Relays: 1, Stores: 1})
			options := group.GatewayOptions(group.Dialer().Identity.ClientTLS())
			var router *client.Router
			// A gateway that refused the relay's answers would ask it only once in a while. A
			// gateway draws its frontend by lot, so each try takes a new one.
			labtest.Await(t, func() error {
				gateway := dial(t, group.Addrs(), options...)
				router = gateway.NewRouter()
				time.Sleep(time.Second) // An idle gateway makes its first move without a trial.
				before := lookupsAt(t, group, group.Relays[0])
				for range lookups {
					_, err := gateway.Timestamp(labtest.Context(t))
					labtest.Must(t, err)
					lookUp(t, router, []byte("key"))
				}
				if got := lookupsAt(t, group, group.Relays[0]) - before; got < lookups {
					return fmt.Errorf("the relay got %v of %d lookups", got, lookups)
				}
				return nil
			})
			group.Relays[0].Freeze()
			lookUp(t, router, []byte("key"))
		})
	}
}

func TestAClientsRouterGetsRoutesThroughFaults(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", secure), func(t *testing.T) {
			group := labtest.Start(t, cluster.Config{TLS: secure, Relays: 1, Stores: 1})
			options := group.GatewayOptions(group.Dialer().Identity.ClientTLS())
			leader := labtest.Leader(t, group)
			routers := []*client.Router{
				dial(t, group.Addrs(), options...).NewRouter(),
				dial(t, []string{leader.Addr}, options...).NewRouter(),
				dial(t, []string{group.Relays[0].Addr}, append(options, client.Pinned())...).
					NewRouter(),
			}
			lookUpAll := func() {
				for _, router := range routers {
					lookUp(t, router, []byte("key"))
					lookUp(t, router, bytes.Repeat([]byte("too long for a call"), 100))
				}
			}
			lookUpAll()
			leader.Freeze()
			lookUpAll()
			leader.Kill()
			lookUpAll()
			labtest.Must(t, leader.Start())
			labtest.Must(t, group.Settle(labtest.Context(t)))
			cluster.Except(group.Members, leader)[0].Kill()
			lookUpAll()
		})
	}
}
