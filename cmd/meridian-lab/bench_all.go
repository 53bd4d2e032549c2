package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/everything"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

// The target, which needs a machine of targetCores.
const (
	targetCores    = 32
	targetGateways = 10_000
	targetRate     = 2e6
	targetStores   = 500
	targetRanges   = 4_000_000
	targetCallers  = 2500
	targetLight    = 100_000
	// requestsPerLookup makes the mean gateway miss its cache of routes once a second.
	requestsPerLookup = 200
)

// networkFlags describe the network between the servers and the gateways.
type networkFlags struct {
	Veth  bool            `help:"Put each server in a network namespace, behind a veth named eth0. This needs root or unprivileged user namespaces."`
	Sites []time.Duration `placeholder:"2ms" help:"Deal servers and gateways over three sites, this round trip apart. Or give those of A-B,A-C,B-C, with the leader at A, else at B."`
	// HideZones is for a build that has no --zone, and gains nothing. It is off because a real
	// cluster should name its zones. See journal/zones.md.
	HideZones bool `help:"Tell no server or gateway which of the --sites it is in."`
}

type benchAllCmd struct {
	Events    []string      `placeholder:"EVENT" help:"What happens after the steady state has been measured, in this order."`
	Duration  time.Duration `default:"5s" help:"How long the steady state is measured."`
	Hold      time.Duration `default:"10s" help:"How long a surge, a flood, a freeze, a storm or a dead zone lasts."`
	Patience  time.Duration `default:"30s" help:"How much longer an event may take, before the run ends."`
	Profiles  string        `type:"existingdir" placeholder:"DIR" help:"Save each server's CPU profile of each event here."`
	Verbose   bool          `help:"Print a line for each second, and the warnings of the made-up storage nodes."`
	Breakdown bool          `help:"Say where requests spent their waits, and what the slowest had in common. It needs the polled client, and 1 MB for a second of the target."`
	Brief     bool          `help:"Print the report as one line, and no progress."`
	cli.JSONFlag

	Scale      *float64 `group:"The load" placeholder:"SHARE" help:"The share of the target that the sizes below default to: 1 on 32 cores, and less on fewer."`
	Gateways   *int     `group:"The load" placeholder:"N" help:"Gateways, each with a client and a Router. The target is 10000."`
	Rate       *float64 `group:"The load" placeholder:"N" help:"Timestamps a second. The target is 2e6."`
	RouteRate  *float64 `group:"The load" placeholder:"N" help:"Lookups a second that miss the gateways' caches. By default, one for 200 timestamps."`
	Stores     *int     `group:"The load" placeholder:"N" help:"Made-up storage nodes. The target is 500."`
	Ranges     *int     `group:"The load" placeholder:"N" help:"Their ranges. The target is 4000000. With 0 there are no nodes and no routes."`
	Callers    *int     `group:"The load" placeholder:"N" help:"The callers in a storm of lookups. The target is 2500."`
	Light      *int     `group:"The load" placeholder:"N" help:"The gateways of light-fleet, which have sessions and little else. The target is 100000."`
	Skew       float64  `group:"The load" default:"1" help:"0 loads all gateways evenly; at 1 the nth gets 1/n of what the first does."`
	Burst      float64  `group:"The load" default:"3" help:"For 50 ms in every 250, all gateways ask this many times as fast as otherwise."`
	Client     string   `group:"The load" default:"auto" enum:"auto,meridian,polled,pd" help:"Use Meridian's client, the same from an event loop, or TiKV's stock one: meridian, polled or pd. auto is polled from 15000 requests a second for each core, and meridian below that."`
	SavedState bool     `group:"The load" help:"Let the gateways save their tickets, so that a fleet-start needs no handshake."`
	Workers    string   `group:"The load" type:"existingfile" placeholder:"FILE" help:"Run the gateways from this build of meridian-lab."`

	Members     int          `group:"The servers" default:"3" help:"How many members the group has."`
	Relays      int          `group:"The servers" placeholder:"N" help:"Start this many relays too."`
	ServerCores int          `group:"The servers" placeholder:"N" help:"The cores that members and relays share; the load has the rest. By default, 10 in 32."`
	Plaintext   bool         `group:"The servers" help:"Do without mutual TLS."`
	Servers     string       `group:"The servers" type:"existingfile" placeholder:"FILE" help:"Run members and relays from this build of meridian or meridian-lab."`
	Network     networkFlags `embed:"" group:"The servers"`
	ServerFlag  []string     `group:"The servers" sep:"none" placeholder:"FLAG" help:"Add this to the command line of every member and relay. It may be repeated."`
}

