package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/probe"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

type benchProbeCmd struct {
	cmdline.AddrFlag
	cmdline.CertsFlag
	cli.JSONFlag
	StartAt  int64           `placeholder:"UNIX-SECONDS" help:"Begin measuring at this time, as 'bench timestamps' does. By default, at once."`
	Duration time.Duration   `default:"1m" help:"How long to measure."`
	PhasesAt []time.Duration `placeholder:"1m,90s" help:"Cut phases at these times from the start, each a moment before its fault."`

	Rate     float64 `group:"The bank" help:"Transfers a second. By default there is no bank."`
	Workers  int     `group:"The bank" default:"16" help:"Transfers under way at once."`
	Accounts int     `group:"The bank" default:"1000" help:"Accounts, spread over the ranges."`
	Seed     uint64  `group:"The bank" help:"Chooses the transfers."`
}

func (c *benchProbeCmd) Help() string {
	return `Causes no fault itself. It also checks that no range is commanded before it has reported to the leader, and that
nothing is balanced on a partial range map. Run it on a machine that the faults leave alone.

  meridian-lab bench probe --addr a:2379,b:2379,c:2379 --start-at 1800000000 --duration 15m --phases-at 1m,2m --rate 200`
}

func (c *benchProbeCmd) Run(ctx context.Context, m *machine.Machine) error {
	if c.Duration <= 0 || c.Rate < 0 || c.Workers < 1 || c.Accounts < 2 {
		return cmdline.BadInput(errors.New("give a --duration, a --rate that is not negative, " +
			"at least 1 of --workers and 2 of --accounts"))
	}
	id, err := c.Identity()
	if err != nil {
		return err
	}
	config := probe.Config{
		Addrs:    c.Addr,
		Dialer:   port.Dialer{Machine: m, Identity: id},
		StartAt:  time.Now(),
		PhasesAt: c.PhasesAt,
		Duration: c.Duration,
		Bank: bank.Config{
			Certs:    c.Certs,
			Rate:     c.Rate,
			Workers:  c.Workers,
			Accounts: c.Accounts,
			Seed:     c.Seed,
		},
		Progress: func(m probe.Moment) { fmt.Fprintln(os.Stderr, m) },
	}
	if c.StartAt != 0 {
		config.StartAt = time.Unix(c.StartAt, 0)
		if time.Until(config.StartAt) < 0 {
			return cmdline.BadInput(errors.New("--start-at has passed: choose a later time"))
		}
	}
	report, err := probe.Run(ctx, config)
	if c.JSON {
		report.Print(os.Stderr)
		err = errors.Join(err, cli.PrintJSON(report))
	} else {
		report.Print(os.Stdout)
	}
	return errors.Join(report.Err(), err)
}
