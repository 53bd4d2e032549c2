package store

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

func TestTheCoordinatorSpeaksOnlyForPeersThatAreAccountedFor(t *testing.T) {
	region := &metapb.Region{Peers: []*metapb.Peer{{StoreId: 1}, {StoreId: 2}}}
	b := newBanCheck(100, func() time.Duration { return 0 }, func(uint64, message) {})
	expect := func(when string, want bool) {
		t.Helper()
		arrival := b.serial.Load()
		b.coordinator.raise(b.serial.Add(1))
		if _, ok := b.judge(arrival, 0, region, 1); ok != want {
			t.Errorf("%s, the request passes: %v", when, ok)
		}
	}
	list := func(generation uint64) {
		peer := &metapb.Store{Id: 2}
		pdext.SetAccountedIn(peer, generation)
		b.noteListed([]*metapb.Store{peer})
	}
	b.enterGeneration(1)
	expect("in the first generation", true)
	list(1)
	b.probe(2)
	earlier := b.serial.Load()
	b.enterGeneration(2)
	b.noteProbed(2, earlier)
	expect("on evidence from before the restore", false)
	b.probe(2)
	b.noteProbed(2, b.serial.Load())
	expect("once the peer has answered", true)
	b.enterGeneration(3)
	list(0)
	expect("after another restore", false)
	list(3)
	expect("once the coordinator has heard the peer", true)
	b.enterGeneration(4)
	b.noteListed([]*metapb.Store{{Id: 2}})
	expect("under a coordinator that keeps no account", true)
}

// Node 2 is silent across two recoveries, and neither coordinator has heard it.
func TestAnAccountPassesOnlyUnderALeaseThatOutlastsTheGeneration(t *testing.T) {
	const heardMillis = 1_800_000_000_000
	generationAfter := func(d time.Duration) uint64 {
		return uint64(heardMillis+d.Milliseconds()) / 1000 * leadership.GenerationsPerSecond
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
		var now time.Duration
		b := newBanCheck(100, func() time.Duration { return now }, func(uint64, message) {})
		list := func(generation uint64) {
			peer := &metapb.Store{Id: 2}
			pdext.SetAccountedIn(peer, generation)
			b.noteListed([]*metapb.Store{peer})
		}
		last := generationAfter(-time.Hour)
		b.enterGeneration(last)
		list(last)
		if c.wasAwaited {
			list(0)
		}
		b.renewLease(0)
		b.renewLeaseByOracle(heardMillis)
		now = c.own
		b.enterGeneration(generationAfter(c.groups))
		list(0)
		if c.isForgotten {
			b.noteListed(nil)
		}
		if waits := !b.isAccountedFor(2); waits != c.waits {
			t.Errorf("%s: the node waits for its peer: %v", name, waits)
		}
	}
}

// The coordinator confirms a node, and then hears that node 9 has banned it. Node 9 is accounted
// for from then on, while the request still waits.
func TestAnAccountDoesNotCountForANodeThatIsRefused(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	for state, describe := range map[string]func(self *metapb.Store){
		"let in":    func(*metapb.Store) {},
		"shut out":  pdext.MarkShutOut,
		"given up":  func(self *metapb.Store) { self.PhysicallyDestroyed = true },
		"forgotten": func(self *metapb.Store) { self.Id = 8 },
	} {
		var passes bool
		c.hosts[0].inspect(func(n *node) {
			b := n.bans
			b.enterGeneration(2)
			arrival := b.serial.Load()
			b.mu.Lock()
			b.coordinator.raise(b.serial.Add(1))
			b.mu.Unlock()
			self := &metapb.Store{Id: n.id}
			witness := &metapb.Store{Id: 9}
			describe(self)
			pdext.SetAccountedIn(witness, 2)
			n.learnNodes([]*metapb.Store{self, witness})
			region := &metapb.Region{Peers: []*metapb.Peer{{StoreId: n.id}, {StoreId: 9}}}
			_, passes = b.judge(arrival, 0, region, n.id)
		})
		if passes != (state == "let in") {
			t.Errorf("the node is %s, and the request passes: %v", state, passes)
		}
	}
}
