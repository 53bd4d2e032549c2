package store

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// A false follower can have the same entries read again with each answer to a heartbeat. An
// honest one that asks later in that tick must still be sent its own.
func TestOneFollowerCannotUseUpTheReadsOfKeptLogs(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.hostOf(3).stop() // So that the log is kept.
	c.putMebibytes(key, 4)
	var judged bool
	c.await("the leader has quiesced", func() bool {
		c.hostOf(c.routeTo(key).leader).inspect(func(n *node) {
			r := n.replicaAt(key)
			if r.group != nil || !r.leads() || n.wake(r) == nil {
				return
			}
			n.advance(r)
			judged = true
			answer := func(node uint64, inner *raftpb.Message) {
				n.deliver(r.PeerOn(node), raftMessage(r, node, r.Term, inner), inner)
				n.advance(r)
			}
			lackLastWrites := func(node uint64) {
				next := r.group.raft.Status().Progress[r.PeerOn(node).Id].Next
				answer(node, &raftpb.Message{
					Type: raftpb.MsgAppResp.Enum(), Reject: new(true), Index: new(next - 1),
					RejectHint: new(r.Last - 3),
				})
			}
			lackLastWrites(3 - n.id)
			for range 2 * maxLogReadBytes >> 20 {
				answer(3-n.id, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()})
			}
			lackLastWrites(3)
			if got := n.outboxBytes[3-n.id]; got < 4<<20 {
				t.Errorf("the false follower was sent only %d bytes", got)
			}
			if got := n.outboxBytes[3]; got < 1<<20 {
				t.Errorf("the honest follower was sent %d bytes", got)
			}
		})
		return judged
	})
}
