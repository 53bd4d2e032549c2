package failover

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/faults/sickness"
)

// This file measures the gray failures of package sickness. A dead node is measured until the group
// has recovered without it, but the group may never work around a sick one. So a sickness lasts for
// a fixed time, and what counts is the service in that time.

const (
	// reactionTime is how long a cluster may take to work around a sickness. The service during a
	// sickness is measured from then on.
	reactionTime = time.Second
	// quietTime comes before each fault, and is when the normal service is measured.
	quietTime = 2 * time.Second
	// sampleTime is the period over which the frontends' shares of the load are taken.
	sampleTime = time.Second
	// spreadTimeout is how long the load may take to spread over the frontends, at the start and
	// after each fault.
	spreadTimeout = 10 * time.Second
	// sickRanges is the number of ranges to report if the configuration asks for none, so that
	// there are routes to look up.
	sickRanges = 100
)

// sickNetwork is the network of a trial with a sickness.
type sickNetwork struct {
	fault    sickness.Fault
	hold     time.Duration
	network  *network.Network
	gateways []*network.Host
	// settingLeader is the member that led when the fault's Setting was made, or nil if the fault
	// has none. A Setting arranges the hosts around that member, so it must lead at each injection.
	settingLeader *cluster.Node
}

// attach prepares a running group for the trial, before its load starts.
func (w *sickNetwork) attach(ctx context.Context, r *rig.Rig) (err error) {
	w.network = r.Network
	w.gateways = r.GatewayHosts
	group := r.Group
	if w.fault.Setting != nil {
		w.settingLeader, err = group.Leader(ctx)
		if err != nil {
			return err
		}
		_, err = w.fault.Setting(w.scene(group, w.settingLeader, 0))
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *sickNetwork) scene(group *cluster.Cluster, leader *cluster.Node, turn int) sickness.Scene {
	return sickness.Scene{
		Network: w.network, Leader: leader, Followers: cluster.Except(group.Members, leader),
		Relays: group.Relays, Gateways: w.gateways, Turn: turn,
	}
}

// playSickness plays one fault: a quiet time, the sickness, and then the time until the load has
// spread out again.
func (t trial) playSickness(ctx context.Context, turn int) (Fault, error) {
	limit := t.sick.hold + 2*spreadTimeout + recoveryTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, limit,
		fmt.Errorf("the gateways were still waiting after %v", limit))
	defer cancel()
	if turn == 0 || t.sick.settingLeader != nil {
		err := t.prepare(ctx)
		if err != nil {
			return Fault{}, err
		}
	}
	r := recorder{trial: t, ctx: ctx}
	quietFrom := r.sample()
	r.wait(quietFrom.at.Add(quietTime), load.AnyMoment)
	quietTo := r.sample()
	leader := quietTo.leader
	if t.sick.settingLeader != nil {
		leader = t.sick.settingLeader
	}
	if r.err == nil && leader == nil {
		leader, r.err = t.Group.Leader(ctx)
	}
	if r.err != nil {
		return Fault{}, r.err
	}

	scene := t.sick.scene(t.Group, leader, turn)
	f := Fault{Sick: new(Sick)}
	if t.sick.fault.Victim != nil {
		f.Victim = t.sick.fault.Victim(scene).Name
	}
	// Otherwise every fault would come at the same point between two heartbeats.
	time.Sleep(rand.N(load.MomentLength))
	f.At = time.Now()
	mend, err := t.sick.fault.Begin(scene)
	if err != nil {
		return f, err
	}
	r.wait(f.At.Add(reactionTime), load.AnyMoment)
	sickFrom := r.sample()
	r.wait(f.At.Add(t.sick.hold), load.AnyMoment)
	sickTo := r.sample()
	f.MendedAt = time.Now()
	err = mend()
	if err != nil {
		return f, err
	}

	// A wait is counted only when it ends. So let the requests that the fault left waiting be
	// answered before the figures are taken.
	r.wait(time.Now().Add(load.MomentLength), load.Flowing)
	r.awaitRoutes(f.At, f.MendedAt)
	quiet := t.periodOf(quietFrom, quietTo)
	after, last := r.awaitSpread(quiet)
	f.EndedAt = time.Now()
	if r.err != nil {
		return f, r.err
	}

	routeStall, _ := t.routes.longest(f.At, f.MendedAt)
	*f.Sick = Sick{
		Quiet: quiet, During: t.periodOf(sickFrom, sickTo), After: after,
		RouteStallMs: float64(routeStall.Microseconds()) / 1000,
		Terms:        sickTo.term - quietTo.term, TermsAfter: last.term - sickTo.term,
		SpreadAgain:   after.isAsSpreadAs(quiet),
		SpreadAfterMs: float64(last.at.Sub(f.MendedAt).Milliseconds()),
	}
	moments := t.Timeline.All()
	during := load.Between(moments, f.At.Add(reactionTime), f.drainedAt(moments))
	f.Sick.During.P99Ms = load.Sum(during).P99Ms
	return f, nil
}

// prepare waits until the gateways have found every relay, and the leader is where it should be.
func (t trial) prepare(ctx context.Context) error {
	r := recorder{trial: t, ctx: ctx}
	from := r.sample()
	for deadline := from.at.Add(spreadTimeout); r.err == nil && from.at.Before(deadline); {
		r.wait(from.at.Add(sampleTime), load.Flowing)
		to := r.sample()
		if t.periodOf(from, to).usesAll(t.Group.Relays) {
			break
		}
		from = to
	}
	if r.err != nil || t.sick.settingLeader == nil {
		return r.err
	}
	return t.HandOverTo(ctx, t.sick.settingLeader)
}

// recorder carries out the steps of one fault, and keeps the first error. After an error its
// methods do nothing, so that the caller need not check each step.
type recorder struct {
	trial
	ctx context.Context
	err error
}

func (r *recorder) wait(until time.Time, wanted func(load.Moment) bool) {
	if r.err == nil {
		r.err = r.Timeline.Await(r.ctx, until, wanted)
	}
}

func (r *recorder) awaitRoutes(from, to time.Time) {
	if r.err != nil {
		return
	}
	r.err = cluster.Await(r.ctx, func() error {
		if _, answered := r.routes.longest(from, to); !answered {
			return errors.New(
				"a lookup of a route was still waiting long after the fault had ended")
		}
		return nil
	})
}

// awaitSpread returns the first period in which the load is spread as it was in the quiet period.
// If there is none within spreadTimeout, it returns the last one.
func (r *recorder) awaitSpread(quiet Period) (Period, sample) {
	from := r.sample()
	deadline := from.at.Add(spreadTimeout)
	for {
		r.wait(from.at.Add(sampleTime), load.AnyMoment)
		to := r.sample()
		period := r.periodOf(from, to)
		if r.err != nil || period.isAsSpreadAs(quiet) || to.at.After(deadline) {
			return period, to
		}
		from = to
	}
}
