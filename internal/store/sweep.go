package store

import (
	"bytes"
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/store/shape"
)

// A replica usually hears of its removal from the others. One that missed the news, and whose former partners
// have all moved on, finds it in the coordinator's routes: however late those are, each was once committed.

const (
	sweepInterval = time.Second
	// orphanTicks is how long a replica goes without a leader before the coordinator is asked about it.
	orphanTicks     = 3 * ticksPerSecond
	maxOrphans      = 32 // For each sweep. The others get their turn in the next.
	maxOrphanRoutes = 1024
)

type orphan struct {
	replica *replica
	// shape is the replica's when it was picked. What is proved of that says nothing of a later one.
	shape shape.Shape
}

func (n *node) pickOrphans() (orphans []orphan) {
	for _, r := range n.replicas {
		if !r.rested && n.now-r.ledAt > orphanTicks && len(orphans) < maxOrphans {
			orphans = append(orphans, orphan{r, r.Shape})
		}
	}
	return orphans
}

// sweep destroys the orphans that are provably no part of any range.
func (s *session) sweep(ctx context.Context) error {
	n := s.node
	orphans, err := await(ctx, n, func(finish func([]orphan)) { finish(n.pickOrphans()) })
	for _, o := range orphans {
		if s.isGone(ctx, o.shape) {
			err = n.call(ctx, func() {
				if r := o.replica; n.holds(r) && r.Shape == o.shape && !n.awaitedHere(r) {
					n.destroy(r, "the routes show that it was removed or merged")
				}
			})
		}
	}
	return err
}

func (s *session) isGone(ctx context.Context, local shape.Shape) bool {
	found, err := ask(ctx, s.pd.GetRegionByID, &pdpb.GetRegionByIDRequest{Header: s.header(), RegionId: local.Region.Id})
	if err != nil {
		return false
	}
	if region := found.Region; region.GetId() != 0 {
		return region.RegionEpoch.GetConfVer() > local.Region.RegionEpoch.ConfVer &&
			shape.Shape{Region: region}.Peer(local.PeerOn(s.node.id).Id) == nil
	}
	start, end, version := reach(local)
	routes, err := ask(ctx, s.pd.BatchScanRegions, &pdpb.BatchScanRegionsRequest{
		Header: s.header(), Ranges: []*pdpb.KeyRange{{StartKey: start, EndKey: end}}, Limit: maxOrphanRoutes,
	})
	if err != nil {
		return false
	}
	for _, route := range routes.Regions {
		region := route.GetRegion()
		if region.GetId() == local.Region.Id || region.GetRegionEpoch().GetVersion() <= version || !(shape.Shape{Region: region}).Holds(start) {
			return false
		}
		if start = region.EndKey; len(start) == 0 || !shape.Below(start, end) {
			return true
		}
	}
	return false
}

// reach bounds the keys that a range can have while this replica is part of it: to gain any it must merge, and
// that takes every replica. If later versions of other ranges hold all of them, the replica is part of nothing.
func reach(s shape.Shape) (start, end []byte, version uint64) {
	first, last := s.Region, s.Region
	if s.Expecting() && bytes.Compare(s.Merge.Source.StartKey, s.Region.StartKey) < 0 {
		first = s.Merge.Source
	} else if s.Expecting() {
		last = s.Merge.Source
	}
	return first.StartKey, last.EndKey, max(versionOf(first), versionOf(last))
}

func versionOf(region *metapb.Region) uint64 { return region.RegionEpoch.Version }
