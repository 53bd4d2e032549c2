package store

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/layout"
	"github.com/ledgerline/meridian/internal/store/primary"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// cutLink parts two hosts, which are given by their indexes.
func (c *cluster) cutLink(a, b int) {
	c.hosts[a].deafTo.Or(1 << b)
	c.hosts[b].deafTo.Or(1 << a)
}

func TestEveryQuestionGoesRoundACutLink(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	c.lead(testKey(0), 1)
	var asker *primary.Asker
	c.hosts[3].inspect(func(n *node) { asker = n.primaries })
	asker.NamedLeaders.Add(c.routeTo(testKey(0)).Region, 1)
	c.cutLink(0, 3)
	txn := kvapi.Txn{StartTS: 1, Primary: string(layout.Key(0)) + "/x"}
	kinds := []byte{wire.AskOutcome, wire.AskRaise, wire.AskExpire, wire.AskIsForgotten}
	for _, kind := range kinds {
		c.await("the question is answered", func() bool {
			_, err := asker.AskAboutTxn(t.Context(), 1, primary.Question{Kind: kind, Txn: txn})
			return err == nil
		})
	}
}

// newClusterAtRestBesideCut has parted nodes 1 and 2.
func newClusterAtRestBesideCut(t *testing.T) *cluster {
	c := newCluster(t, 3, 30)
	c.lead(testKey(0), 1)
	c.awaitQuiescence()
	c.cutLink(0, 1)
	c.write(testKey(0), "", "a")
	c.awaitLastingRest()
	return c
}

func (c *cluster) awaitLastingRest() {
	c.t.Helper()
	awakeAt := time.Now()
	c.await("all replicas stay quiesced", func() bool {
		for _, h := range c.hosts {
			if h.count(func(r *replica) bool { return r.group != nil }) > 0 {
				awakeAt = time.Now()
			}
		}
		return time.Since(awakeAt) > 5*time.Second
	})
}

// mendLinks returns once the replicas that were cut off have caught up.
func (c *cluster) mendLinks() {
	c.t.Helper()
	for _, h := range c.hosts {
		h.deafTo.Store(0)
	}
	c.awaitQuiescence()
	c.await("it has caught up", c.replicasMatchRoutes)
}

func TestAFollowerThatRestsBesideACutLinkReplacesADeadLeader(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterAtRestBesideCut(t)
	c.hostOf(1).stop()
	c.await("every range has a live leader", func() bool {
		return !slices.ContainsFunc(c.routes(), func(r route) bool { return r.leader == 1 })
	})
	c.write(testKey(0), "a", "b")
}

func TestAFollowerThatRestsBesideACutLinkCatchesUpAfterIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	newClusterAtRestBesideCut(t).mendLinks()
}

// Node 2 is cut off from node 1, and misses that its only other partner, node 3, is replaced.
func TestAFollowerWhosePartnerLeftDuringACutRests(t *testing.T) {
	for name, lastLeader := range map[string]uint64{"follower": 1, "leader": 3} {
		t.Run(name, func(t *testing.T) {
			if seeded.Replayed(t) {
				return
			}
			c := newCluster(t, 4, 1)
			key := testKey(0)
			c.lead(key, lastLeader)
			c.awaitQuiescence()
			c.cutLink(0, 1)
			c.lead(key, 1)
			c.grow(key, c.hosts[3].id())
			c.shrink(key, 3)
			c.awaitLastingRest()
			c.mendLinks()
		})
	}
}

// A learner asks for no votes, so no refusal tells it that the lead has moved beyond its reach.
func TestALearnerThatMissedAnElectionRestsBesideACutLink(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	learner := c.hosts[3].id()
	c.lead(key, 3)
	c.insist(key, func(route) command { return c.addLearner(learner) }, func(r route) bool {
		return r.PeerOn(learner) != nil
	})
	c.await("the learner has its copy", c.replicasMatchRoutes)
	c.awaitQuiescence()
	c.cutLink(0, 3)
	c.lead(key, 1)
	c.awaitLastingRest()
	c.shrink(key, 3)
	c.shrink(key, 2)
	c.awaitLastingRest()
	c.mendLinks()
}
