package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// This is TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge under TLS, except that node 1
// applied the merge while it ran release 0.1.0.
func TestRangeElectsALeaderBesideALeftoverAndAnOldTombstone(t *testing.T) {
	knownbug.Expect(t, "old-tombstone", "the leftover keeps the right part out")
	c := newCluster(t, 4, 2)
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
			has = n.disk.getNumbers(key(keyTombstone, merged), &id, &confVer)
			if has {
				n.disk.setNumbers(key(keyTombstone, merged), &id, &confVer)
				n.peersMayLie = true
			}
		})
		return has
	})

	id := c.routeTo(right).Region.Id
	isRight := func(r *replica) bool { return r.id() == id }
	c.hostOf(2).stop()
	c.hostOf(3).start()
	if !within(30*time.Second, func() bool { return c.hostOf(3).count(isRight) == 1 }) {
		t.Fatalf("the leftover keeps the right part out:\n%s", describeDescriptors(c))
	}
	c.expect(right, "a")
}
