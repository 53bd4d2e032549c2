package routesim

// This storm is of hints alone. Ranges elect leaders, nodes die and return, reports and heartbeats
// are late or lost, and one node lists whatever it likes.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/placement/leadhint"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	hintNodes  = 6
	hintRanges = 12
	liar       = rangemap.NodeID(1)
	listLasts  = 2 * time.Second
)

type hintWorld struct {
	random *rand.Rand
	now    time.Duration
	truth  []rangemap.Range
	isDead map[rangemap.NodeID]bool
	ranges *rangemap.Map
	hints  leadhint.Table
	// listed has each node's last list, and stamps the map's stamp when that arrived.
	listed map[rangemap.NodeID]leadhint.List
	stamps map[rangemap.NodeID]rangemap.Stamp
	// inTransit has the lists that have been made, and have yet to arrive.
	inTransit map[rangemap.NodeID][]uint64
	reached   map[string]int
}

func newHintWorld(seed uint64, reached map[string]int) *hintWorld {
	w := &hintWorld{
		random: rand.New(rand.NewPCG(seed, 1)), ranges: rangemap.New(), reached: reached,
		isDead: map[rangemap.NodeID]bool{}, listed: map[rangemap.NodeID]leadhint.List{},
		stamps: map[rangemap.NodeID]rangemap.Stamp{}, inTransit: map[rangemap.NodeID][]uint64{},
	}
	for id := range rangemap.NodeID(hintNodes) {
		w.ranges.PutNode(rangemap.NodeRecord{ID: id + 1}, 0)
	}
	for i := range byte(hintRanges) {
		r := rangemap.Range{ID: rangemap.RangeID(i + 1), Start: []byte{i}, End: []byte{i + 1}}
		for k, node := range w.random.Perm(hintNodes)[:4] {
			replica := rangemap.Replica{Node: rangemap.NodeID(node + 1), Learner: k == 3}
			r.Replicas = append(r.Replicas, replica)
		}
		r.Leader = r.Replicas[0].Node
		w.truth = append(w.truth, r)
		w.ranges.Learn(r)
	}
	return w
}

func (w *hintWorld) step() {
	w.now += time.Duration(w.random.IntN(20)) * time.Millisecond
	r := &w.truth[w.random.IntN(hintRanges)]
	node := rangemap.NodeID(1 + w.random.IntN(hintNodes))
	switch n := w.random.IntN(100); {
	case n < 10:
		r.Leader = r.Replicas[w.random.IntN(3)].Node
		r.Term++
	case n < 20:
		w.ranges.Learn(*r)
	case n < 21:
		w.isDead[node] = !w.isDead[node]
	case !w.isDead[node]:
		w.beat(node)
	}
}

// beat either makes a node's list or delivers it. It dates the list as the leader does.
func (w *hintWorld) beat(node rangemap.NodeID) {
	served, isMade := w.inTransit[node]
	if !isMade {
		for _, r := range w.truth {
			if r.Leader == node || (node == liar && w.random.IntN(2) == 0) {
				served = append(served, uint64(r.ID))
			}
		}
		w.inTransit[node] = served
		return
	}
	delete(w.inTransit, node)
	w.listed[node] = leadhint.List{Served: served, Stamp: w.stamps[node], Until: w.now + listLasts}
	w.stamps[node] = w.ranges.Stamp()
	w.hints.Put(node, w.listed[node], w.now)
}

func (w *hintWorld) judge(truth rangemap.Range) error {
	route, _ := w.ranges.Range(truth.ID)
	named := w.hints.LeaderOf(&route)
	own := w.listed[route.Leader]
	isDefended := own.Until > w.now && slices.Contains(own.Served, uint64(route.ID))
	replica, isThere := route.On(named)
	switch {
	case named == route.Leader:
		// The hints have changed nothing.
	case !isThere || replica.Learner:
		return fmt.Errorf("node %d is named, which has no vote in range %d", named, route.ID)
	case isDefended:
		return fmt.Errorf("node %d has drawn range %d from a leader that lists it", named, route.ID)
	case named != liar && route.Term == truth.Term:
		return fmt.Errorf("an old list has taken range %d back to node %d", route.ID, named)
	case named == liar && truth.Leader != liar:
		w.reached["a range that the liar has drawn"]++
	case named == truth.Leader:
		w.reached["a hint that is ahead of its route"]++
	}
	return nil
}

// settle kills the liar and another node, and lets the others lead. No range reports.
func (w *hintWorld) settle() error {
	const other = liar + 1
	survives := func(r rangemap.Replica) bool { return r.Node != liar && r.Node != other }
	for i := range w.truth {
		r := &w.truth[i]
		r.Leader = r.Replicas[slices.IndexFunc(r.Replicas, survives)].Node
	}
	w.now += listLasts
	for range 6 {
		for node := other + 1; node <= hintNodes; node++ {
			w.beat(node)
		}
	}
	for _, truth := range w.truth {
		route, _ := w.ranges.Range(truth.ID)
		if named := w.hints.LeaderOf(&route); named != truth.Leader {
			return fmt.Errorf("range %d is still routed to node %d", truth.ID, named)
		}
	}
	return nil
}

func TestHintsNameOnlyVotersAndFindTheNewLeaders(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range *seeds {
		w := newHintWorld(seed, reached)
		for range stepsPerSeed {
			w.step()
			if err := w.judge(w.truth[w.random.IntN(hintRanges)]); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		if err := w.settle(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	mustHaveReached(t, reached,
		"a range that the liar has drawn", "a hint that is ahead of its route")
}

func TestEachRuleOfHintsIsMissedWhenTakenOut(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]mutant.Mutant{
		"a learner will do": {Old: "!replica.Learner && ", New: "", Says: "has no vote"},
		"the leader's list counts for nothing": {
			Old: " || own.has(route.ID)", New: "", Says: "a leader that lists it",
		},
		"any list is new enough": {
			Old: "list.Stamp >= route.Stamp && ", New: "", Says: "an old list",
		},
		"no list ends": {Old: "each.Until <= now", New: "false", Says: "is still routed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.File = "internal/placement/leadhint/leadhint.go"
			m.CaughtBy(t, "./internal/lab/sim/routesim", "TestHints")
		})
	}
}
