package torture

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

// P8 says: while a majority of current members can reach each other, a gateway that can reach any
// of them, directly or through a relay, gets timestamps and routes. This file works out from the
// links that are cut what that promises to whom. Two hosts reach each other if packets pass both
// ways all the time, however slowly. A link that is one-way or flapping counts as cut.

// cutLinks holds pairs of sender and receiver.
type cutLinks map[[2]*network.Host]bool

func (c cutLinks) add(links network.Links) {
	for _, from := range links.From {
		for _, to := range links.To {
			c[[2]*network.Host{from, to}] = true
		}
	}
}

// joins reports whether packets pass both ways between two hosts.
func (c cutLinks) joins(a, b *network.Host) bool {
	return a == b || !(c[[2]*network.Host{a, b}] || c[[2]*network.Host{b, a}])
}

func (c cutLinks) joinsAny(h *network.Host, nodes []*cluster.Node) bool {
	return slices.ContainsFunc(nodes, func(n *cluster.Node) bool { return c.joins(h, n.Net) })
}

// inMajority lists the members that belong to some majority in which all reach each other.
func (c cutLinks) inMajority(members []*cluster.Node) []*cluster.Node {
	var union uint
	for set := range uint(1) << len(members) {
		if bits.OnesCount(set) > len(members)/2 && c.joinsAll(subset(members, set)) {
			union |= set
		}
	}
	return subset(members, union)
}

func (c cutLinks) joinsAll(nodes []*cluster.Node) bool {
	for _, a := range nodes {
		for _, b := range nodes {
			if !c.joins(a.Net, b.Net) {
				return false
			}
		}
	}
	return true
}

func subset(nodes []*cluster.Node, set uint) (chosen []*cluster.Node) {
	for i, n := range nodes {
		if set&(1<<i) != 0 {
			chosen = append(chosen, n)
		}
	}
	return chosen
}

// frontends lists the members of majorities, and the relays that reach one of those.
func (c cutLinks) frontends(members, relays []*cluster.Node) []*cluster.Node {
	majority := c.inMajority(members)
	useless := func(n *cluster.Node) bool { return !c.joinsAny(n.Net, majority) }
	return append(slices.DeleteFunc(slices.Clone(relays), useless), majority...)
}

// service is one thing that P8 promises to one client. try returns nil if the client got it.
type service struct {
	name string
	try  func(context.Context) error
}

// routeTimeout bounds one attempt to get a route. It leaves TCP room for several retransmission
// timeouts in a row.
const routeTimeout = 20 * time.Second

// owedServices lists what P8 promises while these links are cut. It uses two sorts of client.
// Meridian's and PD's clients run on the gateways' host, and suffer the faults of its links. The
// bare gRPC clients reach every frontend, and so show what each frontend can give.
func (r *round) owedServices(links cutLinks) (owed []service) {
	since := r.history.Now()
	served := func(who history.Client) {
		owed = append(owed, service{"timestamps for " + who.Name, func(context.Context) error {
			if !r.history.Served(who, since) {
				return errors.New("no answer")
			}
			return nil
		}})
	}
	route := func(who string, ask func(context.Context) error) {
		if r.storage != nil {
			owed = append(owed, service{"a route for " + who, r.unlessNobodyHasOne(ask)})
		}
	}
	gateways := r.Cluster.Network.Home
	frontends := links.frontends(r.cluster.Members, r.cluster.Relays)
	for _, n := range frontends {
		served(streamClient(n))
		route("grpc@"+n.Name, r.frontends[n].askForRoute)
		if links.joins(gateways, n.Net) {
			served(history.Client{Name: "own@" + n.Name, Frontend: n.Name})
			route("a new Router@"+n.Name, r.askNewRouter([]string{n.Addr}))
		}
	}
	if links.joinsAny(gateways, frontends) {
		served(history.Client{Name: "own"})
		route("the Router", func(ctx context.Context) error { return locate(ctx, r.router) })
	}
	// A gateway that starts now knows only the members' addresses, and so does a stock client at
	// any time. Relays cannot help them.
	if links.joinsAny(gateways, links.inMajority(r.cluster.Members)) {
		served(history.Client{Name: "stock"})
		route("stock", r.askStockForRoute)
		owed = append(owed, service{"timestamps for a new gateway", r.askAsNewGateway})
		route("a new Router", r.askNewRouter(r.cluster.Addrs()))
	}
	return owed
}

// unlessNobodyHasOne wraps a request for a route. It excuses a timeout if no member can give the
// route even to a caller who reaches them all. That can rightly happen, because the storage nodes
// are under attack too, and a new leader may still be waiting for their reports.
func (r *round) unlessNobodyHasOne(ask func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		asking, cancel := context.WithTimeout(ctx, routeTimeout)
		defer cancel()
		err := ask(asking)
		if err == nil || asking.Err() == nil || r.isRouteKnown(ctx) {
			return err
		}
		r.countReached("P8: no member had the route")
		return nil
	}
}

func (r *round) isRouteKnown(ctx context.Context) bool {
	for _, n := range r.cluster.Members {
		asking, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := r.frontends[n].askForRoute(asking)
		cancel()
		if err == nil {
			return true
		}
	}
	// If our own deadline has passed, the members were not really asked, so there is no excuse.
	return ctx.Err() != nil
}

// askForRoute tries until the context ends.
func (f *frontend) askForRoute(ctx context.Context) error {
	return cluster.Await(ctx, func() error {
		answer, err := f.GetRegion(ctx, &pdpb.GetRegionRequest{Header: f.header})
		err = refusal(answer.GetHeader(), err)
		if err == nil && answer.GetRegion() == nil {
			return errors.New("an answer without a range")
		}
		return err
	})
}

func (r *run) askStockForRoute(ctx context.Context) error {
	return cluster.Await(ctx, func() error {
		route, err := r.stock.GetRegion(ctx, nil)
		if err == nil && route == nil {
			return errors.New("an answer without a range")
		}
		return err
	})
}

func (r *run) clientTLS() client.Option {
	return client.WithTLS(r.cluster.Dialer().Identity.ClientTLS())
}

func (r *round) askNewRouter(addrs []string) func(context.Context) error {
	return func(ctx context.Context) error {
		router, err := client.NewRouter(addrs, r.clientTLS())
		if err != nil {
			return err
		}
		defer router.Close()
		return locate(ctx, router)
	}
}

func locate(ctx context.Context, router *client.Router) error {
	route, err := router.Locate(ctx, nil)
	if err == nil {
		router.Forget(route) // The next lookup must go to the cluster too.
	}
	return err
}

func (r *round) askAsNewGateway(ctx context.Context) error {
	own, err := client.Dial(ctx, r.cluster.Addrs(), r.clientTLS())
	if err != nil {
		return err
	}
	defer own.Close()
	call := r.history.Begin(history.Client{Name: "newcomer"})
	ts, err := own.Timestamp(ctx)
	if err == nil {
		call.Timestamps(uint64(ts), 1)
	}
	return err
}
