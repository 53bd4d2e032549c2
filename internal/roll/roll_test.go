package roll

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/outage"
)

func upTo(n int) (ids []uint64) {
	for id := range uint64(n) {
		ids = append(ids, id+1)
	}
	return ids
}

func among(ids []uint64, mask uint) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return mask>>(id-1)&1 == 0 })
}

// Every set that settles a roll is tried against every set that satisfies a recovery.
func TestARecoveryHearsEnoughOfThoseThatSettledARoll(t *testing.T) {
	for size := 1; size <= 9; size++ {
		all := upTo(size)
		r := Roll{Keepers: all, Former: all}
		wanted := min(half(all), oldDisks+1)
		for heard := range uint(1) << size {
			if len(r.Judge(among(all, heard), nil).Missing) > 0 {
				continue
			}
			for stored := range uint(1) << size {
				if r.IsSettledBy(among(all, stored)) && bits.OnesCount(heard&stored) < wanted {
					t.Fatalf("%b settle a roll, and a recovery hears %b", stored, heard)
				}
				// The nodes in stored are now the survivors of a rebuild.
				if r.CanLose(among(all, ^stored)) && heard&stored == 0 {
					t.Fatalf("%b survive a rebuild, and a recovery hears %b", stored, heard)
				}
			}
		}
	}
}

func TestBothListsMustSettleAChangeAndAnswerARecovery(t *testing.T) {
	r := Roll{Former: []uint64{1, 2, 3}, Keepers: []uint64{3, 4, 5}}
	if r.IsSettledBy([]uint64{3, 4, 5}) || r.IsSettledBy([]uint64{1, 2, 3}) {
		t.Error("one list settles a change")
	}
	if !r.IsSettledBy([]uint64{2, 3, 4}) {
		t.Error("half of each list does not settle a change")
	}
	if v := r.Judge([]uint64{3, 4, 5}, []uint64{1}); !slices.Equal(v.Missing, []uint64{2}) ||
		v.IsConclusive {
		t.Errorf("without the former keepers, the verdict is %+v", v)
	}
	r.Excused = []uint64{1, 2}
	if v := r.Judge([]uint64{3, 4, 5}, nil); !r.IsSettledBy([]uint64{3, 4}) || !v.IsConclusive {
		t.Errorf("excused keepers are waited for: %+v", v)
	}
}

func TestAStolenCertificateGetsUnderHalfOfTheSeats(t *testing.T) {
	for honest := 2; honest <= 20; honest++ {
		var nodes []Node
		for id := range uint64(2000) {
			nodes = append(nodes, Node{ID: id + 1, Holder: "thief", Zone: fmt.Sprint(id)})
		}
		for i := range honest {
			nodes = append(nodes, Node{ID: uint64(5000 + i), Holder: fmt.Sprint(i % 2)})
		}
		chosen := choose(nodes, upTo(15), outage.Needs{})
		stolen := len(chosen) - len(without(chosen, upTo(2000)))
		if 2*stolen >= len(chosen) || len(chosen) < MinKeepers {
			t.Errorf("beside %d honest nodes, the thief has %d of %v", honest, stolen, chosen)
		}
	}
}

func TestKeepersAreSpreadOverZonesAndStayPut(t *testing.T) {
	var nodes []Node
	for id := range uint64(300) {
		n := Node{ID: id + 1, Zone: fmt.Sprint(id / 100), Rack: fmt.Sprint(id / 10)}
		nodes = append(nodes, n)
	}
	present := choose(nodes[5:], nil, outage.Needs{})
	byZone := map[uint64]int{}
	for _, id := range present {
		byZone[(id-1)/100]++
	}
	if byZone[0] != 5 || byZone[1] != 5 || byZone[2] != 5 {
		t.Errorf("the zones have %v keepers", byZone)
	}
	if again := choose(nodes, present, outage.Needs{}); !slices.Equal(again, present) {
		t.Errorf("new nodes have changed the keepers from %v to %v", present, again)
	}
}

