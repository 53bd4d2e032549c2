package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/cli"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
)

// gatewayFlags describe a load of timestamp requests.
type gatewayFlags struct {
	Gateways int     `default:"${gateways}" help:"How many gateways, each with a client of its own."`
	Rate     float64 `default:"${rate}" help:"Requests a second over all gateways, such as 1.5e6."`
	Skew     float64 `help:"0 loads all gateways evenly; at 1 the nth gets 1/n of what the first does."`
	Burst    float64 `help:"For 50 ms in every 250, all gateways ask this many times as fast as otherwise."`
	Client   string  `default:"meridian" enum:"meridian,polled,pd" help:"Use Meridian's client, the same from an event loop, or TiKV's stock one: meridian, polled or pd."`
}

func (f gatewayFlags) plan() (load.Plan, error) {
	self, err := os.Executable()
	return load.Plan{
		Client: f.Client, Gateways: f.Gateways, Rate: f.Rate, Skew: f.Skew, Burst: f.Burst,
		Worker: []string{self, "bench", "worker"},
	}, err
}

type benchTimestampsCmd struct {
	cmdline.AddrFlag
	Load     gatewayFlags  `kong:"embed,set='gateways=100',set='rate=60000'"`
	Duration time.Duration `default:"10s" help:"How long to measure, after a second of warm-up."`
	Zone     string        `placeholder:"NAME" help:"The zone that the gateways are in. The stock client cannot use it."`
	cmdline.CertsFlag
	cli.JSONFlag

	Ranges    int     `group:"Routes" placeholder:"N" help:"Give each gateway a Router, for a cluster that 'meridian-store --layout' gave this many ranges."`
	RouteRate float64 `group:"Routes" placeholder:"N" help:"Lookups a second that miss the gateways' caches."`
	Feed      bool    `group:"Routes" help:"Have each Router follow the changes of the route feed too."`

	Parts     int           `group:"On several machines" default:"1" help:"Deal the gateways, with their rates, over this many machines."`
	Part      int           `group:"On several machines" placeholder:"N" help:"Which of those this is, from 0."`
	RestartAt time.Duration `group:"On several machines" placeholder:"5m" help:"Stop all gateways this long after --start-at, and start them together 2 s later."`
	StartAt   int64         `group:"On several machines" placeholder:"UNIX-SECONDS" help:"Begin measuring at this time, the same on every machine."`
	Save      string        `group:"On several machines" placeholder:"FILE" help:"Save the run, for 'meridian-lab bench merge'."`
	PassOn    string        `group:"On several machines" placeholder:"HOST:PORT" help:"Take timestamps from other machines' gateways on this UDP port, to check order without clocks."`
	PassTo    []string      `group:"On several machines" placeholder:"HOST:PORT" help:"The --pass-on addresses of other machines."`
}

func (c *benchTimestampsCmd) Help() string {
	return `Requests fall due at random times, whether or not earlier ones were answered, and each wait is timed from then,
retries included. Every answer must be unique, and above all that any gateway had received before it asked.

Examples:
  meridian-lab bench timestamps --addr a:2379,b:2379,c:2379 --gateways 2500 --rate 1.5e6 --duration 30s

  On each of 20 machines, then on one that has all the files:
  meridian-lab bench timestamps --addr ... --gateways 2500 --rate 1.5e6 --parts 20 --part 7 --start-at 1800000000 \
      --pass-on 0.0.0.0:7700 --pass-to g1:7700,g2:7700,... --save $(hostname).ticks
  meridian-lab bench merge *.ticks`
}

func (c *benchTimestampsCmd) Run(ctx context.Context) error {
	plan, err := c.Load.plan()
	if err != nil {
		return err
	}
	if _, err := c.Identity(); err != nil {
		return err
	}
	if c.Duration <= 0 {
		return cmdline.BadInput(errors.New("--duration must be positive, such as 30s"))
	}
	plan.Addrs = c.Addr
	plan.Certs = c.Certs
	plan.Duration = c.Duration
	ownZone, err := zone.Parse(c.Zone)
	if err != nil {
		return cmdline.BadInput(fmt.Errorf("--zone: %w", err))
	}
	plan.Zones = []zone.Name{ownZone}
	plan.Save = c.Save
	plan.PassOn = c.PassOn
	plan.PassTo = c.PassTo
	plan.Routes.Ranges = c.Ranges
	plan.RouteRate = c.RouteRate
	plan.FollowsFeed = c.Feed
	if c.Ranges < 0 || (c.Ranges == 0 && (c.RouteRate > 0 || c.Feed)) {
		return cmdline.BadInput(errors.New("--route-rate and --feed need --ranges, above 0"))
	}
	if c.StartAt != 0 {
		plan.StartAt = time.Unix(c.StartAt, 0)
	}
	if err := plan.Check(); err != nil {
		return cmdline.BadInput(err)
	}
	plan, err = plan.Deal(c.Part, c.Parts)
	if err != nil {
		return cmdline.BadInput(err)
	}
	plan.Orders, err = c.orders()
	if err != nil {
		return cmdline.BadInput(err)
	}
	plan.Watch = load.Progress(os.Stderr)
	fmt.Fprintf(os.Stderr, "connecting %d gateways\n", plan.Gateways)
	result, err := load.Run(ctx, plan)
	if errors.Is(err, load.ErrCannotConnect) {
		return cmdline.Unavailable(err)
	} else if err != nil {
		return err
	}
	return printLoad(result, c.JSON)
}

// orders returns the order to restart the fleet, if there is to be one.
func (c *benchTimestampsCmd) orders() (<-chan load.Order, error) {
	const downTime = 2 * time.Second
	if c.RestartAt == 0 {
		return nil, nil
	}
	if c.StartAt == 0 || c.RestartAt < 0 || c.RestartAt+downTime >= c.Duration {
		return nil, errors.New("--restart-at needs --start-at, and must lie well within --duration")
	}
	stopAt := time.Unix(c.StartAt, 0).Add(c.RestartAt)
	orders := make(chan load.Order, 1)
	time.AfterFunc(time.Until(stopAt), func() {
		orders <- load.Order{Restart: true, From: stopAt, Until: stopAt.Add(downTime)}
	})
	return orders, nil
}

func printLoad(result *load.Result, asJSON bool) error {
	if !asJSON {
		fmt.Print(result)
	} else if err := cli.PrintJSON(result); err != nil {
		return err
	}
	return result.Err()
}

type benchMergeCmd struct {
	Files    []string        `arg:"" type:"existingfile" help:"What 'bench timestamps --save' wrote on each machine."`
	PhasesAt []time.Duration `placeholder:"1m,90s" help:"Also sum up each phase, cutting at these times from the start."`
	Save     string          `placeholder:"FILE" help:"Also save the sum, as one run that can be merged again."`
	cli.JSONFlag
}

func (c *benchMergeCmd) merge() (*load.Result, error) {
	if c.Save == "" {
		return load.Merge(c.Files, c.PhasesAt...)
	}
	if _, err := os.Stat(c.Save); err == nil {
		return nil, cmdline.BadInput(
			fmt.Errorf("%s exists already: give --save a new file", c.Save))
	}
	return load.MergeAndSave(c.Files, c.Save, c.PhasesAt...)
}

func (c *benchMergeCmd) Run() error {
	result, err := c.merge()
	if err != nil {
		return err
	}
	return printLoad(result, c.JSON)
}

// benchWorkerCmd is how a load starts its own processes.
type benchWorkerCmd struct{}

func (benchWorkerCmd) Run() error { return load.Work() }
