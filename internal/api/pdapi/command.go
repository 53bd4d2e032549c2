package pdapi

import (
	"github.com/pingcap/kvproto/pkg/eraftpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// commandOf translates one step of a move into the message that PD sends to a range's leader.
func commandOf(c *placement.Command) *pdpb.RegionHeartbeatResponse {
	out := &pdpb.RegionHeartbeatResponse{
		RegionId:    uint64(c.Range),
		RegionEpoch: &metapb.RegionEpoch{Version: c.Epoch.Version, ConfVer: c.Epoch.ConfVer},
		TargetPeer:  protocol.PeerOf(c.LeaderReplica),
	}
	peer := protocol.PeerOf(c.Replica)
	switch c.Kind {
	case planner.AddLearner:
		out.ChangePeer = &pdpb.ChangePeer{
			Peer:       peer,
			ChangeType: eraftpb.ConfChangeType_AddLearnerNode,
		}
		protocol.SetCopyRate(out, uint64(c.BytesPerS))
		protocol.LimitCopy(out, uint64(c.MaxBytes), c.Term)
	case planner.Promote:
		peer.Role = metapb.PeerRole_Voter
		out.ChangePeer = &pdpb.ChangePeer{Peer: peer, ChangeType: eraftpb.ConfChangeType_AddNode}
		if c.Replaces != 0 {
			leaves := &pdpb.ChangePeer{
				Peer:       protocol.PeerOf(c.Replaced),
				ChangeType: eraftpb.ConfChangeType_RemoveNode,
			}
			// Promote and remove in one change, by Raft's joint consensus.
			out.ChangePeerV2 = &pdpb.ChangePeerV2{
				Changes: []*pdpb.ChangePeer{out.ChangePeer, leaves},
			}
			out.ChangePeer = nil
		}
	case planner.Remove:
		out.ChangePeer = &pdpb.ChangePeer{Peer: peer, ChangeType: eraftpb.ConfChangeType_RemoveNode}
	case planner.Transfer:
		out.TransferLeader = &pdpb.TransferLeader{Peer: peer}
	case planner.Merge:
		out.Merge = &pdpb.Merge{Target: protocol.RegionOf(c.Target)}
	case planner.Split:
		switch {
		case len(c.Key) > 0:
			keys := [][]byte{c.Key}
			out.SplitRegion = &pdpb.SplitRegion{Policy: pdpb.CheckPolicy_USEKEY, Keys: keys}
		case c.Reason.Cause == planner.Hot:
			// PD's protocol cannot ask for a split by load. The reference storage node takes SCAN
			// to mean that. TiKV takes it to mean a more exact split by bytes, which does no harm.
			out.SplitRegion = &pdpb.SplitRegion{Policy: pdpb.CheckPolicy_SCAN}
		default:
			out.SplitRegion = &pdpb.SplitRegion{Policy: pdpb.CheckPolicy_APPROXIMATE}
		}
	}
	return out
}