func (c *benchAllCmd) Help() string {
	return `Starts members, made-up storage nodes and gateways on this machine, measures the steady state, and then plays events.
Every timestamp and route is checked. Waits are in ms, from when each request was due. 'quiet' is the p99 of the
quieter half of the gateways. Memory and descriptors are the most that one server held. 'own lag' is the p99 of how
late the generator made a request, sent it and read its answer: past a fifth of the p99, a row says GENERATOR-BOUND.
'spells' counts the seconds in which a request waited for over 40 ms. --json has the waits of every second.
'stolen' is the cores that a virtual machine's host withheld: past 0.2, a row says NOISY-HOST.

Events: ` + strings.Join(everything.Events(1, true), ", ") + `.

A surge is 1.5 times the rate, and a flood 3 times. Storms, light-fleet and a dead zone take a quarter of the gateways' cores. In feed-one a new gateway loads every route, and in feed-fleet all --callers do. With feed-changes or feed-dead-zone, all gateways follow the route feed for the whole run, and 200 more are watched.

Examples:
  meridian-lab bench all
  meridian-lab bench all --events flood,fleet-start,failover
  meridian-lab bench all --sites 2ms --events site-frozen                             # three zones
  meridian-lab bench all --sites 2ms,30ms,30ms --members 5 --events site-frozen       # 2+2+1
  meridian-lab bench all --gateways 2500 --rate 1.5e6 --skew 0 --burst 1 --ranges 0   # timestamps alone
  meridian-lab bench all --servers old/meridian --plaintext                           # another release`
}

// defaultScale is the share of the target that this machine can carry. It falls with the square of
// the cores, since members that share a core lose most of it to waiting for each other.
func defaultScale() float64 {
	share := min(float64(runtime.GOMAXPROCS(0))/targetCores, 1)
	return share * share
}

// clientFor chooses the client as most programs run it, unless the generator could not keep up with
// that. An event loop spins, which would flatter the waits of a light load.
func clientFor(ratePerS float64) string {
	const polledFromPerCore = 15_000
	if ratePerS >= polledFromPerCore*float64(runtime.GOMAXPROCS(0)) {
		return load.PolledClient
	}
	return load.OwnClient
}

func givenOr[T any](given *T, otherwise T) T {
	if given != nil {
		return *given
	}
	return otherwise
}

func (c *benchAllCmd) config() (config everything.Config, err error) {
	scale := givenOr(c.Scale, defaultScale())
	if !(scale > 0 && scale <= 10) {
		return config, errors.New("--scale must be above 0, and at most 10")
	}
	scaled := func(given *int, target float64) int {
		return givenOr(given, max(int(scale*target), 3))
	}
	plan, err := gatewayFlags{
		Gateways: scaled(c.Gateways, targetGateways), Rate: givenOr(c.Rate, scale*targetRate),
		Skew: c.Skew, Burst: c.Burst, Client: c.Client,
	}.plan()
	if err != nil {
		return config, err
	}
	if plan.Client == "auto" {
		plan.Client = clientFor(plan.Rate)
	}
	if c.Breakdown && plan.Client != load.PolledClient {
		return config, errors.New("--breakdown can trace only one client: add --client polled")
	}
	plan.KeepsTraces = c.Breakdown
	plan.RouteRate = givenOr(c.RouteRate, plan.Rate/requestsPerLookup)
	if c.Verbose {
		plan.Watch = load.Progress(os.Stderr)
	} else {
		slog.SetLogLoggerLevel(slog.LevelError)
	}
	plan.Worker[0] = cmp.Or(c.Workers, plan.Worker[0])
	config = everything.Config{
		Events: c.Events, Duration: c.Duration, Hold: c.Hold, Patience: c.Patience,
		Callers: scaled(c.Callers, targetCallers), Light: scaled(c.Light, targetLight),
		Profiles: c.Profiles,
	}
	flags := map[cluster.Role][]string{cluster.Member: c.ServerFlag, cluster.Relay: c.ServerFlag}
	config.Config = rig.Config{
		Cluster: cluster.Config{
			Members: c.Members, Relays: c.Relays, TLS: !c.Plaintext, Binary: c.Servers,
			Flags: flags,
		},
		Load: plan, Progress: os.Stderr, Veth: c.Network.Veth, Sites: c.Network.Sites,
		HidesZones: c.Network.HideZones, SavesState: c.SavedState,
		Stores: scaled(c.Stores, targetStores), Ranges: scaled(c.Ranges, targetRanges),
	}
	if c.Brief {
		config.Progress = io.Discard
	}
	return config, config.Check()
}

func (c *benchAllCmd) Run(ctx context.Context) error {
	config, err := c.config()
	if err != nil {
		return cmdline.BadInput(err)
	}
	if config.NeedsNetwork() {
		if err := network.Isolate(); err != nil {
			return err
		}
	}
	config.Cluster.CPUs, err = rig.SetAside(c.ServerCores)
	if err != nil {
		return cmdline.BadInput(err)
	}
	report, err := everything.Run(ctx, config)
	if len(report.Rows) == 0 {
		return err
	}
	switch {
	case c.JSON:
		err = cmp.Or(err, cli.PrintJSON(report))
	case c.Brief:
		fmt.Println(report.Line())
	default:
		fmt.Print(report)
	}
	return cmp.Or(report.Err(), err)
}
