package store

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// scheduleAll has every replica wait to be woken, with no head start for the lists.
func scheduleAll(n *node) {
	for _, r := range n.replicas {
		n.waking.scheduleWake(r)
		r.inLists = listState{}
	}
}

// withAllScheduled runs look in one iteration of a node, all of whose replicas wait to be woken.
func withAllScheduled(t *testing.T, ranges int, look func(*node)) {
	c := newCluster(t, 3, ranges)
	c.awaitQuiescence()
	time.Sleep(2 * time.Duration(orphanTicks) * tickInterval)
	c.hostOf(1).inspect(func(n *node) {
		scheduleAll(n)
		look(n)
	})
	c.awaitQuiescence()
}

func TestNoRaftMessagesPileUpForADeadNode(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newRestingCluster(t, newClusterForPartitions)
	c.hostOf(3).side.Store(1)
	c.await("node 3 is down", func() bool { return slices.Contains(c.routeTo(testKey(0)).down, 3) })
	c.hostOf(1).inspect(func(n *node) {
		n.wake(n.replicaAt(testKey(0)))
		isSentTo := func(node uint64) bool {
			return slices.ContainsFunc(n.outbox, func(e wire.Envelope) bool {
				return e.To == node && e.Message.Kind == wire.KindRaft
			})
		}
		if !isSentTo(2) || isSentTo(3) {
			t.Errorf("sent to the live node: %t, to the dead one: %t", isSentTo(2), isSentTo(3))
		}
	})
	c.hostOf(3).side.Store(0)
	c.await("it has caught up", func() bool {
		r := c.routeTo(testKey(0))
		return len(r.down)+len(r.pending) == 0
	})
}

func TestAPeerGetsOnlyItsShareOfTheWindow(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const ranges = 100
	withAllScheduled(t, ranges, func(n *node) {
		n.peers.shared[3] = ranges / 20 // As in a large cluster.
		defer func() { n.peers.shared[3] = ranges }()
		for range ranges {
			n.waking.wakeScheduled()
		}
		const share = maxWakeWindow / 20
		if awake := len(n.groups.awake); awake != share {
			t.Errorf("%d ranges wait for one peer, whose share is %d", awake, share)
		}
		for r := range n.waking.wokenAt {
			n.waking.wokenAt[r] -= windowTicks
		}
		n.waking.wakeScheduled()
		if len(n.groups.awake) < 2*share {
			t.Error("ranges that stay awake hold up the rest")
		}
	})
}

func TestWakingYieldsWhileIterationsAreLong(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const ranges = 100
	c := newCluster(t, 3, ranges)
	h := c.hostOf(1)
	wokenInOneTick := func() (woken int) {
		h.inspect(func(n *node) {
			scheduleAll(n)
			n.waking.wakeScheduled()
			woken = len(n.groups.awake)
		})
		c.awaitQuiescence()
		return woken
	}
	c.awaitQuiescence()
	for range 50 {
		h.inspect(func(*node) { time.Sleep(2 * longIteration) })
	}
	if woken := wokenInOneTick(); woken == 0 || woken >= firstWakeWindow {
		t.Errorf("a busy node woke %d replicas", woken)
	}
	time.Sleep(3 * time.Second)
	if woken := wokenInOneTick(); woken < firstWakeWindow && seeded.Simulated() {
		t.Errorf("an idle node woke %d replicas", woken)
	}
}

func TestAReplicaThatAClientAsksForDoesNotWaitItsTurn(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	withAllScheduled(t, 3, func(n *node) {
		r := n.replicaAt(testKey(0))
		r.Leader = raft.None
		n.noteDemand(r)
		if r.group == nil {
			t.Error("a replica without a leader lets the client wait")
		}
	})
}

func TestAReplicaThatWaitsItsTurnRestsAndIsNotLookedUp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	withAllScheduled(t, 30, func(n *node) {
		if orphans := n.pickOrphans(); len(orphans)+len(n.resting.restless) > 0 {
			t.Errorf("%d are looked up, and %d are restless", len(orphans), len(n.resting.restless))
		}
	})
}

func TestEachRuleOfWakingIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ by, says, file, old, new string }{
		{"TestNoRaftMessagesPileUp", "the dead one: true", "group.go",
			"n.peers.isStillSilent(to.StoreId)", "false"},
		{"TestAPeerGetsOnlyItsShare", "for one peer", "waking.go", "!w.peersHaveRoom(r)", "false"},
		{"TestAPeerGetsOnlyItsShare", "hold up", "waking.go", "now-at >= windowTicks", "now < at"},
		{"TestWakingYields", "a busy node woke", "waking.go", "took > longIteration", "false"},
		{"TestAReplicaThatAClientAsks", "client wait", "suspects.go",
			"n.waking.awaitsWaking(r)", "false"},
		{"TestAReplicaThatWaitsItsTurn", "looked up", "resting.go",
			"n.waking.awaitsWaking(r)", "false"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/store/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/store", m.by, m.says, edit)
		})
	}
}
