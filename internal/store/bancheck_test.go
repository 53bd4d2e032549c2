package store

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/countersign"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// rebuildBesideLivePair has node 1 rebuild the only range, while nodes 2 and 3 still run as a
// majority of it. It returns the old route. Only moments pass on the clocks of the two, exactly as
// if they had been suspended together with their clocks for as long as any operator might wait.
//
// prepare runs just before the two are given up.
func (c *cluster) rebuildBesideLivePair(prepare func(*cluster)) route {
	key := testKey(0)
	c.lead(key, 2)
	c.write(key, "", "old")
	c.awaitQuiescence()
	old := c.routeTo(key)
	prepare(c)
	c.giveUp(2)
	c.giveUp(3)
	s := &survivor{host: c.hostOf(1), ballot: pdext.Ballot{Cluster: testCluster, Node: 1}}
	s.ballot.Number = c.newID()
	c.must(s.rebuildEach(s.ballot, s.sealAll().Replicas))
	c.await("the new range reports", func() bool { return c.routeTo(key).leader == 1 })
	c.write(key, "old", "new")
	return old
}

// atBothLevels runs a test on three nodes that have notaries, and on three that have none.
func atBothLevels(t *testing.T, test func(c *cluster)) {
	t.Run("with notaries", func(t *testing.T) { test(newCluster(t, 3, 1)) })
	t.Run("without", func(t *testing.T) { test(newFirstLevelCluster(t, 3, 1)) })
}

// The coordinator confirms node 2 while node 1 is away, and then falls silent. That word, and the
// last one of node 1, are both from before the rebuild, and must not count for later requests.
func losesCoordinator(c *cluster) {
	c.hostOf(1).side.Store(1)
	c.expect(testKey(0), "old")
	c.unanswered.Store(uint64(2), true)
	c.unanswered.Store(uint64(3), true)
}

func keepsCoordinator(*cluster) {}

func (c *cluster) mustNotRead(old route) {
	for _, node := range []uint64{2, 3} {
		if value, err := c.readAt(old, node, testKey(0)); err == nil {
			c.t.Errorf("node %d of the old group read %q after the new range had served",
				node, value)
		}
	}
}

func (c *cluster) mustNotWrite(old route) {
	for _, node := range []uint64{2, 3} {
		old.leader = node
		if _, err := c.swap(old, testKey(0), "old", "rival"); err == nil {
			c.t.Errorf("node %d of the old group took a write after the new range had served", node)
		}
	}
}

func TestGivenUpPairWithoutTheCoordinatorServesNoRead(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	atBothLevels(t, func(c *cluster) { c.mustNotRead(c.rebuildBesideLivePair(losesCoordinator)) })
}

func TestGivenUpPairWithoutTheCoordinatorAcknowledgesNoWrite(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	atBothLevels(t, func(c *cluster) { c.mustNotWrite(c.rebuildBesideLivePair(losesCoordinator)) })
}

// No link is cut here, so only the survivor's ban keeps it from answering the pair.
func TestGivenUpPairThatReachesEveryoneAnswersNothing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	atBothLevels(t, func(c *cluster) {
		old := c.rebuildBesideLivePair(keepsCoordinator)
		c.mustNotRead(old)
		c.mustNotWrite(old)
	})
}

func TestWholeRangeServesWithoutTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	atBothLevels(t, func(c *cluster) {
		c.beginOutage()
		c.write(testKey(0), "", "a")
		c.expect(testKey(0), "a")
	})
}

// beginOutage has the coordinator answer nobody, once every node that runs has a lease.
func (c *cluster) beginOutage() {
	for _, h := range c.hosts {
		c.await("the node's first heartbeat is accepted", func() (holds bool) {
			h.inspect(func(n *node) { holds = n.bans.HoldsLease() })
			return holds
		})
	}
	for _, h := range c.hosts {
		c.cutOff.Store(h.id(), true)
		c.unanswered.Store(h.id(), true)
	}
}

