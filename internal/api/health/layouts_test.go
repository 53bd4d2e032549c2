package health

// These tests run the choosers of keepers and notaries on every small layout. They judge service by
// the rules that the roll and the storage nodes act on, and never by package outage.

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/seats"
)

// A layout has the number of nodes in each rack of each zone.
type layout [][]int

// partitions lists the ways to write a total as a falling sum of parts up to most.
func partitions(total, most int) (all [][]int) {
	if total == 0 {
		return [][]int{nil}
	}
	for first := min(total, most); first > 0; first-- {
		for _, rest := range partitions(total-first, first) {
			all = append(all, append([]int{first}, rest...))
		}
	}
	return all
}

// layouts returns all those of three to seven nodes, and some large ones that are very uneven.
func layouts() []layout {
	all := []layout{
		{{20, 1, 1}}, {{20}, {1}, {1}}, {{9, 9}, {2}, {1}}, {{16}, {5, 1}}, {{1, 1, 1}, {3, 2}},
	}
	for nodes := 3; nodes <= 7; nodes++ {
		for _, zones := range partitions(nodes, nodes) {
			begun := []layout{nil}
			for _, size := range zones {
				var longer []layout
				for _, l := range begun {
					for _, racks := range partitions(size, size) {
						longer = append(longer, append(slices.Clone(l), racks))
					}
				}
				begun = longer
			}
			all = append(all, begun...)
		}
	}
	return all
}

// fleet is storage nodes that answer at once, with a leader's choosers. Node i has the ID i+1.
type fleet struct {
	*testing.T
	layout    layout
	nodes     []placement.QuorumNode
	needs     outage.Needs
	now       time.Duration
	state     leadership.State
	publisher *roll.Publisher
	held      map[uint64]roll.Holding
	ledger    roll.Ledger
	seats     seats.Table
}

func newFleet(t *testing.T, l layout) *fleet {
	f := &fleet{T: t, layout: l, held: map[uint64]roll.Holding{}}
	for z, racks := range l {
		for r, size := range racks {
			n := placement.QuorumNode{Zone: fmt.Sprint("z", z), Rack: fmt.Sprint("r", r)}
			f.nodes = append(f.nodes, slices.Repeat([]placement.QuorumNode{n}, size)...)
		}
	}
	f.state = leadership.State{Generation: 1, FormatLevel: roll.FormatLevel}
	f.state.Records = map[string][]byte{}
	fence := leadership.Fence{Generation: 1, Term: 1}
	f.publisher = roll.NewPublisher(fence, func(uint64) bool { return true })
	return f
}

// settle runs both choosers until neither has changed anything for some seconds.
func (f *fleet) settle() *fleet {
	quiet := 0
	for range 100 {
		quiet++
		keepersChanged := f.stepRoll()
		seatsChanged := f.stepSeats()
		if keepersChanged || seatsChanged {
			quiet = 0
		}
		if quiet > 5 {
			return f
		}
	}
	f.Fatalf("in %v, the choosers never come to rest", f.layout)
	return nil
}

func (f *fleet) stepRoll() (hasChanged bool) {
	contents := roll.Contents{Needs: f.needs}
	for i, n := range f.nodes {
		contents.Nodes = append(contents.Nodes, roll.Node{
			ID: uint64(i + 1), Zone: n.Zone, Rack: n.Rack, IsInMaintenance: n.IsInMaintenance,
		})
	}
	f.now += time.Second
	commit, calls := f.publisher.Step(f.now, f.state, contents)
	for _, call := range calls {
		id := call.Node.ID
		if call.Offer != nil {
			f.held[id] = f.held[id].With(*call.Offer)
		}
		f.publisher.Answered(f.now, id, &roll.Answer{Holding: f.held[id]})
	}
	if commit != nil {
		maps.Copy(f.state.Records, commit)
		f.ledger, _ = roll.LedgerIn(f.state.Records)
	}
	return !slices.Equal(f.ledger.Latest.Former, f.ledger.Latest.Keepers)
}

