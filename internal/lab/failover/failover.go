// Package failover measures what a fault costs the gateways. For each kind of fault it starts a fresh group
// on some of this machine's cores, loads it from the others, and strikes and mends it again and again.
package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/load"
	"github.com/ledgerline/meridian/internal/lab/reports"
	"github.com/ledgerline/meridian/internal/trust"
)

// Config describes a measurement.
type Config struct {
	Cluster cluster.Config // Run chooses its Dir, and whether it is Faulty.
	Load    load.Plan      // Run fills in its Addrs and Certs.
	Kinds   []string       // Some of Kinds.
	Faults  int            // Of each kind.
	// Ranges are reported throughout by made-up storage nodes, and all at once to each new leader.
	Ranges   int
	Progress io.Writer
}

const (
	// leadIn is the quiet time before the first fault, which shows what is normal.
	leadIn = 2 * time.Second
	// A fault lasts for minHold, and then until the group has recovered without the victim.
	minHold = time.Second
	// rest lets the gateways find a mended node again, so that the next fault has some to hurt.
	rest = time.Second
	// patience is how long the group may take to recover before the measurement fails.
	patience = 30 * time.Second
)

// Check says what is wrong with the configuration, in terms of the flags of `meridian bench failover`.
func (c Config) Check() error {
	for _, name := range c.Kinds {
		if known := Kinds(c.Cluster.Relays); !slices.Contains(known, name) {
			return fmt.Errorf("there is no fault %q with --relays %d: choose from %s", name, c.Cluster.Relays, strings.Join(known, ", "))
		}
	}
	switch {
	case c.Faults < 1:
		return errors.New("--faults must be at least 1")
	case c.Cluster.Relays < 0 || c.Ranges < 0:
		return errors.New("--relays and --ranges must not be negative")
	}
	return c.Load.Check()
}

// Run measures each kind in turn. If one fails, it also returns those before it.
func Run(ctx context.Context, config Config) (report Report, err error) {
	if err := config.Check(); err != nil {
		return report, err
	}
	for _, name := range config.Kinds {
		if config.Cluster.Dir, err = os.MkdirTemp("", "meridian-failover-"); err != nil {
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
}

func measure(ctx context.Context, config Config, k kind) (Outcome, error) {
	config.Cluster.Faulty = k.lying
	starting, cancel := context.WithTimeout(ctx, patience)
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

	t := trial{k, group, newTimeline()}
	plan := config.Load
	plan.Addrs, plan.Certs, plan.Duration, plan.Watch = group.Addrs(), group.Certs(trust.Gateway), 0, t.timeline.add
	if plan.Client == load.StockClient && len(group.Relays) > 0 {
		// A stock client finds no relay by itself, and keeps to the first that it is given.
		plan.Addrs, plan.OneAddrEach = nil, true
		for _, relay := range group.Relays {
			plan.Addrs = append(plan.Addrs, relay.Addr)
		}
	}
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
	outcome.sumUp(result, t.timeline.all())
	return outcome, nil
}

// reportRanges returns once the group has absorbed the ranges. They go on reporting until ctx ends.
func reportRanges(ctx context.Context, fail context.CancelCauseFunc, group *cluster.Cluster, ranges int) {
	const rangesPerNode, forGood = 2000, 1000 * time.Hour
	absorbed := make(chan struct{})
	go func() {
		_, err := reports.Run(ctx, reports.Config{
			Addrs: group.Addrs(), Dialer: group.Dialer(), Stores: max(3, ranges/rangesPerNode), Ranges: ranges,
			Stay: forGood, Progress: func(string) {}, Absorbed: func() { close(absorbed) },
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
	began, cpuBefore := time.Now(), cpuSeconds(t.group)
	if err := t.timeline.await(ctx, began.Add(leadIn), anyMoment); err != nil {
		return outcome, err
	}
	for turn := range faults {
		fault, err := t.strikeAndMend(ctx, turn)
		if err != nil {
			return outcome, fmt.Errorf("fault %d: %w", turn+1, err)
		}
		outcome.Faults = append(outcome.Faults, fault)
		fault.judge(t.timeline.all(), 0)
		fmt.Fprintf(progress, "%-16s %3d of %d  %-6s  stall %7.1f ms, and %7.1f ms when mended\n",
			t.kind.name, turn+1, faults, fault.Victim, fault.StallMs, fault.MendedStallMs)
	}
	if t.kind.victim == nobody {
		millions := float64(answers(between(t.timeline.all(), began, time.Now()))) / 1e6
		outcome.CPUSecondsPerMillion = (cpuSeconds(t.group) - cpuBefore) / max(millions, 1e-6)
	}
	_, lastTerm, err := t.leader(ctx, nil)
	outcome.Terms = lastTerm - firstTerm
	return outcome, err
}

func (t trial) strikeAndMend(ctx context.Context, turn int) (f Fault, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("the gateways were still waiting after %v", patience))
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
	}
	recovered := flowing
	if !t.kind.outage() {
		recovered = anyMoment // An overload is a result, and no reason to fail.
	}
	if err := t.timeline.await(ctx, later(f.At.Add(minHold), time.Now().Add(calmMoments*load.MomentLength)), recovered); err != nil {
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
		err = t.timeline.await(ctx, time.Now().Add(rest), flowing)
	}
	f.EndedAt = time.Now()
	return f, err
}

// leader waits for one other than not.
func (t trial) leader(ctx context.Context, not *cluster.Node) (leader *cluster.Node, term uint64, err error) {
	err = cluster.Await(ctx, func() error {
		if leader, err = t.group.Leader(ctx); err != nil {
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
