// Package failover measures what a fault costs the gateways: above all the stall, which is the
// longest time that any request waits for its timestamp.
//
// For each kind of fault it starts a fresh group on some of this machine's cores, and loads it from
// the other cores with package load. It then injects the fault and mends it, several times over.
// The load reports its waits in intervals of 100 ms, called moments (timeline.go), and every figure
// in the report is computed from those.
//
// There are two sorts of fault. Those in kinds.go kill, freeze or cut off a node, and last until
// the group has recovered without it. Those of package sickness leave the node running, and last
// for a fixed time (sick.go).
package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/bench/reports"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/sickness"
	"github.com/ledgerline/meridian/internal/trust"
)

// Config describes a measurement.
type Config struct {
	Cluster cluster.Config // Run chooses its Dir, and whether it is Faulty.
	Load    load.Plan      // Run fills in its Addrs and Certs.
	Kinds   []string       // The names of the faults, from Kinds and SickKinds.
	Faults  int            // How many times each kind is injected.
	// Ranges is the number of ranges that simulated storage nodes report throughout the run, and
	// confirm to each new leader.
	Ranges   int
	Progress io.Writer
	// Hold is how long each sickness lasts.
	Hold time.Duration
}

const (
	// leadIn is the quiet time before the first fault, in which the normal wait is measured.
	leadIn = 2 * time.Second
	// minHold is the shortest time that a fault lasts. It lasts longer if the group has not yet
	// recovered without the victim.
	minHold = time.Second
	// restAfterMend gives the gateways time to find a mended node again, so that it has some
	// gateways when the next fault strikes it.
	restAfterMend = time.Second
	// recoveryTimeout is how long the group may take to recover before the measurement fails.
	recoveryTimeout = 30 * time.Second
)

// Check says what is wrong with the configuration, in terms of the flags of `meridian-lab bench
// failover`.
func (c Config) Check() error {
	known := slices.Concat(Kinds(c.Cluster.Relays), SickKinds(c.Cluster.Relays))
	for _, name := range c.Kinds {
		if !slices.Contains(known, name) {
			return fmt.Errorf("there is no fault %q with --relays %d: choose from %s",
				name, c.Cluster.Relays, strings.Join(known, ", "))
		}
	}
	switch {
	case c.Faults < 1:
		return errors.New("--faults must be at least 1")
	case c.Cluster.Members < 3:
		return errors.New("--members must be at least 3, or no fault can be survived")
	case c.NeedsNetwork() && c.Hold < 2*reactionTime:
		return fmt.Errorf("--hold must be at least %v", 2*reactionTime)
	case c.Cluster.Relays < 0 || c.Ranges < 0:
		return errors.New("--relays and --ranges must not be negative")
	}
	return c.Load.Check()
}

// NeedsNetwork says whether the process must call network.Isolate before Run.
func (c Config) NeedsNetwork() bool {
	return slices.ContainsFunc(c.Kinds, func(name string) bool {
		_, sick := sickness.Named(name)
		return sick
	})
}

// Run measures each kind of fault in turn. If one measurement fails, the report still holds those
// before it.
func Run(ctx context.Context, config Config) (report Report, err error) {
	if err := config.Check(); err != nil {
		return report, err
	}
	for _, name := range config.Kinds {
		config.Cluster.Dir, err = os.MkdirTemp("", "meridian-failover-")
		if err != nil {
			return report, err
		}
		outcome, err := measure(ctx, config, kindNamed(name))
		if err != nil && ctx.Err() == nil {
			return report, fmt.Errorf("%s: %w; the logs are in %s", name, err, config.Cluster.Dir)
		}
		os.RemoveAll(config.Cluster.Dir)
		if err != nil {
			return report, ctx.Err()
		}
		report.Kinds = append(report.Kinds, outcome)
		report.Violations += outcome.Violations
	}
	return report, nil
}

// trial is one kind of fault on one group.
type trial struct {
	kind     kind
	group    *cluster.Cluster
	timeline *timeline
	routes   *routeProber // Nil if there are no ranges.
	rate     float64      // Requests a second.
	sick     *sickNetwork // Nil unless the fault is a sickness.
}

func measure(ctx context.Context, config Config, k kind) (Outcome, error) {
	config.Cluster.Faulty = k.needsFaultyMachine
	t := trial{kind: k, timeline: newTimeline(), rate: config.Load.Rate}
	if config.Ranges > 0 {
		// Hundreds of simulated storage nodes live in this process, and all report to each new
		// leader at once. Keep some cores for them, so that they do not delay the gateways.
		config.Load.SpareCores = runtime.GOMAXPROCS(0) / 7
	}
	if fault, sick := sickness.Named(k.name); sick {
		var err error
		t.sick, err = newSickNetwork(fault, &config)
		if err != nil {
			return Outcome{}, err
		}
		defer t.sick.close()
	}
	starting, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	group, err := cluster.Start(starting, config.Cluster)
	if err != nil {
		return Outcome{}, err
	}
	defer group.Close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	if config.Ranges > 0 {
		reportRanges(ctx, stop, group, config.Ranges)
	}

	t.group = group
	if t.sick != nil {
		err = t.sick.attach(ctx, group)
		if err != nil {
			return Outcome{}, cmp.Or(context.Cause(ctx), err)
		}
	}
	if config.Ranges > 0 && t.sick == nil {
		t.routes, err = startRouteProber(group)
		if err != nil {
			return Outcome{}, err
		}
		defer t.routes.close()
	}
	plan := config.Load
	plan.Addrs = group.Addrs()
	plan.Certs = group.Certs(trust.Gateway)
	plan.Duration = 0
	plan.Watch = t.timeline.add
	loading, stopLoad := context.WithCancel(ctx)
	loaded := make(chan *load.Result)
	go func() {
		result, err := load.Run(loading, plan)
		if err != nil {
			stop(err)
		}
		loaded <- result
	}()
	outcome, err := t.play(ctx, config.Faults, config.Progress)
	stopLoad()
	result := <-loaded
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return Outcome{}, err
	}
	outcome.summarise(result, t.timeline.all())
	return outcome, nil
}

