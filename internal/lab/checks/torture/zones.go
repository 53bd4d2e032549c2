package torture

import (
	"context"
	"slices"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

// zoneFaults strike every member, relay and storage node of one zone at one moment. They are
// ordinary faults, so payments must go on.
var zoneFaults = []fault{
	ordinary(fault{name: "zone-blackout", needsZones: true}, loseZone),
	ordinary(fault{name: "zone-frozen", needsZones: true}, freezeZone),
	ordinary(fault{name: "zone-cut-off", needsZones: true}, cutZoneOff),
}

// separateZones puts the clients, which all run in this process, into the first zone.
func (r *run) separateZones(ctx context.Context) error {
	if r.Topology.Zones == nil {
		return nil
	}
	if err := r.cluster.PreferZones(ctx, r.Topology.LeaderZones); err != nil {
		return err
	}
	return r.cluster.SeparateZones(r.Topology.RoundTrips, []*network.Host{r.Cluster.Network.Home})
}

// chooseZone returns the nodes of a zone, which at least half the time is the leader's.
func (r *round) chooseZone(fate string) []*cluster.Node {
	leader := r.leader()
	name := leader.Zone
	if r.coinFlip() {
		name = r.oneOf(r.cluster.Members).Zone
	}
	nodes := cluster.InZone(r.cluster.Nodes(), name)
	r.note("the zone %s %s: %s", name, fate, names(nodes))
	if slices.Contains(nodes, leader) {
		r.countReached("the leader's zone failed")
	}
	return nodes
}

// loseZone is a power cut. The links go first, so that nobody sees a connection close.
func loseZone(_, r *round) {
	nodes := r.chooseZone("loses its power")
	r.onMend(r.impair(network.Cut, cluster.Hosts(nodes...)...))
	for _, n := range nodes {
		r.checkAlive(n)
		n.Kill()
		r.must(n.Reboot())
	}
}

func freezeZone(_, r *round) {
	nodes := r.chooseZone("freezes, and its clocks stop")
	for _, n := range nodes {
		n.Freeze()
		n.Host.StopClocks()
	}
	// Members and storage nodes wake together, each still believing what the others there believe.
	r.onMend(func() {
		for _, n := range nodes {
			n.Host.StartClocks()
			n.Thaw()
		}
	})
}

// cutZoneOff lets gateways reach both sides, so that they can be given stale answers.
func cutZoneOff(_, r *round) { r.isolate(r.chooseZone("is cut off from the others")...) }
