// Package rig sets up what a benchmark measures: a group of members on this machine, made-up
// storage nodes that report to it, and gateways that load it.
package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/bench/reports"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	startTimeout = 30 * time.Second
	// floodTimeout is how long the leader may take over the first reports.
	floodTimeout = 6 * time.Minute
	// rangesPerNode decides the number of storage nodes, if that is not given.
	rangesPerNode = 2000
	minStores     = 3
)

// Config describes a rig.
type Config struct {
	Cluster cluster.Config // Run chooses its Dir.
	Load    load.Plan      // Run fills in its Addrs, Certs and Routes.
	// Ranges is the number of ranges that Stores made-up storage nodes report throughout the run.
	Stores, Ranges int
	// Veth puts each server on a host of its own, behind a veth. Sites does that too, and delays
	// the packets between sites. Impaired prepares for the caller to do so.
	Veth, Impaired bool
	Sites          cluster.RoundTrips
	// HidesZones tells no process which of the Sites it is in, as release 0.1.1 requires.
	HidesZones bool
	// SavesState lets each gateway keep its tickets on disk.
	SavesState bool
	// BeforeLoad, if set, is called just before the gateways connect.
	BeforeLoad func(context.Context, *Rig) error
	Progress   io.Writer
}

// Check says what is wrong with the configuration, in terms of the flags of `meridian-lab bench`.
func (c Config) Check() error {
	switch {
	case c.Cluster.Relays < 0 || c.Ranges < 0:
		return errors.New("--relays and --ranges must not be negative")
	case c.Stores != 0 && c.Stores < minStores:
		return fmt.Errorf("--stores must be at least %d, one for each zone", minStores)
	}
	return cmp.Or(checkSites(c.Sites), c.Load.Check())
}

// Rig is a cluster under load.
type Rig struct {
	Group    *cluster.Cluster
	Nodes    *reports.Fleet // It is nil if there are no ranges.
	Timeline *load.Timeline
	SetUp    SetUp
	// Gateway is the gateways' certificate, or nil without TLS.
	Gateway *trust.Identity
	// Network and GatewayHosts are nil unless the configuration NeedsNetwork.
	Network      *network.Network
	GatewayHosts []*network.Host

	watcher     *watcher
	sitesDiffer bool
	orders      chan load.Order
}

// SetUp is what it took to start a rig.
type SetUp struct {
	// JoinSeconds is for the storage nodes to register, and ReportSeconds from then until the
	// leader had every range. ConnectSeconds is for the gateways, a few hundred at a time.
	JoinSeconds    float64 `json:"join_seconds"`
	ReportSeconds  float64 `json:"report_seconds"`
	ConnectSeconds float64 `json:"connect_seconds"`
	Elections      uint64  `json:"elections"`
	// Connected is when each gateway had its first session, from the start of its worker.
	Connected load.Spread `json:"connected"`
	// Reported is when each storage node had a receipt for the last of its first reports.
	Reported load.Spread `json:"reported"`
	// Unloaded is what each member held before any gateway connected.
	Unloaded []cluster.Usage `json:"unloaded"`
}

// Run sets up a rig, calls play once the load is running, and takes the rig down. It returns the
// result of the whole load, if that ran, even with an error.
func Run(
	ctx context.Context, config Config, play func(context.Context, *Rig) error,
) (result *load.Result, err error) {
	config.Cluster.Dir, err = os.MkdirTemp("", "meridian-bench-")
	if err != nil {
		return nil, err
	}
	r := &Rig{Timeline: load.NewTimeline(), orders: make(chan load.Order)}
	result, err = r.run(ctx, config, play)
	if err != nil && ctx.Err() == nil {
		return result, fmt.Errorf("%w; the logs are in %s", err, config.Cluster.Dir)
	}
	os.RemoveAll(config.Cluster.Dir)
	return result, err
}