// leader runs a Publisher on a log that commits at once, among nodes that answer at once.
type leader struct {
	*Publisher
	now      time.Duration
	state    leadership.State
	contents Contents
	held     map[uint64]*Holding
	// calls counts the calls that were made, and sentRecords those that carried the records.
	calls, sentRecords int
	lacksMember        bool
	// show, if it is set, completes each reply.
	show func(Call, *Answer)
}

func newLeader(nodes int) *leader {
	l := new(leader)
	isOnEveryMember := func(uint64) bool { return !l.lacksMember }
	l.Publisher = NewPublisher(leadership.Fence{Generation: 1, Term: 2}, isOnEveryMember)
	l.state = leadership.State{Generation: 1, FormatLevel: FormatLevel}
	l.state.Records = map[string][]byte{}
	l.contents = Contents{Records: map[string][]byte{"a": nil}, Digest: "first"}
	l.held = map[uint64]*Holding{}
	for _, id := range upTo(nodes) {
		l.contents.Nodes = append(l.contents.Nodes, Node{ID: id})
		l.held[id] = new(Holding)
	}
	return l
}

func (l *leader) run(lasting time.Duration) Ledger {
	for end := l.now + lasting; l.now < end; l.now += 100 * time.Millisecond {
		l.state.ClockMillis = l.now.Milliseconds()
		commit, calls := l.Step(l.now, l.state, l.contents)
		for key, value := range commit {
			l.state.Records[key] = value
			l.state.Index++
		}
		for _, call := range calls {
			l.answer(call)
		}
	}
	ledger, _ := LedgerIn(l.state.Records)
	return ledger
}

func (l *leader) answer(call Call) {
	l.calls++
	if call.Records != nil {
		l.sentRecords++
	}
	h := l.held[call.Node.ID]
	r := call.Offer
	if h != nil && r != nil && h.Accepts(*r) && (h.Digest == r.Digest || call.Records != nil) {
		*h = h.With(*r)
	}
	var reply *Answer
	if h != nil {
		reply = &Answer{Holding: *h}
	}
	if l.show != nil {
		l.show(call, reply)
	}
	l.Answered(l.now, call.Node.ID, reply)
}

func TestTheWorkDoesNotGrowWithTheCluster(t *testing.T) {
	l := newLeader(1000)
	l.run(time.Minute)
	if l.calls > 15*15 || l.sentRecords != 15 {
		t.Errorf("a minute took %d calls, of which %d had the records", l.calls, l.sentRecords)
	}
}

func TestSilentKeepersAreDroppedDownToThree(t *testing.T) {
	l := newLeader(5)
	l.run(time.Second)
	for id, want := range []string{"[2 3 4 5]", "[3 4 5]", "[3 4 5]"} {
		delete(l.held, uint64(id+1))
		if r := l.run(22 * time.Second).Latest; fmt.Sprint(r.Former) != want {
			t.Errorf("without node %d, the keepers are %v", id+1, r.Former)
		}
	}
}

func TestNoRollBindsUnlessItsKeepersHaveAnswered(t *testing.T) {
	for name, prepare := range map[string]func(*leader){
		"no node answers":  func(l *leader) { clear(l.held) },
		"one node is TiKV": func(l *leader) { l.contents.Nodes[2].IsForeign = true },
		"it is not final":  func(l *leader) { l.state.FormatLevel = 1 },
		"there is no node": func(l *leader) { l.contents.Nodes = nil },
		"all are lost": func(l *leader) {
			l.run(time.Second)
			l.giveUp(1, 2, 3)
			for i := range l.contents.Nodes {
				l.contents.Nodes[i].IsOff = true
			}
		},
	} {
		l := newLeader(3)
		prepare(l)
		l.run(time.Minute)
		if _, isLimited := leadership.HorizonIn(l.state.Records); isLimited {
			t.Errorf("%s, but timestamps have a horizon", name)
		}
	}
}

func (l *leader) giveUp(ids ...uint64) {
	for _, id := range ids {
		delete(l.held, id)
		l.contents.Nodes[id-1].IsGone = true
	}
	l.contents.Digest = "without some"
}