func (f *fleet) stepSeats() (hasChanged bool) {
	review := seats.Review{Generation: 1, IsSettled: true, Needs: f.needs}
	for i, n := range f.nodes {
		id := uint64(i + 1)
		review.Nodes = append(review.Nodes, seats.Node{
			ID: id, Zone: n.Zone, Rack: n.Rack, IsInMaintenance: n.IsInMaintenance,
		})
		f.seats.NoteConsent(id, seats.Consent{Version: f.seats.Of(id).Version, ByBoth: true})
	}
	changed := f.seats.Review(review)
	for id, record := range changed {
		f.seats.Put(id, record)
	}
	return len(changed) > 0
}

// stopsWithout says what the loss of some nodes stops, or returns "".
func (f *fleet) stopsWithout(isLost func(placement.QuorumNode) bool) string {
	var left []uint64
	for i, n := range f.nodes {
		if !isLost(n) {
			left = append(left, uint64(i+1))
		}
	}
	// The second is what a leader needs after a pause or an election has left its log unproven.
	if r := f.ledger.Latest; !r.IsSettledBy(left) || !r.Judge(left, nil).IsConclusive {
		return fmt.Sprint("the roll, which has the keepers ", r.Keepers)
	}
	answers := func(id uint64) bool { return id == seats.Log || slices.Contains(left, id) }
	for _, id := range left {
		if record := f.seats.Of(id); !record.Majority(answers) {
			return fmt.Sprintf("node %d, which has the seats %v", id, record.Seats)
		}
	}
	return ""
}

func inPlace(place outage.Place) func(placement.QuorumNode) bool {
	return func(n placement.QuorumNode) bool { return place.Has(n.Zone, n.Rack) }
}

func (f *fleet) places() (all []outage.Place) {
	for _, n := range f.nodes {
		for _, p := range []outage.Place{outage.ZoneOf(n.Zone), outage.RackOf(n.Zone, n.Rack)} {
			if !slices.Contains(all, p) {
				all = append(all, p)
			}
		}
	}
	return all
}

// mains returns the places that a range needs, for every way to place its three replicas.
func (f *fleet) mains() (all []outage.Main) {
	for a := range f.nodes {
		for b := range a {
			for c := range b {
				replicas := outage.Replicas{}
				for _, i := range []int{a, b, c} {
					replicas.Add(f.nodes[i].Zone, f.nodes[i].Rack, 1)
				}
				main := replicas.Main()
				isSame := func(other outage.Main) bool { return maps.Equal(main, other) }
				if !slices.ContainsFunc(all, isSame) {
					all = append(all, main)
				}
			}
		}
	}
	return all
}

// status is that of a cluster whose members and replicas could lose any place, or two nodes.
func (f *fleet) status() *Overview {
	q := placement.Quorums{All: f.ledger.Quorums(), Nodes: map[uint64]placement.QuorumNode{}}
	q.Faults.IsDown = func(uint64) bool { return false }
	for i, n := range f.nodes {
		id := uint64(i + 1)
		q.Nodes[id] = n
		q.All = append(q.All, f.seats.Of(id).Quorums(id)...)
	}
	o := zonedOverview("z0,z1,z2,z3,z4")
	o.Census.SpareVoters = 2
	o.Census.Zones = nil
	for z := range f.layout {
		o.Census.Zones = append(o.Census.Zones, ZoneCensus{Name: zone.Name(fmt.Sprint("z", z))})
	}
	o.Census.judgeQuorums(q)
	o.findLeader()
	o.evaluate(today)
	return o
}

