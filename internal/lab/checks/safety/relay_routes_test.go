package safety

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestARouterGetsPastARelayThatLies(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, TLS: true})
	readRoutes(t, c).await(1)
	for name, lie := range map[string]http.HandlerFunc{
		"an invented route of the highest epoch": func(w http.ResponseWriter, r *http.Request) {
			const route = `{"id":1,"epoch":{"version":%d},"replicas":[{"addr":%q}]}`
			fmt.Fprintf(w, route, 1<<62, r.Host)
		},
		"a refusal": func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusForbidden)
		},
	} {
		t.Run(name, func(t *testing.T) {
			thief, err := c.Listen(guest(t, c, trust.Relay, "thief").Identity)
			labtest.Must(t, err)
			defer thief.Close()
			go port.NewHTTPServer(lie).Serve(thief.HTTP())
			go thief.Serve()
			config := guest(t, c, trust.Gateway, "honest").Identity.ClientTLS()
			seeds := []string{thief.Addr().String(), c.Members[0].Addr, c.Members[1].Addr}
			router, err := client.NewRouter(seeds, client.WithTLS(config))
			labtest.Must(t, err)
			defer router.Close()
			labtest.Must(t, router.Do(labtest.Context(t), []byte("k"), func(r *client.Route) error {
				if r.Replicas[0].Addr != c.Stores[0].Addr {
					return client.ErrStaleRoute
				}
				return nil
			}))
		})
	}
}
