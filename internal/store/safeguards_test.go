package store

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// These safeguards matter in states that the simulator reaches too seldom for a test to rely on.

// A voter that forgot its vote could help to elect a second leader in the same term.
func TestCopyKeepsTheVoteOfTheReplicaThatItReplaces(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.hostOf(1).stop()
	c.hostOf(2).stop()
	c.hostOf(3).inspect(func(n *node) {
		old := n.replicaAt(nil)
		n.dropGroup(old)
		old.Term = 9
		old.Vote = old.PeerOn(2).Id
		m := manifest{
			Descriptor:  old.Descriptor,
			Index:       old.Last + 5,
			Term:        8,
			SenderTerm:  9,
			RecipientID: old.self.Id,
			sender:      1,
		}
		verdict := n.install(m, n.disk.Stage(old.Descriptor, true))
		r := n.replicaAt(nil)
		if r.Applied != m.Index || r.Term != old.Term || r.Vote != old.Vote {
			t.Errorf("the copy was %q, and left %+v of %+v", verdict, r.progress, old.progress)
		}
	})
}

// The routes and the other nodes say that a merge is over, but this node has yet to apply it.
func TestFrozenSourceIsSweptOnlyWhenItsTargetHasLeft(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 2)
	c.lead(testKey(0), 1)
	c.awaitQuiescence()
	source := c.routeTo(testKey(0))
	target := c.routeTo(testKey(1))
	c.hostOf(1).stop()
	c.hostOf(2).stop()
	late := c.hostOf(3)
	var s session
	late.inspect(func(n *node) {
		s = session{Leader: n.coordinator.Leader(), process: n.process}
		merge := &rangedesc.Merge{Source: source.Region, Target: target.Region.Id, Attempt: 5}
		n.setDescriptor(n.replicas[source.Region.Id], rangedesc.Descriptor{
			Region: source.Region,
			Merge:  merge,
		})
		n.setDescriptor(n.replicas[target.Region.Id], rangedesc.Descriptor{
			Region: target.Region,
			Merge:  merge,
		})
	})
	merged := *target.Region
	merged.StartKey = nil
	merged.RegionEpoch = &metapb.RegionEpoch{Version: 9, ConfVer: 9}
	unlock := c.locked()
	c.ranges = map[uint64]route{merged.Id: {Descriptor: rangedesc.Descriptor{Region: &merged}}}
	unlock()

	survivesSweep := func() bool {
		late.inspect(func(n *node) {
			if r := n.replicas[source.Region.Id]; r != nil {
				r.mayStayQuiesced = true
				r.ledAt = n.now - 2*orphanTicks
				r.missingOn = []uint64{1, 2}
				// A tick can wake the replica before the sweep runs, and an awake replica is always
				// picked. So the quiesced one is checked here, where no tick can come between.
				isSource := func(o orphan) bool { return o.replica == r }
				if !slices.ContainsFunc(n.pickOrphans(), isSource) {
					t.Error("the sweep overlooks a frozen source that is quiesced")
				}
			}
		})
		c.must(s.sweep(t.Context()))
		return late.count((*replica).Frozen) > 0
	}
	c.await("the node knows that the others are down", func() (knows bool) {
		late.inspect(func(n *node) {
			knows = len(n.peers.silent) == 2 && len(n.waking.toWake) == 0
		})
		return knows
	})
	if !survivesSweep() {
		t.Fatal("the source was destroyed, though its target here still needs its data")
	}
	late.inspect(func(n *node) { n.destroy(n.replicas[target.Region.Id], "a test") })
	// The simulator found that a source which had quiesced was kept for good.
	if survivesSweep() {
		t.Fatal("the source was kept, though nothing can need it")
	}
}

