package main

import (
	"context"
	"errors"
	"os"

	"golang.org/x/term"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/dev"
)

type devCmd struct {
	Dir  string `default:"meridian-dev" placeholder:"DIR" help:"Keep data and logs here (default: ${default}). The same directory resumes."`
	Port *int   `placeholder:"2379" help:"The first member's port on 127.0.0.1. The other nodes take the next free ones."`
	// NoLoad leaves the processors to your own clients. It is off because an idle dashboard shows
	// little. Turn it on to measure, as journal/runs/a3ea655.md did for an idle node. The saving
	// was not measured.
	NoLoad bool `help:"Leave the cluster idle."`
	Relays *int `placeholder:"0" help:"How many relays."`
	Stores *int `placeholder:"6" help:"How many storage nodes; 0 for timestamps alone."`
	Racks  *int `placeholder:"3" help:"How many racks they stand in."`
	Ranges *int `placeholder:"1000" help:"How many ranges a new cluster starts with."`

	Zones *string `placeholder:"three|2+2+1" help:"Spread a new cluster and its gateways over three zones. 2+2+1 has five members."`
	// Delays shows what a layout costs, and gains nothing. It is off because the cluster can then
	// be reached only from within its own network. See journal/zones.md.
	Delays *bool `help:"Put the --zones 2 ms apart, and a far one 30 ms away. This needs root or unprivileged user namespaces."`
}

func (c *devCmd) Help() string {
	return `Three members, and every relay and storage node, run as processes of their own.

Examples:
  meridian-lab dev
  meridian-lab dev --stores 0 --relays 2 --no-load
  meridian-lab dev --dir far --zones 2+2+1 --delays
  meridian-lab dev --dir big --stores 320 --racks 16 --ranges 640000`
}

func (c *devCmd) Validate() error {
	outside := func(n *int, least, most int) bool { return n != nil && (*n < least || *n > most) }
	switch {
	case outside(c.Port, 1, 65535):
		return errors.New("--port must be between 1 and 65535")
	case outside(c.Relays, 0, 1000), outside(c.Stores, 0, 1000):
		return errors.New("--relays and --stores must be between 0 and 1000")
	case outside(c.Racks, 1, 1000):
		return errors.New("--racks must be between 1 and 1000")
	case outside(c.Ranges, 1, 10_000_000):
		return errors.New("--ranges must be between 1 and 10000000")
	case c.Delays != nil && (c.Zones == nil || *c.Zones == ""):
		return errors.New("--delays needs --zones")
	case c.Zones != nil:
		_, err := cluster.TopologyNamed(*c.Zones)
		return err
	}
	return nil
}

func (c *devCmd) Run(ctx context.Context) error {
	return dev.Run(ctx, dev.Config{
		Dir:    c.Dir,
		NoLoad: c.NoLoad,
		Out:    os.Stdout,
		Live:   term.IsTerminal(int(os.Stdout.Fd())),
		Layout: dev.Layout{
			Port:   c.Port,
			Relays: c.Relays,
			Stores: c.Stores,
			Racks:  c.Racks,
			Ranges: c.Ranges,
			Zones:  c.Zones,
			Delays: c.Delays,
		},
	})
}
