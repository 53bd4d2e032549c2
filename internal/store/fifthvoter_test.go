package store

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// awaitEqualLogs waits until these nodes hold node 1's whole log, and have applied it.
func (c *cluster) awaitEqualLogs(hosts ...*host) {
	c.t.Helper()
	c.await("the logs are equal", func() bool {
		var last uint64
		c.hosts[0].inspect(func(n *node) { last = n.replicaAt(testKey(0)).Last })
		equal := 0
		for _, h := range hosts {
			equal += h.count(func(r *replica) bool { return r.Last == last && r.Applied == last })
		}
		return equal == len(hosts)
	})
}

// addFifth gives a range of four voters a learner on the fifth host, and returns that node's ID.
func (c *cluster) addFifth(key []byte) (node uint64) {
	c.t.Helper()
	node = c.hosts[4].id()
	c.insist(key, func(route) command { return c.addLearner(node) }, func(r route) bool {
		return r.PeerOn(node) != nil
	})
	c.awaitEqualLogs(c.hosts...)
	return node
}

// proposePromotion has a leader propose that a node votes. It returns the message that carries the
// entry, which is not yet committed.
func proposePromotion(n *node, r *replica, node uint64) *raftpb.Message {
	n.wake(r)
	n.advance(r)
	before := r.entryAt(r.Last, n.disk)
	n.proposeChange(r, rangedesc.Change{
		Kind: rangedesc.Promote, Epoch: r.Region.RegionEpoch, Peer: r.PeerOn(node),
	}, nil)
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(r.Term), Index: &before.index, LogTerm: &before.term,
		Commit: &before.index, Entries: []*raftpb.Entry{n.disk.LoadEntry(r.id(), r.Last)},
	}
}

// hand gives a node a Raft message as if it came from another.
func (h *host) hand(from, term uint64, m *raftpb.Message) {
	h.inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		n.deliver(r.PeerOn(from), raftMessage(r, from, term, m), m)
		n.advance(r)
	})
}

// loseFirstAndRollBackSecond gives node 1 up, and puts node 2's disk back. Both must be stopped.
func (c *cluster) loseFirstAndRollBackSecond(putBack func()) {
	unlock := c.locked()
	c.nodes[1] = &metapb.Store{Id: 1, Address: c.hosts[0].addr, PhysicallyDestroyed: true}
	unlock()
	putBack()
	c.hosts[1].reboot()
}

// A range grows from four voters to five, and the new voter is the only intact one that holds the
// next write. No other survivor knows that the promotion was committed.
func TestAnOldDiskAsksALearnerThatMayBeTheFifthVoter(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, listed := range []string{"three voters", "four voters", "the learner too"} {
		t.Run("the old disk lists "+listed, func(t *testing.T) {
			c := newFirstLevelCluster(t, 5, 1)
			key := testKey(0)
			c.forget()
			leader := c.hosts[0]
			rolledBack := c.hosts[1]
			lagging := c.hosts[2:4]
			fifth := c.hosts[4]
			c.lead(key, 1)
			c.write(key, "", "old")
			c.awaitQuiescence()
			for _, h := range c.hosts[2:] {
				h.deafTo.Store(1 << 1)
			}
			saved := rolledBack.saveDisk()
			c.grow(key, c.hosts[3].id())
			c.awaitEqualLogs(c.hosts[:4]...)
			if listed == "four voters" {
				saved = rolledBack.saveDisk()
			}
			learner := c.addFifth(key)
			if listed == "the learner too" {
				saved = rolledBack.saveDisk()
			}
			c.write(key, "old", "older than new")
			c.lead(key, 1)
			c.awaitEqualLogs(c.hosts...)

			// Nodes 2 and 3 acknowledge the promotion, and node 3 then hears no more.
			var promotion *raftpb.Message
			leader.inspect(func(n *node) {
				lagging[0].side.Store(1)
				lagging[1].side.Store(2)
				r := n.replicaAt(key)
				promotion = proposePromotion(n, r, learner)
				for _, from := range []uint64{2, 3} {
					ack := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: new(r.Last)}
					n.deliver(r.PeerOn(from), raftMessage(r, from, r.Term, ack), ack)
				}
			})
			lagging[0].hand(1, promotion.GetTerm(), promotion)
			for _, h := range lagging {
				h.stop()
			}
			c.write(key, "older than new", "new")
			for _, h := range []*host{leader, rolledBack, fifth} {
				h.stop()
			}
			c.loseFirstAndRollBackSecond(func() { rolledBack.disk = saved })
			for _, h := range lagging {
				h.deafTo.Store(0)
				h.side.Store(0)
			}
			fifth.deafTo.Store(1<<2 | 1<<3) // It can attest and answer, but not win an election.
			for _, h := range c.hosts[1:] {
				h.start()
			}
			c.expectNoStaleLeader(key, lagging, rolledBack, fifth, learner)
		})
	}
}

// A learner answers a log recovery only with what it knows to be committed. So it must not
// acknowledge a write as the fifth voter before it knows that it is one.
func TestAFifthVoterTakesNoWriteBeforeItKnowsOfItsVote(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 5, 1)
	key := testKey(0)
	fifth := c.hosts[4]
	c.grow(key, c.hosts[3].id())
	c.lead(key, 1)
	learner := c.addFifth(key)
	fifth.side.Store(1)
	var promotion *raftpb.Message
	c.hosts[0].inspect(func(n *node) { promotion = proposePromotion(n, n.replicaAt(key), learner) })
	term := promotion.GetTerm()
	index := promotion.GetIndex() + 1
	write := &raftpb.Entry{Index: new(index + 1), Term: &term}
	promotion.Entries = append(promotion.Entries, write)
	writeAlone := func(commit uint64) *raftpb.Message {
		return &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Index: &index, LogTerm: &term, Commit: &commit,
			Entries: []*raftpb.Entry{write},
		}
	}
	expect := func(last uint64, votes bool) {
		t.Helper()
		fifth.inspect(func(n *node) {
			if r := n.replicaAt(key); r.Last != last || rangedesc.Votes(r.self) != votes {
				t.Errorf("its log ends at %d as a %v, and the promotion is entry %d",
					r.Last, r.self.Role, index)
			}
		})
	}
	fifth.hand(1, term, promotion)
	expect(index, false)
	fifth.hand(1, term, writeAlone(index-1))
	expect(index, false)
	fifth.hand(1, term, writeAlone(index))
	expect(index+1, true)
}

// Only the learner holds its promotion when the leader is lost. It can never be elected, so its
// answer must not keep a rebooted voter from electing one of the others.
func TestALearnersUncommittedPromotionWithholdsNoVote(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 5, 1)
	key := testKey(0)
	c.forget()
	c.grow(key, c.hosts[3].id())
	c.lead(key, 1)
	c.write(key, "", "old")
	learner := c.addFifth(key)
	var promotion *raftpb.Message
	c.hosts[0].inspect(func(n *node) {
		c.hosts[0].side.Store(1)
		promotion = proposePromotion(n, n.replicaAt(key), learner)
	})
	c.hosts[4].hand(1, promotion.GetTerm(), promotion)
	c.hosts[0].stop()
	c.hosts[1].stop()
	c.loseFirstAndRollBackSecond(func() {})
	c.hosts[1].start()
	c.write(key, "old", "new")
}
