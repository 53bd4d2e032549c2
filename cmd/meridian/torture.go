package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/torture"
)

type tortureCmd struct {
	Duration time.Duration `default:"1m" help:"How long to go on starting faults. The last ones are then mended and checked."`
	Seed     *uint64       `placeholder:"N" help:"Chooses the faults; by default, a fresh one."`
	Members  int           `default:"3" enum:"3,5" help:"How many members: 3 or 5."`
	Relays   uint8         `default:"2" help:"How many relays."`
	Stores   uint8         `default:"6" help:"How many storage nodes; 0 for timestamps alone."`
	TLS      bool          `name:"tls" help:"Use mutual TLS."`
	Faults   []string      `placeholder:"NAME" help:"Inject only these faults."`
	Dir      string        `placeholder:"DIR" help:"Keep the history, logs and disks in this new directory."`
	cli.JSONFlag
}

func (c *tortureCmd) Help() string {
	return `Starts its own cluster of real processes on this machine, and touches no other. It stops at the first round of
faults that shows a violation, and then keeps the nodes' logs and disks beside the history.

Faults: ` + strings.Join(torture.FaultNames(), ", ") + `.

Examples:
  meridian torture --duration 10m --seed 1
  meridian torture --members 5 --stores 0 --faults old-disk,blackout --json`
}

func (c *tortureCmd) Run(ctx context.Context) error {
	config := torture.Config{
		Cluster:  cluster.Config{Dir: c.Dir, Members: c.Members, Relays: int(c.Relays), Stores: int(c.Stores), TLS: c.TLS},
		Duration: c.Duration, Seed: uint64(rand.Uint32()), Faults: c.Faults, Progress: os.Stderr,
	}
	if c.Seed != nil {
		config.Seed = *c.Seed
	}
	if err := config.Check(); err != nil {
		return cli.BadInput(err)
	}
	report, err := torture.Run(ctx, config)
	if err != nil && report.Operations == 0 {
		return err
	}
	if c.JSON {
		err = errors.Join(err, cli.PrintJSON(report))
	} else {
		fmt.Print(report)
	}
	if report.Violations > 0 {
		err = errors.Join(err, fmt.Errorf("%d violations: see %s, and rerun with --seed %d", report.Violations, report.History, config.Seed))
	}
	return err
}
