package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

// RoundTrips are those between three zones. They are either one for every pair, or those from the
// first zone to the second, from the first to the third, and from the second to the third.
type RoundTrips []time.Duration

// SeparateZones delays the packets between three zones, over which the machines of each role, and
// the hosts of gateways, are dealt in turn. The cluster must have a Network, and all its machines.
func (c *Cluster) SeparateZones(t RoundTrips, gateways []*network.Host) error {
	lists := [][]*network.Host{gateways}
	for _, role := range []Role{Member, Relay, Store} {
		lists = append(lists, Hosts(c.Machines(role)...))
	}
	var hosts [3][]*network.Host
	for _, list := range lists {
		for i, host := range list {
			hosts[i%len(hosts)] = append(hosts[i%len(hosts)], host)
		}
	}
	for i, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
		distance := network.Impairment{Delay: t[i%len(t)] / 2}
		links := network.Between(hosts[pair[0]], hosts[pair[1]])
		if _, err := c.config.Network.Impair(distance, links...); err != nil {
			return err
		}
	}
	return nil
}

// Topology is one of the layouts that docs/sites.md describes. The zero value has no zones.
type Topology struct {
	Zones      Zones
	Members    int
	RoundTrips RoundTrips
	// LeaderZones is for Cluster.PreferZones.
	LeaderZones string
}

// TopologyNamed takes "three", "2+2+1", or the empty name.
func TopologyNamed(name string) (Topology, error) {
	const (
		near = 2 * time.Millisecond
		far  = 30 * time.Millisecond
	)
	switch name {
	case "":
		return Topology{}, nil
	case "three":
		return Topology{Zones: ThreeZones, Members: 3, RoundTrips: RoundTrips{near}}, nil
	case "2+2+1":
		return Topology{
			Zones: TwoNearOneFar, Members: 5, RoundTrips: RoundTrips{near, far, far},
			LeaderZones: NearZones,
		}, nil
	}
	return Topology{}, fmt.Errorf("there is no layout of zones %q: give three or 2+2+1", name)
}

// NearZones are the first two of TwoNearOneFar.
const NearZones = "east,west"

// PreferZones is `meridian member prefer --zones`.
func (c *Cluster) PreferZones(ctx context.Context, list string) error {
	return c.post(ctx, "/api/prefer", map[string]string{"zones": list})
}
