package store

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A voter is being removed, and is the only follower that gets the leader's last entry. The leader
// is lost, and another voter reboots and hears of that entry. The removed voter can never lead, so
// the three that are left must be able to elect one of themselves.
func TestARemovedVotersLongerLogDoesNotWithholdAVoteForGood(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 5, 1)
	key := testKey(0)
	c.forget()
	leader := c.hosts[0]
	rebooted := c.hosts[3]
	removed := c.hosts[4]
	c.grow(key, rebooted.id())
	c.grow(key, removed.id())
	c.lead(key, 1)
	c.write(key, "", "old")
	c.awaitQuiescence()

	// Neither of the two learns of the removal, from a peer or from the coordinator.
	rebooted.stop()
	removed.side.Store(1)
	c.unplug(removed.addr, true)
	var late *raftpb.Message
	removed.inspect(func(n *node) {
		r := n.replicaAt(key)
		last := r.entryAt(r.Last, n.disk)
		late = &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Index: &last.index, LogTerm: &last.term,
			Commit: &last.index,
		}
	})
	c.shrink(key, removed.id())
	c.write(key, "old", "new")
	var term uint64
	leader.inspect(func(n *node) {
		r := n.replicaAt(key)
		term = r.Term
		for index := late.GetIndex() + 1; index <= r.Last; index++ {
			late.Entries = append(late.Entries, n.disk.LoadEntry(r.id(), index))
		}
		late.Entries = append(late.Entries, &raftpb.Entry{Index: new(r.Last + 1), Term: &term})
	})
	for _, h := range c.hosts[:3] {
		h.stop()
	}
	removed.inspect(func(n *node) {
		r := n.replicaAt(key)
		n.deliver(r.PeerOn(1), raftMessage(r, 1, term, late), late)
	})
	unlock := c.locked()
	c.nodes[1] = &metapb.Store{Id: 1, Address: leader.addr, PhysicallyDestroyed: true}
	unlock()

	rebooted.reboot()
	removed.deafTo.Store(1<<1 | 1<<2)
	removed.side.Store(0)
	for _, h := range c.hosts[1:4] {
		h.start()
	}
	c.await("the rebooted voter has heard of the entry", func() bool {
		node := removed.id()
		last := late.Entries[len(late.Entries)-1].GetIndex()
		return rebooted.count(func(r *replica) bool {
			return r.group != nil && r.recovery != nil && r.recovery.Answers[node].LastIndex == last
		}) == 1
	})
	removed.deafTo.Store(0)
	c.unplug(removed.addr, false)
	c.write(key, "new", "newer")
}

// A voter names an entry that no candidate has, takes that back, and dies. The node that asked is
// then killed, and must not go back to the first answer.
func TestALowerAnswerOutlastsAKill(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 4, 1)
	key := testKey(0)
	rebooted := c.hosts[3]
	c.grow(key, rebooted.id())
	c.await("the fourth voter knows that it votes", func() bool {
		return rebooted.count(func(r *replica) bool { return r.CountVoters() == 4 }) == 1
	})
	rebooted.cutPower()
	rebooted.reboot()
	rebooted.start()
	c.await("the voters have answered", func() (have bool) {
		rebooted.inspect(func(n *node) { have = !n.mustAbstain(n.replicaAt(key)) })
		return have
	})
	for _, h := range c.hosts[:3] {
		h.stop()
	}
	var lower voterState
	rebooted.inspect(func(n *node) {
		r := n.replicaAt(key)
		lower = r.recovery.Answers[1]
		r.recovery.Answers[1] = voterState{lower.Term, lower.LastTerm, lower.LastIndex + 100}
		r.saveRecovery(n.disk)
	})
	rebooted.killAfter(func(n *node) {
		reply := wire.Message{
			Index: n.diskState.IDFloor, Body: wire.AppendNumbers(nil, lower.numbers()...),
		}
		n.noteRecoveryReply(n.replicaAt(key), 1, reply)
	})
	var kept voterState
	rebooted.inspect(func(n *node) { kept = n.replicaAt(key).recovery.Answers[1] })
	if kept != lower {
		t.Errorf("the node goes by the answer %+v, and the last one was %+v", kept, lower)
	}
}

// A removed voter's second answer takes the place of its first. It must not let an old disk vote
// for a log from before the removal, and so found a rival group with other stale replicas.
func TestARemovedVoterStillNamesACommittedEntry(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 3, 1)
	c.write(testKey(0), "", "a")
	c.awaitQuiescence()
	c.hostOf(3).inspect(func(n *node) {
		r := n.replicaAt(nil)
		committed := r.lastApplied(n.disk)
		n.destroyRemoved(r, committed, "a test")
		n.answerRecovery(r.PeerOn(1), wire.Message{Kind: wire.KindRecoveryRequest, Range: r.id()})
		var state voterState
		_, err := wire.ReadNumbers(n.outbox[len(n.outbox)-1].Message.Body, state.numbers()...)
		if err != nil || (entryID{state.LastIndex, state.LastTerm}) != committed {
			t.Errorf("it answered %+v (%v), and knows that %+v is committed", state, err, committed)
		}
	})
}

