package store

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// A learner is sent its promotion and a write, and the leader is lost. The voters have heard that
// the promotion is committed, but lack the write. The learner has not heard, so it will not stand.
// If it had the longest log, it would refuse its vote, and have a rebooted voter withhold its own.
func TestAVoterThatIsUnawareOfItsPromotionBlocksNoElection(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, voters := range []int{3, 5} {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			c := newCluster(t, voters+1, 1)
			key := testKey(0)
			c.forget()
			for _, h := range c.hosts[3:voters] {
				c.grow(key, h.id())
			}
			c.lead(key, 1)
			c.write(key, "", "old")
			incoming := c.hosts[voters].id()
			c.insist(key, func(route) command { return c.addLearner(incoming) },
				func(r route) bool { return r.PeerOn(incoming) != nil })
			c.awaitEqualLogs(c.hosts...)

			var term uint64
			var before entryID
			var promotion *raftpb.Entry
			c.hosts[0].inspect(func(n *node) {
				c.hosts[0].side.Store(1)
				r := n.replicaAt(key)
				n.wake(r)
				n.advance(r)
				term = r.Term
				before = r.entryAt(r.Last, n.disk)
				n.proposeChange(r, rangedesc.Change{
					Kind: rangedesc.Promote, Epoch: r.Region.RegionEpoch,
					Peer: r.PeerOn(incoming), Replaces: r.PeerOn(3),
				}, nil)
				promotion = n.disk.LoadEntry(r.id(), r.Last)
			})
			appending := func(commit uint64, entries ...*raftpb.Entry) *raftpb.Message {
				return &raftpb.Message{
					Type: raftpb.MsgApp.Enum(), Index: &before.index, LogTerm: &before.term,
					Commit: &commit, Entries: entries,
				}
			}
			write := &raftpb.Entry{Index: new(promotion.GetIndex() + 1), Term: &term}
			c.hosts[voters].hand(1, term, appending(before.index, promotion, write))
			for _, h := range c.hosts[1:voters] {
				h.hand(1, term, appending(promotion.GetIndex(), promotion))
			}
			c.hosts[0].stop()
			if voters == 5 {
				c.hosts[1].stop()
				c.loseFirstAndRollBackSecond(func() {})
				c.hosts[1].start()
			}
			c.write(key, "old", "new")
		})
	}
}

// A learner holds a promotion that is not committed, and is sent entries that follow those which it
// has dropped. If it refused each message, the leader would send them all again without a pause. If
// it refused none, a new leader could never find the end of its log.
func TestALearnerThatAwaitsAChangePacesItsRefusals(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	c.forget()
	c.lead(key, 1)
	c.write(key, "", "old")
	learner := c.hosts[3]
	incoming := learner.id()
	c.insist(key, func(route) command { return c.addLearner(incoming) },
		func(r route) bool { return r.PeerOn(incoming) != nil })
	c.awaitEqualLogs(c.hosts...)
	for _, h := range c.hosts[:3] {
		h.stop()
	}

	var term uint64
	var last entryID
	var promotion *raftpb.Entry
	learner.inspect(func(n *node) {
		r := n.replicaAt(key)
		term = r.Term
		last = r.entryAt(r.Last, n.disk)
		promotion = &raftpb.Entry{
			Type: raftpb.EntryConfChangeV2.Enum(), Index: new(last.index + 1), Term: &term,
		}
	})
	learner.hand(1, term, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Index: &last.index, LogTerm: &last.term,
		Entries: []*raftpb.Entry{promotion},
	})
	answersToAWindow := func() (answers int) {
		learner.inspect(func(n *node) {
			r := n.replicaAt(key)
			n.wake(r)
			n.advance(r)
			before := len(n.outbox)
			for index := r.Last + 1; index <= r.Last+8; index++ {
				m := &raftpb.Message{
					Type: raftpb.MsgApp.Enum(), Index: new(index), LogTerm: &term,
					Entries: []*raftpb.Entry{{Index: new(index + 1), Term: &term}},
				}
				n.deliver(r.PeerOn(1), raftMessage(r, 1, term, m), m)
				n.advance(r)
			}
			answers = len(n.outbox) - before
		})
		return answers
	}
	if answers := answersToAWindow(); answers != 1 {
		t.Fatalf("the learner gave %d answers to 8 messages", answers)
	}
	c.await("the learner answers again", func() bool { return answersToAWindow() > 0 })
}
