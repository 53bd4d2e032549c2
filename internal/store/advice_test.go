package store

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/guidance"
)

// advise returns once every node has had several heartbeats answered with this advice.
func (c *cluster) advise(advice pdext.HeartbeatReply) {
	unlock := c.locked()
	c.advice = advice
	unlock()
	for _, h := range c.hosts {
		var before, now uint64
		h.inspect(func(n *node) { before = n.copies.heartbeats })
		c.await("the advice arrives", func() bool {
			h.inspect(func(n *node) { now = n.copies.heartbeats })
			return now > before+2
		})
	}
}

func TestElectionsFollowTheOrderOfZones(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 30)
	c.advise(pdext.HeartbeatReply{Leaders: guidance.Leaders{
		Default: zone.Order{"east", "west"},
		Zones:   map[uint64]zone.Name{1: "east", 2: "west", 3: "far"},
	}.Encode()})
	ledBy := func(node uint64) int {
		return len(slices.DeleteFunc(c.routes(), func(r route) bool { return r.leader != node }))
	}
	c.awaitQuiescence()
	before := ledBy(3)
	c.hostOf(1).cutPower()
	c.await("all its ranges have new leaders", func() bool { return ledBy(2)+ledBy(3) == 30 })
	if gained := ledBy(3) - before; gained > 0 {
		t.Errorf("%d leaders went far away", gained)
	}
}

func TestAVoterCatchesUpAtTheAdvisedRateUnlessItIsNeeded(t *testing.T) {
	const bytesPerS = 64 << 10
	c := newCluster(t, 3, 1)
	c.advise(pdext.HeartbeatReply{CatchUpBytesPerS: bytesPerS})
	away, isCaughtUp := c.missWrites(24)
	c.await("the copy begins", func() bool {
		return away.running.Load().Counts.CopiedInBytes.Load() > 0
	})
	time.Sleep(5 * time.Second)
	if isCaughtUp() {
		t.Fatal("the copy was not paced")
	}
	// At the advised rate, the copy would take 6 minutes.
	c.hostOf(3 - c.routeTo(testKey(0)).leader).stop()
	c.await("the voter that is needed catches up", isCaughtUp)
}

func TestVotersCatchUpWithinTheAdvisedBytesInFlight(t *testing.T) {
	for name, advice := range map[string]pdext.HeartbeatReply{
		"of the sender":    {CatchUpBytesOut: 1},
		"of the recipient": {CatchUpBytesIn: 1},
	} {
		t.Run(name, func(t *testing.T) {
			if seeded.Replayed(t) {
				return
			}
			const ranges = 2
			c := newCluster(t, 3, ranges)
			advice.CatchUpBytesPerS = 256 << 10
			c.advise(advice)
			for i := range ranges {
				c.lead(testKey(i), 1)
			}
			leader := c.hostOf(1)
			away := c.hostOf(3)
			away.side.Store(1)
			for i := range ranges {
				c.write(testKey(i), "", "a")
			}
			c.awaitLastingRest()
			for i := range ranges {
				c.write(testKey(i), "a", "b")
				leader.inspect(func(n *node) {
					r := n.replicaAt(testKey(i))
					n.wake(r).floor = r.Applied
					n.trimLog(r, 1)
				})
			}
			away.side.Store(0)
			most := 0
			c.await("the voters have had their copies", func() bool {
				away.inspect(func(n *node) { most = max(most, len(n.copies.receiving)) })
				return away.running.Load().Counts.CopiedInBytes.Load() >= ranges<<19 &&
					leader.count(func(r *replica) bool { return len(r.behind) > 0 }) == 0
			})
			if most != 1 {
				t.Errorf("%d copies were in flight at once", most)
			}
		})
	}
}
