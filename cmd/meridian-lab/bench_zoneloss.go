package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/bench/zoneloss"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

type benchZoneLossCmd struct {
	Faults []zoneloss.Fault `default:"cut-off,frozen,killed" enum:"cut-off,frozen,killed" help:"One run for each."`

	Zones    string        `default:"three" enum:"three,2+2+1" help:"Three zones 2 ms apart, or five members and replicas with one zone 30 ms away: three or 2+2+1."`
	Stores   int           `placeholder:"N" help:"Storage node processes: a multiple of 3, by default 12. 2+2+1 always has 5."`
	Replicas int           `default:"24000" help:"Replicas on each storage node."`
	Rate     float64       `default:"30" help:"Transfers a second."`
	Away     time.Duration `default:"15s" help:"How long the zone is lost."`
	Back     time.Duration `default:"20s" help:"How long to go on after its return."`

	Servers     string `type:"existingfile" placeholder:"FILE" help:"Another build of meridian-lab, for the members and storage nodes."`
	ServerCores int    `placeholder:"N" help:"The cluster's cores. By default it shares all."`
	cli.JSONFlag
}

func (c *benchZoneLossCmd) Help() string {
	return `Starts a cluster under TLS for each fault, with garbage collection on. A gateway makes
transfers all over the ranges, while the leading member's zone is lost and returns. Each is timed
from when it was due, and every balance is checked. This needs root or unprivileged user namespaces.

Examples:
  meridian-lab bench zone-loss --replicas 48000
  meridian-lab bench zone-loss --zones 2+2+1 --faults cut-off`
}

func (c *benchZoneLossCmd) config() (config zoneloss.Config, err error) {
	config = zoneloss.Config{
		Binary: c.Servers, Stores: cmp.Or(c.Stores, 12), ReplicasPerStore: c.Replicas,
		Rate: c.Rate, Away: c.Away, Back: c.Back,
	}
	config.Topology, err = cluster.TopologyNamed(c.Zones)
	isUneven := config.Stores < 3 || config.Stores%3 != 0
	if members := config.Topology.Members; members == 5 {
		config.Stores = cmp.Or(c.Stores, members)
		isUneven = config.Stores != members
	}
	switch {
	case isUneven:
		err = errors.New("give a multiple of 3 for --stores, or leave it out for 2+2+1")
	case c.Replicas < 2 || !(c.Rate >= 1 && c.Rate <= 10_000):
		err = errors.New("give at least 2 --replicas, and a --rate from 1 to 10000")
	case config.Binary == "":
		config.Binary, err = os.Executable()
	}
	return config, err
}

func (c *benchZoneLossCmd) Run(ctx context.Context) error {
	config, err := c.config()
	if err != nil {
		return cmdline.BadInput(err)
	}
	if err := network.Isolate(); err != nil {
		return err
	}
	if c.ServerCores != 0 {
		config.CPUs, err = rig.SetAside(c.ServerCores)
		if err != nil {
			return cmdline.BadInput(err)
		}
	}
	var reports []zoneloss.Report
	for _, config.Fault = range c.Faults {
		report, err := zoneloss.Run(ctx, config)
		if err != nil {
			return err
		}
		reports = append(reports, report)
		if !c.JSON {
			fmt.Println(report)
		}
	}
	if c.JSON {
		return cli.PrintJSON(reports)
	}
	return nil
}
