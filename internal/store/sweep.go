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
// have all moved on, turns to the coordinator's routes: however late those are, each was once committed.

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

// sweep finds out which orphans are provably no part of any range.
func (s *session) sweep(ctx context.Context) error {
	n := s.node
	orphans, err := await(ctx, n, func(finish func([]orphan)) { finish(n.pickOrphans()) })
	for _, o := range orphans {
		found, failed := ask(ctx, s.pd.GetRegionByID, &pdpb.GetRegionByIDRequest{Header: s.header(), RegionId: o.shape.Region.Id})
		switch {
		case failed != nil:
		case found.Region.GetId() != 0:
			s.askToBeDismissed(ctx, o.shape, shape.Shape{Region: found.Region})
		case s.isMergedAway(ctx, o.shape):
			err = n.call(ctx, func() {
				if r := o.replica; n.holds(r) && r.Shape == o.shape && !n.awaitedHere(r) {
					n.destroy(r, "the routes show that it was merged")
				}
			})
		}
	}
	return err
}

// askToBeDismissed calls on a range's present replicas, if the route has left this one out. It must not just go: they
// may not know that its removal was committed, and would wait for its vote. Any that does know dismisses it.
func (s *session) askToBeDismissed(ctx context.Context, local, routed shape.Shape) {
	n, self := s.node, local.PeerOn(s.node.id)
	confVer := local.Region.RegionEpoch.ConfVer
	if routed.Region.RegionEpoch.GetConfVer() <= confVer || routed.Peer(self.Id) != nil {
		return
	}
	if !routed.All(func(p *metapb.Peer) bool { return n.mesh.Knows(p.StoreId) }) {
		s.relistNodes(ctx)
	}
	for _, p := range routed.Region.Peers {
		n.mesh.Send(p.StoreId, message{Kind: kindRouse, Range: local.Region.Id, From: self.Id, To: p.Id, ConfVer: confVer}.encode())
	}
}

func (s *session) isMergedAway(ctx context.Context, local shape.Shape) bool {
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
