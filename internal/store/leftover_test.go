package store

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// In these tests a quiesced replica is removed while its node loses messages. That node takes
// nobody for dead, because it has seen many nodes come and go, and so waits longer than usual.

const deafToAll = -1

// loseMessages makes a host deaf to all others, for a time that it will not notice.
func (h *host) loseMessages() {
	h.inspect(func(n *node) { n.peers.extraTimeout = maxExtraTimeout })
	h.deafTo.Store(deafToAll)
}

// expectCleanUp lets a host hear again once the range has nothing more to say, and expects its
// replica to go.
func (h *host) expectCleanUp() {
	h.t.Helper()
	h.awaitQuiescenceOfOthers()
	h.deafTo.Store(0)
	if !within(time.Minute, h.replicasMatchRoutes) {
		h.t.Fatalf("the removed replica was kept:\n%s", h.describe())
	}
}

func (h *host) awaitQuiescenceOfOthers() {
	h.t.Helper()
	for _, other := range h.hosts {
		h.await("the remaining replicas quiesce", func() bool {
			return other == h || other.count(func(r *replica) bool { return r.group != nil }) == 0
		})
	}
}

func TestQuiescedFollowerThatMissedItsRemovalIsDestroyed(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.write(key, "", "a")
	c.awaitQuiescence()
	removed := c.hostOf(2)
	removed.loseMessages()
	c.shrink(key, 2)
	removed.expectCleanUp()
}

func TestQuiescedFollowerIsDestroyedThoughItsLeaderHasLeftToo(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.grow(key, c.hosts[3].id())
	c.write(key, "", "a")
	c.awaitQuiescence()
	removed := c.hostOf(2)
	removed.loseMessages()
	c.shrink(key, 2)
	c.lead(key, 3)
	c.shrink(key, 1)
	removed.expectCleanUp()
}

// The other nodes do take this one for dead. They say so when it returns, and that is lost too.
func TestQuiescedLeaderThatMissedItsRemovalIsDestroyed(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.write(key, "", "a")
	c.awaitQuiescence()
	removed := c.hostOf(1)
	removed.loseMessages()
	removed.side.Store(1)
	c.await("another leads", func() bool { return c.routeTo(key).leader != 1 })
	// A command would go to every node, and so wake the deposed leader.
	c.await("the deposed leader is removed", func() bool {
		r := c.routeTo(key)
		c.hostOf(r.leader).inspect(func(n *node) {
			led := n.replicas[r.Region.Id]
			if old := led.PeerOn(1); old != nil && led.serves() && led.Applied == led.Last {
				epoch := led.Region.RegionEpoch
				change := rangedesc.Change{Kind: rangedesc.Remove, Epoch: epoch, Peer: old}
				n.proposeChange(led, change, nil)
			}
		})
		return r.PeerOn(1) == nil
	})
	removed.side.Store(0)
	for _, other := range []*host{c.hostOf(2), c.hostOf(3)} {
		c.await("the others hear it again", func() (hears bool) {
			other.inspect(func(n *node) { hears = !n.peers.silent[1] })
			return hears
		})
	}
	removed.expectCleanUp()
}
