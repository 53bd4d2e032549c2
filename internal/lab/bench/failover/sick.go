package failover

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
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
	// requestsPerCore is the rate, in requests a second, that one core of gateways can send with
	// some slack.
	requestsPerCore = 60_000
)

// sickNetwork is the network of a trial with a sickness.
type sickNetwork struct {
	fault    sickness.Fault
	hold     time.Duration
	network  *network.Network
	gateways []*network.Host
	routes   *routeProber
	// settingLeader is the member that led when the fault's Setting was made, or nil if the fault
	// has none. A Setting arranges the hosts around that member, so it must lead at each injection.
	settingLeader *cluster.Node
}

// newSickNetwork makes the network, and changes config so that the cluster and the load run on it.
func newSickNetwork(fault sickness.Fault, config *Config) (*sickNetwork, error) {
	net, err := network.New()
	if err != nil {
		return nil, err
	}
	w := &sickNetwork{
		fault:    fault,
		hold:     config.Hold,
		network:  net,
		gateways: []*network.Host{net.Home},
	}
	// Each host's delayed packets pass through one thread, so a heavy load needs more gateway
	// hosts. Both numbers divide evenly into three zones.
	machines := 3
	if config.Load.Rate > 300_000 {
		machines = 6
	}
	for len(w.gateways) < machines {
		host, err := net.AddHost()
		if err != nil {
			net.Close()
			return nil, err
		}
		w.gateways = append(w.gateways, host)
	}
	for _, host := range w.gateways {
		config.Load.Machines = append(config.Load.Machines, host)
	}
	// The threads that delay packets need cores of their own. With some, the share of packets that
	// they delivered late between three zones fell from 17% to 5%. They get the cores that the
	// gateways do not need at this rate, but at least a fifth and at most two thirds.
	cores := runtime.GOMAXPROCS(0)
	unneeded := cores - int(math.Ceil(config.Load.Rate/requestsPerCore))
	config.Load.SpareCores = min(max(unneeded, cores/5), cores*2/3)
	config.Cluster.Network = net
	if config.Ranges == 0 {
		config.Ranges = sickRanges
	}
	return w, nil
}

// attach prepares a running group for the trial, before its load starts.
func (w *sickNetwork) attach(ctx context.Context, group *cluster.Cluster) (err error) {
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
	w.routes, err = startRouteProber(group)
	return err
}

func (w *sickNetwork) close() {
	if w.routes != nil {
		w.routes.close()
	}
	w.network.Close()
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
	r.wait(quietFrom.at.Add(quietTime), anyMoment)
	quietTo := r.sample()
	leader := quietTo.leader
	if t.sick.settingLeader != nil {
		leader = t.sick.settingLeader
	}
	if r.err == nil && leader == nil {
		leader, r.err = t.group.Leader(ctx)
	}
	if r.err != nil {
		return Fault{}, r.err
	}

	scene := t.sick.scene(t.group, leader, turn)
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
	r.wait(f.At.Add(reactionTime), anyMoment)
	sickFrom := r.sample()
	r.wait(f.At.Add(t.sick.hold), anyMoment)
	sickTo := r.sample()
	f.MendedAt = time.Now()
	err = mend()
	if err != nil {
		return f, err
	}

	// A wait is counted only when it ends. So let the requests that the fault left waiting be
	// answered before the figures are taken.
	r.wait(time.Now().Add(load.MomentLength), flowing)
	r.awaitRoutes(f.At, f.MendedAt)
	quiet := t.periodOf(quietFrom, quietTo)
	after, last := r.awaitSpread(quiet)
	f.EndedAt = time.Now()
	if r.err != nil {
		return f, r.err
	}

	routeStall, _ := t.sick.routes.longest(f.At, f.MendedAt)
	*f.Sick = Sick{
		Quiet: quiet, During: t.periodOf(sickFrom, sickTo), After: after,
		RouteStallMs: float64(routeStall.Microseconds()) / 1000,
		Terms:        sickTo.term - quietTo.term, TermsAfter: last.term - sickTo.term,
		SpreadAgain:   after.isAsSpreadAs(quiet),
		SpreadAfterMs: float64(last.at.Sub(f.MendedAt).Milliseconds()),
	}
	moments := t.timeline.all()
	f.Sick.During.P99Ms = load.P99Ms(between(moments, f.At.Add(reactionTime), f.drainedAt(moments)))
	return f, nil
}

// prepare waits until the gateways have found every relay, and the leader is where it should be.
func (t trial) prepare(ctx context.Context) error {
	r := recorder{trial: t, ctx: ctx}
	from := r.sample()
	for deadline := from.at.Add(spreadTimeout); r.err == nil && from.at.Before(deadline); {
		r.wait(from.at.Add(sampleTime), flowing)
		to := r.sample()
		if t.periodOf(from, to).usesAll(t.group.Relays) {
			break
		}
		from = to
	}
	if r.err != nil || t.sick.settingLeader == nil || r.sample().leader == t.sick.settingLeader {
		return r.err
	}
	operator := adminclient.New(t.group.Addrs(), t.group.Dialer())
	// A member that was cut off a moment ago may not be able to take over yet.
	r.err = cluster.Await(ctx, func() error {
		return operator.Post(ctx,
			"/api/handover", admin.Handover{To: t.sick.settingLeader.Name}, nil)
	})
	r.wait(time.Now().Add(reactionTime), flowing)
	return r.err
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
		r.err = r.timeline.await(r.ctx, until, wanted)
	}
}

func (r *recorder) awaitRoutes(from, to time.Time) {
	if r.err != nil {
		return
	}
	r.err = cluster.Await(r.ctx, func() error {
		if _, answered := r.sick.routes.longest(from, to); !answered {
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
		r.wait(from.at.Add(sampleTime), anyMoment)
		to := r.sample()
		period := r.periodOf(from, to)
		if r.err != nil || period.isAsSpreadAs(quiet) || to.at.After(deadline) {
			return period, to
		}
		from = to
	}
}
