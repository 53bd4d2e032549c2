package store

import (
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// newRangeWithALearner starts a range that is led by the first host, and learnt by the fourth.
func newRangeWithALearner(t *testing.T) *cluster {
	c := newClusterForPartitions(t, 4, 1)
	c.lead(testKey(0), 1)
	c.write(testKey(0), "", "old")
	learner := c.hosts[3].id()
	c.insist(testKey(0), func(route) command { return c.addLearner(learner) }, func(r route) bool {
		return r.PeerOn(learner) != nil
	})
	c.awaitEqualLogs(c.hosts...)
	return c
}

// beginAnsweredPromotion begins a step whose checks every replica answers at once.
func beginAnsweredPromotion(n *node, r *replica, learner uint64) {
	n.beginStep(r, &step{fence: n.fence, change: rangedesc.Change{
		Kind: rangedesc.Promote, Epoch: r.Region.RegionEpoch, Peer: r.PeerOn(learner),
	}})
	for _, p := range r.Region.Peers {
		r.group.step.agree(r, p.Id)
		r.group.step.outlooks[0].agree(r, p.Id)
	}
}

func proposeNew(n *node, r *replica, finish func(outcome)) {
	n.propose(r, wire.Proposal{Version: versionOf(r.Region), Write: anyWrite(testKey(0))}, finish)
}

// A range of four must survive two bad disks, also if it has only just been one of three. The
// third voter and the learner answer the step's checks, and then hear no more.
func TestAWriteBesideAPromotionSurvivesTwoBadDisks(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, when := range []string{"before", "after"} {
		t.Run("it is proposed "+when, func(t *testing.T) {
			c := newRangeWithALearner(t)
			leader := c.hosts[0]
			learner := c.hosts[3].id()
			var isAcknowledged, hasEnded atomic.Bool
			finish := func(o outcome) {
				isAcknowledged.Store(o.err == nil)
				hasEnded.Store(true)
			}
			leader.inspect(func(n *node) {
				r := n.replicaAt(testKey(0))
				c.hosts[2].side.Store(1)
				c.hosts[3].side.Store(1)
				beginAnsweredPromotion(n, r, learner)
				if when == "after" {
					n.advance(r)
				}
				proposeNew(n, r, finish)
			})
			hasFour := func(r *replica) bool { return r.CountVoters() == 4 }
			isOnTwoOfFour := func() bool {
				return isAcknowledged.Load() && leader.count(hasFour) > 0
			}
			if within(time.Second, isOnTwoOfFour) {
				t.Fatalf("only two voters of four have an acknowledged write:\n%s", c.describe())
			}
			c.hosts[2].side.Store(0)
			c.hosts[3].side.Store(0)
			c.await("the write ends", hasEnded.Load)
			c.grow(testKey(0), learner)
		})
	}
}

// The promotion can never be proposed, and the voters must not wait for it for good.
func TestWritesGoOnIfAPromotionIsGivenUp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRangeWithALearner(t)
	learner := c.hosts[3].id()
	var hasEnded atomic.Bool
	c.hosts[0].inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		c.hosts[2].side.Store(1)
		c.hosts[3].side.Store(1)
		beginAnsweredPromotion(n, r, learner)
		proposeNew(n, r, nil)
		n.advance(r)
		proposeNew(n, r, func(outcome) { hasEnded.Store(true) })
	})
	c.await("the write that was held ends", hasEnded.Load)
	c.write(testKey(1), "", "later")
}

// The promotion's proposer is lost, and two voters of three could commit it for its successor.
func TestANewLeaderProposesNoWriteBehindAPromotion(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRangeWithALearner(t)
	learner := c.hosts[3].id()
	voter := c.hosts[2].id()
	var promotion *raftpb.Message
	c.hosts[0].inspect(func(n *node) {
		for i, h := range c.hosts {
			h.side.Store(int32(i))
		}
		promotion = proposePromotion(n, n.replicaAt(testKey(0)), learner)
	})
	c.hosts[1].hand(1, promotion.GetTerm(), promotion)
	c.hosts[1].inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		n.wake(r)
		n.stepLocally(r, r.PeerOn(1).Id, raftpb.MsgTimeoutNow, new(raftpb.Message))
		n.advance(r)
		n.stepLocally(r, r.PeerOn(voter).Id, raftpb.MsgVoteResp, new(raftpb.Message))
		n.advance(r)
		last := r.Last
		proposeNew(n, r, nil)
		n.advance(r)
		if !r.leads() || r.Last != last {
			t.Errorf("it leads: %t, and its log went from %d to %d", r.leads(), last, r.Last)
		}
	})
	c.hosts[0].stop()
	for _, h := range c.hosts {
		h.side.Store(0)
	}
	c.write(testKey(1), "", "later")
}

// A leader that restarts goes on in its term, with a state machine that has forgotten the step.
func TestARestartedLeaderProposesNoWriteBehindAPromotion(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRangeWithALearner(t)
	leader := c.hosts[0]
	learner := c.hosts[3].id()
	leader.inspect(func(n *node) {
		for i, h := range c.hosts {
			h.side.Store(int32(i))
		}
		proposePromotion(n, n.replicaAt(testKey(0)), learner)
	})
	leader.inspect(func(*node) {}) // The promotion is on the disk.
	leader.stop()
	leader.start()
	var isAcknowledged, hasEnded atomic.Bool
	leader.inspect(func(n *node) {
		proposeNew(n, n.replicaAt(testKey(0)), func(o outcome) {
			isAcknowledged.Store(o.err == nil)
			hasEnded.Store(true)
		})
	})
	c.hosts[1].side.Store(0)
	hasFour := func(r *replica) bool { return r.CountVoters() == 4 }
	c.await("the promotion is applied", func() bool { return leader.count(hasFour) > 0 })
	if within(time.Second, isAcknowledged.Load) {
		t.Fatalf("only two voters of four have an acknowledged write:\n%s", c.describe())
	}
	c.hosts[2].side.Store(0)
	c.hosts[3].side.Store(0)
	c.await("the write ends", hasEnded.Load)
	c.write(testKey(1), "", "later")
}
