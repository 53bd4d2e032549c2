package reports

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/store/layout"
)

const (
	// Each range has one replica in each zone.
	zones        = 3
	racksPerZone = 5
	// doomedZone is the one that Fleet.LoseZone takes away.
	doomedZone = 0
	// patterns is how many sets of partners a node leads ranges with, as in a real layout.
	patterns   = 24
	rangeBytes = 96_000_000
	firstTerm  = 6
)

// Layout says where every made-up range is, by arithmetic alone, so that any process can check a
// route. Node n is in zone n % 3, and range i is led by node i % Stores.
type Layout struct {
	Stores, Ranges int
	// Version is that of every range's epoch.
	Version uint64
	// Addrs has the address of each node.
	Addrs []string
}

// era counts the times that the doomed zone has died or returned.
type era uint64

func (e era) isDead(node int) bool { return e%2 == 1 && node%zones == doomedZone }

// rangeID leaves room after each range for its replicas' IDs, and before the first for the nodes'.
func (l Layout) rangeID(i int) uint64 { return 1<<20 + uint64(i)*(zones+1) }

func (l Layout) indexOf(rangeID uint64) int { return int(rangeID-l.rangeID(0)) / (zones + 1) }

// Key returns a key of range i, in the form that range bounds have.
func (l Layout) Key(i int) []byte { return keycodec.Encode(layout.Key(i)) }

func (l Layout) bound(i int) []byte {
	if i == 0 || i == l.Ranges {
		return nil
	}
	return l.Key(i)
}

func (l Layout) store(node int) *metapb.Store {
	return &metapb.Store{
		Id: uint64(node + 1), Address: l.Addrs[node], Version: "8.5.0",
		Labels: []*metapb.StoreLabel{
			{Key: "zone", Value: fmt.Sprint("z", node%zones+1)},
			{Key: "rack", Value: fmt.Sprint("r", node%(zones*racksPerZone)+1)},
		},
	}
}

func (l Layout) replicas() int { return min(zones, l.Stores) }

// holder returns the node that has the kth replica of range i.
func (l Layout) holder(i, k int) int {
	first := i % l.Stores
	if k == 0 || l.Stores < zones {
		return (first + k) % l.Stores
	}
	pattern := i / l.Stores % patterns
	// The order of the other zones alternates, so that they share the leaders of a dead one.
	zone := (first + k*(1+pattern%2)) % zones
	nodesInZone := (l.Stores - zone + zones - 1) / zones
	return (first/zones+pattern)%nodesInZone*zones + zone
}

func (l Layout) peers(i int) []*metapb.Peer {
	peers := make([]*metapb.Peer, l.replicas())
	for k := range peers {
		peers[k] = &metapb.Peer{Id: l.rangeID(i) + uint64(1+k), StoreId: uint64(l.holder(i, k) + 1)}
	}
	return peers
}

// led yields the ranges that a node leads. A range's second replica leads while its first is dead.
func (l Layout) led(node int, now era) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := node; i < l.Ranges; i += l.Stores {
			if !yield(i) {
				return
			}
		}
		period := l.Stores * patterns
		for first := range period {
			if !now.isDead(first%l.Stores) || l.holder(first, 1) != node {
				continue
			}
			for i := first; i < l.Ranges; i += period {
				if !yield(i) {
					return
				}
			}
		}
	}
}

func (l Layout) report(i int, now era) *pdpb.RegionHeartbeatRequest {
	peers := l.peers(i)
	report := &pdpb.RegionHeartbeatRequest{
		Region: &metapb.Region{
			Id: l.rangeID(i), StartKey: l.bound(i), EndKey: l.bound(i + 1), Peers: peers,
			RegionEpoch: &metapb.RegionEpoch{Version: l.Version, ConfVer: zones},
		},
		Leader:          peers[0],
		Term:            firstTerm,
		ApproximateSize: rangeBytes,
		ApproximateKeys: rangeBytes / 100,
		Interval:        &pdpb.TimeInterval{EndTimestamp: 60},
		BytesRead:       60_000,
		KeysRead:        60,
		BytesWritten:    6_000,
		KeysWritten:     6,
	}
	if l.holder(i, 0)%zones == doomedZone {
		report.Term += uint64(now)
	}
	if now.isDead(l.holder(i, 0)) {
		report.Leader = peers[1]
	}
	for k, peer := range peers {
		if now.isDead(l.holder(i, k)) {
			report.DownPeers = []*pdpb.PeerStats{{Peer: peer, DownSeconds: 1}}
		}
	}
	return report
}

// mayLead says whether a node has led range i in any era. A route may be out of date, so each of
// those is a right answer.
func (l Layout) mayLead(i int, nodeID uint64) bool {
	first := l.holder(i, 0)
	node := int(nodeID) - 1
	return node == first || (first%zones == doomedZone && node == l.holder(i, 1))
}

func (l Layout) spans(i int, id, version uint64, start, end []byte) bool {
	return id == l.rangeID(i) && version == l.Version &&
		bytes.Equal(start, l.bound(i)) && bytes.Equal(end, l.bound(i+1))
}

// IsRegion says whether an answer in PD's protocol is the route of range i.
func (l Layout) IsRegion(i int, region *metapb.Region, leader *metapb.Peer) bool {
	samePeer := func(a, b *metapb.Peer) bool {
		return a.GetId() == b.Id && a.GetStoreId() == b.StoreId
	}
	return region != nil &&
		l.spans(i, region.Id, region.RegionEpoch.GetVersion(), region.StartKey, region.EndKey) &&
		l.mayLead(i, leader.GetStoreId()) && slices.EqualFunc(region.Peers, l.peers(i), samePeer)
}

// IsRoute says whether a Router's answer is the route of range i.
func (l Layout) IsRoute(i int, route *client.Route) bool {
	for k := range l.replicas() {
		node := l.holder(i, k)
		if !slices.Contains(route.Replicas, client.Replica{
			ID: l.rangeID(i) + uint64(1+k), Node: uint64(node + 1), Addr: l.Addrs[node],
		}) {
			return false
		}
	}
	return len(route.Replicas) == l.replicas() && l.mayLead(i, route.Replicas[0].Node) &&
		l.spans(i, route.Range, route.Epoch.Version, route.Start, route.End)
}
