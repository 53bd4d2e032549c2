package store

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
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