// The simulator found this, with a file system that may keep any of the names that were not synced.
func TestDatabaseOpensAfterAPowerCutAtAnyMomentOfAStart(t *testing.T) {
	t.Parallel()
	fs := vfs.NewCrashableMem()
	random := rand.New(rand.NewPCG(1, 1))
	var crashes []*vfs.MemFS
	var mu sync.Mutex
	var manifestNameIsUnsynced bool
	crashBeforeSync := errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		// The crashes below keep names at random, and may all miss the bad order. This check
		// cannot.
		name := fs.PathBase(op.Path)
		switch {
		case op.Kind == errorfs.OpCreate && strings.HasPrefix(name, "MANIFEST"):
			manifestNameIsUnsynced = true
		case op.Kind == errorfs.OpFileSync && name == currentDir:
			manifestNameIsUnsynced = false
		case op.Kind == errorfs.OpCreate && strings.HasPrefix(name, "marker.manifest."):
			if manifestNameIsUnsynced {
				t.Error("a marker was created before the name of its manifest was synced")
			}
		}
		for i := 0; i < 20 && op.Kind == errorfs.OpFileSync; i++ {
			half := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}
			crashes = append(crashes, fs.CrashClone(half))
		}
		return nil
	})
	openAndClose := func(fs vfs.FS) {
		d, err := engine.Open(fs, currentDir)
		if err == nil {
			err = d.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	openAndClose(fs)
	openAndClose(errorfs.Wrap(fs, crashBeforeSync))
	for _, crashed := range crashes {
		openAndClose(crashed)
	}
}

// A process that hangs may wake, and write more than its marker says.
func TestMarkerOfALiveProcessProvesNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	h := newCluster(t, 3, 1).hosts[0]
	h.inspect(func(n *node) {
		second := start{who: n.identity}
		err := h.running.Load().readHistory(n.disk, &second)
		if err != nil || second.markerEnd.Run != 0 {
			t.Errorf("a second process took the marker %+v for final (%v)", second.markerEnd, err)
		}
	})
}

// An old disk has an old list of replicas, and a later one may name the node that remembers.
func TestLaterListsAndCopiesAddToTheNodesThatMustAttest(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.hostOf(3).inspect(func(n *node) {
		r := n.replicaAt(nil)
		n.diskState.IDFloor = 100
		n.diskState.AttestedBy = map[uint64]bool{1: true, 2: true}
		newcomer := &metapb.Peer{Id: 50, StoreId: 4}
		later := r.message(wire.KindWake, r.self.Id)
		later.ConfVer++
		later.Peers = append(slices.Clone(r.Region.Peers), newcomer)
		if n.mustAbstain(r) || !n.abstainsForSender(r, later) {
			t.Error("the replica does not wait for the newcomer, or waits for some other node")
		}
		other := &metapb.Region{Id: 60, Peers: []*metapb.Peer{{Id: 51, StoreId: 3}, newcomer}}
		if !n.abstainsForCopy(rangedesc.Descriptor{Region: other}) {
			t.Error("a copy may bring back a voter that the disk has forgotten")
		}
	})
}

// The simulator found a range that could never elect a leader again.
func TestRecoveryLeavesOutALearnersUncommittedEntries(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.write(testKey(0), "", "a")
	c.awaitQuiescence()
	c.hostOf(3).inspect(func(n *node) {
		r := n.replicaAt(nil)
		self := r.self
		last := r.Last
		r.self = &metapb.Peer{Id: 99, StoreId: 3, Role: metapb.PeerRole_Learner}
		r.Last += 4
		question := wire.Message{
			Kind:  wire.KindRecoveryRequest,
			Range: r.id(),
			From:  r.PeerOn(1).Id,
			To:    self.Id,
		}
		n.answerRecovery(r.PeerOn(1), question)
		r.self = self
		r.Last = last
		var state voterState
		_, err := wire.ReadNumbers(n.outbox[len(n.outbox)-1].Message.Body, state.numbers()...)
		if err != nil || state.LastIndex != r.Applied {
			t.Errorf("it answered %+v (%v), and has applied entry %d", state, err, r.Applied)
		}
	})
}

// A search that was cancelled as a leader stopped once chose the way through that very member. The
// session went on with the successor, while every split, copy and survey called the dead one.
func TestASearchForTheLeaderLeavesOtherCallsOnTheSessionsPath(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	var coordinator *calls.Client
	c.hosts[0].inspect(func(n *node) { coordinator = n.coordinator })
	found, err := coordinator.FindLeader(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if coordinator.Leader() == found {
		t.Error("calls take a path that no session watches, so nothing would notice its loss")
	}
}
