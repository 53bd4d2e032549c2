package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// forgetRoutes does to the routes what a restore does.
func (p *fakeCoordinator) forgetRoutes() {
	defer p.locked()()
	clear(p.ranges)
}

// This is TestRangeElectsALeaderThoughAVoterMissedASplitAndAMerge, except that the right part has
// no route. It gets one only by electing a leader.
func TestRangeWithoutARouteElectsALeaderBesideALeftover(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, peersMayLie := range []bool{false, true} {
		t.Run(fmt.Sprint("peers may lie: ", peersMayLie), func(t *testing.T) {
			c := newCluster(t, 4, 2)
			neighbour := testKey(0)
			left := testKey(1)
			right := boundAfter(1, 'z')
			c.lead(neighbour, 1)
			c.lead(left, 1)
			c.write(right, "", "a")
			c.hostOf(3).stop()
			for _, h := range c.hosts {
				h.inspect(func(n *node) { n.peersMayLie = peersMayLie })
			}
			c.insist(right, func(route) command { return split(right) },
				func(r route) bool { return bytes.Equal(r.Region.StartKey, right) })
			c.write(right, "a", "b")
			for _, key := range [][]byte{neighbour, left} {
				c.grow(key, c.hosts[3].id())
				c.shrink(key, 3)
			}
			c.insist(left, func(route) command { return mergeInto(c.routeTo(neighbour)) },
				func(r route) bool { return r.Contains(neighbour) })

			id := c.routeTo(right).Region.Id
			c.hostOf(2).stop()
			c.await("the right part has no leader", func() bool {
				leads := func(r *replica) bool { return r.id() == id && r.leads() }
				return c.hostOf(1).count(leads) == 0
			})
			unlock := c.locked()
			delete(c.ranges, id)
			unlock()
			c.hostOf(3).start()
			hasCopy := func() bool {
				return c.hostOf(3).count(func(r *replica) bool { return r.id() == id }) == 1
			}
			if !within(time.Minute, hasCopy) {
				t.Fatalf("the leftover keeps the right part out:\n%s", describeDescriptors(c))
			}
			c.expect(right, "b")
		})
	}
}

func TestRefusedCopiesSucceedOnlyADisownedReplicaAndOnlyForAllItsKeys(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.awaitQuiescence()
	c.hostOf(1).stop()
	c.hostOf(2).stop()
	h := c.hostOf(3)
	middle := testKey(1)
	for name, test := range map[string]struct {
		isDisowned bool
		// The right half is offered at a later version just now. These describe the left half.
		versionsLater uint64
		age           tick
		want          int
	}{
		"both halves are offered": {true, 1, 0, 2},
		"nobody has disowned it":  {false, 1, 0, 0},
		"one half is no later":    {true, 0, 0, 0},
		"one half may be gone":    {true, 1, refusalTicks + 1, 0},
	} {
		var s *session
		var o orphan
		h.inspect(func(n *node) {
			r := n.overlapping(nil, nil)[0]
			version := versionOf(r.Region)
			left := &metapb.Region{Id: 1001, EndKey: middle}
			left.RegionEpoch = &metapb.RegionEpoch{Version: version + test.versionsLater}
			right := &metapb.Region{Id: 1002, StartKey: middle}
			right.RegionEpoch = &metapb.RegionEpoch{Version: version + 1}
			n.copies.refused[left.Id] = refusedCopy{left, n.now - test.age}
			n.copies.noteRefusal(right, n.now)
			r.isDisowned = test.isDisowned
			o = orphan{r, r.Descriptor, n.copies.offeredInPlaceOf(r, n.now)}
			r.isDisowned = false
			clear(n.copies.refused)
			s = &session{Leader: n.coordinator.Leader(), process: n.process}
		})
		if got := s.successorsOf(t.Context(), o); len(got) != test.want {
			t.Errorf("%s: the successors are %v", name, got)
		}
	}
}

// The leftover has a split in its log that it has not seen committed, and the piece has no route.
func TestPendingSplitIsSettledByARefusedCopy(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	var l *laggard
	c := withLaggard(t, laggardKey, func(lagging *laggard) {
		l = lagging
		l.storeSplit()
	})
	c.forgetRoutes()
	c.await("the split is applied", func() (isApplied bool) {
		c.hostOf(3).inspect(func(n *node) {
			n.copies.noteRefusal(l.piece.Region, n.now)
			l.r.isDisowned = true
			n.mayDrop(l.r)
			l.r.isDisowned = false
			isApplied = n.replicas[l.piece.Region.Id] != nil
		})
		return isApplied
	})
}

// While node 3 is down, its range moves from node 2 to node 4. Nodes 1 and 4 are then lost, and so
// are the routes. Node 3 has the last replica, and its list of voters names node 2, which is alive.
func TestLastReplicaIsKeptAndSaysThatItIsAbandoned(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	spare := c.hosts[3]
	c.lead(key, 1)
	c.write(key, "", "a")
	c.hostOf(3).stop()
	c.grow(key, spare.id())
	c.shrink(key, 2)
	all := func(*replica) bool { return true }
	c.await("node 2 has left", func() bool { return c.hostOf(2).count(all) == 0 })
	survey := pdext.Survey{Lost: []rangemap.NodeID{1, rangemap.NodeID(spare.id())}}
	survey.Ballot = pdext.Ballot{Cluster: testCluster, Node: 3}
	spare.stop()
	c.hostOf(1).stop()
	c.forgetRoutes()
	c.hostOf(3).start()
	var found []pdext.Survivor
	isAbandoned := func() bool {
		found = c.hostOf(3).survey(survey).Replicas
		return len(found) == 1 && found[0].Abandoned
	}
	if !within(time.Minute, isAbandoned) {
		t.Fatalf("the survey finds %+v", found)
	}
}

// While node 3 is down, its range leaves both of its other nodes. One of the two new ones is then
// lost, and so are the routes. The other needs node 3's vote, and is a stranger to it.
func TestVoterHearsAReplicaThatOnlyItsFormerPartnersName(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, peersMayLie := range []bool{false, true} {
		t.Run(fmt.Sprint("peers may lie: ", peersMayLie), func(t *testing.T) {
			c := newCluster(t, 5, 1)
			key := testKey(0)
			kept := c.hosts[3]
			lost := c.hosts[4]
			c.lead(key, 1)
			c.write(key, "", "a")
			c.hostOf(3).stop()
			c.grow(key, kept.id())
			c.shrink(key, 2)
			c.grow(key, lost.id())
			c.lead(key, lost.id())
			c.shrink(key, 1)
			c.write(key, "a", "b")
			all := func(*replica) bool { return true }
			c.await("nodes 1 and 2 have left", func() bool {
				return c.hostOf(1).count(all)+c.hostOf(2).count(all) == 0
			})
			lost.stop()
			for _, h := range []*host{c.hostOf(1), c.hostOf(2)} {
				h.inspect(func(n *node) { n.peersMayLie = peersMayLie })
			}
			c.forgetRoutes()
			c.hostOf(3).start()
			leads := func(r *replica) bool { return r.leads() }
			if !within(time.Minute, func() bool { return kept.count(leads) == 1 }) {
				t.Fatalf("two voters of three elect no leader:\n%s", describeDescriptors(c))
			}
			c.expect(key, "b")
		})
	}
}
