package seats

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// world is a coordinator whose nodes consent at once, unless they are silent.
type world struct {
	t *testing.T
	Table
	all        []Node
	generation uint64
	// changes counts the changes that were begun.
	changes int
}

// newWorld has so many nodes in each zone, in racks of perRack. A lone zone has no label.
func newWorld(t *testing.T, perRack int, zoneSizes ...int) *world {
	w := &world{t: t, generation: 1}
	for zone, size := range zoneSizes {
		for i := range size {
			n := Node{Rack: fmt.Sprint("r", i/perRack)}
			if len(zoneSizes) > 1 {
				n.Zone = fmt.Sprint("z", zone)
			}
			w.add(n)
		}
	}
	return w
}

func (w *world) add(n Node) {
	n.ID = uint64(len(w.all) + 1)
	w.all = append(w.all, n)
}

func (w *world) node(id uint64) *Node { return &w.all[id-1] }

func (w *world) review(isSettled bool) (changed map[uint64]Record) {
	changed = w.Review(Review{
		Generation: w.generation, Nodes: slices.Clone(w.all), IsSettled: isSettled,
	})
	for node, r := range changed {
		if r.Version < w.Of(node).Version || !r.Seats.IsValid() || r.target().Has(node) {
			w.t.Fatalf("node %d went from %+v to %+v", node, w.Of(node), r)
		}
		if r.IsChanging() && !r.Agreed {
			w.changes++
		}
		w.Put(node, r)
	}
	return changed
}

func (w *world) consent(node uint64, byBoth bool) {
	w.NoteConsent(node, Consent{w.Of(node).Version, byBoth})
}

// settle runs reviews until every node has been looked at, and none has changed.
func (w *world) settle() *world {
	w.t.Helper()
	idle := 0
	for range 1000 {
		for _, n := range w.all {
			if n.Health == Live || n.Health == Leaving {
				w.consent(n.ID, true)
			}
		}
		idle++
		if len(w.review(true)) > 0 {
			idle = 0
		}
		if idle > len(w.all)/maxChoices {
			return w
		}
	}
	w.t.Fatal("the seats never stop changing")
	return w
}

// outside counts a node's notaries that outlast the nodes for which isDown is true.
func (w *world) outside(owner uint64, isDown func(*Node) bool) int {
	isUp := func(notary uint64) bool { return notary == Log || !isDown(w.node(notary)) }
	return w.Of(owner).Seats.Count(isUp)
}

func (w *world) highestLoad() int {
	return slices.Max(slices.Collect(maps.Values(w.loads(newPool(w.all)))))
}

func TestSmallClustersHaveFewerSeatsAndTheLogFillsOne(t *testing.T) {
	for nodes, want := range map[int]Seats{
		1: {Log}, 2: {Log}, 3: {Log, 2, 3}, 4: {2, 3, 4}, 5: {Log, 2, 3, 4, 5}, 6: {2, 3, 4, 5, 6},
	} {
		got := newWorld(t, 1, nodes).settle().Of(1)
		if !slices.Equal(got.Seats, want) || !got.Seated || got.IsChanging() {
			t.Errorf("of %d nodes, the first has %+v, and not the seats %v", nodes, got, want)
		}
	}
}

func TestAMajorityOutlastsAnyZone(t *testing.T) {
	for _, zones := range [][]int{
		{1, 1, 1}, {2, 1, 1}, {2, 2, 1}, {2, 2, 2}, {3, 3}, {50, 50}, {3, 3, 3}, {200, 200, 2},
		{40, 40, 40, 40}, {5, 5, 5, 5, 5, 5, 5, 5, 5},
	} {
		w := newWorld(t, 2, zones...).settle()
		for _, owner := range w.all {
			for zone := range zones {
				name := fmt.Sprint("z", zone)
				left := w.outside(owner.ID, func(n *Node) bool { return n.Zone == name })
				if s := w.Of(owner.ID).Seats; left <= len(s)/2 {
					t.Fatalf("in zones of %v, zone %d has most of the seats %v", zones, zone, s)
				}
			}
		}
	}
}

func TestFourOfFiveOutlastAnyOtherZone(t *testing.T) {
	for _, zones := range [][]int{
		{3, 3, 3}, {334, 333, 333}, {20, 20, 10}, {2, 2, 2, 2}, {2, 2, 2}, {3, 2, 2}, {3, 3, 2},
	} {
		w := newWorld(t, 2, zones...).settle()
		for _, owner := range w.all {
			for zone := range zones {
				name := fmt.Sprint("z", zone)
				left := w.outside(owner.ID, func(n *Node) bool { return n.Zone == name })
				if name != owner.Zone && left < 4 {
					t.Fatalf("in zones of %v, node %d keeps only %d notaries without zone %d",
						zones, owner.ID, left, zone)
				}
			}
		}
	}
}

func TestWithoutZonesThreeOfFiveNodesSufficeInAnOutage(t *testing.T) {
	for _, w := range []*world{newWorld(t, 1, 7), newWorld(t, 2, 6)} {
		if s := w.settle().Of(1).Seats; !s.Majority(Seats(s.Nodes()[2:]).Has) {
			t.Errorf("the seats %v need the coordinator beside two dead nodes", s)
		}
	}
}

