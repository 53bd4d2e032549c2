package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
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

// outgrowLogOf writes more to a key's range than its log keeps for a dead node.
func outgrowLogOf(c *cluster, key []byte) {
	value := make([]byte, 1<<20)
	for range maxLogBytes/len(value) + 4 {
		c.put(key, value, 5*time.Second)
	}
	c.await("the logs are trimmed", func() bool {
		isLong := func(r *replica) bool { return r.group != nil && r.group.logBytes > maxLogBytes }
		return c.hostOf(1).count(isLong)+c.hostOf(2).count(isLong) == 0
	})
}

// Node 3 crashes during a merge. The merged range is split again and written to. Then node 2 dies,
// and node 3 comes back. Nodes 1 and 3 are a majority of both ranges.
func TestRangeElectsALeaderThoughAVoterMissedAMergeAndASplit(t *testing.T) {
	for _, missesMerge := range []bool{false, true} {
		name := "control: node 3 crashes just after the merge"
		if missesMerge {
			name = "node 3 crashes just before the merge ends"
		}
		t.Run(name, func(t *testing.T) {
			c := newClusterForPartitions(t, 3, 2)
			left := testKey(0)
			right := testKey(1)
			c.lead(left, 1)
			c.lead(right, 1)
			c.write(right, "", "a")
			source := c.routeTo(right)
			target := c.routeTo(left)
			away := c.hostOf(3)
			merge := c.stamp(source, mergeInto(target))
			if missesMerge {
				// Its iterations run here until the source is frozen. It says so at its next tick,
				// and hears nothing more.
				away.inspect(func(n *node) {
					n.peers.extraTimeout = maxExtraTimeout
					c.send(merge)
					for !n.replicas[source.Region.Id].Frozen() && n.endIteration() == nil {
						(<-n.events)(n)
						n.advance(n.replicas[source.Region.Id])
					}
					away.deafTo.Store(deafToAll)
				})
			}
			c.insist(right, func(route) command { return mergeInto(c.routeTo(left)) },
				func(r route) bool { return r.Contains(left) })
			if !missesMerge {
				c.await("node 3 has applied the merge", c.replicasMatchRoutes)
			}
			away.stop()
			away.deafTo.Store(0)

			middle := boundAfter(0, 'z')
			c.insist(right, func(route) command { return split(middle) },
				func(r route) bool { return bytes.Equal(r.Region.StartKey, middle) })
			c.write(right, "a", "b")
			outgrowLogOf(c, left)
			c.write(append(testKey(0), 'y'), "", "c")

			c.hostOf(2).stop()
			away.start()
			c.expect(append(testKey(0), 'y'), "c")
			if !servesWithinAMinute(c, right, "b") {
				t.Fatalf("range %d has served nothing for a minute, though two of its three nodes "+
					"are up and one of them has all its data:\n%s",
					c.routeTo(right).Region.Id, describeDescriptors(c))
			}
		})
	}
}

// No timing is needed here. While node 3 is down, a range splits. Its left part is repaired onto
// node 4, and merged into its neighbour. Before the right part is repaired too, node 2 dies and
// node 3 comes back.
func TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, merges := range []bool{false, true} {
		name := "control: the left part is not merged"
		if merges {
			name = "the left part is merged"
		}
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 2)
			neighbour := testKey(0)
			left := testKey(1)
			right := boundAfter(1, 'z')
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
				t.Fatalf("range %d has served nothing for a minute, though two of its three nodes "+
					"are up and one of them has all its data:\n%s",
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

// Node 3 crashes while the target of a merge expects its source, which has the higher version. The
// merge is undone, node 3 is replaced, and the target is later merged into its other neighbour. No
// route of those keys then has a version above the source's, so the sweep never even asks about the
// leftover. It stays for good with every node up, and node 3 can never be given those keys again.
func TestTargetOfAnUndoneMergeIsSweptAway(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, sourceSplits := range map[string]int{
		"control: the source has the same version": 0,
		"the source has a higher version":          4,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 3)
			neighbour := testKey(0)
			target := testKey(1)
			source := testKey(2)
			for i := range 3 {
				c.lead(testKey(i), 1)
			}
			for i := range sourceSplits {
				at := boundAfter(2, 'z'-byte(i))
				c.insist(source, func(route) command { return split(at) },
					func(r route) bool { return !r.Contains(at) })
			}
			c.awaitQuiescence()
			away := c.hostOf(3)
			from := c.routeTo(source)
			into := c.routeTo(target)
			away.inspect(func(n *node) {
				c.send(c.stamp(from, mergeInto(into)))
				for !n.replicas[into.Region.Id].Expecting() && n.endIteration() == nil {
					(<-n.events)(n)
					n.advance(n.replicas[into.Region.Id])
				}
				away.deafTo.Store(deafToAll)
			})
			away.stop()
			away.deafTo.Store(0)
			c.shrink(target, 3)
			c.shrink(neighbour, 3)
			c.insist(target, func(route) command { return mergeInto(c.routeTo(neighbour)) },
				func(r route) bool { return r.Contains(neighbour) })

			away.start()
			isGone := func() bool {
				return away.count(func(r *replica) bool { return r.id() == into.Region.Id }) == 0
			}
			if !within(time.Minute, isGone) {
				t.Fatalf("node 3 keeps a replica of range %d, which no longer exists:\n%s",
					into.Region.Id, describeDescriptors(c))
			}
		})
	}
}

