package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/sim/placesim"
)

type simCmd struct {
	Scenario string `arg:"" help:"dead-node, dead-rack, failover-flood, add-nodes, hot-spot, or a file."`
	Seed     uint64 `default:"1" help:"The same seed gives the same run."`
	Nodes    uint16 `help:"Use this many nodes, in racks of the scenario's size."`
	Ranges   uint32 `help:"Use this many ranges."`
	// Trace explains a run. It is off because the output is long, so turn it on when a result
	// surprises you. Nothing was measured, and there is no journal entry.
	Trace bool `help:"Print each step as it takes effect, with its reason."`
	// Source saves writing a scenario from nothing. It is off because nothing then runs, so turn it
	// on only to make your own. Nothing was measured, and there is no journal entry.
	Source bool `help:"Print the scenario and do not run it, as a start for one of your own."`
	cli.JSONFlag
}

func (c *simCmd) Help() string {
	return `The planner that ships is run against simulated nodes, and judged by what truly happened to them.
docs/simulator.md says how to write a scenario.

Examples:

    meridian-lab sim dead-node
    meridian-lab sim dead-rack --seed 7 --nodes 1000 --ranges 2000000 --json
    meridian-lab sim hot-spot --source > mine.sim && meridian-lab sim mine.sim --trace`
}

func (c *simCmd) Run(ctx context.Context) error {
	if c.Source {
		text, err := placesim.Source(c.Scenario)
		fmt.Print(text)
		return cmdline.BadInput(err)
	}
	options := placesim.Options{
		Seed:   c.Seed,
		Nodes:  int(c.Nodes),
		Ranges: int(c.Ranges),
		Out:    os.Stdout,
		Trace:  c.Trace,
	}
	if c.JSON {
		options.Out = os.Stderr
	}
	report, err := placesim.Run(ctx, c.Scenario, options)
	switch {
	case errors.Is(err, placesim.ErrScenario):
		return cmdline.BadInput(err)
	case err != nil:
		return err
	case c.JSON:
		err = cli.PrintJSON(report)
	default:
		report.Print(os.Stdout)
	}
	if len(report.Misses) > 0 {
		return fmt.Errorf("%s; rerun with --seed %d --trace",
			strings.Join(report.Misses, "; "), c.Seed)
	}
	return err
}
