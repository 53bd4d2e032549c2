package drill

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

//suite:smoke
func TestTheStockClientRidesThroughTheLossOfTheLeader(t *testing.T) {
	for name, strike := range map[string]func(*testing.T, *cluster.Cluster, *cluster.Node){
		"killed": func(_ *testing.T, _ *cluster.Cluster, n *cluster.Node) { n.Kill() },
		"frozen": func(_ *testing.T, _ *cluster.Cluster, n *cluster.Node) { n.Freeze() },
		"stopped": func(t *testing.T, _ *cluster.Cluster, n *cluster.Node) {
			labtest.Must(t, n.Stop())
		},
		"cut off": func(_ *testing.T, c *cluster.Cluster, n *cluster.Node) {
			cluster.Partition([]*cluster.Node{n}, c.Members)
		},
		"hung disk": func(_ *testing.T, _ *cluster.Cluster, n *cluster.Node) { n.Host.HangDisk() },
		"full disk": func(_ *testing.T, _ *cluster.Cluster, n *cluster.Node) { n.Host.FillDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, cluster.Config{Faulty: true})
			traffic := startTraffic(t, stockClient(t, c))
			old := labtest.Leader(t, c)
			strike(t, c, old)
			labtest.Await(t, func() error {
				if labtest.Leader(t, c) == old {
					return fmt.Errorf("%s still leads", old.Name)
				}
				return nil
			})
			traffic.awaitService()
		})
	}
}

//suite:quiet
func TestARollingRestartCostsNoError(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Relays: 1})
	clients := []*traffic{
		startTraffic(t, ownClient(t, c)), startTraffic(t, stockClientAt(t, c, c.Relays[0].Addr)),
	}
	for range c.Members {
		leader := labtest.Leader(t, c)
		labtest.Must(t, leader.Stop())
		labtest.Must(t, c.Start(labtest.Context(t)))
	}
	for _, n := range c.Members {
		labtest.Must(t, n.Stop())
		labtest.Must(t, c.Start(labtest.Context(t)))
	}
	for _, traffic := range clients {
		traffic.expectUnnoticed()
	}
}

func TestARelayHidesTheLeadersDeathFromTheStockClient(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Relays: 1})
	traffic := startTraffic(t, stockClientAt(t, c, c.Relays[0].Addr))
	labtest.Leader(t, c).Kill()
	traffic.expectUnnoticed()
}

//suite:smoke
func TestAGroupThatIsAllKilledComesBackByItself(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	traffic := startTraffic(t, stockClient(t, c))
	for _, n := range c.Members {
		labtest.Must(t, n.Reboot())
	}
	labtest.Must(t, c.Members[0].Wipe())
	labtest.Must(t, c.Start(labtest.Context(t)))
	traffic.awaitService()
}

func TestOneOfTwoKilledMembersMakesAMajorityAgain(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	traffic := startTraffic(t, stockClient(t, c))
	leader := labtest.Leader(t, c)
	follower := cluster.Except(c.Members, leader)[0]
	leader.Kill()
	follower.Kill()
	labtest.Must(t, follower.Start())
	traffic.awaitService()
}

func TestAGroupOfOneSurvivesAKill(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1})
	traffic := startTraffic(t, stockClient(t, c))
	c.Members[0].Kill()
	labtest.Must(t, c.Members[0].Start())
	traffic.awaitService()
}
