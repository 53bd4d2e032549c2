package protocol

import (
	"math"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// PackSize is how many reports a node should put in one pack.
const PackSize = 256

// Pack puts many of one node's reports in one message. PD cannot read it, so a node may send packs
// only once it has seen a fence. The header's known fence applies to all the reports, and their own
// headers are ignored.
func Pack(
	header *pdpb.RequestHeader, reports []*pdpb.RegionHeartbeatRequest,
) *pdpb.RegionHeartbeatRequest {
	var body []byte
	for _, report := range reports {
		r := RangeOfReport(report)
		body = r.Append(body)
	}
	packed := protowire.AppendBytes(protowire.AppendTag(nil, packField, protowire.BytesType), body)
	return &pdpb.RegionHeartbeatRequest{Header: header, XXX_unrecognized: packed}
}

// PackedBytes is the size of the reports in a pack. It is 0 in one that carries something else.
func PackedBytes(message *pdpb.RegionHeartbeatRequest) (bytes int, isPack bool) {
	body, isPack := tuple.Find(message.XXX_unrecognized, packField)
	return len(body), isPack
}

// Unpack calls visit for each report in a message, packed or plain. The range's slices are valid
// only during that call.
func Unpack(message *pdpb.RegionHeartbeatRequest, visit func(model.Range)) error {
	if body, ok := tuple.Find(message.XXX_unrecognized, packField); ok {
		return model.Decode(body, visit)
	}
	visit(RangeOfReport(message))
	return nil
}

// RangeOfReport reads a plain report. PD's traffic figures are totals over the report's interval,
// and are converted to rates per second.
func RangeOfReport(report *pdpb.RegionHeartbeatRequest) model.Range {
	r := RangeOf(report.Region)
	r.Term = report.Term
	r.Leader = model.NodeID(report.Leader.GetStoreId())
	r.Bytes = int64(min(report.ApproximateSize, math.MaxInt64))
	seconds := uint64(1)
	from := report.Interval.GetStartTimestamp()
	to := report.Interval.GetEndTimestamp()
	if from < to {
		seconds = to - from
	}
	rate := func(total uint64) int64 { return int64(min(total/seconds, math.MaxInt64)) }
	r.Load = model.Load{
		ReadBytes: rate(report.BytesRead), WriteBytes: rate(report.BytesWritten),
		ReadKeys: rate(report.KeysRead), WriteKeys: rate(report.KeysWritten),
	}
	for i := range r.Replicas[:min(len(r.Replicas), model.MaxReplicas)] {
		replica := &r.Replicas[i]
		for _, down := range report.DownPeers {
			if down.GetPeer().GetId() == replica.ID {
				replica.DownSeconds = uint32(min(max(down.GetDownSeconds(), 1), math.MaxUint32))
			}
		}
		for _, pending := range report.PendingPeers {
			replica.Pending = replica.Pending || pending.GetId() == replica.ID
		}
	}
	return r
}

// ReportOf is the inverse of RangeOfReport, and leaves the header to the caller. It shares the
// range's keys.
func ReportOf(r model.Range) *pdpb.RegionHeartbeatRequest {
	now := uint64(time.Now().Unix())
	report := &pdpb.RegionHeartbeatRequest{
		Region:          RegionOf(r),
		Term:            r.Term,
		ApproximateSize: uint64(r.Bytes),
		BytesRead:       uint64(r.Load.ReadBytes),
		BytesWritten:    uint64(r.Load.WriteBytes),
		KeysRead:        uint64(r.Load.ReadKeys),
		KeysWritten:     uint64(r.Load.WriteKeys),
		Interval:        &pdpb.TimeInterval{StartTimestamp: now - 1, EndTimestamp: now},
	}
	for i, replica := range r.Replicas {
		peer := report.Region.Peers[i]
		if replica.Node == r.Leader {
			report.Leader = peer
		}
		if replica.Pending {
			report.PendingPeers = append(report.PendingPeers, peer)
		}
		if replica.Down() {
			down := &pdpb.PeerStats{Peer: peer, DownSeconds: uint64(replica.DownSeconds)}
			report.DownPeers = append(report.DownPeers, down)
		}
	}
	return report
}

// RangeOf translates PD's description of a range.
func RangeOf(region *metapb.Region) model.Range {
	epoch := region.GetRegionEpoch()
	r := model.Range{
		ID: model.RangeID(region.GetId()), Start: region.GetStartKey(), End: region.GetEndKey(),
		Epoch:    model.Epoch{Version: epoch.GetVersion(), ConfVer: epoch.GetConfVer()},
		Replicas: make([]model.Replica, len(region.GetPeers())),
	}
	for i, peer := range region.GetPeers() {
		r.Replicas[i] = model.Replica{
			ID:      peer.GetId(),
			Node:    model.NodeID(peer.GetStoreId()),
			Learner: peer.GetRole() == metapb.PeerRole_Learner,
		}
	}
	return r
}

// RegionOf describes a range in PD's terms. It shares the range's keys.
func RegionOf(r model.Range) *metapb.Region {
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
func PeerOf(replica model.Replica) *metapb.Peer {
	peer := &metapb.Peer{Id: replica.ID, StoreId: uint64(replica.Node)}
	if replica.Learner {
		peer.Role = metapb.PeerRole_Learner
	}
	return peer
}
