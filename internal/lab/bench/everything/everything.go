// Package everything is the benchmark of everything at once: uneven and bursty gateways that take
// timestamps and routes under mutual TLS, beside storage nodes that report millions of ranges. Each
// of those loads is harmless alone. It is together that they have stopped timestamps.
//
// One run sets up a rig once, measures it in a steady state, and then plays events on it in turn
// (events.go). Every timestamp and every route is checked.
package everything

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/failover"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/machine"
)

// Config describes a run.
type Config struct {
	rig.Config
	// Events are played in this order, after the steady state has been measured for Duration.
	Events   []string
	Duration time.Duration
	// Hold is how long a flood, a storm or a freeze lasts.
	Hold time.Duration
	// Patience is how long the cluster may take to recover from an event, before the run ends.
	Patience time.Duration
	// Callers is the size of a storm of lookups.
	Callers int
	// Light is the size of a fleet of light gateways.
	Light int
	// Profiles, if set, is a directory for the servers' CPU profiles.
	Profiles string
}

// settleTime lets the gateways finish connecting to every member, and spread over them.
const settleTime = 2 * time.Second

// Check says what is wrong with the configuration, in terms of the flags of `meridian-lab bench
// all`.
func (c Config) Check() error {
	for _, name := range c.Events {
		if known := Events(c.Cluster.Relays, len(c.Sites) > 0); !slices.Contains(known, name) {
			return fmt.Errorf(
				"there is no event %q with these --relays and --sites: choose from %s",
				name, strings.Join(known, ", "))
		}
		if eventNamed(name).needsTLS && !c.Cluster.TLS {
			return fmt.Errorf("the event %s needs TLS: leave out --plaintext", name)
		}
		if eventNamed(name).needsRanges && c.Ranges == 0 {
			return fmt.Errorf("the event %s needs some --ranges", name)
		}
	}
	switch {
	case min(c.Duration, c.Hold, c.Patience) < time.Second:
		return errors.New("--duration, --hold and --patience must each be at least 1s")
	case c.Cluster.Members < 3:
		return errors.New("--members must be at least 3")
	case c.Callers < 1 || c.Light < 1:
		return errors.New("--callers and --light must each be at least 1")
	}
	return c.Config.Check()
}

// run is a rig on which events are played.
type run struct {
	*rig.Rig
	config Config
	// usual is the steady state, and turn counts the events so far.
	usual load.Span
	turn  int
	// wrongAnswers counts those that events were given. The load counts its own.
	wrongAnswers int64
}

// Run measures the steady state and then each event. If the cluster does not recover from one, the
// report ends with that.
func Run(ctx context.Context, config Config) (report Report, err error) {
	if err := config.Check(); err != nil {
		return report, err
	}
	for _, name := range config.Events {
		if slices.Contains(failover.Kinds(1, true), name) && failover.NeedsFaultyMachine(name) {
			config.Cluster.Faulty = true
		}
		if eventNamed(name).needsFeed {
			config.Load.FollowsFeed = true
		}
		if eventNamed(name).needsCores {
			config.Load.SpareCores = runtime.GOMAXPROCS(0) / 4
		}
	}
	report.Conditions = conditions(config)
	r := &run{config: config}
	result, err := rig.Run(ctx, config.Config, func(ctx context.Context, running *rig.Rig) error {
		r.Rig = running
		report.SetUp = running.SetUp
		connectedIn := r.Term()
		machine.Sleep(ctx, settleTime)
		report.SetUp.Elections += r.Term() - connectedIn
		for _, name := range slices.Concat([]string{steady}, config.Events) {
			row, err := r.measure(ctx, eventNamed(name))
			report.Rows = append(report.Rows, row)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			fmt.Fprintln(config.Progress, "measured", name)
			r.usual = report.Rows[0].Span
			r.turn++
		}
		return nil
	})
	if result != nil {
		report.Counts = result.Counts
	}
	report.Violations += r.wrongAnswers
	return report, err
}

// measure plays one event. The row has the figures so far even if that fails.
func (r *run) measure(ctx context.Context, e event) (Row, error) {
	limit := max(r.config.Duration, r.config.Hold) + r.config.Patience
	ctx, cancel := context.WithTimeoutCause(ctx, limit,
		fmt.Errorf("the cluster had not recovered after %v", limit))
	defer cancel()
	row := Row{Event: e.name}
	if err := r.PlaceLeader(ctx); err != nil {
		return row, err
	}
	termBefore := r.Term()
	awaitProfiles := r.startProfiles(ctx, e.name)
	meter := startMeter(r.Group)
	began := time.Now()
	stolenBefore := stolenTime()
	row.from = began
	err := e.play(r, ctx, &row)
	row.StolenCores = float64(stolenTime()-stolenBefore) / float64(time.Since(began))
	if row.to.IsZero() {
		row.to = time.Now()
	}
	row.Servers = meter.stop()
	moments := load.Between(r.Timeline.All(), row.from, row.to)
	row.Span = load.Sum(moments)
	row.BySecond = load.BySecond(moments)
	row.Starts = load.Starts(moments)
	row.Breakdown = load.BreakDown(moments)
	row.IsUnfinished = err != nil
	row.Elections = r.Term() - termBefore
	return row, cmp.Or(err, awaitProfiles())
}

// waitUntil returns once the load has reported on all the time until then.
func (r *run) waitUntil(ctx context.Context, then time.Time) error {
	return r.Timeline.Await(ctx, then, load.AnyMoment)
}
