package networks

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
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
	apart := cluster.RoundTrips{30 * time.Millisecond}
	labtest.Must(t, c.SeparateZones(apart, []*network.Host{n.Home}))
	awaitStockClientAtFirstMember(t, c)
}

func TestAStockClientIsBroughtToItsOwnSiteThoughNoZoneIsNamed(t *testing.T) {
	n, err := network.New()
	labtest.Must(t, err)
	t.Cleanup(n.Close)
	c := labtest.Start(t, cluster.Config{Network: n, TLS: true})
	ctx := labtest.Context(t)
	labtest.Await(t, func() error {
		if leader := labtest.Leader(t, c); leader == c.Members[0] {
			operator := adminclient.New(c.Addrs(), c.Dialer())
			err := operator.Post(ctx, "/api/handover", admin.Handover{To: c.Members[1].Name}, nil)
			return errors.Join(err, errors.New("the leader is in the client's site"))
		}
		return nil
	})
	apart := cluster.RoundTrips{30 * time.Millisecond}
	labtest.Must(t, c.SeparateZones(apart, []*network.Host{n.Home}))
	awaitStockClientAtFirstMember(t, c)
}

// awaitStockClientAtFirstMember starts a client in that member's site, which knows only the last.
func awaitStockClientAtFirstMember(t *testing.T, c *cluster.Cluster) {
	ctx := labtest.Context(t)
	gateway, err := stock.PD(ctx, c.Addrs()[2:], c.Certs(trust.Gateway))
	labtest.Must(t, err)
	defer gateway.Close()
	labtest.Await(t, func() error {
		_, _, err := gateway.GetTS(ctx)
		if used := gateway.GetLeaderURL(); !strings.HasSuffix(used, c.Members[0].Addr) {
			return fmt.Errorf("the client uses %s", used)
		}
		return err
	})
}