func TestTheSurvivorsSettleTheRollOnlyOnceTheOthersAreGivenUp(t *testing.T) {
	l := newLeader(3)
	l.run(time.Second)
	delete(l.held, 1)
	delete(l.held, 2)
	l.Want(l.state.Index)
	if l.run(time.Minute).IsSettled || Covers(l.state, 0) {
		t.Fatal("one keeper of three has settled a roll")
	}
	l.giveUp(1, 2)
	index := l.state.Index
	if r := l.run(4 * time.Second).Latest; !Covers(l.state, index) || len(r.Former) != 1 {
		t.Fatalf("the survivor has not settled %+v", r)
	}
}

func TestANewGenerationNeedsBothListsOfTheRollThatItFound(t *testing.T) {
	l := newLeader(5)
	found := Roll{Former: []uint64{1, 2, 3}, Keepers: []uint64{3, 4, 5}}
	found.Version.Serial = 9
	l.state.Records = Inherit(l.state, found, nil)
	delete(l.held, 4)
	delete(l.held, 5)
	l.run(time.Minute)
	if horizon, _ := leadership.HorizonIn(l.state.Records); horizon.Millis != 0 {
		t.Fatal("the former keepers alone have moved the horizon")
	}
	l.held[4] = new(Holding)
	l.run(4 * time.Second)
	if horizon, _ := leadership.HorizonIn(l.state.Records); horizon.Millis == 0 {
		t.Fatal("half of both lists have not moved the horizon")
	}
}

func TestAThiefsLabelsDoNotWinItHalfOfTheSeats(t *testing.T) {
	var nodes []Node
	for _, id := range upTo(9) {
		nodes = append(nodes, Node{ID: id, Holder: fmt.Sprint(id)})
	}
	nodes = append(nodes, Node{ID: 10, Holder: "thief", Zone: "x"})
	nodes = append(nodes, Node{ID: 11, Holder: "thief", Zone: "y"})
	if chosen := choose(nodes, nil, outage.Needs{}); len(chosen) <= 4 {
		t.Errorf("the thief has two of %v", chosen)
	}
}

// Node 4 is left out only for its rack's sake. Until it is in, a second death would stop the roll.
func TestASilentKeeperYieldsAtOnceToOneThatItKeptOut(t *testing.T) {
	l := newLeader(4)
	for i, rack := range []string{"a", "b", "c", "a"} {
		l.contents.Nodes[i].Rack = rack
	}
	if r := l.run(time.Second).Latest; !slices.Equal(r.Former, upTo(3)) {
		t.Fatalf("at first, the keepers are %v", r.Former)
	}
	delete(l.held, 1)
	if r := l.run(7 * time.Second).Latest; fmt.Sprint(r.Former) != "[2 3 4]" {
		t.Errorf("the keepers are %v", r.Former)
	}
}

func TestMaintenanceLeavesThreeKeepers(t *testing.T) {
	l := newLeader(3)
	l.run(time.Second)
	l.contents.Nodes[0].IsInMaintenance = true
	if r := l.run(time.Minute).Latest; len(r.Keepers) != MinKeepers {
		t.Errorf("the keepers are %v", r.Keepers)
	}
}

func TestAKeeperThatCannotBeReplacedIsStillKnownToFail(t *testing.T) {
	l := newLeader(3)
	l.run(time.Second)
	delete(l.held, 1)
	l.run(time.Minute)
	if failing := l.Failing(l.now); !slices.Equal(failing, upTo(1)) {
		t.Errorf("%v are failing", failing)
	}
	l.held[1] = new(Holding)
	l.run(time.Second)
	if failing := l.Failing(l.now); len(failing) > 0 {
		t.Errorf("after its return, %v are failing", failing)
	}
}

func TestKeepersWithoutDataBeginARollOnlyAsThree(t *testing.T) {
	for keepers := range 4 {
		for _, hasForeign := range []bool{false, true} {
			l := newLeader(4)
			l.contents.Nodes = l.contents.Nodes[:keepers+1]
			l.contents.Nodes[0].IsForeign = true
			l.contents.Nodes[0].IsGone = !hasForeign
			for i := range keepers {
				l.contents.Nodes[i+1].HoldsNoData = true
			}
			held := len(l.run(time.Second).Latest.Keepers)
			if want := keepers / 3 * 3; held != want {
				t.Errorf("%d keepers give a roll on %d nodes", keepers, held)
			}
		}
	}
}
