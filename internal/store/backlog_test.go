package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// copyingRate returns the rate of the copy that the leader of key is sending, or 0.
func (c *cluster) copyingRate(key []byte) (bytesPerS float64) {
	c.hostOf(c.routeTo(key).leader).inspect(func(n *node) {
		if g := n.replicaAt(key).group; g != nil {
			for _, f := range g.followers {
				if f.copying != nil {
					bytesPerS = float64(f.copying.limiter.Limit())
				}
			}
		}
	})
	return bytesPerS
}

// beginSlowCopy adds a learner whose copy would take minutes, and returns a way to set its rate.
func (c *cluster) beginSlowCopy(key []byte, to *host) (at func(uint64) func(route) command) {
	add := c.addLearner(to.id())
	at = func(bytesPerS uint64) func(route) command {
		return func(route) command {
			protocol.SetCopyRate(&add, bytesPerS)
			return add
		}
	}
	counts := to.running.Load().Counts
	c.insist(key, at(1000), func(route) bool { return counts.CopiedInBytes.Load() > 0 })
	return at
}

func TestRangeThatIsWrittenDuringItsCopyIsCopiedOnce(t *testing.T) {
	c := newCluster(t, 4, 1)
	key := testKey(0)
	to := c.hosts[3]
	at := c.beginSlowCopy(key, to)
	const valueBytes = 512 << 10
	for i := range 5 * maxLogBytes / 4 / valueBytes {
		c.write(append(testKey(0), byte(i)), "", strings.Repeat("x", valueBytes))
		// A planner renews its grants. On a slow machine these writes outlast one.
		r := c.routeTo(key)
		c.send(c.stamp(r, at(1000)(r)))
	}
	c.insist(key, at(1<<30), func(r route) bool { return !slices.Contains(r.pending, to.id()) })
	if copied := to.running.Load().Counts.CopiedInBytes.Load(); copied > maxLogBytes/2 {
		t.Errorf("%d bytes were copied for a range that held 1 MB when its copy began", copied)
	}
	c.await("the backlog is dropped", func() bool {
		isLong := func(r *replica) bool { return r.group != nil && r.group.logBytes > maxLogBytes }
		return c.hostOf(c.routeTo(key).leader).count(isLong) == 0
	})
}

// The recipient has told its new coordinator that it receives nothing, so all its budget may have
// been given to other copies.
func TestCopyThatADeposedCoordinatorGrantedIsRefused(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	to := c.hosts[3]
	successor := leadership.Fence{Generation: 1, Term: 2}
	to.inspect(func(n *node) { n.raiseFence(successor) })
	add := c.addLearner(to.id())
	protocol.SetCopyRate(&add, 1<<30)
	order := func(route) command { return add }
	leader := c.hostOf(c.routeTo(key).leader)
	hasTried := func(r *replica) bool {
		if r.group == nil {
			return false
		}
		learner := r.group.followers[r.PeerOn(to.id()).GetId()]
		return learner != nil && learner.copyAt > 0
	}
	c.insist(key, order, func(route) bool { return leader.count(hasTried) > 0 })
	counts := to.running.Load().Counts
	if copied := counts.CopiedInBytes.Load(); copied > 0 {
		t.Fatalf("%d bytes were copied", copied)
	}
	leader.inspect(func(n *node) {
		n.raiseFence(successor)
		r := n.replicaAt(key)
		n.setCopyRate(r, r.PeerOn(to.id()).Id, 1<<30)
	})
	c.await("the successor's grant is used", func() bool { return counts.CopiedInBytes.Load() > 0 })
}

func TestBacklogLastsUntilAnOrdinaryLogWillDo(t *testing.T) {
	r := &replica{group: &group{logBytes: 3 * maxLogBytes}}
	r.Base = 100
	r.Applied = 500
	f := &follower{needsAfter: r.Base}
	for _, match := range []uint64{150, 450} {
		f.followBacklog(r, 1, match)
		if f.needsAfter != match {
			t.Fatalf("a follower at index %d has its log kept from %d", match, f.needsAfter)
		}
	}
	r.group.logBytes = maxLogBytes / 2
	f.followBacklog(r, 1, 490)
	if f.needsAfter != 0 {
		t.Error("the backlog is kept for a follower that has caught up")
	}
}
