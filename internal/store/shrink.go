package store

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// Raft counts a voter until its removal is applied. So three voters of five can commit a removal
// and the writes around it, and one of the three then destroys its replica. Those writes are left
// on two disks of four. That is enough for Raft, whose disks never forget. But a range of four must
// survive two bad disks (P4 in docs/promises.md), and a range of two must survive one.
//
// So the removal, and each entry after it, is committed only once a majority of the voters that
// stay has it. That majority then has every earlier entry too. The library has no such setting, so
// the leader understates the acknowledgements that it passes on. That is as safe as losing them.
//
// Only a removal from an odd number of voters needs this. A majority of four is still a majority
// without one of them, and a joint consensus counts both lists already. The range gives up no
// availability, since it needs the same majority as soon as the removal is applied.

// shrink is such a removal, which a leader has in its log and has yet to apply.
type shrink struct {
	index   uint64
	leaving *metapb.Peer
	staying []*metapb.Peer
}

// pendingShrink returns nil if there is none, or if r does not lead.
func (r *replica) pendingShrink() *shrink {
	g := r.group
	if g == nil || !r.leads() || r.Applied >= max(g.changingUntil, r.servesFrom) ||
		r.Outgoing() != nil || r.CountVoters()%2 == 0 {
		return nil
	}
	unapplied := g.entriesAfter(r.Applied)
	index := lastMembershipChange(unapplied)
	if index == 0 {
		return nil
	}
	// The epoch is not compared, since a split may have to be applied first.
	p, err := proposalIn(unapplied[index-r.Applied-1])
	if err != nil || p.Change == nil || p.Change.Kind != rangedesc.Remove {
		return nil
	}
	s := &shrink{index: index, leaving: r.Peer(p.Change.Peer.GetId())}
	for _, peer := range r.Region.Peers {
		if rangedesc.Votes(peer) && peer != s.leaving {
			s.staying = append(s.staying, peer)
		}
	}
	if len(s.staying) == 0 || len(s.staying) == r.CountVoters() {
		return nil
	}
	return s
}

// understateAck lowers an acknowledgement that could commit an entry with the help of a voter that
// is leaving. If that is the leader, whose own cannot be lowered, then all the others are. Raft
// asks for them again with its next heartbeat.
func (n *node) understateAck(r *replica, from *metapb.Peer, m *raftpb.Message) {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() || m.GetTerm() != r.Term {
		return
	}
	s := r.pendingShrink()
	if s == nil || m.GetIndex() > r.Last {
		return
	}
	f := n.follower(r, from.Id)
	f.shrinkAck = max(f.shrinkAck, m.GetIndex())
	if from.Id != s.leaving.Id && r.self.Id != s.leaving.Id {
		return
	}
	var reached []uint64
	for _, p := range s.staying {
		if p.Id == r.self.Id {
			reached = append(reached, r.Last)
		} else {
			reached = append(reached, n.follower(r, p.Id).shrinkAck)
		}
	}
	slices.Sort(reached)
	onMajority := reached[(len(reached)-1)/2]
	m.Index = new(min(m.GetIndex(), max(onMajority, s.index-1)))
}

// handOverIfLeaving is for a leader that was elected with its own removal in its log, and has had a
// notice of it. A voter that has applied the removal no longer answers this leader, which may then
// never commit, while its followers elect nobody else. That voter does answer any that stays.
//
// The notice may be false, so it only moves the lead, and never to its sender. Raft's own transfer
// would wait for an acknowledgement that understateAck holds back.
func (n *node) handOverIfLeaving(r *replica) {
	s := r.pendingShrink()
	if s == nil || s.leaving.Id != r.self.Id || r.serves() || n.mustAbstain(r) {
		return
	}
	var successor, reached uint64
	for _, p := range s.staying {
		f := n.follower(r, p.Id)
		answers := n.peers.alive(p) && n.now-f.heardAt <= lagTicks &&
			!slices.Contains(r.news().removalReportedBy, p.StoreId)
		if answers && f.shrinkAck > reached {
			successor = p.Id
			reached = f.shrinkAck
		}
	}
	if reached < s.index {
		return // Raft brings a follower that far by itself.
	}
	m := &raftpb.Message{
		Type: new(raftpb.MsgTimeoutNow), From: new(r.self.Id), To: &successor, Term: new(r.Term),
	}
	if reached < r.Last {
		// Raft sends only a window of entries beyond what it has seen acknowledged. So the rest go
		// from here, a message at each notice, and each heartbeat brings a notice.
		entries, err := r.group.log.Entries(reached+1, r.Last+1, maxAppendBytes)
		if err != nil {
			return
		}
		m.Type = new(raftpb.MsgApp)
		m.Index = &reached
		m.LogTerm = new(r.entryAt(reached, n.disk).term)
		m.Entries = entries
	}
	n.sendRaft(r, m)
}

// canCommitWith says whether the replicas for which counts is true are enough for r to commit.
func (r *replica) canCommitWith(counts func(*metapb.Peer) bool) bool {
	if s := r.pendingShrink(); s != nil {
		return rangedesc.Descriptor{Region: &metapb.Region{Peers: s.staying}}.Majority(counts)
	}
	return r.Majority(counts)
}