// An old disk has an old list of voters. Here the only intact copy of a write is on a voter that
// the list lacks, and only the lost leader heard from the rolled-back node meanwhile.
func TestAnOldDiskAsksTheVotersThatItsListLacks(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, change := range []string{"a voter is replaced", "three voters become five"} {
		t.Run(change, func(t *testing.T) {
			c := newFirstLevelCluster(t, 6, 1)
			key := testKey(0)
			c.forget()
			leader := c.hosts[0]
			rolledBack := c.hosts[1]
			lagging := c.hosts[2:4]
			replaced := c.hosts[4]
			intact := c.hosts[5]
			if change == "a voter is replaced" {
				c.grow(key, lagging[1].id())
				c.grow(key, replaced.id())
			}
			c.lead(key, 1)
			c.write(key, "", "old")
			c.awaitQuiescence()
			for _, h := range c.hosts[2:] {
				h.deafTo.Store(1 << 1)
			}
			saved := rolledBack.saveDisk()
			c.grow(key, intact.id())
			if change == "a voter is replaced" {
				c.shrink(key, replaced.id())
			} else {
				c.grow(key, lagging[1].id())
			}
			c.write(key, "old", "older than new")
			c.await("the voters have the new list", func() bool {
				confVer := c.routeTo(key).Region.RegionEpoch.ConfVer
				hasIt := func(r *replica) bool { return r.Region.RegionEpoch.ConfVer == confVer }
				return lagging[0].count(hasIt)+lagging[1].count(hasIt) == 2
			})
			for _, h := range lagging {
				h.stop()
			}
			c.write(key, "older than new", "new")
			for _, h := range []*host{leader, rolledBack, intact} {
				h.stop()
			}
			unlock := c.locked()
			c.nodes[1] = &metapb.Store{Id: 1, Address: leader.addr, PhysicallyDestroyed: true}
			unlock()
			rolledBack.disk = saved
			rolledBack.reboot()
			for _, h := range c.hosts[2:5] {
				h.deafTo.Store(0)
			}
			intact.deafTo.Store(1<<2 | 1<<3) // It can attest and answer, but not win an election.
			for _, h := range []*host{rolledBack, lagging[0], lagging[1], intact} {
				h.start()
			}
			c.expectNoStaleLeader(key, lagging, rolledBack, intact, intact.id())
		})
	}
}

// The lost leader won a term with the votes of the rolled-back node and of a voter that the old
// disk does not list. Only that voter remembers the term, and it has no entry of it yet.
func TestAnOldDiskGivesNoSecondVoteInALaterVotersTerm(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newFirstLevelCluster(t, 5, 1)
	key := testKey(0)
	c.forget()
	rolledBack := c.hosts[1]
	lagging := c.hosts[2:4]
	later := c.hosts[4]
	c.lead(key, 1)
	c.write(key, "", "old")
	c.awaitQuiescence()
	for _, h := range c.hosts[2:] {
		h.deafTo.Store(1 << 1)
	}
	saved := rolledBack.saveDisk()
	c.grow(key, lagging[1].id())
	c.grow(key, later.id())
	c.awaitEqualLogs(c.hosts...)
	for _, h := range lagging {
		h.stop()
	}
	var term uint64
	var last entryID
	c.hosts[0].inspect(func(n *node) {
		r := n.replicaAt(key)
		term = r.Term + 1
		last = r.entryAt(r.Last, n.disk)
	})
	c.hosts[0].stop()
	for _, h := range []*host{rolledBack, later} {
		h.hand(1, term, &raftpb.Message{
			Type: raftpb.MsgVote.Enum(), Index: &last.index, LogTerm: &last.term,
			Context: []byte("CampaignTransfer"), // Raft then does not stand by its leader.
		})
		votedForFirst := func(r *replica) bool { return r.Term == term && r.Vote == r.PeerOn(1).Id }
		if h.count(votedForFirst) != 1 {
			t.Fatalf("the first vote was not given:\n%s", c.describe())
		}
	}
	rolledBack.stop()
	c.loseFirstAndRollBackSecond(func() { rolledBack.disk = saved })
	later.deafTo.Store(1<<2 | 1<<3)
	for _, h := range lagging {
		h.deafTo.Store(1 << 4)
	}
	for _, h := range c.hosts[1:4] {
		h.start()
	}
	c.expect(key, "old")
	for _, h := range lagging {
		if h.count(func(r *replica) bool { return r.leads() && r.Term <= term }) > 0 {
			t.Errorf("term %d has a second leader", term)
		}
	}
}

// expectNoStaleLeader requires that neither lagging node is elected while the old disk gets the
// intact node's answer, which it keeps under answerID. That node then hears again, and key is read.
func (c *cluster) expectNoStaleLeader(
	key []byte, lagging []*host, rolledBack, intact *host, answerID uint64,
) {
	checkNoStaleLeader := func() {
		if lagging[0].count((*replica).leads)+lagging[1].count((*replica).leads) > 0 {
			intact.stop()
			c.expect(key, "new")
			c.t.Fatal("a replica that lacks the write was elected")
		}
	}
	c.await("the old disk has asked the intact voter", func() bool {
		checkNoStaleLeader()
		return rolledBack.count(func(r *replica) bool {
			return r.recovery != nil && r.recovery.Answers[answerID].LastIndex != 0
		}) == 1
	})
	for range 3 * electionTicks {
		time.Sleep(tickInterval)
		checkNoStaleLeader()
	}
	intact.deafTo.Store(0)
	c.expect(key, "new")
}