// The leader dies too, so the range must also elect another.
func TestFourNodesOrMoreServeInAnOutageBesideAnyDeadNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, nodes := range []int{4, 5, 7} {
		for name, dead := range map[string]int{"leader": 0, "follower": 2, "bystander": 3} {
			t.Run(fmt.Sprint(nodes, name), func(t *testing.T) {
				c := newCluster(t, nodes, 1)
				c.lead(testKey(0), c.hosts[0].id())
				c.beginOutage()
				r := c.routeTo(testKey(0))
				c.hosts[dead].stop()
				deadline := time.Now().Add(10 * time.Second)
				for try := 0; ; try++ {
					r.leader = r.Region.Peers[try%3].StoreId
					_, writeErr := c.swap(r, testKey(0), "", "a")
					value, err := c.readAt(r, r.leader, testKey(0))
					if writeErr == nil && err == nil && value == "a" {
						return
					}
					if time.Now().After(deadline) {
						t.Fatalf("the range is not served in the outage: %v, %v", writeErr, err)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
	}
}

// The follower hangs, so nobody knows yet that it is dead.
func TestASilentReplicaCostsNoCallToTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 6, 1)
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "a")
	c.hostOf(3).side.Store(1)
	var calls atomic.Int32
	c.beforeGetStore.Store(uint64(1), func() { calls.Add(1) })
	c.write(testKey(0), "a", "b")
	c.expect(testKey(0), "b")
	if seeded.Simulated() && calls.Load() > 0 { // In real time any probe may be late.
		t.Errorf("two requests made %d calls", calls.Load())
	}
}

// The leader's third seat is the coordinator's log, which it asks through its follower.
func TestACutOffLeaderOfThreeNodesServesBesideADeadOne(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	c.hostOf(3).stop()
	c.loseCoordinator(1)
	c.write(testKey(0), "", "a")
	c.expect(testKey(0), "a")
	if c.routeTo(testKey(0)).leader != 1 {
		t.Error("the range was not served until it had moved")
	}
}

// To the nodes, the outage is just like waking from a suspension.
func TestAReadOfTheLatestVersionNeedsTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	atBothLevels(t, func(c *cluster) {
		key := testKey(0)
		c.lead(key, 1)
		c.write(key, "", "a")
		readsLatest := func() bool {
			at := c.replicaOn(c.routeTo(key), 1)
			_, err := onekey.GetAt(c.t.Context(), at, keyAt(key), math.MaxUint64)
			return err == nil
		}
		c.await("the latest version is read", readsLatest)
		c.beginOutage()
		if readsLatest() {
			c.t.Error("the lease covered a request that has no timestamp")
		}
		c.expect(key, "a")
	})
}

func TestANotaryVouchesOnlyWithALeaseAndAVerifiedDisk(t *testing.T) {
	for _, c := range []struct{ holdsLease, isVerified bool }{
		{true, true}, {true, false}, {false, true},
	} {
		var answer notary.Answer
		s := countersign.Notaries{
			Rounds:     notary.NewRounds(nil, notary.Standing{}, notary.Chain{}, nil),
			HoldsLease: func() bool { return c.holdsLease },
			Send: func(_ uint64, data []byte) {
				m, _ := wire.DecodeMessage(data)
				answer, _ = notary.ReadAnswer(m.Body)
			},
		}
		if !c.isVerified {
			s.Rounds.Doubt(7)
		}
		s.Answer(2, notary.Answer{Number: 5})
		if answer.Number != 5 || answer.MayMissBans == (c.holdsLease && c.isVerified) {
			t.Errorf("%+v: the notary answers %+v", c, answer)
		}
	}
}

func TestRangeWithADeadNodeServesWithoutPD(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterUnder(t, leadership.Fence{}, 3, 1)
	c.lead(testKey(0), 1)
	c.hostOf(3).stop()
	c.cutOff.Store(uint64(1), true)
	c.unanswered.Store(uint64(1), true)
	c.unanswered.Store(uint64(2), true)
	c.write(testKey(0), "", "a")
	c.expect(testKey(0), "a")
}
