package pdapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/semaphore"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
)

const (
	// maxScan regions are in one answer at most, whatever limit it was asked with.
	maxScan = 1 << 22
	// A scan that may return over longScan regions waits for one of longScans, as its answer can outweigh the view.
	longScan = 1 << 14
)

var longScans = semaphore.NewWeighted(2)

var (
	errNoRegion = errors.New("region not found")
	errGap      = errors.New("some of these keys are in no region that has reported yet: try again")
)

// GetRegion finds the region that holds a key.
func (p *Placement) GetRegion(ctx context.Context, r *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return p.getRegion(ctx, r.Header, func(routes *placement.Routes) *atlas.Range { return routes.At(r.RegionKey) })
}

// GetPrevRegion finds the region before the one that holds a key.
func (p *Placement) GetPrevRegion(ctx context.Context, r *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return p.getRegion(ctx, r.Header, func(routes *placement.Routes) *atlas.Range { return routes.Before(r.RegionKey) })
}

// GetRegionByID finds a region.
func (p *Placement) GetRegionByID(ctx context.Context, r *pdpb.GetRegionByIDRequest) (*pdpb.GetRegionResponse, error) {
	return p.getRegion(ctx, r.Header, func(routes *placement.Routes) *atlas.Range { return routes.ByID(atlas.RangeID(r.RegionId)) })
}

func (p *Placement) getRegion(ctx context.Context, h *pdpb.RequestHeader, find func(*placement.Routes) *atlas.Range) (*pdpb.GetRegionResponse, error) {
	route := new(pdpb.Region)
	header, err := p.answerBootstrapped(ctx, h, func(l *placement.Leader) error {
		return l.Route(ctx, func(routes *placement.Routes) {
			if found := find(routes); found != nil {
				route = routeOf(*found)
			}
		})
	})
	return &pdpb.GetRegionResponse{
		Header: header, Region: route.Region, Leader: route.Leader, DownPeers: route.DownPeers, PendingPeers: route.PendingPeers,
	}, err
}

func routeOf(r atlas.Range) *pdpb.Region {
	route := &pdpb.Region{Region: pdext.RegionOf(r)}
	for i, replica := range r.Replicas {
		peer := route.Region.Peers[i]
		if replica.Node == r.Leader {
			route.Leader = peer
		}
		if replica.Down() {
			route.DownPeers = append(route.DownPeers, &pdpb.PeerStats{Peer: peer, DownSeconds: uint64(replica.DownSeconds)})
		}
		if replica.Pending {
			route.PendingPeers = append(route.PendingPeers, peer)
		}
	}
	return route
}

// QueryRegion answers batches of lookups, which is the only way that newer clients ask.
func (p *Placement) QueryRegion(stream pdpb.PD_QueryRegionServer) error {
	ctx := stream.Context()
	for {
		query, err := stream.Recv()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		// Clients index the maps of keys unchecked, so even a refusal has their lengths.
		out := &pdpb.QueryRegionResponse{
			KeyIdMap: make([]uint64, len(query.Keys)), PrevKeyIdMap: make([]uint64, len(query.PrevKeys)),
			RegionsById: map[uint64]*pdpb.RegionResponse{},
		}
		out.Header, err = p.answerBootstrapped(ctx, query.Header, func(l *placement.Leader) error {
			return l.Route(ctx, func(routes *placement.Routes) { answerQuery(routes, query, out) })
		})
		if err == nil {
			err = stream.Send(out)
		}
		if err != nil {
			return err
		}
	}
}

