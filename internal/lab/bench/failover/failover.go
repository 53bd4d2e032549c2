// Package failover measures what a fault costs the gateways: above all the stall, which is the
// longest time that any request waits for its timestamp.
//
// For each kind of fault it starts a fresh group on some of this machine's cores, and loads it from
// the other cores with package load. It then injects the fault and mends it, several times over.
// The load reports its waits in intervals of 100 ms, called moments, and every figure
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
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/faults/sickness"
)

// Config describes a measurement.
type Config struct {
	rig.Config          // Run chooses whether its cluster is Faulty.
	Kinds      []string // The names of the faults, from Kinds and SickKinds.
	Faults     int      // How many times each kind is injected.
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
	known := slices.Concat(Kinds(c.Cluster.Relays, len(c.Sites) > 0), SickKinds(c.Cluster.Relays))
	for _, name := range c.Kinds {
		if !slices.Contains(known, name) {
			return fmt.Errorf(
				"there is no fault %q with these --relays and --sites: choose from %s",
				name, strings.Join(known, ", "))
		}
	}
	switch {
	case c.Faults < 1:
		return errors.New("--faults must be at least 1")
	case c.Cluster.Members < 3:
		return errors.New("--members must be at least 3, or no fault can be survived")
	case c.hasSickness() && c.Hold < 2*reactionTime:
		return fmt.Errorf("--hold must be at least %v", 2*reactionTime)
	}
	return c.Config.Check()
}

// NeedsNetwork says whether the process must call network.Isolate before Run.
func (c Config) NeedsNetwork() bool { return c.hasSickness() || c.Config.NeedsNetwork() }

func (c Config) hasSickness() bool {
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
		outcome, err := measure(ctx, config, kindNamed(name))
		if err != nil {
			return report, cmp.Or(ctx.Err(), fmt.Errorf("%s: %w", name, err))
		}
		report.Kinds = append(report.Kinds, outcome)
		report.Violations += outcome.Violations
	}
	return report, nil
}

// trial is one kind of fault on one group.
type trial struct {
	*rig.Rig
	kind   kind
	routes *routeProber // Nil if there are no ranges.
	rate   float64      // Requests a second.
	sick   *sickNetwork // Nil unless the fault is a sickness.
}

func measure(ctx context.Context, config Config, k kind) (outcome Outcome, err error) {
	config.Cluster.Faulty = k.needsFaultyMachine
	t := trial{kind: k, rate: config.Load.Rate}
	if fault, sick := sickness.Named(k.name); sick {
		t.sick = &sickNetwork{fault: fault, hold: config.Hold}
		config.Impaired = true
		config.Ranges = cmp.Or(config.Ranges, sickRanges)
		config.BeforeLoad = t.sick.attach
	}
	result, err := rig.Run(ctx, config.Config, func(ctx context.Context, r *rig.Rig) (err error) {
		t.Rig = r
		if config.Ranges > 0 {
			t.routes, err = startRouteProber(r.Group)
			if err != nil {
				return err
			}
			defer t.routes.close()
		}
		outcome, err = t.play(ctx, config.Faults, config.Progress)
		return err
	})
	if err != nil {
		return Outcome{}, err
	}
	outcome.summarise(result, t.Timeline.All())
	return outcome, nil
}

// NeedsFaultyMachine says whether one of Kinds can be injected only into a cluster that is Faulty.
func NeedsFaultyMachine(name string) bool { return kindNamed(name).needsFaultyMachine }

// Inject injects one of Kinds into a running rig, and mends it. The turn chooses among the victims.
func Inject(ctx context.Context, r *rig.Rig, name string, turn int) (Fault, error) {
	fault, err := trial{Rig: r, kind: kindNamed(name)}.strikeAndMend(ctx, turn)
	if err == nil {
		fault.computeStalls(r.Timeline.All(), 0)
	}
	return fault, err
}

func (t trial) play(ctx context.Context, faults int, progress io.Writer) (Outcome, error) {
	outcome := Outcome{Kind: t.kind.name}
	_, firstTerm, err := t.Leader(ctx, nil)
	if err != nil {
		return outcome, err
	}
	began := time.Now()
	cpuBefore := rig.CPUSeconds(t.Group.Nodes()...)
	if err := t.Timeline.Await(ctx, began.Add(leadIn), load.AnyMoment); err != nil {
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
		fault.computeStalls(t.Timeline.All(), 0)
		fmt.Fprintf(progress, "%-16s %3d of %d  %-6s  stall %7.1f ms, and %7.1f ms when mended\n",
			t.kind.name, turn+1, faults, fault.Victim, fault.StallMs, fault.MendedStallMs)
		if fault.Sick != nil {
			fmt.Fprintf(progress, "%16s %v\n", "", fault.Sick)
		}
	}
	if t.kind.victim == nobody {
		millions := float64(answers(load.Between(t.Timeline.All(), began, time.Now()))) / 1e6
		cpuUsed := rig.CPUSeconds(t.Group.Nodes()...) - cpuBefore
		outcome.CPUSecondsPerMillion = cpuUsed / max(millions, 1e-6)
	}
	_, lastTerm, err := t.Leader(ctx, nil)
	outcome.Terms = lastTerm - firstTerm
	return outcome, err
}

// strikeAndMend injects a fault, waits until the gateways are served without the victim, mends the
// fault, and waits until the group is complete again.
func (t trial) strikeAndMend(ctx context.Context, turn int) (f Fault, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout,
		fmt.Errorf("the gateways were still waiting after %v", recoveryTimeout))
	defer cancel()
	if err := t.PlaceLeader(ctx); err != nil {
		return f, err
	}
	leader, _, err := t.Leader(ctx, nil)
	if err != nil {
		return f, err
	}
	node := t.kind.victim.pick(t.Group, leader, turn)
	if t.kind.victim != nobody {
		f.Victim = node.Name
	}
	// Otherwise every fault would come at the same point between two heartbeats.
	time.Sleep(rand.N(load.MomentLength))

	f.At = time.Now()
	if err := t.kind.strike(t.Group, node); err != nil {
		return f, err
	}
	if t.kind.victim == theLeader {
		if _, _, err := t.Leader(ctx, node); err != nil {
			return f, err
		}
		if err := t.awaitCompleteRangeMap(ctx, &f, node); err != nil {
			return f, err
		}
	}
	recovered := load.Flowing
	if !t.kind.outage() {
		// Nothing was taken away, so if gateways are stuck the group is overloaded. That is a
		// result to report, and no reason to fail the measurement.
		recovered = load.AnyMoment
	}
	holdUntil := later(f.At.Add(minHold), time.Now().Add(normalMoments*load.MomentLength))
	if err := t.Timeline.Await(ctx, holdUntil, recovered); err != nil {
		return f, err
	}

	f.MendedAt = time.Now()
	if err := t.kind.mend(t.Group, node); err != nil {
		return f, err
	}
	if t.kind.outage() {
		if err := t.Group.Settle(ctx); err != nil {
			return f, err
		}
		err = t.Timeline.Await(ctx, time.Now().Add(restAfterMend), load.Flowing)
	}
	f.EndedAt = time.Now()
	if err == nil {
		err = t.awaitRoutes(ctx, &f)
	}
	return f, err
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