// A partner that missed the split which made a range never had it, and so knows of no merge.
func TestFalseRoutesAndADeadPartnerDeleteNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	withLaggard(t, laggardKey, func(l *laggard) {
		l.n.peers.silent[2] = true
		answer := wire.Message{Kind: wire.KindMissing, Range: l.r.id(), To: l.r.self.Id}
		l.n.deliver(l.r.PeerOn(1), answer, nil)
		l.n.destroyIfMerged(l.r, nil)
		if !l.n.hasReplica(l.r) {
			t.Error("it was destroyed on the word of a partner that never had the range")
		}
	})
}

// Node 3 asks node 1 about a range whose routes say that it was merged, while node 2 is dead. Under
// TLS a stolen certificate may have forged those routes, and node 3 may be the last live holder of
// a write. So node 1 must know more than that it has left the range itself.
func TestUnderTLSOnlyAPartnerThatSawTheEndStandsInForADeadOne(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	key := testKey(1)
	for name, test := range map[string]struct {
		history    func(*cluster)
		isLeftOver bool
	}{
		"node 1 has left, and node 3 is still a voter": {func(c *cluster) {
			c.grow(key, c.hosts[3].id())
			c.shrink(key, 1)
		}, false},
		"node 1 has left after node 3": {func(c *cluster) {
			c.grow(key, c.hosts[3].id())
			c.shrink(key, 3)
			c.await("node 1 has applied that", func() bool {
				return c.hostOf(1).count(func(r *replica) bool { return r.PeerOn(3) == nil }) == 1
			})
			c.shrink(key, 1)
		}, true},
		"node 1 has applied the merge": {func(c *cluster) {
			c.shrink(key, 3)
			c.shrink(testKey(0), 3)
			c.insist(key, func(route) command { return mergeInto(c.routeTo(testKey(0))) },
				func(r route) bool { return r.Contains(testKey(0)) })
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 4, 2)
			c.lead(testKey(0), 2)
			c.lead(key, 2)
			id := c.routeTo(key).Region.Id
			asker := c.hostOf(3)
			asker.deafTo.Store(deafToAll)
			var question wire.Message
			var partner *metapb.Peer
			asker.inspect(func(n *node) {
				// Only this test tells it anything.
				n.lookUps = maxLookUps
				n.replicas[id].ledAt = n.now + 3600*ticksPerSecond
				partner = n.replicas[id].PeerOn(1)
				question = n.replicas[id].message(wire.KindWake, partner.Id)
			})
			test.history(c)
			c.await("node 1 has given the range up", func() bool {
				return c.hostOf(1).count(func(r *replica) bool { return r.id() == id }) == 0
			})

			var answer wire.Message
			c.hostOf(1).inspect(func(n *node) {
				n.peersMayLie = true
				defer func() { n.peersMayLie = false }()
				n.answerMissing(&metapb.Peer{Id: question.From, StoreId: 3}, question)
				answer = n.outbox[len(n.outbox)-1].Message
			})
			asker.inspect(func(n *node) {
				r := n.replicas[id]
				n.peers.silent[2] = true
				n.deliver(partner, answer, nil)
				n.destroyIfMerged(r, nil)
				if isGone := !n.hasReplica(r); isGone != test.isLeftOver {
					t.Errorf("the replica was destroyed: %t, want %t", isGone, test.isLeftOver)
				}
			})
		})
	}
}

// This is TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge under TLS. Node 1 leaves the left
// part before node 3 is removed from it, so it can only say which replica took its place.
func TestLeftoverIsDisownedByAReplicaThatAPartnerNames(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 2)
	neighbour := testKey(0)
	left := testKey(1)
	right := boundAfter(1, 'z')
	c.lead(neighbour, 2)
	c.lead(left, 2)
	c.write(right, "", "a")
	c.hostOf(3).stop()
	for _, h := range c.hosts {
		h.inspect(func(n *node) { n.peersMayLie = true })
	}
	c.insist(right, func(route) command { return split(right) },
		func(r route) bool { return bytes.Equal(r.Region.StartKey, right) })
	c.write(right, "a", "b")
	spare := c.hosts[3].id()
	for _, key := range [][]byte{neighbour, left} {
		c.grow(key, spare)
		c.await("node 1 knows the new replica", func() bool {
			return c.hostOf(1).count(func(r *replica) bool {
				return r.Contains(key) && r.PeerOn(spare) != nil
			}) == 1
		})
		c.shrink(key, 1)
		c.shrink(key, 3)
	}
	c.insist(left, func(route) command { return mergeInto(c.routeTo(neighbour)) },
		func(r route) bool { return r.Contains(neighbour) })
	c.await("nodes 1 and 4 have one range each", func() bool {
		all := func(*replica) bool { return true }
		return c.hostOf(1).count(all) == 1 && c.hosts[3].count(all) == 1
	})

	c.hostOf(2).stop()
	c.hostOf(3).start()
	if !servesWithinAMinute(c, right, "b") {
		t.Fatalf("the right part serves nothing, though two of its three nodes are up:\n%s",
			describeDescriptors(c))
	}
}
