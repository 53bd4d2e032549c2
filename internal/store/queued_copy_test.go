package store

import (
	"slices"
	"testing"
	"time"
)

// A node that returns after a while needs copies of thousands of ranges, and takes eight at a time.
// It has no replica at all of those that were split off meanwhile. If these are reported as down
// while they wait, the planner replaces them, although their node is healthy.
func TestAVoterThatMissedASplitIsNotDownWhileItsCopyWaits(t *testing.T) {
	for _, end := range []string{"recipient", "sender"} {
		t.Run("the "+end+" is busy", func(t *testing.T) {
			c := newCluster(t, 3, 1)
			piece := boundAfter(0, 'z')
			away, _ := c.missWritesThen(24, func(away *host) {
				c.insist(piece, func(route) command { return split(piece) },
					func(route) bool { return len(c.routes()) == 2 })
				away.deafTo.Store(0b11)
			})
			const otherRanges = 1 << 40
			if end == "recipient" {
				away.inspect(func(n *node) {
					for i := range uint64(maxCopies) {
						n.copies.receiving[otherRanges+i] = new(manifest)
					}
				})
			} else {
				for _, h := range c.hosts[:2] {
					h.inspect(func(n *node) { n.copies.sending += maxCopies })
				}
			}
			away.deafTo.Store(0)
			isDown := func(r *replica) bool {
				return r.group != nil && r.group.followers[r.PeerOn(3).Id].isDown()
			}
			c.await("its return is reported", func() bool {
				return !slices.Contains(c.routeTo(piece).down, 3)
			})
			for range downTicks + 3*ticksPerSecond {
				time.Sleep(tickInterval)
				if c.hostOf(1).count(isDown)+c.hostOf(2).count(isDown) > 0 {
					t.Fatal("a voter that only waits for its turn is taken for down")
				}
			}
			if away.running.Load().Counts.CopiedInBytes.Load() > 0 {
				t.Fatal("the copies did not have to wait")
			}

			for _, h := range c.hosts {
				h.inspect(func(n *node) {
					for i := range uint64(maxCopies) {
						delete(n.copies.receiving, otherRanges+i)
					}
					if end == "sender" && h != away {
						n.copies.sending -= maxCopies
					}
				})
			}
			c.await("it has both ranges", func() bool {
				return away.count(func(*replica) bool { return true }) == 2
			})
		})
	}
}