// checkStatus demands that just those places are called losable which are.
func (f *fleet) checkStatus() {
	o := f.status()
	outlastsRacks := true
	for _, place := range f.places() {
		stops := f.stopsWithout(inPlace(place))
		if place.IsRack {
			outlastsRacks = outlastsRacks && stops == ""
			continue
		}
		isCalledLosable := slices.Contains(o.ZonesWhoseLossIs(Survivable), zone.Name(place.Zone))
		if isCalledLosable != (stops == "") {
			f.Errorf("in %v, %v stops %q, and status says %+v", f.layout, place, stops, o.Zones)
		}
	}
	hasFiveOfEach := len(f.ledger.Latest.Keepers) >= 5
	for i := range f.nodes {
		hasFiveOfEach = hasFiveOfEach && len(f.seats.Of(uint64(i+1)).Seats) >= 5
	}
	if o.Survives.Rack != outlastsRacks || (o.Survives.Stores == 2) != hasFiveOfEach ||
		o.Survives.Stores == 0 {
		f.Errorf("in %v, status wrongly says %+v", f.layout, o.Survives)
	}
}

func TestServiceOutlastsWhateverTheReplicasDoInEveryLayout(t *testing.T) {
	for _, l := range layouts() {
		f := newFleet(t, l)
		for _, f.needs.Main = range f.mains() {
			f.settle().checkStatus()
			for _, place := range f.places() {
				stops := f.stopsWithout(inPlace(place))
				if stops != "" && !f.needs.Main[place] {
					t.Errorf("in %v, with most replicas in %v, the loss of %v stops %s",
						l, f.needs.Main, place, stops)
				}
			}
		}
	}
}

// Among three zones, three keepers are still chosen if a zone would otherwise have half.
func TestFiveReplicasKeepTheirNotariesAndTheRollWithoutAnyTwoNodes(t *testing.T) {
	for _, l := range layouts() {
		f := newFleet(t, l)
		if len(f.nodes) < 5 {
			continue
		}
		f.settle().needs.TwoSpare = true
		if r := f.settle().ledger.Latest; len(l) <= 2 && !r.IsSettledBy(r.Keepers[2:]) {
			t.Errorf("in %v, the keepers are %v", l, r.Keepers)
		}
		for i := range f.nodes {
			s := f.seats.Of(uint64(i + 1)).Seats
			if !s.Majority(s[:len(s)-2].Has) {
				t.Errorf("in %v, node %d has the seats %v", l, i+1, s)
			}
		}
	}
}

func TestServiceOutlastsMaintenanceOfAnyPlaceInEveryLayout(t *testing.T) {
	for _, l := range layouts() {
		f := newFleet(t, l).settle()
		for _, place := range f.places() {
			if len(slices.DeleteFunc(slices.Clone(f.nodes), inPlace(place))) < 2 {
				continue // That is refused.
			}
			for i, n := range f.nodes {
				f.nodes[i].IsInMaintenance = inPlace(place)(n)
			}
			f.settle().checkStatus()
			if stops := f.stopsWithout(inPlace(place)); stops != "" {
				t.Errorf("in %v, maintenance of %v stops %s", l, place, stops)
			}
			if len(l) > 2 && !f.status().Survives.Zone {
				t.Errorf("in %v, a zone is needed while %v is in maintenance, but runs", l, place)
			}
		}
	}
}

func TestEachRuleOfTheFourQuorumsIsMissedWhenRemoved(t *testing.T) {
	for name, m := range map[string]mutant.Mutant{
		"an unproven log needs over half": {
			File: "internal/roll/roll.go", Old: "max(r.needed(list), toProve)",
			New: "min(r.needed(list), toProve)", Says: "stops the roll",
		},
		"three seats may be better than five": {
			File: "internal/seats/choose.go", Old: "if pausesLess &&",
			New: "if false && pausesLess &&", Says: "which has the seats",
		},
		"a node in maintenance may stay a keeper": {
			File: "internal/roll/keepers.go", Old: "if fewest == 0 {", New: "if fewest >= 0 {",
			Says: "is in maintenance, but runs",
		},
		"status counts keepers and notaries": {
			File: "internal/api/health/overview.go", Old: " || c.QuorumsNeedRack", New: "",
			Says: "status wrongly says",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./internal/api/health", "^TestServiceOutlasts")
		})
	}
}
