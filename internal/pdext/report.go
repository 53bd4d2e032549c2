package pdext

import (
	"math"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/atlas"
)

// PackSize is how many reports a node should put in one pack.
const PackSize = 256

// Pack puts one node's reports in one message, which only a coordinator that has sent a fence can read.
// The header's known fence holds for them all; their own headers are ignored.
func Pack(header *pdpb.RequestHeader, reports []*pdpb.RegionHeartbeatRequest) *pdpb.RegionHeartbeatRequest {
	var body []byte
	for _, report := range reports {
		r := RangeOfReport(report)
		body = r.Append(body)
	}
	packed := protowire.AppendBytes(protowire.AppendTag(nil, packField, protowire.BytesType), body)
	return &pdpb.RegionHeartbeatRequest{Header: header, XXX_unrecognized: packed}
}

// Unpack visits the reports in a message, packed or plain. A range's memory lasts only for the visit.
func Unpack(message *pdpb.RegionHeartbeatRequest, visit func(atlas.Range)) error {
	if body, ok := find(message.XXX_unrecognized, packField); ok {
		return atlas.Decode(body, visit)
	}
	visit(RangeOfReport(message))
	return nil
}

// RangeOfReport reads a plain report. Its sizes are in bytes, and its traffic is over its interval.
func RangeOfReport(report *pdpb.RegionHeartbeatRequest) atlas.Range {
	r := RangeOf(report.Region)
	r.Term, r.Leader = report.Term, atlas.NodeID(report.Leader.GetStoreId())
	r.Bytes = int64(min(report.ApproximateSize, math.MaxInt64))
	seconds := uint64(1)
	if from, to := report.Interval.GetStartTimestamp(), report.Interval.GetEndTimestamp(); from < to {
		seconds = to - from
	}
	rate := func(total uint64) int64 { return int64(min(total/seconds, math.MaxInt64)) }
	r.Load = atlas.Load{
		ReadBytes: rate(report.BytesRead), WriteBytes: rate(report.BytesWritten),
		ReadKeys: rate(report.KeysRead), WriteKeys: rate(report.KeysWritten),
	}
	for i := range r.Replicas[:min(len(r.Replicas), atlas.MaxReplicas)] {
		replica := &r.Replicas[i]
		for _, down := range report.DownPeers {
			if down.GetPeer().GetId() == replica.ID {
				replica.DownSeconds = uint16(min(max(down.GetDownSeconds(), 1), math.MaxUint16))
			}
		}
		for _, pending := range report.PendingPeers {
			replica.Pending = replica.Pending || pending.GetId() == replica.ID
		}
	}
	return r
}

// RangeOf translates PD's description of a range.
func RangeOf(region *metapb.Region) atlas.Range {
	epoch := region.GetRegionEpoch()
	r := atlas.Range{
		ID: atlas.RangeID(region.GetId()), Start: region.GetStartKey(), End: region.GetEndKey(),
		Epoch:    atlas.Epoch{Version: epoch.GetVersion(), ConfVer: epoch.GetConfVer()},
		Replicas: make([]atlas.Replica, len(region.GetPeers())),
	}
	for i, peer := range region.GetPeers() {
		r.Replicas[i] = atlas.Replica{ID: peer.GetId(), Node: atlas.NodeID(peer.GetStoreId()), Learner: peer.GetRole() == metapb.PeerRole_Learner}
	}
	return r
}

// RegionOf describes a range in PD's terms. It shares the range's keys.
func RegionOf(r atlas.Range) *metapb.Region {
	region := &metapb.Region{
		Id: uint64(r.ID), StartKey: r.Start, EndKey: r.End,
		RegionEpoch: &metapb.RegionEpoch{Version: r.Epoch.Version, ConfVer: r.Epoch.ConfVer},
		Peers:       make([]*metapb.Peer, len(r.Replicas)),
	}
	for i, replica := range r.Replicas {
		region.Peers[i] = PeerOf(replica)
	}
	return region
}

// PeerOf describes a replica in PD's terms.
func PeerOf(replica atlas.Replica) *metapb.Peer {
	peer := &metapb.Peer{Id: replica.ID, StoreId: uint64(replica.Node)}
	if replica.Learner {
		peer.Role = metapb.PeerRole_Learner
	}
	return peer
}
