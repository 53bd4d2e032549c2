package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// loseAWrite leaves a write on nodes 1 and 2 only, stops both, and gives node 2 its disk from
// before the write. If node 2 voted from that disk, it and node 3 would elect a leader that lacks
// the write.
func loseAWrite(t *testing.T) (c *cluster, key []byte) {
	c = newFirstLevelCluster(t, 3, 1)
	key = testKey(0)
	c.forget()
	c.write(key, "", "old")
	c.hosts[2].stop()
	saved := c.hosts[1].saveDisk()
	c.write(key, "old", "new")
	c.hosts[0].stop()
	c.hosts[1].stop()
	c.hosts[1].disk = saved
	c.hosts[2].start()
	return c, key
}

func (c *cluster) expectNewAndEmpty(h *host, was uint64) {
	c.t.Helper()
	if h.id() == was || h.count(func(*replica) bool { return true }) > 0 {
		c.t.Fatalf("node %d came back as itself, or with replicas:\n%s", was, c.describe())
	}
}

func TestOldDiskIsExposedByTheMarker(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, key := loseAWrite(t)
	c.hosts[1].start()
	c.expectNewAndEmpty(c.hosts[1], 2)
	c.hosts[0].start()
	c.expect(key, "new")
}

func TestOldDiskAfterARebootWaitsForThePeerThatExposesIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, key := loseAWrite(t)
	liar := c.hosts[1]
	liar.reboot()
	liar.start()
	// Neither a restart, with more writes by now than anyone remembers, nor an hour's wait makes
	// the disk current.
	for range 1000 {
		liar.inspect(func(n *node) { n.disk.MustSync = true })
	}
	liar.stop()
	liar.start()
	const hour = 3600 * ticksPerSecond
	liar.inspect(func(n *node) { n.now += hour })
	// Whether an election comes about below depends on timing. This check does not.
	liar.inspect(func(n *node) {
		if !n.mustAbstain(n.replicaAt(key)) {
			t.Error("the old disk takes part in its range")
		}
	})
	c.await("there has been time for elections", func() (long bool) {
		liar.inspect(func(n *node) { long = n.now > hour+6*electionTicks })
		for _, h := range c.hosts[1:] {
			if h.count((*replica).leads) > 0 {
				t.Fatal("the old disk helped to elect a leader")
			}
		}
		return long
	})
	c.hosts[0].start()
	c.await("the old disk is set aside", func() bool { return liar.id() > 3 })
	c.expectNewAndEmpty(liar, 2)
	c.expect(key, "new")
}

// Node 2 moves to another machine and acknowledges a write there. It then returns to its first
// machine, where the rollback marker still matches the disk that it left. The nodes that heard it
// meanwhile are down, so only the coordinator's record of its grants shows the move.
func TestNodeThatMovedAndMovedBackWaitsForThePeerThatExposesIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	c.forget()
	c.write(key, "", "old")
	moved := c.hosts[1]
	moved.stop()
	homeDisk := moved.disk
	homeBootDir := moved.bootDir
	moved.disk = moved.saveDisk()
	moved.reboot()
	moved.start()
	c.lead(key, 2)
	c.write(key, "old", "new")
	for _, h := range c.hosts {
		h.stop()
	}

	moved.disk = homeDisk
	moved.bootDir = homeBootDir
	moved.start()
	if moved.id() != 2 {
		t.Fatal("the old disk was exposed at its start, so nothing was tested")
	}
	var abstains bool
	moved.inspect(func(n *node) { abstains = n.mustAbstain(n.replicaAt(key)) })
	if !abstains {
		t.Fatal("the disk that was left behind takes part in its range")
	}
	c.hosts[0].start()
	c.hosts[2].start()
	c.await("the old disk is set aside", func() bool { return moved.id() > 3 })
	c.expect(key, "new")
}

// Node 4 is rolled back to before it had any replica, so its disk names no peer to ask. Node 2,
// which lacks the last write, has never heard from it, and offers it a copy to get its vote. Only
// node 1 remembers, and it is down.
func TestCopyDoesNotGiveARolledBackNodeItsOldVote(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 4, 1)
	key := testKey(0)
	c.forget()
	c.write(key, "", "old")
	intact := c.hosts[0]
	stale := c.hosts[1]
	rolledBack := c.hosts[3]
	id := rolledBack.id()
	stale.deafTo.Store(1 << 3)
	rolledBack.deafTo.Store(1 << 1)
	empty := rolledBack.saveDisk()
	isMoved := func(s rangedesc.Descriptor) bool { return s.PeerOn(3) == nil }
	c.insist(key, func(r route) command {
		switch {
		case r.leader != 1: // Node 2 could not send the copy.
			return transfer(r, 1)
		case r.PeerOn(id) == nil:
			return c.addLearner(id)
		case !rangedesc.Votes(r.PeerOn(id)):
			return promote(r, id)
		}
		return remove(r, 3)
	}, func(r route) bool { return isMoved(r.Descriptor) })
	c.await("node 2 knows of the move", func() bool {
		return stale.count(func(r *replica) bool { return isMoved(r.Descriptor) }) == 1
	})
	stale.stop()
	c.hosts[2].stop()
	c.write(key, "old", "new")
	intact.stop()
	rolledBack.stop()

	rolledBack.disk = empty
	rolledBack.reboot()
	for _, h := range []*host{rolledBack, stale} {
		h.deafTo.Store(0)
		h.start()
	}
	// With no replica, nothing but the offer of a copy can make it wait for node 1.
	c.await("a copy is refused until node 1 attests", func() (refused bool) {
		if rolledBack.id() != id {
			t.Fatal("the old disk was exposed before any copy was offered, so nothing was tested")
		}
		if stale.count((*replica).leads)+rolledBack.count((*replica).leads) > 0 {
			t.Fatal("the old vote elected a leader that lacks the write")
		}
		abstains := false
		rolledBack.inspect(func(n *node) {
			r := n.replicaAt(key)
			refused = r == nil && slices.Equal(n.awaitedNodes(), []uint64{1})
			abstains = r != nil && n.mustAbstain(r)
		})
		if abstains {
			t.Fatal("a copy brought back the old voter, although it does not vote yet")
		}
		return refused
	})
	intact.start()
	c.await("the old disk is set aside", func() bool { return rolledBack.id() > id })
	c.expect(key, "new")
}

