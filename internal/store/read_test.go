package store

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A leader that has not heard its followers' acknowledgements is just like one that has heard them,
// has confirmed the write, and was then put back with its memory.
func TestALeaderThatMayHaveForgottenACommitServesNoOldValue(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterForPartitions(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	commit := c.prepare(key, "new")
	version := c.routeTo(key).Region.RegionEpoch.Version
	leader := c.hostOf(1)
	leader.deafTo.Store(-1)
	var index uint64
	leader.inspect(func(n *node) {
		r := n.replicaAt(key)
		n.propose(r, wire.Proposal{Version: version, Write: commit}, nil)
		n.advance(r)
		index = r.Last
	})
	c.await("a majority has the write", func() bool {
		return c.hostOf(2).count(func(r *replica) bool { return r.Last == index }) == 1
	})
	done := make(chan readResult, 1)
	leader.inspect(func(n *node) {
		r := n.replicaAt(key)
		n.beginRead(r, read{version: version, done: done})
		n.reads.unsent[r].agree(r, r.PeerOn(2).Id)
	})
	if v := <-done; v.err == nil {
		_ = v.snapshot.Close()
		t.Fatal("it served a read without the write")
	}
	leader.deafTo.Store(0)
	c.expect(key, "new")
}

func TestAReadThatWaitsOnlyForKnownCommitsIsCaught(t *testing.T) {
	mutant.Caught(t, "./internal/store", "TestALeaderThatMayHaveForgotten", "without the write",
		mutant.Edit{
			File: "internal/store/read.go", Old: "stored: r.Last}", New: "stored: r.committed()}",
		})
}
