package store

import (
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

func TestQuiescedRangeIsReadWithoutWakingAndWrittenWithoutAnElection(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.write(key, "", "a")
	c.awaitQuiescence()
	before := c.routeTo(key)
	c.expect(key, "a")
	for _, h := range c.hosts {
		if h.count(func(r *replica) bool { return r.group != nil || r.Base < r.Last }) > 0 {
			t.Fatalf("a read woke the range, or it quiesces with a log:\n%s", c.describe())
		}
	}
	c.write(key, "a", "b")
	if c.hostOf(before.leader).count(func(r *replica) bool { return r.Term == before.term }) != 1 {
		t.Fatalf("waking began a new term:\n%s", c.describe())
	}
}

func TestQuiescedRangesOutliveTheirLeaderAndBringItUpToDate(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 60)
	key := testKey(0)
	c.hostOf(1).stop()
	c.await("every range has a live leader, and says who is down", func() bool {
		return !slices.ContainsFunc(c.routes(), func(r route) bool {
			return r.leader == 1 || !slices.Contains(r.down, 1)
		})
	})
	c.write(key, "", "a")
	c.awaitQuiescence()
	c.hostOf(1).start()
	c.await("it has caught up", c.replicasMatchRoutes)
	c.await("the reports say so", func() bool {
		return !slices.ContainsFunc(c.routes(), func(r route) bool {
			return len(r.down)+len(r.pending) > 0
		})
	})
}

// If its only notary is the log, which it still reaches, nothing but the quorum check stops it.
func TestDeposedLeaderServesNoRead(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	t.Run("without its notaries", func(t *testing.T) { deposeAndRead(newCluster(t, 3, 1)) })
	t.Run("with them", func(t *testing.T) { deposeAndRead(newClusterForPartitions(t, 3, 1)) })
}

func deposeAndRead(c *cluster) {
	key := testKey(0)
	c.write(key, "", "old")
	c.awaitQuiescence()
	old := c.routeTo(key)
	deposed := c.hostOf(old.leader)
	deposed.side.Store(1)
	c.await("another leads", func() bool { return c.routeTo(key).leader != old.leader })
	c.write(key, "old", "new")
	// As if its clocks had stopped, it has noticed nothing.
	done := make(chan readResult, 1)
	deposed.inspect(func(n *node) {
		r := n.replicas[old.Region.Id]
		n.dropGroup(r) // Had it been woken, Raft would have made it step down.
		r.Leader = r.self.Id
		r.servesFrom = r.Applied
		n.beginRead(r, read{version: old.Region.RegionEpoch.Version, done: done})
	})
	if v := <-done; v.err == nil {
		_ = v.snapshot.Close()
		c.t.Fatal("it served the read")
	}
}