func answerQuery(routes *placement.Routes, query *pdpb.QueryRegionRequest, out *pdpb.QueryRegionResponse) {
	// A region may split between two lookups, and the answer has room for one description of it. The first
	// stands, since it holds the first key; a later key that is no longer in it is a miss, and is asked again.
	add := func(found *atlas.Range) uint64 {
		if found == nil {
			return 0
		}
		id := uint64(found.ID)
		if earlier := out.RegionsById[id]; earlier != nil {
			if earlier.Region.RegionEpoch.Version != found.Epoch.Version {
				return 0
			}
			return id
		}
		route := routeOf(*found)
		out.RegionsById[id] = &pdpb.RegionResponse{Region: route.Region, Leader: route.Leader, DownPeers: route.DownPeers, PendingPeers: route.PendingPeers}
		return id
	}
	for i, key := range query.Keys {
		out.KeyIdMap[i] = add(routes.At(key))
	}
	for i, key := range query.PrevKeys {
		out.PrevKeyIdMap[i] = add(routes.Before(key))
	}
	for _, id := range query.Ids {
		add(routes.ByID(atlas.RangeID(id)))
	}
}

// ScanRegions lists the regions in a span of keys.
func (p *Placement) ScanRegions(ctx context.Context, r *pdpb.ScanRegionsRequest) (out *pdpb.ScanRegionsResponse, err error) {
	out = new(pdpb.ScanRegionsResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		out.Regions, err = scan(ctx, l, []*pdpb.KeyRange{{StartKey: r.StartKey, EndKey: r.EndKey}}, r.Limit, false)
		for _, route := range out.Regions {
			if route.Leader == nil {
				route.Leader = new(metapb.Peer)
			}
			// Older clients read the pair of lists.
			out.RegionMetas, out.Leaders = append(out.RegionMetas, route.Region), append(out.Leaders, route.Leader)
		}
		return err
	})
	return out, err
}

// BatchScanRegions lists the regions in several spans of keys, each region once.
func (p *Placement) BatchScanRegions(ctx context.Context, r *pdpb.BatchScanRegionsRequest) (out *pdpb.BatchScanRegionsResponse, err error) {
	out = new(pdpb.BatchScanRegionsResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		for i := 1; i < len(r.Ranges); i++ {
			if end := r.Ranges[i-1].GetEndKey(); len(end) == 0 || bytes.Compare(end, r.Ranges[i].GetStartKey()) > 0 {
				return l.Confirmed(ctx, fmt.Errorf("%w: the key ranges must be sorted, and must not overlap", placement.ErrInvalid))
			}
		}
		out.Regions, err = scan(ctx, l, r.Ranges, r.Limit, r.ContainAllKeyRange)
		return err
	})
	return out, err
}

func scan(ctx context.Context, l *placement.Leader, spans []*pdpb.KeyRange, asked int32, noGaps bool) ([]*pdpb.Region, error) {
	limit := maxScan
	if asked > 0 {
		limit = min(int(asked), maxScan)
	}
	if limit > longScan {
		if err := longScans.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer longScans.Release(1)
	}
	var found []atlas.Range
	err := l.Route(ctx, func(routes *placement.Routes) {
		for _, span := range spans {
			found = routes.Scan(found, span.GetStartKey(), span.GetEndKey(), limit)
		}
	})
	if err != nil {
		return nil, err
	}
	if noGaps && !covers(found, spans, len(found) == limit) {
		return nil, errGap
	}
	routes := make([]*pdpb.Region, len(found))
	for i, r := range found {
		routes[i] = routeOf(r)
	}
	return routes, nil
}

// covers says whether found has every key of spans or, if it was cut short, every one up to its own end.
func covers(found []atlas.Range, spans []*pdpb.KeyRange, cutShort bool) bool {
	for _, span := range spans {
		for key, end := span.GetStartKey(), span.GetEndKey(); len(end) == 0 || bytes.Compare(key, end) < 0; key = found[0].End {
			next := slices.IndexFunc(found, func(r atlas.Range) bool { return r.EndsAfter(key) })
			if next < 0 {
				return cutShort
			}
			if found = found[next:]; !found[0].Contains(key) {
				return false
			}
			if len(found[0].End) == 0 {
				return true
			}
		}
	}
	return true
}
