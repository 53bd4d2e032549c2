package store

import "go.etcd.io/raft/v3/raftpb"

// While a leader probes for the end of a follower's log, as after an election or a lost message,
// Raft sends the same entries again at every heartbeat. On a slow link, heartbeats overtake them
// (link/bulk.go), so copies of one large entry would fill the queue before the first had crossed.

// resend is what a leader remembers of the last entries that it sent to a follower.
type resend struct {
	// after is the index that they follow.
	after uint64
	// behind is how many bulk messages had been queued when Raft first wanted to repeat them, or 0.
	// Once that many have left, so have the entries.
	behind uint64
	// notBefore gives entries that had to wait the time to be stored and acknowledged.
	notBefore tick
}

// isStillQueued notes a message that a leader is about to send to a node. It says whether that only
// repeats the last entries, which may still be on their way. Raft takes it for lost.
func (n *node) isStillQueued(r *replica, to uint64, m *raftpb.Message) bool {
	if len(m.Entries) == 0 {
		return false
	}
	f := n.follower(r, m.GetTo())
	if f.resend.after != m.GetIndex() {
		f.resend = resend{after: m.GetIndex()}
		return false
	}
	queued, left := n.mesh.BulkCounts(to)
	if f.resend.behind == 0 {
		f.resend.behind = queued
	}
	if left < f.resend.behind {
		f.resend.notBefore = n.now + lagTicks
	}
	if n.now < f.resend.notBefore {
		return true
	}
	f.resend.behind = 0
	return false
}
