package store

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// applyRemovalAlone has the leader apply a removal, and stop before anyone hears of the commit.
func (h *host) applyRemovalAlone(from uint64) {
	h.inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		n.proposeChange(r, rangedesc.Change{
			Kind: rangedesc.Remove, Epoch: r.Region.RegionEpoch, Peer: r.PeerOn(from),
		}, nil)
		for r.PeerOn(from) != nil {
			if n.endTurn() != nil {
				return
			}
			(<-n.inbox)()
			n.advance(r)
		}
		n.outbox = slices.Delete(n.outbox, 0, len(n.outbox))
		n.disk.mustSync = true
		h.deafTo.Store(deafToAll)
		n.dropGroup(r)
		n.unindex(r)
	})
	h.stop()
	h.deafTo.Store(0)
}

// winElection has h campaign until it leads, and every other running voter has its whole log.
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

// The voter that is leaving is elected by those that have not heard that its removal is committed.
// It needs the old leader to commit anything, and that one no longer takes it for a replica.
func TestARangeGoesOnThoughItsLeaderWasRemovedBeforeItsElection(t *testing.T) {
	knownbug.Expect(t, "leaving-leader-deadlock", "the range has served nothing")
	for name, voters := range map[string]int{"three voters": 3, "five, and one is dead": 5} {
		t.Run(name, func(t *testing.T) {
			c := newRangeOf(t, voters)
			key := testKey(0)
			old := c.hosts[0]
			leaving := c.hosts[2]
			if voters == 5 {
				c.hosts[4].stop()
			}
			old.applyRemovalAlone(leaving.id())
			leaving.winElection(voters / 2)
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
