package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// A node that was away may come back with a replica of a range that has since been merged away.
// That leftover keeps it from being sent a copy of any range that now has those keys. If another
// node of such a range is dead, the range needs exactly that copy to elect a leader.

// servesWithinAMinute says whether a key reads as it was written, within a minute.
func servesWithinAMinute(c *cluster, key []byte, want string) bool {
	return within(time.Minute, func() bool {
		r := c.routeTo(key)
		got, err := c.readAt(r, r.leader, key)
		return err == nil && got == want
	})
}

// While node 3 is down, a range splits. Its left part is repaired onto node 4, and merged into its
// neighbour. Before the right part is repaired too, node 2 dies and node 3 comes back.
func TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge(t *testing.T) {
	knownbug.Expect(t, "merged-leftover", "has served nothing for a minute")
	for _, merges := range []bool{false, true} {
		name := "control: the left part is not merged"
		if merges {
			name = "the left part is merged"
		}
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 2)
			neighbour := testKey(0)
			left := testKey(1)
			right := append(testKey(1), 'z')
			spare := c.hosts[3].id()
			c.lead(neighbour, 1)
			c.lead(left, 1)
			c.write(right, "", "a")
			c.hostOf(3).stop()

			c.insist(right, func(route) command { return split(right) },
				func(r route) bool { return bytes.Equal(r.Region.StartKey, right) })
			c.write(right, "a", "b")
			for _, key := range [][]byte{neighbour, left} {
				c.grow(key, spare)
				c.shrink(key, 3)
			}
			if merges {
				c.insist(left, func(route) command { return mergeInto(c.routeTo(neighbour)) },
					func(r route) bool { return r.Contains(neighbour) })
			}

			c.hostOf(2).stop()
			c.hostOf(3).start()
			if !servesWithinAMinute(c, right, "b") {
				t.Fatalf("range %d has served nothing for a minute, though two of its three "+
					"nodes are up and one of them has all its data:\n%s",
					c.routeTo(right).Region.Id, describeDescriptors(c))
			}
		})
	}
}

func describeDescriptors(c *cluster) (text string) {
	for _, h := range c.hosts {
		h.inspect(func(n *node) {
			for _, r := range n.overlapping(nil, nil) {
				text += fmt.Sprintf("node %d has %s\n", n.id, describeShape(r.Descriptor))
			}
		})
	}
	return text
}
