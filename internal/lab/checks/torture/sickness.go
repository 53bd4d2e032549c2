package torture

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/faults/sickness"
)

// sickFaults draw from the catalogue of package sickness. That catalogue is as long as all other
// faults together, and would crowd them out if each entry were a fault here. A run may still name
// any one sickness, or two joined by a plus sign.
var sickFaults = []fault{
	{name: "sickness", inject: func(r *round) { r.checkP8UnderRandom(1) }, alone: true},
	{name: "sickness-pair", inject: func(r *round) { r.checkP8UnderRandom(2) }, alone: true},
	{name: "noisy-network", inject: (*round).makeNetworkNoisy},
}

// sickDraws is how many sicknesses, or pairs of them, one round of "sickness" or "sickness-pair"
// tries.
const sickDraws = 3

// noises are the sicknesses that cut no link. They can therefore be in force together with any
// other fault, without changing what that fault expects.
var noises = []string{"loss-1-percent", "duplicated-reordered", "three-zones"}

// NeedsNetwork says whether the run draws faults for which the process must call network.Isolate.
// Without that, a run that names no faults leaves them out.
func (c Config) NeedsNetwork() bool {
	if c.XDP || c.Topology.Zones != nil {
		return true
	}
	drawn := func(f fault) bool { return c.draws(f.name) }
	needsIt := func(f fault) bool { return f.needsNetwork && drawn(f) }
	return slices.ContainsFunc(slices.Concat(sickFaults, c.namedSicknesses()), drawn) ||
		slices.ContainsFunc(ordinaryFaults, needsIt)
}

// namedSicknesses makes a fault of each name in Faults that stands for sicknesses.
func (c Config) namedSicknesses() (faults []fault) {
	for _, name := range c.Faults {
		if chosen := c.parseSicknesses(name); chosen != nil {
			inject := func(r *round) { r.checkP8Under(chosen) }
			faults = append(faults, fault{name: name, inject: inject, alone: true})
		}
	}
	return faults
}

// parseSicknesses returns nil unless every part of the name is a sickness that suits the cluster.
func (c Config) parseSicknesses(name string) (chosen []sickness.Fault) {
	for part := range strings.SplitSeq(name, "+") {
		f, found := sickness.Named(part)
		if !found || (f.NeedsRelay && c.Cluster.Relays == 0) {
			return nil
		}
		chosen = append(chosen, f)
	}
	return chosen
}

func (r *round) scene() sickness.Scene {
	leader := r.leader()
	return sickness.Scene{
		Network: r.Cluster.Network, Gateways: []*network.Host{r.Cluster.Network.Home},
		Leader: leader, Followers: cluster.Except(r.cluster.Members, leader),
		Relays: r.cluster.Relays, Turn: r.IntN(1 << 16),
	}
}

func (r *round) makeNetworkNoisy() {
	f, _ := sickness.Named(noises[r.IntN(len(noises))])
	r.onMend(r.begin(f, r.scene()))
}

func (r *round) checkP8UnderRandom(together int) {
	deck := slices.DeleteFunc(slices.Clone(sickness.All), func(f sickness.Fault) bool {
		return f.NeedsRelay && len(r.cluster.Relays) == 0
	})
	r.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	for i := 0; i < sickDraws && r.ctx.Err() == nil && !r.failed(); i++ {
		r.checkP8Under(deck[i*together : (i+1)*together])
		r.awaitRecovery()
	}
}

// checkP8Under starts some sicknesses, checks P8 under them, and mends them. The second of two
// sicknesses is aimed at whoever leads by then. P8 is checked twice, some seconds apart, because a
// way around a fault must keep working for as long as the fault lasts.
func (r *round) checkP8Under(faults []sickness.Fault) {
	links := cutLinks{}
	var names []string
	for _, f := range faults {
		scene := r.scene()
		scene.OnCut = links.add
		defer r.begin(f, scene)()
		names = append(names, f.Name)
		r.wait(0, time.Second)
	}
	r.awaitP8(links, strings.Join(names, "+"))
	r.wait(time.Second, 4*time.Second)
	if r.Longest > 0 && r.IntN(4*sickDraws) == 0 {
		r.countReached("a sickness held for " + shortestHold.String())
		r.wait(shortestHold, shortestHold)
	}
	r.awaitP8(links, strings.Join(names, "+"))
}

func (r *round) begin(f sickness.Fault, scene sickness.Scene) (mend func()) {
	what := f.Name
	if f.Victim != nil {
		what = fmt.Sprintf("%s at %s", f.Name, f.Victim(scene).Name)
	}
	r.note("%s, while %s leads", what, scene.Leader.Name)
	r.countReached("sickness " + f.Name)
	var mends []sickness.Mend
	for _, step := range []func(sickness.Scene) (sickness.Mend, error){f.Setting, f.Begin} {
		if step == nil {
			continue
		}
		mend, err := step(scene)
		r.must(err)
		if err == nil {
			mends = append(mends, mend)
		}
	}
	return func() {
		r.note("mend %s", what)
		for _, mend := range mends {
			r.must(mend())
		}
	}
}

// awaitP8 waits for every service that P8 owes over these links. It asserts no speed.
func (r *round) awaitP8(links cutLinks, under string) {
	if r.failed() {
		return // The run is ending, and more would only repeat why.
	}
	owed := r.owedServices(links)
	if len(owed) == 0 {
		r.countReached("a sickness that left no majority")
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	failures := make(chan error)
	for _, s := range owed {
		go func() {
			err := cluster.Await(ctx, func() error { return s.try(ctx) })
			if err != nil {
				err = fmt.Errorf("%s: %w", s.name, err)
			}
			failures <- err
		}()
	}
	var denied []string
	for range owed {
		if err := <-failures; err != nil {
			denied = append(denied, err.Error())
		}
	}
	r.countOperations("P8", len(owed))
	if len(denied) > 0 && r.ctx.Err() == nil {
		slices.Sort(denied)
		r.history.Violate("P8", "under %s, for %v: %s",
			under, recoveryTimeout, strings.Join(denied, "; "))
	}
}
