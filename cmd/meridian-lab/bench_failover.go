package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/failover"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

type benchFailoverCmd struct {
	Kinds       []string     `placeholder:"FAULT" help:"The kinds of fault, or 'sick' for every sickness; by default, all the others."`
	Faults      int          `default:"20" help:"How many of each kind. Each takes one to three seconds."`
	Load        gatewayFlags `kong:"embed,set='gateways=2500',set='rate=1.5e6'"`
	ServerCores int          `placeholder:"N" help:"The cores that members and relays share; the load has the rest. By default, 10 in 32."`
	Relays      int          `placeholder:"N" help:"Start this many relays too. Every client is still given only the members."`
	Ranges      int          `placeholder:"N" help:"Have this many ranges report meanwhile, such as 640000."`
	// TLS measures the cluster as it is deployed, at 1.07 to 1.34 times the p99 wait. It is off
	// because most targets are set for plaintext, so turn it on to see that cost. See
	// journal/runs/a3ea655.md.
	TLS   bool   `name:"tls" help:"Use mutual TLS."`
	Chart string `placeholder:"FILE" help:"Draw the wait through the worst fault of each kind, as SVG."`
	cli.JSONFlag

	Network networkFlags  `embed:""`
	Hold    time.Duration `default:"5s" help:"How long each sickness lasts."`
	Members int           `default:"3" help:"How many members the group has."`
	Binary  string        `type:"existingfile" placeholder:"FILE" help:"Run the servers and the gateways from this build of meridian-lab."`
}

func (c *benchFailoverCmd) Help() string {
	return `Starts its own three members on this machine, afresh for each kind of fault, and runs 'bench timestamps' on them.
A stall is the longest time from a request falling due to its answer, on any gateway.

Kinds: ` + strings.Join(failover.Kinds(1, true), ", ") + `.

A sickness leaves a machine running, but slow or partly unreachable. Each process then gets a network namespace, which
needs root or unprivileged user namespaces. The p99 and the gateways' messages are taken from 1 s after the fault began
until it ends; terms are those during the fault + those after it. RETRIES is what retries, hedges and races
added to the gateways' first attempts. LAB LATE is the share of delayed packets that came
over 1 ms later than intended. Routes are looked up with this build's Router, whatever --binary says.

Sicknesses: ` + strings.Join(failover.SickKinds(1), ", ") + `.

Examples:
  meridian-lab bench failover --kinds leader-slow,relay-slow --relays 3 --faults 3 --chart sick.svg
  meridian-lab bench failover --kinds leader-killed,leader-frozen,leader-stopped --chart failover.svg
  meridian-lab bench failover --kinds none --faults 30        # the quiet peak, and its CPU
  meridian-lab bench failover --kinds cpu-hiccup --faults 1800  # half an hour: count the terms
  meridian-lab bench failover --gateways 100 --rate 60000     # on a small machine`
}

func (c *benchFailoverCmd) Run(ctx context.Context) error {
	plan, err := c.Load.plan()
	if err != nil {
		return err
	}
	config := failover.Config{Kinds: c.Kinds, Faults: c.Faults, Hold: c.Hold}
	config.Config = rig.Config{
		Cluster: cluster.Config{Members: c.Members, Relays: c.Relays, TLS: c.TLS, Binary: c.Binary},
		Load:    plan, Ranges: c.Ranges, Progress: os.Stderr,
		Veth: c.Network.Veth, Sites: c.Network.Sites, HidesZones: c.Network.HideZones,
	}
	if c.Binary != "" {
		config.Load.Worker[0] = c.Binary
	}
	if i := slices.Index(c.Kinds, "sick"); i >= 0 {
		config.Kinds = slices.Replace(c.Kinds, i, i+1, failover.SickKinds(c.Relays)...)
	}
	if len(c.Kinds) == 0 {
		config.Kinds = failover.Kinds(c.Relays, len(config.Sites) > 0)
	}
	if err := config.Check(); err != nil {
		return cmdline.BadInput(err)
	}
	if config.NeedsNetwork() {
		err = network.Isolate()
		if err != nil {
			return err
		}
	}
	config.Cluster.CPUs, err = rig.SetAside(c.ServerCores)
	if err != nil {
		return cmdline.BadInput(err)
	}

	report, err := failover.Run(ctx, config)
	if len(report.Kinds) == 0 {
		return err
	}
	if c.Chart != "" {
		conditions := fmt.Sprintf(
			"%d gateways, %.0f timestamps a second, servers on %d cores, %d faults of each kind",
			plan.Gateways, plan.Rate, len(config.Cluster.CPUs), c.Faults)
		err = cmp.Or(err, os.WriteFile(c.Chart, []byte(report.Chart(conditions)), 0o644))
	}
	if c.JSON {
		err = cmp.Or(err, cli.PrintJSON(report))
	} else {
		fmt.Print(report)
	}
	return cmp.Or(report.Err(), err)
}
