package store

import (
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A follower's reply is on its way while the leader is put back with its memory. The leader's
// notaries have no objection, since it has made no promise. So only a fresh reply would show that
// the followers have elected another. A test cannot put memory back, so this one sets the counter.
func TestALateReplyPassesNoReadAtALeaderThatWasPutBack(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterForPartitions(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	c.write(key, "", "old")
	c.hosts[1].stop()
	c.mute(3)
	done := make(chan readResult, 1)
	c.hosts[0].inspect(func(n *node) {
		r := n.replicaAt(key)
		follower := r.PeerOn(3)
		atSnapshot := n.lastID
		late := wire.Message{From: follower.Id, Term: r.Term, Index: n.newQuorumCheck(r).id}
		n.lastID = atSnapshot
		n.beginRead(r, read{version: versionOf(r.Region), done: done})
		n.noteQuorumReply(r, follower, late)
	})
	if result := <-done; result.err == nil {
		c.must(result.snapshot.Close())
		t.Fatal("a read was served on a reply from before it arrived")
	}
}

func TestNoncesDifferUnlessBothGeneratorAndClockRepeat(t *testing.T) {
	draw := func(seed uint64, now time.Duration) uint64 {
		cryptotest.SetGlobalRandom(t, seed)
		return newNonce(now)
	}
	if draw(1, time.Hour) == draw(1, time.Hour+time.Nanosecond) {
		t.Error("a nonce repeats with the generator")
	}
	if draw(1, time.Hour) == draw(2, time.Hour) {
		t.Error("a nonce repeats with the clock")
	}
}

func TestEachUseOfNoncesIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ by, says, file, old, new string }{
		{"TestALateReplyPasses", "a reply from before", "read.go",
			"newNonce(n.Machine.Now())", "n.nextID()"},
		{"TestNoncesDiffer", "repeats with the generator", "nonce.go", " + uint64(now)", ""},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/store/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/store", m.by, m.says, edit)
		})
	}
}