// An earlier process that still runs can get a voter from a split, however young its ID is.
func TestCopyOfAYoungVoterWaitsForEveryNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	c.hostOf(3).inspect(func(n *node) {
		n.diskState.IDFloor = 100
		n.diskState.AttestedBy = map[uint64]bool{1: true, 2: true}
		region := &metapb.Region{Id: 200}
		for node := uint64(1); node <= 4; node++ {
			region.Peers = append(region.Peers, &metapb.Peer{Id: 200 + node, StoreId: node})
		}
		if !n.abstainsForCopy(rangedesc.Descriptor{Region: region}) {
			t.Error("a copy may make a voter before node 4 has attested")
		}
	})
}

func TestRebootedNodeWaitsForADeadOneOnlyUntilThatIsGivenUp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	c.forget()
	c.write(key, "", "a")
	c.hosts[0].stop()
	rebooted := c.hosts[1]
	rebooted.reboot()
	for range 2 {
		rebooted.stop()
		rebooted.start()
		c.await("the third node attestations", func() (attested bool) {
			rebooted.inspect(func(n *node) {
				attested = n.diskState.AttestedBy[3]
				n.disk.MustSync = true
			})
			return attested
		})
	}
	unlock := c.locked()
	c.nodes[1] = &metapb.Store{Id: 1, Address: c.hosts[0].addr, PhysicallyDestroyed: true}
	unlock()
	c.expect(key, "a")
}

// killAfter runs an event in an iteration of its own, and starts the node again with only what was
// synced by then. The machine is not rebooted, so the new start continues the old one.
func (h *host) killAfter(event func(*node)) {
	h.inspect(func(n *node) {
		n.now += diskProbeTicks - n.now%diskProbeTicks // It puts off the periodic sync.
		n.disk.MustSync = true
	})
	h.inspect(event)
	h.cutPower()
	h.start()
}

// Node 1 attests the disk of node 2 and dies, and node 2 is killed. No other node runs just then,
// so that nothing else causes a sync.
func TestAnAttestationOutlastsAKill(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	c.write(key, "", "a")
	c.hosts[0].stop()
	rebooted := c.hosts[1]
	rebooted.cutPower()
	rebooted.reboot()
	rebooted.start()
	awaited := func() (nodes []uint64) {
		rebooted.inspect(func(n *node) { nodes = n.awaitedNodes() })
		return nodes
	}
	c.await("only node 1 is awaited", func() bool { return slices.Equal(awaited(), []uint64{1}) })
	c.hosts[2].stop()
	rebooted.killAfter(func(n *node) { n.diskState.noteAttestation(1, n.disk) })
	if nodes := awaited(); len(nodes) > 0 {
		t.Fatalf("the node waits again for %v", nodes)
	}
	c.hosts[2].start()
	c.write(key, "a", "b")
}

func TestEmptyDiskDoesNotLayItselfOutAgain(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	key := testKey(0)
	c.write(key, "", "a")
	wiped := c.hosts[0]
	wiped.stop()
	saved := wiped.disk
	wiped.disk = vfs.NewCrashableMem()
	wiped.reboot()
	wiped.start()
	c.expectNewAndEmpty(wiped, 1)
	c.expect(key, "a")

	wiped.stop()
	wiped.disk = saved
	wiped.start()
	c.expectNewAndEmpty(wiped, 1)
	c.shrink(key, 1)
	c.grow(key, wiped.id())
	c.lead(key, wiped.id())
	c.expect(key, "a")
}

func TestWholeClusterComesBackFromAPowerCut(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 30)
	key := testKey(7)
	c.write(key, "", "a")
	for _, h := range c.hosts {
		h.cutPower()
		h.reboot()
	}
	for i, h := range c.hosts {
		h.start()
		if h.id() != uint64(i+1) {
			t.Fatalf("the intact disk of node %d was set aside", i+1)
		}
	}
	c.expect(key, "a")
	c.awaitQuiescence()
}
