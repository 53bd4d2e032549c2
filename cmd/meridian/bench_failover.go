package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/failover"
)

type benchFailoverCmd struct {
	Kinds       []string     `placeholder:"FAULT" help:"The kinds of fault; by default, all."`
	Faults      int          `default:"20" help:"How many of each kind. Each takes one to three seconds."`
	Load        gatewayFlags `kong:"embed,set='gateways=2500',set='rate=1.5e6'"`
	ServerCores int          `placeholder:"N" help:"The cores that members and relays share; the load has the rest. By default, 10 in 32."`
	Relays      int          `placeholder:"N" help:"Start this many relays too. Stock clients are then dealt out over those."`
	Ranges      int          `placeholder:"N" help:"Have this many ranges report meanwhile, such as 640000."`
	TLS         bool         `name:"tls" help:"Use mutual TLS."`
	LeaseOnly   bool         `help:"Run the members without witnesses."`
	Chart       string       `placeholder:"FILE" help:"Draw the wait through the worst fault of each kind, as SVG."`
	cli.JSONFlag
}

func (c *benchFailoverCmd) Help() string {
	return `Starts its own three members on this machine, afresh for each kind of fault, and runs 'bench timestamps' on them.
A stall is the longest time from a request falling due to its answer, on any gateway.

Kinds: ` + strings.Join(failover.Kinds(1), ", ") + `.

Examples:
  meridian bench failover --kinds leader-killed,leader-frozen,leader-stopped --chart failover.svg
  meridian bench failover --kinds none --faults 30        # the quiet peak, and its CPU
  meridian bench failover --kinds cpu-hiccup --faults 1800  # half an hour: count the terms
  meridian bench failover --gateways 100 --rate 60000     # on a small machine`
}

func (c *benchFailoverCmd) Run(ctx context.Context) error {
	plan, err := c.Load.plan()
	if err != nil {
		return err
	}
	config := failover.Config{
		Cluster: cluster.Config{Relays: c.Relays, TLS: c.TLS},
		Load:    plan, Kinds: c.Kinds, Faults: c.Faults, Ranges: c.Ranges, Progress: os.Stderr,
	}
	if len(c.Kinds) == 0 {
		config.Kinds = failover.Kinds(c.Relays)
	}
	if c.LeaseOnly {
		config.Cluster.Flags = map[cluster.Role][]string{cluster.Member: {"--lease-only"}}
	}
	if err := config.Check(); err != nil {
		return cli.BadInput(err)
	}
	if config.Cluster.CPUs, err = failover.SetAside(c.ServerCores); err != nil {
		return cli.BadInput(err)
	}

	report, err := failover.Run(ctx, config)
	if len(report.Kinds) == 0 {
		return err
	}
	if c.Chart != "" {
		conditions := fmt.Sprintf("%d gateways, %.0f timestamps a second, servers on %d cores, %d faults of each kind",
			plan.Gateways, plan.Rate, len(config.Cluster.CPUs), c.Faults)
		err = cmp.Or(err, os.WriteFile(c.Chart, []byte(report.Chart(conditions)), 0o644))
	}
	if c.JSON {
		err = cmp.Or(err, cli.PrintJSON(report))
	} else {
		fmt.Print(report)
	}
	return cmp.Or(report.Err(), err)
}
