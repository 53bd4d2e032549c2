package torture

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/nameserver"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

// ordinaryFaults leave every group its majority, so payments must go on while they last.
var ordinaryFaults = []fault{
	ordinary(fault{name: "large-packets", needsNetwork: true}, dropLeadersLargePackets),
	ordinary(fault{name: "store-large-packets", needsNetwork: true}, dropStoresLargePackets),
	ordinary(fault{name: "dead-dns", needsNetwork: true}, breakDNS(nameserver.Fault{IsDead: true})),
	ordinary(fault{name: "slow-dns", needsNetwork: true},
		breakDNS(nameserver.Fault{Delay: 4500 * time.Millisecond})),
	ordinary(fault{name: "blocked-logs"}, blockLogs),
	ordinary(fault{name: "store-link"}, cutOneStoreLink),
	ordinary(fault{name: "fleet-restart"}, restartFleet),
	ordinary(fault{name: "lookup-storm"}, stormWithLookups),
}

const (
	fleetGateways = 200
	// A storm has stormRouters, each with one lookup under way, and as many bare gRPC callers.
	stormRouters = 32
)

// ordinary completes a fault that strikes a healthy cluster while nothing else does. inject gets
// the storage nodes' round and the members'. Payments are checked twice, because a way around a
// fault must still work once the system's timers have fired.
func ordinary(f fault, inject func(stores, group *round)) fault {
	f.alone = true
	f.needsStores = true
	f.inject = func(r *round) {
		r.withGroup(func(group *round) {
			// A forged command could move a range away from the fault, and so hide a bug.
			r.storage.churnMu.Lock()
			defer r.storage.churnMu.Unlock()
			r.awaitUntil(r.storage.allRangesHealthy)
			inject(r, group)
			r.awaitPayments()
			r.holdFaults()
			r.awaitPayments()
		})
	}
	return f
}

func (r *round) impair(how network.Impairment, hosts ...*network.Host) (mend func()) {
	all := r.Cluster.Network
	undo, err := all.Impair(how, network.Between(hosts, all.Hosts())...)
	r.must(err)
	return func() { r.must(undo()) }
}

func (r *round) dropLargePackets(n *cluster.Node) {
	r.note("the link of %s drops large packets", n.Name)
	r.onMend(r.impair(network.Impairment{MaxPacketBytes: 1400}, n.Net))
}

func dropLeadersLargePackets(_, group *round) { group.dropLargePackets(group.leader()) }
func dropStoresLargePackets(stores, _ *round) { stores.dropLargePackets(stores.victim(stores)) }

// breakDNS also cuts every link for a while, since a connection that stays up needs no lookup.
func breakDNS(how nameserver.Fault) func(stores, group *round) {
	return func(_, r *round) {
		r.note("DNS fails (%+v), and every link is cut for a while", how)
		r.names.Set(how)
		r.onMend(func() { r.names.Set(nameserver.Fault{}) })
		mend := r.impair(network.Cut, r.Cluster.Network.Hosts()...)
		r.wait(2*time.Second, shortestHold)
		mend()
	}
}

// blockLogs also kills the leader, which gives every process something to say.
func blockLogs(_, r *round) {
	leader := r.leader()
	r.note("nobody reads the logs, and %s is killed", leader.Name)
	for _, n := range cluster.Except(r.cluster.Nodes(), leader) {
		unblock, err := n.BlockLog()
		r.must(err)
		r.onMend(unblock)
	}
	leader.Kill()
}

func cutOneStoreLink(r, _ *round) {
	ends := r.shuffled(r.nodes)[:2]
	r.note("cut the link between %s", names(ends))
	r.cutBetween(ends[:1], ends[1:])
}

// restartFleet starts many gateways at one moment, ends them all, and starts them again.
func restartFleet(_, r *round) {
	for range 2 {
		r.note("%d gateways start at once", fleetGateways)
		r.awaitUntil(r.startFleet)
	}
}

// startFleet ends its gateways once each has had a timestamp and a route.
func (r *run) startFleet(ctx context.Context) error {
	fleet, ctx := errgroup.WithContext(ctx)
	for range fleetGateways {
		fleet.Go(func() error {
			gateway, err := client.Dial(ctx, r.cluster.Addrs(), r.clientTLS())
			if err != nil {
				return fmt.Errorf("a gateway of the fleet cannot start: %w", err)
			}
			context.AfterFunc(ctx, func() { gateway.Close() })
			call := r.history.Begin(history.Client{Name: "fleet"})
			ts, err := gateway.Timestamp(ctx)
			if err != nil {
				return fmt.Errorf("a gateway of the fleet gets no timestamp: %w", err)
			}
			call.Timestamps(uint64(ts), 1)
			return locate(ctx, gateway.NewRouter())
		})
	}
	return fleet.Wait()
}

func stormWithLookups(_, r *round) {
	r.note("%d callers look up routes as fast as they can", 2*stormRouters)
	ctx, stop := context.WithCancel(r.ctx)
	var storm sync.WaitGroup
	r.onMend(stop)
	r.onMend(storm.Wait)
	repeat := func(lookUp func() error) {
		for ctx.Err() == nil {
			if lookUp() == nil {
				r.countOperations("lookup storm", 1)
			}
		}
	}
	for range stormRouters {
		router, err := client.NewRouter(r.cluster.Addrs(), r.clientTLS())
		if err != nil {
			r.must(err)
			return
		}
		r.onMend(func() { router.Close() })
		storm.Go(func() { repeat(func() error { return locate(ctx, router) }) })
		at := r.frontends[r.oneOf(r.nodes)]
		storm.Go(func() { repeat(func() error { return at.askForRoute(ctx) }) })
	}
}
