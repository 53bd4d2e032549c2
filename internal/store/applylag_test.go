package store

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Node 3 stores a burst of entries at once, and takes a slice over each until it is mended.
func TestAFollowerIsPendingUntilItHasAppliedItsLog(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const burst = 2000
	c := newRestingCluster(t, newCluster)
	key := testKey(0)
	c.write(key, "a", "b")
	var isMended atomic.Bool
	c.hostOf(3).inspect(func(n *node) {
		g := n.wake(n.replicaAt(key))
		for id := range uint64(burst) {
			g.waiters[id+1] = waiter{term: maxLogPosition, finish: func(outcome) {
				if !isMended.Load() {
					time.Sleep(applySlice)
				}
			}}
		}
	})
	defer isMended.Store(true)
	c.hostOf(1).inspect(func(n *node) {
		g := n.wake(n.replicaAt(key))
		for id := range uint64(burst) {
			_ = g.raft.Propose(wire.Proposal{ID: id + 1}.Encode())
		}
	})
	isPending := func() bool { return slices.Contains(c.routeTo(key).pending, 3) }
	c.await("node 3 is reported as pending", isPending)
	r := c.routeTo(key)
	for _, order := range []command{transfer(r, 3), mergeInto(c.routeTo(testKey(1)))} {
		if err := c.try(r, c.stamp(r, order)); err != errUnhealthy {
			t.Fatalf("%v has ended with %v", &order, err)
		}
	}
	isMended.Store(true)
	c.await("node 3 is reported as caught up", func() bool { return !isPending() })
	c.lead(key, 3)
}

func TestAReplicaDoesNotStandForElectionBeforeItHasAppliedItsLog(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
		asksForVotes := func() bool {
			before := len(n.outbox)
			_ = r.group.raft.Campaign()
			n.advance(r)
			return len(n.outbox) > before
		}
		commit(&raftpb.Entry{Data: wire.Proposal{}.Encode()})
		if asksForVotes() {
			t.Error("it asks for votes, and could not serve")
		}
		n.applyDeferred()
		if !asksForVotes() {
			t.Error("it has applied its log, and asks for no votes")
		}
	})
}
