package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/metapb"
)

// loseAWrite leaves a write on nodes 1 and 2 only, stops both, and gives node 2 its disk from
// before the write. If node 2 voted from that disk, it and node 3 would elect a leader that lacks
// the write.
func loseAWrite(t *testing.T) (c *cluster, key []byte) {
	c = newCluster(t, 3, 1)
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
	c, key := loseAWrite(t)
	c.hosts[1].start()
	c.expectNewAndEmpty(c.hosts[1], 2)
	c.hosts[0].start()
	c.expect(key, "new")
}

func TestOldDiskAfterARebootWaitsForThePeerThatExposesIt(t *testing.T) {
	c, key := loseAWrite(t)
	liar := c.hosts[1]
	liar.reboot()
	liar.start()
	// Neither a restart, with more writes by now than anyone remembers, nor an hour's wait makes
	// the disk current.
	for range 1000 {
		liar.inspect(func(n *node) { n.disk.mustSync = true })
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

func TestRebootedNodeWaitsForADeadOneOnlyUntilThatIsGivenUp(t *testing.T) {
	c := newCluster(t, 3, 1)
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
				attested = n.diskState.attestedBy[3]
				n.disk.mustSync = true
			})
			return attested
		})
	}
	unlock := c.locked()
	c.nodes[1] = &metapb.Store{Id: 1, Address: c.hosts[0].addr, PhysicallyDestroyed: true}
	unlock()
	c.expect(key, "a")
}

func TestEmptyDiskDoesNotLayItselfOutAgain(t *testing.T) {
	c := newCluster(t, 3, 1)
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
	c := newCluster(t, 3, 30)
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