func TestNoTwoRacksHaveAMajority(t *testing.T) {
	for _, w := range []*world{
		newWorld(t, 3, 12), newWorld(t, 10, 60), newWorld(t, 10, 160, 160, 160),
	} {
		w.settle()
		for _, owner := range w.all {
			for _, notary := range w.Of(owner.ID).Seats.Nodes() {
				inRack := func(n *Node) bool { return n.shares(byRack, w.node(notary)) }
				if w.outside(owner.ID, inRack) != len(w.Of(owner.ID).Seats)-1 {
					t.Fatalf("of %d nodes, one has two notaries in a rack", len(w.all))
				}
			}
		}
	}
}

func TestAnotherCertificateGetsNoMajorityHoweverManyNodesItRegisters(t *testing.T) {
	for forged, most := range map[int]int{4: 1, 500: 2} {
		for _, holders := range []int{1, 8} {
			w := newWorld(t, 1, 8)
			for i := range w.all {
				w.all[i].Holder = fmt.Sprint("honest", i%holders)
			}
			for i := range forged {
				w.add(Node{Holder: "thief", Zone: fmt.Sprint("forged", i)})
			}
			w.settle()
			for _, owner := range w.all[:8] {
				left := w.outside(owner.ID, func(n *Node) bool { return n.Holder == "thief" })
				if stolen := len(w.Of(owner.ID).Seats) - left; stolen > most {
					t.Errorf("with %d nodes, the thief has %d seats of node %d",
						forged, stolen, owner.ID)
				}
			}
		}
	}
}

func TestTheLoadIsEvenHoweverTheNodesJoin(t *testing.T) {
	fleet := newWorld(t, 10, 334, 333, 333).all
	for name, atOnce := range map[string]int{"at once": len(fleet), "zone by zone": 25} {
		w := newWorld(t, 1)
		for batch := range slices.Chunk(fleet, atOnce) {
			w.all = append(w.all, batch...)
			if load := w.settle().highestLoad(); load > maxLoad {
				t.Fatalf("%s: of %d nodes, one is the notary of %d", name, len(w.all), load)
			}
		}
		t.Logf("%s: %d changes, and a highest load of %d", name, w.changes, w.highestLoad())
		if w.highestLoad() > fairLoad {
			t.Errorf("%s: one node ends as the notary of %d", name, w.highestLoad())
		}
	}
}

func TestAShortlistDoesNotGrowWithTheCluster(t *testing.T) {
	for _, w := range []*world{
		newWorld(t, 1, 5000), newWorld(t, 5000, 5000), newWorld(t, 20, 1600, 1600, 1600),
		newWorld(t, 1, slices.Repeat([]int{50}, 100)...),
	} {
		if got := len(newPool(w.all).shortlist(w.node(4321))); got > 2*shortlistNodes {
			t.Errorf("a shortlist has %d nodes", got)
		}
	}
}

func TestOnlyTheOwnersOfALostNotaryChangeTheirSeats(t *testing.T) {
	for _, health := range []Health{Quiet, Dead, Leaving, Gone} {
		w := newWorld(t, 4, 20, 20, 20).settle()
		want := w.loads(newPool(w.all))[7]
		if health == Quiet {
			want = 0
		}
		w.changes = 0
		w.node(7).Health = health
		left := w.settle().loads(newPool(w.all))[7]
		if w.changes != want || (left != 0 && health != Quiet) {
			t.Errorf("health %d: %d changes, and not %d, leave it %d seats",
				health, w.changes, want, left)
		}
	}
}

func TestADeadNotaryStaysIfNobodyCanTakeItsSeat(t *testing.T) {
	for nodes, want := range map[int]Seats{3: {Log, 2, 3}, 4: {Log, 3, 4}, 5: {Log, 2, 3, 4, 5}} {
		w := newWorld(t, 1, nodes).settle()
		w.node(2).Health = Dead
		if got := w.settle().Of(1).Seats; !slices.Equal(got, want) {
			t.Errorf("of %d nodes, the first has the seats %v, and not %v", nodes, got, want)
		}
	}
}

func TestSeatsComeToRestAfterAnyChurn(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, 1)
		for range 40 {
			w.add(Node{
				Zone: fmt.Sprint(random.IntN(1 + int(seed%4))), Rack: fmt.Sprint(random.IntN(3)),
			})
			if n := &w.all[random.IntN(len(w.all))]; n.Health != Gone && random.IntN(2) == 0 {
				n.Health = Health(random.IntN(int(Gone) + 1))
			}
			w.review(random.IntN(2) == 0)
		}
		w.settle()
		for _, owner := range w.all {
			mustGo := func(notary uint64) bool { return w.node(notary).Health >= Leaving }
			r := w.Of(owner.ID)
			if owner.Health == Live && (!r.Seated || slices.ContainsFunc(r.Seats.Nodes(), mustGo)) {
				t.Fatalf("seed %d: node %d is left with %+v", seed, owner.ID, r)
			}
		}
	}
}

func BenchmarkAReviewOfAThousandNodesThatKeepChanging(b *testing.B) {
	w := newWorld(nil, 10, 334, 333, 333)
	for i := 0; b.Loop(); i++ {
		for _, n := range w.all {
			w.consent(n.ID, true)
		}
		w.node(1).Health = Health(i % 2)
		w.review(true)
	}
}
