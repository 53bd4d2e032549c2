package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// forgetAttestation leaves a node as if it had once lost power, before it had any of its present
// replicas, and had not met the dead node since.
func (h *host) forgetAttestation(dead uint64) {
	h.inspect(func(n *node) {
		n.diskState.IDFloor = 1
		for _, listed := range n.coordinator.Nodes() {
			n.diskState.AttestedBy[listed.Id] = listed.Id != dead
		}
		for node := range n.peers.shared {
			n.diskState.AttestedBy[node] = node != dead
		}
	})
}

// newMoveBesideDead returns a range that node 1 leads. Node 3 is dead, and the target, a fourth
// node, has a learner.
func newMoveBesideDead(t *testing.T) (c *cluster, key []byte, target uint64) {
	c = newFirstLevelCluster(t, 4, 1)
	key = testKey(0)
	target = c.hosts[3].id()
	c.lead(key, 1)
	c.write(key, "", "a")
	c.hostOf(3).stop()
	c.insist(key, func(route) command { return c.addLearner(target) }, func(r route) bool {
		return r.PeerOn(target) != nil && c.hostOf(target).count(func(*replica) bool {
			return true
		}) == 1
	})
	return c, key, target
}

func (c *cluster) mustRefuseAsUnhealthy(key []byte, order func(route) command) {
	c.t.Helper()
	c.await("a leader judges the step", func() bool {
		r := c.routeTo(key)
		err := c.try(r, c.stamp(r, order(r)))
		if err == nil {
			c.t.Fatalf("a step was taken that leaves no majority:\n%s", c.describe())
		}
		return err == errUnhealthy
	})
}

func (c *cluster) promoteToFourth(key []byte, node uint64) {
	c.insist(key, func(r route) command { return promote(r, node) }, func(r route) bool {
		return rangedesc.Votes(r.PeerOn(node))
	})
}

func TestReplacementIsJudgedInTheRangeThatItLeaves(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c, key, target := newMoveBesideDead(t)
	c.hostOf(target).forgetAttestation(3)
	c.mustRefuseAsUnhealthy(key, func(r route) command { return replace(r, target, 3-r.leader) })
	c.write(key, "a", "b")
	c.insist(key, func(r route) command { return replace(r, target, 3) }, func(r route) bool {
		return r.PeerOn(3) == nil
	})
	c.write(key, "b", "c")
}

func TestRemovalIsJudgedInTheRangeThatItLeaves(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, targetLeads := range map[string]bool{"follower": false, "leader": true} {
		t.Run("the "+name+" would abstain", func(t *testing.T) {
			c, key, target := newMoveBesideDead(t)
			c.hostOf(target).forgetAttestation(3)
			c.promoteToFourth(key, target)
			if targetLeads {
				c.lead(key, target)
			}
			c.mustRefuseAsUnhealthy(key, func(r route) command {
				if r.leader == 2 {
					return remove(r, 1)
				}
				return remove(r, 2)
			})
			c.write(key, "a", "b")
			c.shrink(key, 3)
			c.write(key, "b", "c")
		})
	}
}

// The first new voter must wait for the second dead node, but the three others are a majority.
func TestTwoDeadVotersOfFiveAreReplacedByNodesThatOnceLostPower(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 7, 1)
	key := testKey(0)
	c.lead(key, 1)
	dead := []uint64{c.hosts[3].id(), c.hosts[4].id()}
	for _, node := range dead {
		c.grow(key, node)
	}
	for _, node := range dead {
		c.hostOf(node).stop()
	}
	for i, node := range dead {
		spare := c.hosts[5+i].id()
		c.insist(key, func(route) command { return c.addLearner(spare) }, func(r route) bool {
			return c.hostOf(spare).count(func(*replica) bool { return true }) == 1
		})
		c.hostOf(spare).forgetAttestation(dead[1])
		c.insist(key, func(r route) command { return replace(r, spare, node) },
			func(r route) bool { return r.PeerOn(node) == nil })
	}
	c.write(key, "", "a")
}
