package store

import (
	"path"
	"testing"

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

func TestEachUseOfNoncesIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []struct{ by, says, file, old, new string }{
		{"TestALateReplyPasses", "a reply from before", "store/read.go",
			"nonce.New(n.Machine.Now())", "n.nextID()"},
		{"TestAQuestionsNumber", "is not a nonce", "store/primary/asking.go",
			"nonce.New(now)", "nonce.New(0)"},
	} {
		t.Run(m.says, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./"+path.Dir(edit.File), m.by, m.says, edit)
		})
	}
}
