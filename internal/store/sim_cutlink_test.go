package store

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// An ordinary run mends every link before it is judged, so it cannot tell whether a step needed one
// of them. These runs have a single fault, a link between two nodes that is cut amid the planner's
// whims, and are judged while it is still cut.

var simCutLink = flag.Bool("sim.cut-link", false, "for TestSimulatorBesideACutLink alone")

const (
	ciCutLinkSeeds = 40

	stoppedByCut  = "one cut link stops what a majority could do"
	restlessByCut = "one cut link keeps an idle range awake"
)

// cutLinkStates must each be reached by some such run.
var cutLinkStates = []string{
	"the leaders of a merge are parted",
	"a follower rests apart from its leader",
}

// runBesideCutLink takes the place of the storm.
func (w *world) runBesideCutLink() {
	a := oneOf(w.sites...)
	b := oneOf(except(w.sites, a)...)
	within(oneOf(rand.N(stormTime), stormTime, stormTime), func() bool {
		source, target := w.leadersOfAMerge()
		if source != target {
			w.reach("the leaders of a merge are parted")
			a = source
			b = target
		}
		return source != target
	})
	time.Sleep(rand.N(2 * tickInterval))
	ways := oneOf([]simLink{{a, b}, {b, a}}, []simLink{oneOf(simLink{a, b}, simLink{b, a})})
	for _, way := range ways {
		w.note("%s stops reaching %s, until the run has been judged", way.from, way.to)
		defer w.cut(way.from, way.to)()
	}
	aWhile()
	w.calm()
	w.judge.demandProgress()
	w.judge.demandRest()
}

// leadersOfAMerge returns nil twice unless a merge is under way.
func (w *world) leadersOfAMerge() (source, target *site) {
	for _, s := range w.sites {
		for r := range s.node().merging {
			other := w.siteRunning(w.ranges[r.Merge.Source.Id].leader)
			if r.leads() && other != nil {
				return other, s
			}
		}
	}
	return nil, nil
}

func (w *world) hasReplica(match func(*node, *replica) bool) bool {
	return slices.ContainsFunc(w.sites, func(s *site) bool {
		n := s.node()
		return slices.ContainsFunc(n.overlapping(nil, nil), func(r *replica) bool {
			return match(n, r)
		})
	})
}

// demandProgress requires that every key can be written, and that every merge ends.
func (j *judge) demandProgress() {
	const timeout = 20 * time.Second
	for _, k := range j.registers {
		before := k.latest
		if !within(timeout, func() bool { j.swap(k); return k.latest != before }) {
			j.fail(stoppedByCut, "key %q cannot be written", k.key)
		}
	}
	isMerging := func(n *node, r *replica) bool {
		return r.leads() && r.Merge != nil && j.w.isInStep(r)
	}
	if !within(timeout, func() bool { return !j.w.hasReplica(isMerging) }) {
		j.fail(stoppedByCut, "a merge has not ended")
	}
}

// demandRest requires that the idle ranges quiesce, and stay so.
func (j *judge) demandRest() {
	isAwake := func(n *node, r *replica) bool {
		if r.group == nil && n.peers.silent[r.leaderNode()] && !n.waking.toWake[r] {
			j.w.reach("a follower rests apart from its leader")
		}
		return r.group != nil && j.w.isInStep(r)
	}
	staysQuiet := func() bool {
		return !within(8*time.Second, func() bool { return j.w.hasReplica(isAwake) })
	}
	if !within(30*time.Second, staysQuiet) {
		j.fail(restlessByCut, "no 8 s have passed without one")
	}
}

// isInStep says that r's range is in the routes with r, and that all its nodes have it. A node that
// has missed a split or a merge cannot take the new range until the link is back, and is offered it
// again and again.
func (w *world) isInStep(r *replica) bool {
	routed, _ := w.routeOf(r.Region.StartKey)
	isRouted := routed.Region.GetId() == r.id() && routed.Peer(r.self.Id) != nil
	return isRouted && routed.All(func(p *metapb.Peer) bool {
		own := w.siteRunning(p.StoreId).node().replicas[r.id()]
		return own != nil && own.self.Id == p.Id
	})
}

func TestSimulatorBesideACutLink(t *testing.T) {
	seeds := *simSeeds
	if seeds == ciSeeds {
		seeds = ciCutLinkSeeds
	}
	seedsReaching := simulate(t, seeded.Build(t, "./internal/store"), seeds, "-sim.cut-link")
	for _, state := range cutLinkStates {
		t.Logf("%6d seeds: %s", seedsReaching[state], state)
		if seedsReaching != nil && seeds >= ciCutLinkSeeds && seedsReaching[state] == 0 {
			t.Errorf("no seed reached this state: %s", state)
		}
	}
}
