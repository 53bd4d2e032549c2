package dev

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

// zones is how a cluster is spread. The zero value is one site.
type zones struct {
	cluster.Topology
	// network and gatewayHosts, one for each zone, are nil unless packets are delayed.
	network      *network.Network
	gatewayHosts []*network.Host
}

// layOutZones may run the program again in a namespace, and then does not return.
func layOutZones(layout Layout) (z zones, err error) {
	z.Topology, err = cluster.TopologyNamed(*layout.Zones)
	if err != nil || !*layout.Delays {
		return z, err
	}
	if err := network.Isolate(); err != nil {
		return z, err
	}
	z.network, err = network.New()
	if err != nil {
		return z, err
	}
	z.gatewayHosts = []*network.Host{z.network.Home}
	for len(z.gatewayHosts) < len(z.Zones) {
		host, err := z.network.AddHost()
		if err != nil {
			return z, err
		}
		z.gatewayHosts = append(z.gatewayHosts, host)
	}
	return z, nil
}

// start begins the delays before the cluster, which would otherwise report them as a sickness.
func (z zones) start(ctx context.Context, c *cluster.Cluster) error {
	if z.network != nil {
		if err := c.SeparateZones(z.RoundTrips, z.gatewayHosts); err != nil {
			return err
		}
	}
	if err := c.Start(ctx); err != nil || z.LeaderZones == "" {
		return err
	}
	return c.PreferZones(ctx, z.LeaderZones)
}

// spread puts some of a plan's gateways into every zone.
func (z zones) spread(plan *load.Plan) error {
	if z.Zones == nil {
		return nil
	}
	self, err := os.Executable()
	plan.Worker = []string{self, "bench", "worker"}
	plan.Zones = z.Zones
	for _, host := range z.gatewayHosts {
		plan.Machines = append(plan.Machines, host)
	}
	return err
}

func (z zones) printWayIn(out io.Writer) {
	if z.network == nil {
		return
	}
	asUser := ""
	if inUserNamespace() {
		asUser = " --user --preserve-credentials"
	}
	fmt.Fprintf(out, "The round trips between zones are %v, on a network of their own. To reach "+
		"it, put this before a command or a browser:\n\n  nsenter --target %d --net%s\n\n",
		z.RoundTrips, os.Getpid(), asUser)
}

// inUserNamespace says that network.Isolate has mapped one user, and not the whole range of IDs.
func inUserNamespace() bool {
	mapping, _ := os.ReadFile("/proc/self/uid_map")
	var inside, outside, count uint64
	_, err := fmt.Sscan(string(mapping), &inside, &outside, &count)
	return err == nil && count == 1
}