func (r *Rig) run(
	ctx context.Context, config Config, play func(context.Context, *Rig) error,
) (_ *load.Result, err error) {
	config.nameZones()
	if config.NeedsNetwork() {
		if err := r.buildNetwork(&config); err != nil {
			return nil, err
		}
		defer r.Network.Close()
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	r.Group, err = cluster.Start(starting, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer r.Group.Close()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	r.watcher = startWatcher(watching, r.Group)
	_, firstTerm, err := r.Leader(starting, nil)
	if err != nil {
		return nil, err
	}
	if config.Cluster.TLS {
		r.Gateway, err = trust.Load(r.Group.Certs(trust.Gateway))
		if err != nil {
			return nil, err
		}
	}
	if config.Ranges > 0 {
		if err := r.startNodes(ctx, config); err != nil {
			return nil, err
		}
		defer r.Nodes.Close()
		if err := r.awaitFirstReports(ctx); err != nil {
			return nil, err
		}
		fmt.Fprintf(config.Progress, "the leader had them after %.1f s and %d elections\n",
			r.SetUp.ReportSeconds, r.Term()-firstTerm)
	}
	if err := r.separateSites(ctx, config); err != nil {
		return nil, err
	}
	if config.BeforeLoad != nil {
		if err := config.BeforeLoad(ctx, r); err != nil {
			return nil, err
		}
	}
	for _, member := range r.Group.Members {
		r.SetUp.Unloaded = append(r.SetUp.Unloaded, member.Usage())
	}
	return r.underLoad(ctx, config, func(ctx context.Context) error {
		r.SetUp.Elections = r.Term() - firstTerm
		if r.Nodes != nil {
			r.SetUp.Reported = load.SpreadOf(r.Nodes.ReportTimes())
		}
		return play(ctx, r)
	})
}

func (r *Rig) startNodes(ctx context.Context, config Config) (err error) {
	began := time.Now()
	r.Nodes, err = reports.Start(ctx, reports.Config{
		Addrs:    r.Group.Addrs(),
		Dialer:   r.Group.Dialer(),
		Stores:   cmp.Or(config.Stores, max(minStores, config.Ranges/rangesPerNode)),
		Ranges:   config.Ranges,
		Machines: r.storeMachine,
		Progress: func(stage string) { fmt.Fprintln(config.Progress, stage) },
	})
	r.SetUp.JoinSeconds = time.Since(began).Seconds()
	return err
}

func (r *Rig) storeMachine(node int) (m reports.Machine, err error) {
	m.Dialer = r.Group.Dialer()
	if m.Dialer.Identity != nil {
		name := fmt.Sprint("store", node+1)
		own, err := r.Group.DialerAs(trust.Caller{Role: trust.Store, Name: name})
		if err != nil {
			return m, err
		}
		m.Dialer.Identity = own.Identity
	}
	m.Port, err = r.Group.Listen(m.Dialer.Identity)
	return m, err
}

func (r *Rig) awaitFirstReports(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, floodTimeout)
	defer cancel()
	began := time.Now()
	err := r.AwaitFresh(ctx)
	r.SetUp.ReportSeconds = time.Since(began).Seconds()
	return err
}

// underLoad calls play once the gateways are running.
func (r *Rig) underLoad(
	ctx context.Context, config Config, play func(context.Context) error,
) (*load.Result, error) {
	plan := config.Load
	plan.Addrs = r.Group.Addrs()
	plan.Certs = r.Group.Certs(trust.Gateway)
	plan.Duration = 0
	if config.SavesState {
		plan.StateDir = filepath.Join(config.Cluster.Dir, "gateways")
	}
	plan.Watch = func(m load.Moment) {
		r.Timeline.Add(m)
		if config.Load.Watch != nil {
			config.Load.Watch(m)
		}
	}
	plan.Orders = r.orders
	if r.Nodes != nil {
		// The storage nodes live in this process, and all report to each new leader at once. Keep
		// some cores for them, so that they do not delay the gateways.
		plan.SpareCores = max(plan.SpareCores, runtime.GOMAXPROCS(0)/11, 1)
		if plan.RouteRate > 0 {
			plan.Routes = r.Nodes.Layout
		}
	}
	fmt.Fprintf(config.Progress, "connecting %d gateways\n", plan.Gateways)
	began := time.Now()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	loading, stopLoad := context.WithCancel(ctx)
	loaded := make(chan *load.Result)
	go func() {
		result, err := load.Run(loading, plan)
		if err != nil {
			fail(err)
		}
		loaded <- result
	}()
	err := r.Timeline.Await(ctx, time.Time{}, load.AnyMoment)
	if err == nil {
		connected := time.UnixMilli(r.Timeline.All()[0].UnixMs).Add(-load.WarmUp)
		r.SetUp.ConnectSeconds = connected.Sub(began).Seconds()
		r.SetUp.Connected = load.Starts(r.Timeline.All()[:1])
		err = play(ctx)
	}
	stopLoad()
	result := <-loaded
	return result, cmp.Or(context.Cause(ctx), err)
}

// Order changes the load.
func (r *Rig) Order(ctx context.Context, order load.Order) {
	select {
	case r.orders <- order:
	case <-ctx.Done():
	}
}
