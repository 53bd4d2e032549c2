package store

import (
	"encoding/json"
	"errors"

	"github.com/pingcap/kvproto/pkg/metapb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// receive decodes a message from another node, outside the loop, and hands it over.
func (n *node) receive(from uint64, data []byte) error {
	m, err := decodeMessage(data)
	var inner *raftpb.Message
	if err == nil && m.Kind == kindRaft {
		inner, err = decodeRaft(m)
	}
	if err != nil {
		return err
	}
	return n.post(n.errandCtx, func() { n.deliver(&metapb.Peer{Id: m.From, StoreId: from}, m, inner) })
}

func decodeRaft(m message) (*raftpb.Message, error) {
	inner := new(raftpb.Message)
	if err := proto.Unmarshal(m.Body, inner); err != nil {
		return nil, err
	}
	switch inner.GetType() {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		if inner.GetTerm() != 0 && inner.GetFrom() == m.From && inner.GetTo() == m.To && m.From != m.To {
			return inner, nil
		}
	}
	return nil, errors.New("a Raft message is of a kind that nodes do not send, or wrongly addressed")
}

func (n *node) deliver(from *metapb.Peer, m message, inner *raftpb.Message) {
	r := n.replicas[m.Range]
	switch {
	case m.Kind == kindMissed:
		n.wasMissed(from.StoreId)
	case r == nil || r.self.Id != m.To:
		// Only a copy makes a replica: one made by a message could vote without knowing its range.
		if t := inner.GetType(); t == raftpb.MsgApp || t == raftpb.MsgHeartbeat || t == raftpb.MsgPreVote {
			n.answerMissing(from, m)
		}
	case r.Peer(from.Id) != nil && r.Peer(from.Id).StoreId != from.StoreId:
		// A node speaks only for its own replicas.
	case m.Kind == kindRemoved:
		n.leave(r, entryID{m.Index, m.Term}, "another replica knows of its removal")
	case n.held(r):
	case m.Kind != kindMissing && r.Peer(from.Id) == nil && m.ConfVer < r.Region.RegionEpoch.ConfVer:
		n.dismiss(r, from)
	default:
		n.handle(r, from, m, inner)
	}
}

func (n *node) handle(r *replica, from *metapb.Peer, m message, inner *raftpb.Message) {
	switch m.Kind {
	case kindRaft:
		n.stepRaft(r, from, inner, m.Floor)
	case kindMissing:
		if r.group != nil && r.Peer(from.Id) != nil {
			n.follower(r, from.Id).missing = true
			n.learnCommit(r, from, entryID{m.Index, m.Term})
		}
	case kindRest:
		n.obeyRest(r, m)
	case kindRouse:
		if r.leads() {
			n.wake(r)
		}
	case kindWitness:
		answer := r.message(kindWitnessed, m.From)
		answer.Index = m.Index
		n.mesh.Send(from.StoreId, answer.encode()) // It promises nothing, so it need not wait for the disk.
	case kindWitnessed:
		n.witnessed(r, from, m)
	case kindOffer:
		var o offer
		if json.Unmarshal(m.Body, &o) == nil {
			n.takeOffer(r, o)
		}
	case kindFrozen:
		n.noteFrozen(r, from.StoreId, m.Index)
	}
}