// reportRanges starts simulated storage nodes, and returns once the leader can give every route.
// The nodes go on reporting until ctx ends.
func reportRanges(
	ctx context.Context, fail context.CancelCauseFunc, group *cluster.Cluster, ranges int,
) {
	const (
		rangesPerNode = 2000
		forGood       = 1000 * time.Hour
	)
	dialer := group.Dialer()
	if dialer.Identity != nil {
		var err error
		dialer, err = group.DialerAs(trust.Caller{Role: trust.Store, Name: "reporter"})
		if err != nil {
			fail(err)
			return
		}
	}
	absorbed := make(chan struct{})
	go func() {
		_, err := reports.Run(ctx, reports.Config{
			Addrs:    group.Addrs(),
			Dialer:   dialer,
			Stores:   max(3, ranges/rangesPerNode),
			Ranges:   ranges,
			Stay:     forGood,
			Progress: func(string) {},
			Absorbed: func() { close(absorbed) },
		})
		fail(err)
	}()
	select {
	case <-absorbed:
	case <-ctx.Done():
	}
}

func (t trial) play(ctx context.Context, faults int, progress io.Writer) (Outcome, error) {
	outcome := Outcome{Kind: t.kind.name}
	if err := t.timeline.await(ctx, time.Time{}, anyMoment); err != nil {
		return outcome, err
	}
	_, firstTerm, err := t.leader(ctx, nil)
	if err != nil {
		return outcome, err
	}
	began := time.Now()
	cpuBefore := cpuSeconds(t.group)
	if err := t.timeline.await(ctx, began.Add(leadIn), anyMoment); err != nil {
		return outcome, err
	}
	playOne := t.strikeAndMend
	if t.sick != nil {
		playOne = t.playSickness
	}
	for turn := range faults {
		fault, err := playOne(ctx, turn)
		if err != nil {
			return outcome, fmt.Errorf("fault %d: %w", turn+1, err)
		}
		outcome.Faults = append(outcome.Faults, fault)
		fault.computeStalls(t.timeline.all(), 0)
		fmt.Fprintf(progress, "%-16s %3d of %d  %-6s  stall %7.1f ms, and %7.1f ms when mended\n",
			t.kind.name, turn+1, faults, fault.Victim, fault.StallMs, fault.MendedStallMs)
		if fault.Sick != nil {
			fmt.Fprintf(progress, "%16s %v\n", "", fault.Sick)
		}
	}
	if t.kind.victim == nobody {
		millions := float64(answers(between(t.timeline.all(), began, time.Now()))) / 1e6
		outcome.CPUSecondsPerMillion = (cpuSeconds(t.group) - cpuBefore) / max(millions, 1e-6)
	}
	_, lastTerm, err := t.leader(ctx, nil)
	outcome.Terms = lastTerm - firstTerm
	return outcome, err
}

// strikeAndMend injects a fault, waits until the gateways are served without the victim, mends the
// fault, and waits until the group is complete again.
func (t trial) strikeAndMend(ctx context.Context, turn int) (f Fault, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout,
		fmt.Errorf("the gateways were still waiting after %v", recoveryTimeout))
	defer cancel()
	leader, _, err := t.leader(ctx, nil)
	if err != nil {
		return f, err
	}
	node := t.kind.victim.pick(t.group, leader, turn)
	if t.kind.victim != nobody {
		f.Victim = node.Name
	}
	// Otherwise every fault would come at the same point between two heartbeats.
	time.Sleep(rand.N(load.MomentLength))

	f.At = time.Now()
	if err := t.kind.strike(t.group, node); err != nil {
		return f, err
	}
	if t.kind.victim == theLeader {
		if _, _, err := t.leader(ctx, node); err != nil {
			return f, err
		}
		if err := t.awaitCompleteRangeMap(ctx, &f, node); err != nil {
			return f, err
		}
	}
	recovered := flowing
	if !t.kind.outage() {
		// Nothing was taken away, so if gateways are stuck the group is overloaded. That is a
		// result to report, and no reason to fail the measurement.
		recovered = anyMoment
	}
	holdUntil := later(f.At.Add(minHold), time.Now().Add(normalMoments*load.MomentLength))
	if err := t.timeline.await(ctx, holdUntil, recovered); err != nil {
		return f, err
	}

	f.MendedAt = time.Now()
	if err := mend(t.group, node); err != nil {
		return f, err
	}
	if t.kind.outage() {
		if err := t.group.Settle(ctx); err != nil {
			return f, err
		}
		err = t.timeline.await(ctx, time.Now().Add(restAfterMend), flowing)
	}
	f.EndedAt = time.Now()
	if err == nil {
		err = t.awaitRoutes(ctx, &f)
	}
	return f, err
}

// leader waits until the group has a leader other than the node not, which may be nil.
func (t trial) leader(
	ctx context.Context, not *cluster.Node,
) (leader *cluster.Node, term uint64, err error) {
	err = cluster.Await(ctx, func() error {
		leader, err = t.group.Leader(ctx)
		if err != nil {
			return err
		} else if leader == not {
			return fmt.Errorf("%s still leads", leader.Name)
		}
		status, err := t.group.Status(ctx, leader)
		term = status.Term
		return err
	})
	return leader, term, err
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
