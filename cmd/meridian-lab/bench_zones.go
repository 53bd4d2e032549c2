package main

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/lab/bench/calls"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
)

type benchZonesCmd struct {
	Zones    string        `default:"2+2+1" enum:"three,2+2+1" help:"Three zones 2 ms apart, or five members and one zone 30 ms away: three or 2+2+1."`
	Duration time.Duration `default:"3s" help:"How long to measure each kind of call."`
	cli.JSONFlag
}

func (c *benchZonesCmd) Help() string {
	return `Starts a cluster under TLS, with its leaders in east. One gateway there takes timestamps, reads accounts and makes
transfers, one at a time. It then does so again with west frozen. This needs root or unprivileged user namespaces.

Example:
  meridian-lab bench zones --zones three`
}

func (c *benchZonesCmd) Run(ctx context.Context) error {
	topology, err := cluster.TopologyNamed(c.Zones)
	if err != nil {
		return err
	}
	if err := network.Isolate(); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	timings, err := calls.InZones(ctx, self, topology, c.Duration)
	return cmp.Or(err, printEach(timings, c.JSON))
}
