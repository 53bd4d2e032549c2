package protocol

import (
	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// Step is what a command asks of a range, unless it asks for a split. Exactly one of the first five
// fields is set, or none if the command is not known.
type Step struct {
	// Only a learner is promoted. A new voter would count towards majorities before it had any
	// data.
	AddLearner, Promote, Remove, TransferTo *metapb.Peer
	MergeInto                               *metapb.Region
	// Replaces, with Promote, is a voter that leaves in the same change, by joint consensus.
	Replaces *metapb.Peer
}

// StepOf translates a command of PD's protocol.
func StepOf(command *pdpb.RegionHeartbeatResponse) Step {
	var replaces *metapb.Peer
	member := command.ChangePeer
	if several := command.ChangePeerV2.GetChanges(); member == nil && len(several) == 1 {
		member = several[0]
	} else if member == nil && len(several) == 2 &&
		several[0].GetChangeType() == eraftpb.ConfChangeType_AddNode &&
		several[1].GetChangeType() == eraftpb.ConfChangeType_RemoveNode {
		member = several[0]
		replaces = several[1].Peer
	}
	switch {
	case member.GetPeer() == nil && command.TransferLeader.GetPeer() != nil:
		return Step{TransferTo: command.TransferLeader.Peer}
	case member.GetPeer() == nil:
		return Step{MergeInto: command.Merge.GetTarget()}
	case member.ChangeType == eraftpb.ConfChangeType_AddLearnerNode:
		return Step{AddLearner: member.Peer}
	case member.ChangeType == eraftpb.ConfChangeType_AddNode:
		return Step{Promote: member.Peer, Replaces: replaces}
	case member.ChangeType == eraftpb.ConfChangeType_RemoveNode:
		return Step{Remove: member.Peer}
	}
	return Step{}
}
