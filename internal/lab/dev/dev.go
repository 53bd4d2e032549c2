// Package dev is `meridian-lab dev`, the cluster that a newcomer starts first. It runs real
// processes on this machine under a light load, and shows one live line that says how they are
// doing.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/checks/bank"
	"github.com/ledgerline/meridian/internal/lab/cluster"
)

const (
	startTimeout = time.Minute

	gateways       = 16
	timestampsPerS = 2000
	transfersPerS  = 50
	// mostRangesToCollect is the size of the largest cluster in which the bank collects old
	// versions. That wakes every range, which on a larger cluster would not be a light load.
	mostRangesToCollect = 10_000
)

// Config is what `meridian-lab dev` was given.
type Config struct {
	Dir    string
	Binary string // by default, the running one
	Layout Layout
	NoLoad bool
	Out    io.Writer
	Live   bool // Out is a terminal, on which a line can be redrawn
}

// Run keeps the cluster in Dir running until ctx ends, whatever becomes of its nodes.
func Run(ctx context.Context, config Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	laid, err := layOut(config, "http://"+listener.Addr().String())
	if err != nil {
		return err
	}
	c := laid.cluster
	ranges := laid.ranges
	defer c.Close()
	// The members' dashboards call the buttons from another origin, which the handler checks.
	buttonServer := &http.Server{Handler: buttons{c}.handler()}
	defer buttonServer.Close()
	go buttonServer.Serve(listener)
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := laid.zones.start(starting, c); err != nil {
		if ctx.Err() != nil {
			return c.Stop()
		}
		return err
	}
	printWelcome(config, c)
	laid.zones.printWayIn(config.Out)

	s := &screen{out: config.Out, live: config.Live, loaded: !config.NoLoad, cluster: c}
	if len(c.Stores) > 0 && ranges <= mostRangesToWatch {
		if changed, err := speedUpRepair(starting, c); err != nil {
			s.say("repair keeps its usual pace: %v", err)
		} else if changed {
			s.say("So that it can be watched, repair begins after %s here, not minutes: "+
				"see `meridian settings`.", fastRepairSettings["repair_wait"])
		}
	}
	var loads sync.WaitGroup
	if !config.NoLoad {
		plan := load.Plan{
			Addrs:    c.Addrs(),
			Gateways: gateways,
			Rate:     timestampsPerS,
			Watch:    s.addTimestamps,
		}
		if err := laid.zones.spread(&plan); err != nil {
			return err
		}
		loads.Go(func() {
			s.keepRunning(ctx, "timestamps", func() error {
				_, err := load.Run(ctx, plan)
				return err
			})
		})
	}
	if !config.NoLoad && len(c.Stores) > 0 {
		loads.Go(func() {
			s.keepRunning(ctx, "bank", func() error { return s.runBank(ctx, ranges) })
		})
	}
	s.watch(ctx)
	s.say("Stopping. The same command resumes this cluster.")
	loads.Wait()
	return c.Stop()
}

func (s *screen) runBank(ctx context.Context, ranges int) error {
	// The bank spreads its accounts over the ranges that the coordinator knows. At the first start
	// that is only one, so wait until all have reported.
	reporting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	_ = cluster.Await(reporting, func() error {
		var census health.Census
		err := s.cluster.Get(reporting, s.cluster.Members[0], "/api/census", &census)
		if err == nil && census.Unreported+census.Gaps > 0 {
			err = errors.New("some ranges have not reported")
		}
		return err
	})
	light := bank.Config{
		Addrs:      s.cluster.Addrs(),
		Rate:       transfersPerS,
		Workers:    4,
		AuditEvery: 5 * time.Second,
		Progress:   s.addTransfers,
	}
	if ranges <= mostRangesToCollect {
		light.Retain = 10 * time.Minute
	}
	report, err := bank.Run(ctx, light)
	for _, problem := range report.Problems {
		s.say("VIOLATION: %s", problem)
	}
	return err
}

// keepRunning starts a load again when it gives up, as it may while someone plays with the nodes.
func (s *screen) keepRunning(ctx context.Context, name string, run func() error) {
	for ctx.Err() == nil {
		if err := run(); err != nil && ctx.Err() == nil {
			s.say("the %s load starts over: %v", name, err)
			time.Sleep(time.Second)
		}
	}
}

func printWelcome(config Config, c *cluster.Cluster) {
	const listed = 12 // of each role
	fmt.Fprintf(config.Out, "Meridian is running, with its data and logs in %s\n\n", config.Dir)
	table := tabwriter.NewWriter(config.Out, 0, 0, 2, ' ', 0)
	list := func(kind string, nodes []*cluster.Node) {
		for _, n := range nodes[:min(len(nodes), listed)] {
			place := strings.TrimSpace(string(n.Zone) + " " + n.Rack)
			fmt.Fprintf(table, "  %s\t%s\t%s\tpid %d\t%s\n", kind, n.Name, n.Addr, n.Pid(), place)
		}
		if len(nodes) > listed {
			fmt.Fprintf(table, "  \tand %d more\t\t\t\n", len(nodes)-listed)
		}
	}
	list("member", c.Members)
	list("relay", c.Relays)
	list("storage node", c.Stores)
	table.Flush()
	fmt.Fprintf(config.Out, `
  dashboard  http://%s/
  try        meridian status --addr %s

Kill any of these and watch the rest carry on. Ctrl-C stops everything.

`, c.Members[0].Addr, c.AddrFlag())
}
