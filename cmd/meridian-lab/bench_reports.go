package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/reports"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

type benchReportsCmd struct {
	cmdline.AddrFlag
	cmdline.CertsFlag
	cli.JSONFlag
	Stores int `default:"320" help:"Storage nodes to make up, each with a connection of its own."`
	Ranges int `default:"640000" help:"Ranges that they report."`
	// Plain measures the flood that TiKV would send: 4.4 to 6.8 s for 640,000 ranges, against 2.8
	// to 4.5 s packed. It is off because our nodes pack, so turn it on to size a cluster of TiKV
	// nodes. See journal/range-map.md.
	Plain bool          `help:"Send one report in each message, as TiKV does, and not in packs, as our storage nodes do."`
	Stay  time.Duration `help:"Go on for this long after the flood: the nodes keep reporting, and confirm their ranges to a new leader."`
}

func (c *benchReportsCmd) Help() string {
	return `Needs members without real storage nodes. The made-up nodes and ranges stay in the range map afterwards.

  meridian-lab bench reports --addr a:2379,b:2379,c:2379 --stores 320 --ranges 640000 --json
  meridian-lab bench reports --stay 10m    # as background for bench timestamps`
}

func (c *benchReportsCmd) Run(ctx context.Context, m *machine.Machine) error {
	if c.Stores < 1 || c.Stores > 10_000 || c.Ranges < 1 || c.Ranges > 10_000_000 || c.Stay < 0 {
		return cmdline.BadInput(errors.New("give 1 to 10,000 --stores, 1 to 10,000,000 --ranges, " +
			"and a --stay that is not negative"))
	}
	id, err := c.Identity()
	if err != nil {
		return err
	}
	result, err := reports.Run(ctx, reports.Config{
		Addrs:    c.Addr,
		Dialer:   port.Dialer{Machine: m, Identity: id},
		Stores:   c.Stores,
		Ranges:   c.Ranges,
		Plain:    c.Plain,
		Stay:     c.Stay,
		Progress: func(stage string) { fmt.Fprintln(os.Stderr, stage) },
	})
	switch {
	case errors.Is(err, reports.ErrInUse):
		return cmdline.Refused(err)
	case err != nil:
		return err
	case c.JSON:
		return cli.PrintJSON(result)
	}
	fmt.Printf("%d ranges from %d nodes: routes could be read back after %.2f s, "+
		"and all had been checked after %.2f s\n",
		result.Ranges, result.Stores, result.Seconds, result.CheckedSeconds)
	return nil
}
