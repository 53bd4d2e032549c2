package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/calls"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

type benchCallsCmd struct {
	Stores int `default:"3" help:"Real storage nodes."`
	Ranges int `default:"10" help:"The ranges that they start with."`
	cli.JSONFlag
}

func (c *benchCallsCmd) Help() string {
	return `Starts a cluster under TLS, and makes one call at a time: timestamps, routes, IDs, small and large transactions,
status and backup. At last it loses every member, and restores the group.

Examples:
  meridian-lab bench calls
  meridian-lab bench calls --stores 30 --ranges 60000`
}

func (c *benchCallsCmd) Run(ctx context.Context) error {
	if c.Stores < 3 || c.Ranges < 1 {
		return cmdline.BadInput(errors.New("give at least 3 --stores, and at least 1 of --ranges"))
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	timings, err := calls.Run(ctx, cluster.Config{Binary: self, Stores: c.Stores, Ranges: c.Ranges})
	return cmp.Or(err, printEach(timings, c.JSON))
}

type benchCallerCmd struct {
	Busy     []float64     `default:"0,0.8" help:"The shares of its cores that the gateway's own work takes. Each is measured in turn."`
	Rate     float64       `default:"600" help:"Requests a second."`
	Cores    int           `default:"4" help:"The gateway's cores, if the machine has that many besides the members'."`
	Duration time.Duration `default:"5s" help:"How long to measure each, after a second of warm-up."`
	cli.JSONFlag
}

func (c *benchCallerCmd) Help() string {
	return `Starts three idle members under TLS, and is itself their only gateway. Each request gets a goroutine, which computes
for a random time and then blocks on a timestamp. The p50 and p99 are of that call alone.`
}

func (c *benchCallerCmd) Run(ctx context.Context) error {
	isBadShare := func(share float64) bool { return !(share >= 0 && share < 1) }
	if slices.ContainsFunc(c.Busy, isBadShare) {
		return cmdline.BadInput(errors.New("--busy must be at least 0 and below 1, such as 0.8"))
	}
	if !(c.Rate > 0 && c.Rate <= 1e6) || c.Cores < 1 || c.Duration <= 0 {
		return cmdline.BadInput(
			errors.New("--rate, --cores and --duration must be positive, and --rate at most 1e6"))
	}
	serverCores, err := rig.SetAside(0)
	if err != nil {
		return err
	}
	own, err := load.Cores()
	if err != nil {
		return err
	}
	own = own[:min(c.Cores, len(own))]
	runtime.GOMAXPROCS(len(own))
	if err := load.Confine(own); err != nil {
		return err
	}
	plan := load.BlockingPlan{Rate: c.Rate, Duration: c.Duration}
	results, err := calls.Caller(ctx, cluster.Config{CPUs: serverCores}, plan, c.Busy)
	return cmp.Or(err, printEach(results, c.JSON))
}

func printEach[Result fmt.Stringer](results []Result, asJSON bool) error {
	if asJSON {
		return cli.PrintJSON(results)
	}
	for _, result := range results {
		fmt.Println(result)
	}
	return nil
}
