package drill

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// This follows "Restarting and upgrading" in docs/operating.md.
//
//suite:quiet
func TestHandoversAndARollingRestartCostNoError(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	ours, err := client.Dial(labtest.Context(t), c.Addrs(),
		client.WithTLS(c.Dialer().Identity.ClientTLS()))
	labtest.Must(t, err)
	t.Cleanup(func() { ours.Close() })
	traffic := startTraffic(t, func(ctx context.Context) (uint64, error) {
		ts, err := ours.Timestamp(ctx)
		return uint64(ts), err
	})

	for _, n := range c.Members {
		labtest.Await(t, func() error { // The leader is the hardest to restart.
			_, err := labtest.Run(t, "member", "handover", n.Name, "--addr", c.AddrFlag(),
				"--certs", c.Certs(trust.Admin))
			return err
		})
		traffic.expectUnnoticed()
		labtest.Must(t, n.Stop())
		labtest.Must(t, n.Start())
		labtest.Await(t, func() error { return ready(c, n) })
		traffic.expectUnnoticed()
	}
}

func ready(c *cluster.Cluster, n *cluster.Node) error {
	web := http.Client{Transport: c.Dialer().HTTP()}
	defer web.CloseIdleConnections()
	response, err := web.Get("http://" + n.Addr + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not ready: %s", n.Name, response.Status)
	}
	return nil
}
