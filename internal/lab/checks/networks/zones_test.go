package networks

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestAStockClientIsBroughtToItsOwnZone(t *testing.T) {
	n, err := network.New()
	labtest.Must(t, err)
	t.Cleanup(n.Close)
	c := labtest.Start(t, cluster.Config{Network: n, TLS: true, Zones: cluster.ThreeZones})
	ctx := labtest.Context(t)
	labtest.Must(t, c.PreferZones(ctx, "west"))
	labtest.Await(t, func() error {
		if leader := labtest.Leader(t, c); leader.Zone != "west" {
			return fmt.Errorf("the leader is in %s", leader.Zone)
		}
		return nil
	})
	// This process is in east, but knows only the member in north.
	apart := cluster.RoundTrips{30 * time.Millisecond}
	labtest.Must(t, c.SeparateZones(apart, []*network.Host{n.Home}))
	gateway, err := stock.PD(ctx, c.Addrs()[2:], c.Certs(trust.Gateway))
	labtest.Must(t, err)
	defer gateway.Close()
	labtest.Await(t, func() error {
		_, _, err := gateway.GetTS(ctx)
		if used := gateway.GetLeaderURL(); !strings.HasSuffix(used, c.Members[0].Addr) {
			return fmt.Errorf("the client in east uses %s", used)
		}
		return err
	})
}
