package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/lab/failover"
	"github.com/ledgerline/meridian/internal/lab/heal"
)

type benchRepairCmd struct {
	Budgets     []string `default:"on,off" enum:"on,off" help:"One run for each: with the default budgets, or with none."`
	Stores      int      `default:"24" help:"Storage node processes."`
	Racks       int      `default:"6" help:"Racks that they stand in."`
	Ranges      int      `default:"480" help:"Ranges, each declaring about 96 MB."`
	FillerBytes int      `default:"4000000" help:"Real bytes in each range."`
	Rate        float64  `default:"300" help:"The bank's transfers a second."`
	ServerCores int      `placeholder:"N" help:"The cores that the cluster shares; the bank has the rest. By default, 10 in 32."`
	cli.JSONFlag
}

func (c *benchRepairCmd) Help() string {
	return `Starts its own cluster on this machine, and runs the bank while a node dies, and then a rack. Each run takes
about three minutes, and with the defaults 10 GB in the directory for temporary files.

Examples:
  meridian bench repair
  meridian bench repair --budgets on --filler-bytes 16000000 --json`
}

func (c *benchRepairCmd) Run(ctx context.Context) error {
	if c.Racks < 3 || c.Stores < 2*c.Racks || c.Ranges < c.Stores || c.FillerBytes < 0 || c.Rate <= 0 {
		return cli.BadInput(errors.New("give at least 3 --racks, 2 --stores in each, 1 of --ranges for each, and a --rate above 0"))
	}
	cpus, err := failover.SetAside(c.ServerCores)
	if err != nil {
		return cli.BadInput(err)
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
			Dir: dir, Stores: c.Stores, Racks: c.Racks, Ranges: c.Ranges, FillerBytes: c.FillerBytes, Rate: c.Rate,
			Budgets: budgets == "on", CPUs: cpus,
			Progress: func(p heal.Phase) {
				fmt.Fprintf(table, "budgets %-3s  %-16s %5.1f s  p50 %6.1f ms  p99 %7.1f ms  %5.2f times quiet  up to %d copies\n",
					budgets, p.Name, p.Seconds, p.P50Ms, p.P99Ms, p.OverQuiet, p.PeakCopies)
			},
		})
		if err != nil {
			return err
		}
		if report.Violations > 0 {
			return fmt.Errorf("the books are wrong: the bank found %d violations", report.Violations)
		}
		reports = append(reports, report)
	}
	if c.JSON {
		return cli.PrintJSON(reports)
	}
	return nil
}
