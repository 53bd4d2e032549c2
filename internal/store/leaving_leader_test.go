package store

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// applyRemovalAlone has the leader apply a removal, and stop before anyone hears of the commit.
func (h *host) applyRemovalAlone(from uint64) {
	h.inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		n.proposeChange(r, rangedesc.Change{
			Kind: rangedesc.Remove, Epoch: r.Region.RegionEpoch, Peer: r.PeerOn(from),
		}, nil)
		for r.PeerOn(from) != nil {
			if n.endIteration() != nil {
				return
			}
			(<-n.events)(n)
			n.advance(r)
		}
		n.outbox = slices.Delete(n.outbox, 0, len(n.outbox))
		n.disk.MustSync = true
		h.deafTo.Store(deafToAll)
		n.dropGroup(r)
		n.unindex(r)
	})
	h.stop()
	h.deafTo.Store(0)
}

// winElection has h campaign until it leads, and so many followers have its whole log.
func (h *host) winElection(followers int) {
	h.await("the leaving voter is elected", func() (isFollowed bool) {
		h.inspect(func(n *node) {
			r := n.replicaAt(testKey(0))
			if n.wake(r) == nil {
				return
			}
			if !r.leads() && r.group.lead != 0 {
				n.stepLocally(r, r.group.lead, raftpb.MsgTimeoutNow, new(raftpb.Message))
			}
			caughtUp := 0
			for _, f := range r.group.followers {
				if f.shrinkAck == r.Last {
					caughtUp++
				}
			}
			isFollowed = r.leads() && caughtUp == followers
		})
		return isFollowed
	})
}

// proposeLargeWrites gives a leader entries of 256 KiB that no other replica has.
func (h *host) proposeLargeWrites(count int) {
	write := lockCommand(testKey(1), make([]byte, 256<<10), h.issue())
	h.inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		for range count {
			n.propose(r, wire.Proposal{Version: versionOf(r.Region), Write: write}, nil)
		}
	})
}

// The voter that is leaving is elected by those that have not heard that its removal is committed.
// It needs the old leader to commit anything, and that one no longer takes it for a replica.
func TestARangeGoesOnThoughItsLeaderWasRemovedBeforeItsElection(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, scene := range map[string]struct{ voters, largeWrites int }{
		"three voters":          {3, 0},
		"five, and one is dead": {5, 0},
		"its log is 6 MiB long": {3, 24},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRangeOf(t, scene.voters)
			key := testKey(0)
			old := c.hosts[0]
			leaving := c.hosts[2]
			if scene.voters == 5 {
				c.hosts[4].stop()
			}
			old.applyRemovalAlone(leaving.id())
			leaving.winElection(scene.voters / 2)
			leaving.proposeLargeWrites(scene.largeWrites)
			old.start()

			serves := within(30*time.Second, func() bool {
				r := c.routeTo(key)
				got, err := c.readAt(r, r.leader, key)
				return err == nil && got == "old"
			})
			if !serves {
				t.Fatalf("the range has served nothing for 30 s, though a majority of the voters "+
					"that stay is up:\n%s", c.describe())
			}
			c.write(key, "old", "new")
			c.await("the removed replica is destroyed", leaving.isEmpty)
		})
	}
}

// The removal is in two logs of three, and cannot be committed while the third voter is down. A
// notice that says otherwise may move the lead, but must not make anyone apply the removal.
func TestAFalseNoticeDoesNotRemoveALeavingLeader(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, liar := range map[string]int{"from its follower": 0, "from the absent voter": 1} {
		t.Run(name, func(t *testing.T) {
			c := newRangeOf(t, 3)
			key := testKey(0)
			absent := c.hosts[1]
			leaving := c.hosts[2]
			from := c.hosts[liar].id()
			commit := c.prepare(key, "new")
			c.awaitQuiescence()
			absent.stop()
			removal, _ := c.hosts[0].removeAndPropose(leaving.id(), commit)
			c.await("the leaving voter has its removal", func() bool {
				return leaving.count(func(r *replica) bool { return r.Last > removal }) == 1
			})
			leaving.winElection(1)
			leaving.inspect(func(n *node) {
				r := n.replicaAt(key)
				n.deliver(r.PeerOn(from), wire.Message{
					Kind: wire.KindRemoved, Range: r.id(), From: r.PeerOn(from).Id, To: r.self.Id,
					Index: removal, Term: r.entryAt(removal, n.disk).term,
				}, nil)
			})
			isBelieved := func() bool {
				awaits := func(r *replica) bool { return r.Applied < removal }
				return leaving.count(awaits)+c.hosts[0].count(awaits) != 2
			}
			if within(2*time.Second, isBelieved) {
				t.Fatalf("a removal that is not committed was applied:\n%s", c.describe())
			}
			absent.start()
			c.expect(key, "new")
			c.await("the removal ends", leaving.isEmpty)
		})
	}
}
