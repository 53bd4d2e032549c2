package store

import "go.etcd.io/raft/v3/raftpb"

// A follower may take only the start of an append, as when it cannot yet afford a split. It then
// refuses the next append, the leader sends both again at once, and so on as fast as the network
// allows. So refusals that show no progress are rationed. That is as safe as losing them.

// maxRefusalsPerTick leaves room for the few that a leader ignores as stale.
const maxRefusalsPerTick = 8

// refusals counts one replica's refusals of appends.
type refusals struct {
	same  refusalKind
	count int
}

type refusalKind struct {
	at         tick
	term, hint uint64
}

// allow says whether a message may be sent.
func (f *refusals) allow(now tick, m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp || !m.GetReject() {
		return true
	}
	if kind := (refusalKind{now, m.GetTerm(), m.GetRejectHint()}); kind != f.same {
		*f = refusals{same: kind}
	}
	f.count++
	return f.count <= maxRefusalsPerTick
}
