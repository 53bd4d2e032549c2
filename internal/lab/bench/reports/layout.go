package reports

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

const (
	replicas   = 3
	racks      = 16
	rangeBytes = 96_000_000
)

// layout spreads ranges evenly: range i is led by node i % stores, and has its other replicas on
// the next nodes.
type layout struct {
	stores, ranges int
	version        uint64
}

// rangeID leaves room after each range for its replicas' IDs, and before the first for the nodes'.
func (l layout) rangeID(i int) uint64 { return 1<<20 + uint64(i)*(replicas+1) }

func (l layout) bound(i int) []byte {
	if i == 0 || i == l.ranges {
		return nil
	}
	return keycodec.Encode(fmt.Appendf(nil, "k%08d", i))
}

func (l layout) store(i int) *metapb.Store {
	return &metapb.Store{
		Id: uint64(i + 1), Address: fmt.Sprintf("n%d.%s:20160", i+1, fakeHost), Version: "8.5.0",
		Labels: []*metapb.StoreLabel{{Key: "rack", Value: fmt.Sprint("r", i%racks+1)}},
	}
}

func (l layout) peers(i int) (peers []*metapb.Peer) {
	for k := range min(replicas, l.stores) {
		peers = append(peers, &metapb.Peer{
			Id:      l.rangeID(i) + uint64(1+k),
			StoreId: uint64((i+k)%l.stores + 1),
		})
	}
	return peers
}

func (l layout) report(i int) *pdpb.RegionHeartbeatRequest {
	peers := l.peers(i)
	return &pdpb.RegionHeartbeatRequest{
		Region: &metapb.Region{
			Id: l.rangeID(i), StartKey: l.bound(i), EndKey: l.bound(i + 1), Peers: peers,
			RegionEpoch: &metapb.RegionEpoch{Version: l.version, ConfVer: replicas},
		},
		Leader:          peers[0],
		Term:            6,
		ApproximateSize: rangeBytes,
		ApproximateKeys: rangeBytes / 100,
		Interval:        &pdpb.TimeInterval{EndTimestamp: 60},
		BytesRead:       60_000,
		KeysRead:        60,
		BytesWritten:    6_000,
		KeysWritten:     6,
	}
}

func (l layout) matches(i int, route *pdpb.Region) bool {
	region := route.Region
	peers := l.peers(i)
	samePeer := func(a, b *metapb.Peer) bool {
		return a.GetId() == b.Id && a.GetStoreId() == b.StoreId
	}
	return region.GetId() == l.rangeID(i) && region.RegionEpoch.GetVersion() == l.version &&
		bytes.Equal(region.StartKey, l.bound(i)) && bytes.Equal(region.EndKey, l.bound(i+1)) &&
		samePeer(route.Leader, peers[0]) && slices.EqualFunc(region.Peers, peers, samePeer)
}
