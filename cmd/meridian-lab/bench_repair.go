package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/heal"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
)

type benchRepairCmd struct {
	Faults  []heal.Fault `default:"node,rack" enum:"node,rack,drain" help:"What happens, in order."`
	Budgets []string     `default:"on,off" enum:"on,off" help:"One run for each of these."`

	Stores      int   `default:"24" help:"Storage node processes."`
	Racks       int   `default:"6" help:"Racks that they stand in."`
	Ranges      int   `default:"480" help:"Ranges."`
	RangeBytes  int64 `default:"96000000" help:"The mean size that a range declares."`
	FillerBytes int64 `default:"4000000" help:"Real bytes in each range."`

	Rate       float64       `default:"300" help:"The bank's transfers a second."`
	Accounts   int           `default:"10000" help:"The bank's accounts, which each audit reads."`
	AuditEvery time.Duration `default:"500ms" help:"The pause between audits."`

	Append int64 `name:"append-bytes-per-s" placeholder:"N" help:"Append to one range."`
	Budget int64 `name:"node-bytes-per-s" placeholder:"N" help:"Replace each node's budget."`

	// SlowNode shows whether repair passes over a slow node. It is off because it is a second
	// fault, so turn it on after a change to the choice of targets. It gains nothing itself, and
	// journal/repair-that-finishes.md has the runs.
	SlowNode      bool          `help:"Have one node copy at 1 MB/s."`
	HandoverEvery time.Duration `placeholder:"TIME" help:"Change the leader during repair."`

	ServerCores int `placeholder:"N" help:"The cluster's cores. By default, 10 in 32."`

	Watch []string `placeholder:"HOST:PORT" help:"Measure the cluster with this coordinator."`
	// PD gives a baseline to compare with, and no gain of its own. It is off because the watched
	// coordinator is normally Meridian, so turn it on only to watch PD. See journal/throttle.md.
	PD bool `name:"pd" help:"That coordinator is PD."`
	cli.JSONFlag
}

func (c *benchRepairCmd) Help() string {
	return `Starts its own cluster on this machine, and runs the bank while a node dies, and then a
rack. Each run takes about three minutes, and with the defaults 10 GB in the directory for temporary
files.

With --watch it measures a trial cluster that was laid out with the same --stores, --ranges and
--filler-bytes, and waits for you to kill each node or rack. It sets that cluster's waits to 15 s.
Give PD that max-store-down-time yourself.

Examples:
  meridian-lab bench repair
  meridian-lab bench repair --budgets on --filler-bytes 16000000 --json
  meridian-lab bench repair --budgets on --faults node,drain --append-bytes-per-s 20000000
  meridian-lab bench repair --watch a:2379 --stores 12 --ranges 600`
}

func (c *benchRepairCmd) check() error {
	tooSmall := c.Racks < 3 || c.Stores < 2*c.Racks || c.Ranges < c.Stores
	switch {
	case tooSmall || c.Rate <= 0 || c.Accounts < 2 || len(c.Faults) == 0:
		return errors.New("give at least 3 --racks, 2 --stores in each, 1 of --ranges for each, " +
			"2 --accounts, 1 of --faults, and a --rate above 0")
	case min(c.RangeBytes, c.FillerBytes, c.Append, c.Budget) < 0:
		return errors.New("no number of bytes may be negative")
	case c.PD &&
		(len(c.Watch) == 0 || c.HandoverEvery > 0 || slices.Contains(c.Faults, heal.Drain)):
		return errors.New("--pd needs --watch, and allows neither a drain nor --handover-every")
	case c.SlowNode && len(c.Watch) > 0:
		return errors.New("with --watch, start the slow node yourself, with --copy-bytes-per-s")
	}
	return nil
}

func (c *benchRepairCmd) Run(ctx context.Context) error {
	err := c.check()
	var cpus []int
	if len(c.Watch) > 0 {
		c.Budgets = c.Budgets[:min(len(c.Budgets), 1)] // Dead nodes do not return.
	} else if err == nil {
		cpus, err = rig.SetAside(c.ServerCores)
	}
	if err != nil {
		return cmdline.BadInput(err)
	}
	var table io.Writer = os.Stdout
	if c.JSON {
		table = os.Stderr
	}
	var reports []heal.Report
	for _, budgets := range c.Budgets {
		dir, err := os.MkdirTemp("", "meridian-repair-")
		if err != nil {
			return err
		}
		defer os.Remove(dir) // It stays if a failed run has left logs in it.
		report, err := heal.Run(ctx, heal.Config{
			Addrs: c.Watch, PD: c.PD, Dir: dir, CPUs: cpus,
			Stores: c.Stores, Racks: c.Racks, Ranges: c.Ranges, SlowNode: c.SlowNode,
			RangeBytes: c.RangeBytes, FillerBytes: c.FillerBytes,
			Faults: c.Faults, HandoverEvery: c.HandoverEvery,
			Rate: c.Rate, Accounts: c.Accounts, AuditEvery: c.AuditEvery, AppendBytesPerS: c.Append,
			Budgets: budgets == "on", NodeBytesPerS: c.Budget,
			Progress: func(p heal.Phase) { printRepairPhase(table, budgets, p) },
		})
		if err != nil {
			return err
		}
		if report.Violations > 0 {
			return fmt.Errorf("the books are wrong: the bank found %d violations",
				report.Violations)
		}
		reports = append(reports, report)
	}
	if c.JSON {
		return cli.PrintJSON(reports)
	}
	return nil
}

func printRepairPhase(table io.Writer, budgets string, p heal.Phase) {
	fmt.Fprintf(table, "budgets %-3s  %-16s %5.1f s  p50 %6.1f ms  p99 %7.1f ms  %5.2f times quiet",
		budgets, p.Name, p.Seconds, p.P50Ms, p.P99Ms, p.OverQuiet)
	fmt.Fprintf(table, "  up to %d copies of %.2f GB", p.PeakCopies, float64(p.CopiedBytes)/1e9)
	if p.LostBytes > 0 {
		fmt.Fprintf(table, " for %.2f lost  %.2f times the bound of %.1f s",
			float64(p.LostBytes)/1e9, p.OverBound, p.BoundSeconds)
	}
	if p.AppendedBytes > 0 {
		fmt.Fprintf(table, "  %.2f GB appended, %d ranges", float64(p.AppendedBytes)/1e9, p.Ranges)
	}
	fmt.Fprintln(table)
}
