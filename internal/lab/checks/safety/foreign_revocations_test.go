package safety

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// Two members of another cluster, of the same authority, list the names of this cluster's holders.
// One of them has the address of a member that is gone.
func TestNobodyTakesAnotherClustersRevocations(t *testing.T) {
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 1})
	readRoutes(t, c).await(1)
	ctx := labtest.Context(t)
	own := guestHeader(t, c).ClusterId
	holder := guest(t, c, trust.Gateway, "honest")
	gateway := dialOnly(t, c, c.Addrs())
	router, err := client.NewRouter(c.Addrs(), client.WithTLS(holder.Identity.ClientTLS()))
	labtest.Must(t, err)
	defer router.Close()
	_, err = router.Locate(ctx, nil)
	labtest.Must(t, err)
	gone := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	gone.Kill()

	first, err := port.Listen(gone.Addr, guest(t, c, trust.Member, "x").Identity)
	labtest.Must(t, err)
	second, err := c.Listen(guest(t, c, trust.Member, "y").Identity)
	labtest.Must(t, err)
	var polls atomic.Int64
	answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/revocations" {
			http.NotFound(w, r)
			return
		}
		time.Sleep(time.Second)
		_ = json.NewEncoder(w).Encode(map[string]any{
			"version": "1", "cluster": fmt.Sprint(own + 1),
			"revoked": []string{"gateway/honest", "member/a", "member/b", "member/c"},
			"members": []string{gone.Addr, second.Addr().String()},
		})
		polls.Add(1)
	})
	for _, at := range []*port.Port{first, second} {
		defer at.Close()
		go port.NewHTTPServer(answer).Serve(at.HTTP())
		go at.Serve()
	}
	labtest.Await(t, func() error {
		if polls.Load() < 18 { // That is three for each of the six processes.
			return fmt.Errorf("the other cluster has had only %d polls", polls.Load())
		}
		return nil
	})

	left := cluster.Except(c.Nodes(), gone)
	for _, n := range left {
		if fileHas(n, "revoked.json", "honest") == nil {
			t.Fatalf("%s has stored another cluster's revocation", n.Name)
		}
	}
	awaitRefusal(t, holder, revokeEverywhere(t, c, trust.Gateway, "thief"), left...)
	_, err = gateway.Timestamp(ctx)
	labtest.Must(t, err)
	route, err := router.Locate(ctx, nil)
	labtest.Must(t, err)
	router.Forget(route)
	_, err = router.Locate(ctx, nil)
	labtest.Must(t, err)
}
