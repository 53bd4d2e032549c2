package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/wire"
)

// A follower acknowledges entries once they are stored, which can be many seconds before it has
// applied them (deferral.go), as when its node returns from an outage. Raft takes it for caught up.
// It does help to commit, but as a leader it would serve nothing until it had applied them all.
//
// So it tells its leader how many it has yet to apply. The leader reports it as pending, and
// neither hands the range to it nor begins a merge, which would wait for it. And it does not stand
// for election. That can hold no range up: without a leader it gets no more entries, and it could
// not have served before it had applied those that it has.

// tellUnapplied completes the followers' Raft messages, once the iteration has applied all that it
// will.
func (n *node) tellUnapplied() {
	if len(n.deferrals.queue) == 0 {
		return
	}
	for i := range n.outbox {
		m := &n.outbox[i].Message
		if r := n.replicas[m.Range]; m.Kind == wire.KindRaft && r != nil && !r.leads() {
			m.Index = r.committed() - r.Applied
		}
	}
}

// noteUnapplied looks at a Raft message that r is about to be given.
func (n *node) noteUnapplied(r *replica, m wire.Message, inner *raftpb.Message) {
	isAnswer := inner.GetType() == raftpb.MsgAppResp || inner.GetType() == raftpb.MsgHeartbeatResp
	if isAnswer && r.leads() && r.group != nil && r.Peer(m.From) != nil {
		n.follower(r, m.From).unapplied = m.Index
	}
}

// applied is how far a follower has applied a log that reaches to match. It includes the last
// entries, of whose commit the follower has yet to hear.
func (f *follower) applied(match uint64) uint64 { return match - min(f.unapplied, match) }

// watchApplying reports a voter that takes too long over the entries that it has stored. The
// planner would take a pending learner for one whose copy is still running.
func (n *node) watchApplying(r *replica, f *follower, match uint64) {
	isLate := f.applying.lags(n.now, f.applied(match), r.Applied, f.appliesLate) && f.unapplied > 0
	if isLate != f.appliesLate {
		f.appliesLate = isLate
		n.reports.Add(r)
	}
}

// appliesLate takes the ID of one of a leader's followers. The range stays awake while it is true.
func (r *replica) appliesLate(id uint64) bool {
	return r.group != nil && r.group.followers[id] != nil && r.group.followers[id].appliesLate
}

// awaitsApplying says that the step would stop the range until some follower had applied its log.
func (s *step) awaitsApplying(g *group) bool {
	for id, f := range g.followers {
		isNeeded := s.isForMerge() || id == s.transferTo.GetId()
		if isNeeded && f.unapplied > 0 && f.applied(g.matched()[id]) < s.committed {
			return true
		}
	}
	return false
}

// isPrematureCandidacy says that a message must not be sent. Raft takes it for lost.
func (r *replica) isPrematureCandidacy(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgPreVote && r.group.mayApply()
}
