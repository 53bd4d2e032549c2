package main

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/gaps"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
)

type benchGapsCmd struct {
	Faults []gaps.Fault `default:"node-frozen,disk-hung,node-cut-off,zone-frozen" enum:"none,node-killed,node-frozen,disk-hung,node-cut-off,zone-frozen" help:"One run for each."`

	Stores    int           `default:"9" help:"Storage node processes."`
	Ranges    int           `default:"900" help:"Ranges."`
	Pause     time.Duration `default:"1s" help:"The time between one account's transfers."`
	Duration  time.Duration `default:"15s" help:"How long each fault lasts."`
	Plaintext bool          `help:"Do without TLS."`

	ServerCores int `placeholder:"N" help:"The cluster's cores. By default it shares all."`
	cli.JSONFlag
}

func (c *benchGapsCmd) Help() string {
	return `Starts a cluster in three zones for each fault, and gives the longest time that any
transfer took. Half of the accounts are in use before the fault. The ranges of the others rest until
it strikes.

Examples:
  meridian-lab bench gaps
  meridian-lab bench gaps --faults none --pause 0s`
}

func (c *benchGapsCmd) Run(ctx context.Context) (err error) {
	if c.Stores < 3 || c.Ranges < gaps.Accounts || c.Ranges > gaps.MaxRanges {
		return cmdline.BadInput(fmt.Errorf("give at least 3 --stores, and %d to %d --ranges",
			gaps.Accounts, gaps.MaxRanges))
	}
	config := gaps.Config{
		Stores: c.Stores, Ranges: c.Ranges, TLS: !c.Plaintext, Pause: c.Pause, Duration: c.Duration,
	}
	if c.ServerCores != 0 {
		config.CPUs, err = rig.SetAside(c.ServerCores)
		if err != nil {
			return cmdline.BadInput(err)
		}
	}
	var reports []gaps.Report
	for _, fault := range c.Faults {
		config.Fault = fault
		r, err := gaps.Run(ctx, config)
		if err != nil {
			return err
		}
		reports = append(reports, r)
		if !c.JSON {
			fmt.Printf("%-12s gap %5d ms busy, %5d resting; p50 %.1f ms, then %.1f; %d elections\n",
				fault, r.BusyGapMs, r.RestingGapMs, r.MedianBeforeMs, r.MedianAfterMs, r.Elections)
		}
	}
	if c.JSON {
		return cli.PrintJSON(reports)
	}
	return nil
}
