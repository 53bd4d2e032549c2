package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/engine"
)

// This is TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge under TLS, except that node 1
// applied the merge while it ran release 0.1.0. The nodes must keep the upgrade from being
// finalized for as long as the death of node 2 would stop the range.
func TestALeftoverBesideAnOldTombstoneIsNamedUntilItHasGone(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 4, 2)
	neighbour := testKey(0)
	left := testKey(1)
	right := boundAfter(1, 'z')
	c.lead(neighbour, 1)
	c.lead(left, 1)
	c.write(right, "", "a")
	merged := c.routeTo(left).Region.Id
	c.hostOf(3).stop()
	c.insist(right, func(route) command { return split(right) },
		func(r route) bool { return bytes.Equal(r.Region.StartKey, right) })
	for _, key := range [][]byte{neighbour, left} {
		c.grow(key, c.hosts[3].id())
		c.shrink(key, 3)
	}
	c.insist(left, func(route) command { return mergeInto(c.routeTo(neighbour)) },
		func(r route) bool { return r.Contains(neighbour) })
	c.await("node 1 has a tombstone", func() (has bool) {
		c.hostOf(1).inspect(func(n *node) {
			var id, confVer uint64
			has = n.disk.GetNumbers(engine.Key(engine.KeyTombstone, merged), &id, &confVer)
			if has {
				n.disk.SetNumbers(engine.Key(engine.KeyTombstone, merged), &id, &confVer)
			}
		})
		return has
	})

	c.hostOf(1).stop()
	c.hostOf(1).start()
	c.hostOf(1).inspect(func(n *node) { n.peersMayLie = true })
	said := func(node uint64) pdext.Leftovers {
		found, _ := c.leftovers.Load(node)
		leftovers, _ := found.(pdext.Leftovers)
		return leftovers
	}
	c.await("node 1 tells of its tombstone", func() bool { return said(1).HasOldTombstones })

	c.hostOf(2).stop()
	c.leftovers.Delete(uint64(3))
	c.hostOf(3).start()
	c.await("node 3 sends a heartbeat", func() bool {
		_, has := c.leftovers.Load(uint64(3))
		return has
	})
	if within(30*time.Second, func() bool { return said(3).Range == 0 }) {
		t.Fatalf("node 3 does not name its leftover:\n%s", describeDescriptors(c))
	}

	c.hostOf(2).start()
	c.await("node 3 has nothing left over", func() bool { return said(3).Range == 0 })
	c.hostOf(2).stop()
	id := c.routeTo(right).Region.Id
	isRight := func(r *replica) bool { return r.id() == id }
	if !within(30*time.Second, func() bool { return c.hostOf(3).count(isRight) == 1 }) {
		t.Fatalf("the leftover keeps the right part out:\n%s", describeDescriptors(c))
	}
	c.expect(right, "a")
	if said(2).HasOldTombstones {
		t.Error("a tombstone of this release is taken for an old one")
	}
}

// What it has yet to apply may split off a range that release 0.1.0 has merged away since.
func TestAReplicaThatHasNeverCaughtUpIsNamedAsALeftover(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "a")
	c.awaitQuiescence()
	c.hostOf(2).inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		n.wake(r)
		n.resting.stir(r)
		for _, behindBy := range []uint64{1, 0} {
			r.fromLeader = leaderNews{}
			r.fromLeader.note(n.now, r.Term, r.Applied+behindBy, r.Applied)
			if isNamed := n.leftovers().Range == r.id(); isNamed != (behindBy > 0) {
				t.Errorf("it is %d entries behind, and is named: %t", behindBy, isNamed)
			}
		}
	})
}

func TestTheNamingOfALeftoverIsMissedWhenRemoved(t *testing.T) {
	mutant.Mutant{
		File: "internal/store/level1_oldtombstone.go", Old: "r.ledAt == 0 || ", New: "",
		Says: "does not name its leftover",
	}.CaughtBy(t, "./internal/store", "TestALeftoverBesideAnOldTombstoneIsNamedUntilItHasGone")
}
