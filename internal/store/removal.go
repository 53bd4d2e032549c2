package store

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/store/shape"
)

// A removal takes effect on each replica when it is applied there. If the leader dies having told only the removed
// voter, the rest still count on a vote that is gone. So its node remembers what was committed, and tells them.

// finishReplacing removes an outgoing voter without a command. The coordinator counts four voters, and would give the
// range up if both that one and the incoming one were gone, though the other two can go on.
func (n *node) finishReplacing(r *replica) {
	outgoing := r.Outgoing()
	if outgoing == nil || r.group == nil || !r.serves() || r.Applied < r.group.changingUntil {
		return
	}
	if outgoing != r.self {
		n.proposeChange(r, shape.Change{Kind: shape.Remove, Epoch: r.Region.RegionEpoch, Peer: outgoing}, nil)
		return
	}
	for _, p := range r.Region.Peers { // It has come back, and been elected.
		if p.Role == metapb.PeerRole_Voter && n.alive(p) && r.group.raft.BasicStatus().LeadTransferee == 0 {
			r.group.raft.TransferLeader(p.Id)
		}
	}
}

// entryID names an entry in a range's log.
type entryID struct{ index, term uint64 }

func (n *node) lastApplied(r *replica) entryID {
	entry := raftpb.Entry{Term: new(r.BaseTerm)}
	if r.Applied > r.Base {
		n.disk.get(key(keyLog, r.id(), r.Applied), func(value []byte) error { return proto.Unmarshal(value, &entry) })
	}
	return entryID{r.Applied, entry.GetTerm()}
}

// dismiss tells a replica of its removal, which r has applied.
func (n *node) dismiss(r *replica, removed *metapb.Peer) {
	m, committed := r.message(kindRemoved, removed.Id), n.lastApplied(r)
	m.Index, m.Term = committed.index, committed.term
	n.send(removed.StoreId, m)
}

// leave destroys a replica whose removal is in the log at or before a committed entry.
func (n *node) leave(r *replica, committed entryID, why string) {
	n.destroy(r, why)
	n.disk.setNumbers(key(keyCommitted, r.id()), &committed.index, &committed.term)
}

// answerMissing speaks for a replica that this node does not have.
func (n *node) answerMissing(from *metapb.Peer, m message) {
	answer := message{Kind: kindMissing, Range: m.Range, From: m.To, To: m.From}
	n.disk.getNumbers(key(keyCommitted, m.Range), &answer.Index, &answer.Term)
	n.send(from.StoreId, answer)
}

// learnCommit has a follower apply its log up to a committed entry, if it holds that entry.
func (n *node) learnCommit(r *replica, from *metapb.Peer, committed entryID) {
	if n.advance(r); r.group == nil || r.leads() || committed.index <= r.Applied || !n.hasEntry(r, committed.index, committed.term) {
		return
	}
	n.tell(r, from.Id, raftpb.MsgHeartbeat, &raftpb.Message{Commit: &committed.index})
	_ = r.group.raft.ForgetLeader() // Raft takes a commit only from a leader, which the sender is not.
}
