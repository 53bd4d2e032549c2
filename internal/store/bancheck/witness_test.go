package bancheck

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// list has the coordinator say in which generation it has accounted for node 2.
func (r *rig) list(generation uint64) {
	peer := &metapb.Store{Id: 2}
	protocol.SetAccountedIn(peer, generation)
	r.NoteListed([]*metapb.Store{{Id: 1}, {Id: 3}, peer})
}

func TestTheCoordinatorSpeaksOnlyForPeersThatAreAccountedFor(t *testing.T) {
	r := newRig()
	r.now += pdext.ServingLease // No account passes on from one generation to the next.
	expect := func(when string, want bool) {
		t.Helper()
		check := r.begin(Request{}, regionOf(2))
		r.call(true)
		if ok := r.passes(check, regionOf(2)); ok != want {
			t.Errorf("%s, the request passes: %v", when, ok)
		}
	}
	r.EnterGeneration(1)
	expect("in the first generation", true)
	r.list(1)
	r.EnterGeneration(2)
	r.answer(2)
	expect("on evidence from before the restore", false)
	r.answer(2)
	expect("once the peer has answered", true)
	r.EnterGeneration(3)
	r.list(0)
	expect("after another restore", false)
	r.list(3)
	expect("once the coordinator has heard the peer", true)
	r.EnterGeneration(4)
	r.NoteListed([]*metapb.Store{{Id: 1}, {Id: 2}})
	expect("under a coordinator that keeps no account", true)
}

// The restored coordinator has forgotten the rebuild, and has given the node new notaries.
func TestNotariesSpeakOnlyForPeersThatAreAccountedFor(t *testing.T) {
	r := newRig()
	r.EnterGeneration(2)
	r.list(0)
	check := r.begin(Request{Millis: sentMillis, Round: passed}, regionOf(3))
	r.answer(3)
	if r.passes(check, regionOf(3)) {
		t.Error("a request passed without a node that may be a rebuild's survivor")
	}
	r.list(2)
	if !r.passes(check, regionOf(3)) {
		t.Error("a request waits for a node that is accounted for")
	}
}

// Node 2 is silent across two recoveries, and neither coordinator has heard it.
func TestAnAccountPassesOnlyUnderALeaseThatOutlastsTheGeneration(t *testing.T) {
	generationAfter := func(d time.Duration) uint64 {
		return uint64(sentMillis+d.Milliseconds()) / 1000 * leadership.GenerationsPerSecond
	}
	for name, c := range map[string]struct {
		// The time from the last heartbeat to the recovery, by two clocks.
		own, groups                    time.Duration
		wasAwaited, isForgotten, waits bool
	}{
		"a prompt recovery":          {own: 30 * time.Second, groups: 30 * time.Second},
		"the node was suspended":     {own: time.Second, groups: pdext.ServingLease, waits: true},
		"the wall clocks are slow":   {own: pdext.ServingLease, groups: time.Second, waits: true},
		"the wait had begun":         {groups: time.Second, wasAwaited: true, waits: true},
		"the peer has no record now": {groups: time.Second, isForgotten: true, waits: true},
	} {
		r := newRig()
		last := generationAfter(-time.Hour)
		r.EnterGeneration(last)
		r.list(last)
		if c.wasAwaited {
			r.list(0)
		}
		r.now += c.own
		r.EnterGeneration(generationAfter(c.groups))
		r.list(0)
		if c.isForgotten {
			r.NoteListed([]*metapb.Store{{Id: 1}})
		}
		if waits := r.Awaits(2); waits != c.waits {
			t.Errorf("%s: the node waits for its peer: %v", name, waits)
		}
	}
}

// The coordinator confirms a node, and then hears that node 2 has banned it. Node 2 is accounted
// for from then on, while the request still waits.
func TestAnAccountDoesNotCountForANodeThatIsRefused(t *testing.T) {
	for state, describe := range map[string]func(self *metapb.Store){
		"let in":    func(*metapb.Store) {},
		"shut out":  protocol.MarkShutOut,
		"given up":  func(self *metapb.Store) { self.PhysicallyDestroyed = true },
		"forgotten": func(self *metapb.Store) { self.Id = 8 },
	} {
		r := newRig()
		r.EnterGeneration(2)
		check := r.begin(Request{}, regionOf(2))
		r.call(true)
		self := &metapb.Store{Id: 1}
		witness := &metapb.Store{Id: 2}
		describe(self)
		protocol.SetAccountedIn(witness, 2)
		r.NoteListed([]*metapb.Store{self, witness})
		if passes := r.passes(check, regionOf(2)); passes != (state == "let in") {
			t.Errorf("the node is %s, and the request passes: %v", state, passes)
		}
	}
}
