package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
)

type benchBankCmd struct {
	cmdline.AddrFlag
	cmdline.CertsFlag
	cli.JSONFlag
	Duration time.Duration `default:"10s" help:"How long to transfer for."`
	Rate     float64       `help:"Transfers a second, timed from when each was due. By default, as many as the workers can do."`
	Workers  int           `default:"16" help:"Transfers under way at once."`
	Accounts int           `default:"1000" help:"Accounts, spread over the ranges."`
	Seed     uint64        `help:"Chooses the transfers."`
}

func (c *benchBankCmd) Help() string {
	return `Checks that every snapshot adds up, and that every acknowledged transfer is there at the end.
Each run has accounts of its own, so several can share a cluster.

  meridian-lab bench bank --duration 30s
  meridian-lab bench bank --addr a:2379,b:2379,c:2379 --rate 500 --duration 5m --json`
}

func (c *benchBankCmd) Run(ctx context.Context) error {
	if c.Duration <= 0 || c.Rate < 0 || c.Workers < 1 || c.Accounts < 2 {
		return cmdline.BadInput(errors.New("a bank needs a --duration, " +
			"a --rate that is not negative, at least 1 of --workers and 2 of --accounts"))
	}
	if _, err := c.Identity(); err != nil {
		return err
	}
	report, err := bank.Run(ctx, bank.Config{
		Addrs:    c.Addr,
		Certs:    c.Certs,
		Duration: c.Duration,
		Rate:     c.Rate,
		Workers:  c.Workers,
		Accounts: c.Accounts,
		Seed:     c.Seed,
		Progress: func(s bank.Second) {
			fmt.Fprintf(os.Stderr, "%s  %6d commits  p99 %7.1f ms  %d errors\n",
				time.Unix(s.Unix, 0).Format(time.TimeOnly), s.Commits, s.P99Ms, s.Errors)
		},
	})
	if err != nil && len(report.Timeline) == 0 && report.Violations == 0 {
		return cmdline.Unavailable(err)
	}
	if c.JSON {
		err = errors.Join(err, cli.PrintJSON(report))
	} else {
		fmt.Printf("%d commits (%.0f a second), %d conflicts, %d errors\nwait: p50 %.1f ms, "+
			"p99 %.1f ms, longest %.1f ms\n%d snapshots, %d violations\n",
			report.Commits, report.PerSecond, report.Conflicts, report.Errors, report.P50Ms,
			report.P99Ms, report.MaxMs, report.Snapshots, report.Violations)
	}
	if report.Violations > 0 {
		return fmt.Errorf("the books are wrong: %s", report.Problems[0])
	}
	if err == nil && ctx.Err() != nil {
		return errors.New("interrupted before the final balances were checked")
	}
	return err
}
