package rig

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

const (
	sites = 3
	// requestsPerCore is the rate, in requests a second, that one core of gateways can send with
	// some slack.
	requestsPerCore = 60_000
	// restAfterHandover lets the gateways settle on frontends after the leader has been moved.
	restAfterHandover = 2 * time.Second
)

func checkSites(t cluster.RoundTrips) error {
	if (len(t) > 1 && len(t) != sites) || (len(t) > 0 && slices.Min(t) <= 0) {
		return errors.New("--sites wants one round trip or three, such as 2ms or 10ms,70ms,60ms")
	}
	return nil
}

// NeedsNetwork says whether the process must call network.Isolate before Run.
func (c Config) NeedsNetwork() bool { return c.Veth || c.delaysPackets() }

func (c Config) delaysPackets() bool { return c.Impaired || len(c.Sites) > 0 }

// buildNetwork changes config so that the cluster and the load run on a new network.
func (r *Rig) buildNetwork(config *Config) (err error) {
	build := network.New
	if config.Veth {
		build = network.NewBridged
	}
	r.Network, err = build()
	if err != nil {
		return err
	}
	config.Cluster.Network = r.Network
	r.GatewayHosts = []*network.Host{r.Network.Home}
	if !config.delaysPackets() {
		return nil
	}
	if len(config.Sites) > 0 {
		// A request may wait for the batch before it. Each goes to a frontend, which polls.
		config.Load.Transit = 4 * slices.Max(config.Sites)
	}
	// Each host's delayed packets pass through one thread, so a heavy load needs more gateway
	// hosts. Both numbers divide evenly into three sites.
	machines := sites
	if config.Load.Rate > 300_000 {
		machines = 2 * sites
	}
	for len(r.GatewayHosts) < machines {
		host, err := r.Network.AddHost()
		if err != nil {
			r.Network.Close()
			return err
		}
		r.GatewayHosts = append(r.GatewayHosts, host)
	}
	for _, host := range r.GatewayHosts {
		config.Load.Machines = append(config.Load.Machines, host)
	}
	// The threads that delay packets need cores of their own. With some, the share of packets that
	// they delivered late between three sites fell from 17% to 5%. They get the cores that the
	// gateways do not need at this rate, but at least a fifth and at most two thirds.
	cores := runtime.GOMAXPROCS(0)
	unneeded := cores - int(math.Ceil(config.Load.Rate/requestsPerCore))
	config.Load.SpareCores = min(max(unneeded, cores/5), cores*2/3)
	return nil
}

// nameZones tells the servers and the gateways which site they are in.
func (c *Config) nameZones() {
	if len(c.Sites) == 0 || c.HidesZones {
		return
	}
	c.Cluster.Zones = cluster.ThreeZones
	if len(c.Sites) > 1 {
		c.Cluster.Zones = cluster.TwoNearOneFar
	}
	c.Load.Zones = c.Cluster.Zones
}

func (r *Rig) separateSites(ctx context.Context, config Config) error {
	if len(config.Sites) == 0 {
		return nil
	}
	r.sitesDiffer = len(config.Sites) > 1
	if r.sitesDiffer && !config.HidesZones {
		preferring, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		if err := r.Group.PreferZones(preferring, cluster.NearZones); err != nil {
			return err
		}
	}
	return r.Group.SeparateZones(config.Sites, r.GatewayHosts)
}

// SiteOf lists the members and relays that are dealt to the same site as a member.
func SiteOf(c *cluster.Cluster, member *cluster.Node) (nodes []*cluster.Node) {
	site := slices.Index(c.Members, member) % sites
	for _, ofOneRole := range [][]*cluster.Node{c.Members, c.Relays} {
		for i := site; i < len(ofOneRole); i += sites {
			nodes = append(nodes, ofOneRole[i])
		}
	}
	return nodes
}

// PlaceLeader moves the leader to the first site, if the sites differ.
func (r *Rig) PlaceLeader(ctx context.Context) error {
	if !r.sitesDiffer {
		return nil
	}
	return r.HandOverTo(ctx, r.Group.Members[0])
}

// HandOverTo makes a member the leader, unless it is that, and lets the load settle.
func (r *Rig) HandOverTo(ctx context.Context, member *cluster.Node) error {
	if leader, err := r.Group.Leader(ctx); err != nil || leader == member {
		return err
	}
	operator := adminclient.New(r.Group.Addrs(), r.Group.Dialer())
	// A member that was cut off a moment ago may not be able to take over yet.
	err := cluster.Await(ctx, func() error {
		return operator.Post(ctx, "/api/handover", admin.Handover{To: member.Name}, nil)
	})
	if err != nil {
		return err
	}
	return r.Timeline.Await(ctx, time.Now().Add(restAfterHandover), load.Flowing)
}
