package leadership

import "time"

// A leader whose callers are queueing is sometimes late by over 100 ms, mostly during a garbage
// collection. An election does not help: the callers move to the next leader, which must also take
// every range's report again. So such a leader says that it has a backlog, and its followers then
// wait longer for it. Timestamps do not wait, because the lease moves as quickly as ever. Nor does
// a crash, which closes connections. Nothing here bears on safety.

// backlogPatience leaves time for an election between regions within supportFor, after which the
// holder of the lease would have to stop.
const backlogPatience = 400 * time.Millisecond

// ObserveBacklog says whether handshakes or lookups have lately had to wait at this member.
func (n *Node) ObserveBacklog(hasBacklog bool) { n.health.hasBacklog = hasBacklog }

// leastPatience is how late the leader may be, whatever the other rules say.
func (h *health) leastPatience(leader ID) time.Duration {
	p := h.peers.find(leader)
	if h.isCongested(p) && p.last.LeaderMillis != 0 && h.needsCongestedVoters() {
		return congestedPatience
	}
	if p != nil && p.last.HasBacklog && h.state.Era.IsOpen {
		return backlogPatience
	}
	return 0
}
