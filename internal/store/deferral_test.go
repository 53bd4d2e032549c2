package store

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// proposeSlow proposes an entry that takes a whole slice to apply, and then calls applied. It has
// no other effect, since its version is stale.
func proposeSlow(n *node, r *replica, applied func()) {
	n.propose(r, wire.Proposal{}, func(outcome) {
		time.Sleep(applySlice)
		applied()
	})
}

// A range of one replica commits at once, so the burst is committed together.
func TestCostlyEntriesAreSpreadOverIterations(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	const burst = 8
	c := newCluster(t, 1, 0)
	c.insist(testKey(0), func(route) command { return split(testKey(1)) },
		func(r route) bool { return !r.Contains(testKey(1)) })
	c.write(testKey(0), "", "a")
	c.write(testKey(1), "", "a")
	var order []int
	var inIteration, mostInIteration int
	c.asLeader(func(n *node, _ *replica) {
		for i := range 2 {
			r := n.replicaAt(testKey(i))
			for range burst {
				proposeSlow(n, r, func() {
					order = append(order, i)
					inIteration++
					mostInIteration = max(mostInIteration, inIteration)
					n.afterCommit(func() { inIteration = 0 })
				})
			}
			n.advance(r)
		}
	})
	c.await("all are applied", func() (done bool) {
		c.hosts[0].inspect(func(*node) { done = len(order) == 2*burst })
		return done
	})
	if mostInIteration > 2 {
		t.Errorf("one iteration applied %d entries of a whole slice each", mostInIteration)
	}
	if slices.Index(order, 1) > 2 {
		t.Errorf("one range waited for the other's burst: %v", order)
	}
}

func TestReadWaitsForDeferredEntries(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 1, 0)
	c.write(testKey(0), "", "a")
	done := make(chan readResult, 1)
	servedEarly := false
	c.asLeader(func(n *node, r *replica) {
		for range 4 {
			proposeSlow(n, r, func() { servedEarly = servedEarly || len(done) > 0 })
		}
		n.advance(r)
		n.beginRead(r, read{version: r.Region.RegionEpoch.Version, done: done})
	})
	c.await("all are applied", func() bool {
		return c.hosts[0].count(func(r *replica) bool { return r.Applied == r.Last }) == 1
	})
	result := <-done
	c.must(result.err)
	c.must(result.snapshot.Close())
	if servedEarly {
		t.Error("a read was served before entries that were committed when it arrived")
	}
}

// asBusyFollower runs in the loop of a node whose slice is spent. commit gives its replica one more
// entry from a new leader, and says that this entry is committed.
func asBusyFollower(t *testing.T, act func(n *node, r *replica, commit func(*raftpb.Entry))) {
	c := newCluster(t, 3, 1)
	c.hostOf(c.routeTo(testKey(0)).leader%3 + 1).inspect(func(n *node) {
		r := n.replicaAt(testKey(0))
		n.advance(r)
		n.deferrals.spent = applySlice
		leader := n.id%3 + 1
		term := r.Term + 100
		act(n, r, func(entry *raftpb.Entry) {
			entry.Index = new(r.Last + 1)
			entry.Term = &term
			inner := &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Index: new(r.Last), Commit: entry.Index,
				LogTerm: new(r.entryAt(r.Last, n.disk).term), Entries: []*raftpb.Entry{entry},
			}
			n.deliver(r.PeerOn(leader), raftMessage(r, leader, term, inner), inner)
			n.advance(r)
		})
	})
}

func TestReplicaIsAtMostOneChangeOfMembersBehind(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	asBusyFollower(t, func(_ *node, r *replica, commit func(*raftpb.Entry)) {
		stale := wire.Proposal{Change: &rangedesc.Change{Kind: rangedesc.AddLearner}}
		data, _ := proto.Marshal(&raftpb.ConfChangeV2{Context: stale.Encode()})
		commit(&raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data})
		first := r.Last
		if r.Applied >= first {
			t.Error("the first change was not deferred")
		}
		commit(&raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data})
		if r.Applied != first {
			t.Errorf("with changes at %d and %d, it has applied %d", first, r.Last, r.Applied)
		}
	})
}

func TestReplicaWithDeferredEntriesStaysAwake(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
		commit(new(raftpb.Entry))
		n.peers.silent[n.id%3+1] = true
		n.peers.silent[(n.id+1)%3+1] = true
		r.group.busyUntil = 0
		n.tickFollower(r)
		if r.committed() != r.Last {
			t.Error("it has forgotten a commit")
		}
	})
}

func TestANodeWithFullLogsAppliesBeforeItTakesMore(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	asBusyFollower(t, func(n *node, r *replica, commit func(*raftpb.Entry)) {
		n.wake(r).logBytes += 2 * maxLoadedLogBytes // This stands for other ranges' entries.
		defer func() { r.group.logBytes -= 2 * maxLoadedLogBytes }()
		n.unloadLogs()
		n.applyNow(r, r.committed())
		for range 2 {
			commit(new(raftpb.Entry))
			commit(new(raftpb.Entry))
			if r.Last != r.Applied+1 {
				t.Errorf("it has taken %d entries of two, and should take one", r.Last-r.Applied)
			}
			n.applyNow(r, r.Last)
		}
	})
}

func TestDeferredEntriesAreBounded(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	write := wire.Proposal{Write: make([]byte, 1<<20)} // Its version is stale.
	check := func(t *testing.T, r *replica) {
		if size := sizeOf(r.group.deferred); size < 1<<20 || size > maxDeferredBytes+2<<20 {
			t.Errorf("it has deferred %d MiB", size>>20)
		}
	}
	t.Run("follower", func(t *testing.T) {
		asBusyFollower(t, func(_ *node, r *replica, commit func(*raftpb.Entry)) {
			for range 32 {
				commit(&raftpb.Entry{Data: write.Encode()})
			}
			check(t, r)
		})
	})
	t.Run("leader", func(t *testing.T) {
		newCluster(t, 1, 0).asLeader(func(n *node, r *replica) {
			n.deferrals.spent = applySlice
			for range 32 {
				n.propose(r, write, nil)
				n.advance(r)
			}
			check(t, r)
		})
	})
}
