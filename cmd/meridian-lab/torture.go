package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/checks/torture"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

type tortureCmd struct {
	Duration time.Duration `default:"1m" help:"How long to go on starting faults. The last ones are then mended and checked."`
	Seed     *uint64       `placeholder:"N" help:"Chooses the faults; by default, a fresh one."`
	Members  int           `default:"3" enum:"3,5" help:"How many members: 3 or 5."`
	Zones    string        `placeholder:"three|2+2+1" help:"Spread the cluster over three zones 2 ms apart, or give it five members and one zone 30 ms away."`
	Relays   uint8         `default:"2" help:"How many relays."`
	Stores   uint8         `default:"6" help:"How many storage nodes; 0 for timestamps alone."`
	Keepers  uint8         `help:"How many keepers, with --stores 0. Faults strike them only between recoveries, so members may keep their disks through those."`
	TLS      bool          `name:"tls" default:"true" negatable:"" help:"Use mutual TLS."`
	Faults   []string      `placeholder:"NAME" help:"Inject only these faults."`
	Dir      string        `placeholder:"DIR" help:"Keep the history, logs and disks in this new directory."`

	Longest *time.Duration `placeholder:"DURATION" help:"The longest that a fault is held."`
	// Once saves time, by an amount that was not measured. It is off because more draws find more.
	// Turn it on, with a long duration, to be sure of every fault. See journal/runs/torture.md.
	Once bool `help:"End when each fault has been drawn once, if that is sooner."`
	XDP  bool `name:"xdp" help:"Run members and relays with --xdp, on veth devices. It needs root."`

	GCLifetime time.Duration `name:"gc-lifetime" placeholder:"DURATION" help:"Have the cluster collect garbage with this lifetime, in place of a client, and audit old snapshots too."`
	cli.JSONFlag
}

func (c *tortureCmd) Help() string {
	return `Starts its own cluster of real processes on this machine, and touches no other. It stops at the first round of
faults that shows a violation, and then keeps the nodes' logs and disks beside the history.

Some rounds hold their faults for 16, 40 or 70 s, so that timeouts fire. By default no hold is over
a sixth of --duration, but those of 16 s always happen. Hostile peers attack only with TLS.

Faults: ` + strings.Join(torture.FaultNames(), ", ") + `.

A sickness is one of those of 'meridian-lab bench failover --help'. To choose, give its name, or two
joined by '+'. Sicknesses need root or unprivileged user namespaces.

Examples:
  meridian-lab torture --stores 3 --faults leader-cut-from-gateways+relay-slow
  meridian-lab torture --duration 10m --seed 1
  meridian-lab torture --zones 2+2+1 --faults zone-blackout,zone-frozen,zone-cut-off
  meridian-lab torture --duration 1h --once
  meridian-lab torture --members 5 --stores 0 --faults old-disk,blackout --json`
}

func (c *tortureCmd) Run(ctx context.Context) error {
	config := torture.Config{
		Cluster: cluster.Config{
			Dir:     c.Dir,
			Members: c.Members,
			Relays:  int(c.Relays),
			Stores:  int(c.Stores),
			Keepers: int(c.Keepers),
			TLS:     c.TLS,
		},
		Duration: c.Duration,
		Seed:     uint64(rand.Uint32()),
		Faults:   c.Faults,
		Progress: os.Stderr,
	}
	topology, err := cluster.TopologyNamed(c.Zones)
	if err != nil {
		return cmdline.BadInput(err)
	}
	if c.Members != 3 && c.Zones != "" && c.Members != topology.Members {
		return cmdline.BadInput(errors.New("--zones decides the number of members: drop --members"))
	}
	config.Topology = topology
	config.Once = c.Once
	config.XDP = c.XDP
	config.GCLifetime = c.GCLifetime
	config.Longest = torture.DefaultLongest(c.Duration)
	if c.Longest != nil {
		config.Longest = *c.Longest
	}
	if c.Seed != nil {
		config.Seed = *c.Seed
	}
	if err := config.Check(); err != nil {
		return cmdline.BadInput(err)
	}
	if config.NeedsNetwork() {
		err := network.Isolate()
		if err != nil && (len(c.Faults) > 0 || c.XDP || c.Zones != "") {
			return err
		}
		if err != nil {
			fmt.Fprintf(os.Stderr, "This run draws no sickness, and so does not check P8: %v\n",
				err)
		}
	}
	report, err := torture.Run(ctx, config)
	if err != nil && report.Operations == 0 {
		return err
	}
	if c.JSON {
		err = errors.Join(err, cli.PrintJSON(report))
	} else {
		fmt.Print(report)
	}
	if report.Violations > 0 {
		err = errors.Join(err,
			fmt.Errorf("%d violations: see %s, and rerun with --seed %d",
				report.Violations, report.History, config.Seed))
	}
	return err
}
