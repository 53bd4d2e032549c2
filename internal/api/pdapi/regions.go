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
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// maxScan is the most regions in one answer, whatever limit the request gives.
	maxScan = 1 << 22
	// A scan that may return more than longScan regions must first acquire longScans, because its
	// answer can take more memory than the whole range map.
	longScan = 1 << 14
	// maxLookups bounds the keys, IDs or spans of one request. PD's client batches up to 10,000.
	maxLookups = 1 << 15
	// The answer to smallQueryLookups takes about as much memory as its stream does.
	smallQueryLookups = 64
)

var longScans = semaphore.NewWeighted(2)

var (
	errNoRegion = errors.New("region not found")
	errGap      = errors.New("some of these keys are in no region that has reported yet: try again")

	errTooManyLookups = status.Errorf(codes.InvalidArgument, "look up %d keys at most", maxLookups)
)

// GetRegion finds the region that holds a key.
func (p *Placement) GetRegion(
	ctx context.Context, r *pdpb.GetRegionRequest,
) (*pdpb.GetRegionResponse, error) {
	return p.getRegion(ctx, r.Header, func(routes *placement.Routes) *rangemap.Range {
		return routes.At(r.RegionKey)
	})
}

// GetPrevRegion finds the region before the one that holds a key.
func (p *Placement) GetPrevRegion(
	ctx context.Context, r *pdpb.GetRegionRequest,
) (*pdpb.GetRegionResponse, error) {
	return p.getRegion(ctx, r.Header, func(routes *placement.Routes) *rangemap.Range {
		return routes.Before(r.RegionKey)
	})
}

// GetRegionByID finds a region.
func (p *Placement) GetRegionByID(
	ctx context.Context, r *pdpb.GetRegionByIDRequest,
) (*pdpb.GetRegionResponse, error) {
	return p.getRegion(ctx, r.Header, func(routes *placement.Routes) *rangemap.Range {
		return routes.ByID(rangemap.RangeID(r.RegionId))
	})
}

func (p *Placement) getRegion(
	ctx context.Context, h *pdpb.RequestHeader, find func(*placement.Routes) *rangemap.Range,
) (*pdpb.GetRegionResponse, error) {
	route := new(pdpb.Region)
	header, err := p.answerBootstrapped(ctx, h, func(l *placement.Leader) error {
		return routerFor(l, h)(ctx, func(routes *placement.Routes) {
			if found := find(routes); found != nil {
				route = routeOf(*found)
			}
		})
	})
	return &pdpb.GetRegionResponse{
		Header:       header,
		Region:       route.Region,
		Leader:       route.Leader,
		DownPeers:    route.DownPeers,
		PendingPeers: route.PendingPeers,
	}, err
}

// router is placement.Leader.Route, or its like.
type router func(context.Context, func(*placement.Routes)) error

// routerFor tells a storage node from a gateway by the fence in its request.
func routerFor(l *placement.Leader, h *pdpb.RequestHeader) router {
	if _, isNode := protocol.KnownFence(h); isNode {
		return l.RouteForNode
	}
	return l.Route
}

func routeOf(r rangemap.Range) *pdpb.Region {
	route := &pdpb.Region{Region: protocol.RegionOf(r)}
	for i, replica := range r.Replicas {
		peer := route.Region.Peers[i]
		if replica.Node == r.Leader {
			route.Leader = peer
		}
		if replica.Down() {
			route.DownPeers = append(route.DownPeers, &pdpb.PeerStats{
				Peer:        peer,
				DownSeconds: uint64(replica.DownSeconds),
			})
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
		done, err := admitQuery(ctx, query)
		if err != nil {
			return err
		}
		// Clients index the two lists of IDs without checking their lengths, so even a refusal must
		// have one entry for each key.
		out := &pdpb.QueryRegionResponse{
			KeyIdMap:     make([]uint64, len(query.Keys)),
			PrevKeyIdMap: make([]uint64, len(query.PrevKeys)),
			RegionsById:  map[uint64]*pdpb.RegionResponse{},
		}
		out.Header, err = p.answerBootstrapped(ctx, query.Header, func(l *placement.Leader) error {
			return l.Route(ctx, func(routes *placement.Routes) { answerQuery(routes, query, out) })
		})
		var encoded port.Encoded
		if err == nil {
			encoded, err = port.Encode(out)
		}
		done() // SendMsg charges the answer to the caller, and may then wait for it to read.
		if err == nil {
			err = stream.SendMsg(encoded)
		}
		if err != nil {
			return err
		}
	}
}

// admitQuery has a large query wait its turn with the caller's scans. The caller must call done.
func admitQuery(ctx context.Context, query *pdpb.QueryRegionRequest) (done func(), err error) {
	switch lookups := len(query.Keys) + len(query.PrevKeys) + len(query.Ids); {
	case lookups > maxLookups:
		return nil, errTooManyLookups
	case lookups > smallQueryLookups:
		return port.AcquireScanSlot(ctx)
	}
	return func() {}, nil
}

func answerQuery(
	routes *placement.Routes, query *pdpb.QueryRegionRequest, out *pdpb.QueryRegionResponse,
) {
	// A region may split between two lookups, and the answer has room for only one description of
	// each ID. We keep the first, since an earlier key already refers to it. A later key that finds
	// the other description gets the ID 0, a miss, and the client asks again.
	add := func(found *rangemap.Range) uint64 {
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
		out.RegionsById[id] = &pdpb.RegionResponse{
			Region:       route.Region,
			Leader:       route.Leader,
			DownPeers:    route.DownPeers,
			PendingPeers: route.PendingPeers,
		}
		return id
	}
	routes.AtEach(query.Keys, func(i int, found *rangemap.Range) { out.KeyIdMap[i] = add(found) })
	for i, key := range query.PrevKeys {
		out.PrevKeyIdMap[i] = add(routes.Before(key))
	}
	for _, id := range query.Ids {
		add(routes.ByID(rangemap.RangeID(id)))
	}
}

// ScanRegions lists the regions in a span of keys.
func (p *Placement) ScanRegions(
	ctx context.Context, r *pdpb.ScanRegionsRequest,
) (out *pdpb.ScanRegionsResponse, err error) {
	out = new(pdpb.ScanRegionsResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		out.Regions, err = scan(ctx, routerFor(l, r.Header),
			[]*pdpb.KeyRange{{StartKey: r.StartKey, EndKey: r.EndKey}}, r.Limit, false)
		for _, route := range out.Regions {
			if route.Leader == nil {
				route.Leader = new(metapb.Peer)
			}
			// Older clients read these two lists instead of Regions.
			out.RegionMetas = append(out.RegionMetas, route.Region)
			out.Leaders = append(out.Leaders, route.Leader)
		}
		return err
	})
	return out, err
}

// BatchScanRegions lists the regions in several spans of keys, each region once.
func (p *Placement) BatchScanRegions(
	ctx context.Context, r *pdpb.BatchScanRegionsRequest,
) (out *pdpb.BatchScanRegionsResponse, err error) {
	if len(r.Ranges) > maxLookups {
		return nil, errTooManyLookups
	}
	out = new(pdpb.BatchScanRegionsResponse)
	out.Header, err = p.answerBootstrapped(ctx, r.Header, func(l *placement.Leader) error {
		for i := 1; i < len(r.Ranges); i++ {
			end := r.Ranges[i-1].GetEndKey()
			if len(end) == 0 || bytes.Compare(end, r.Ranges[i].GetStartKey()) > 0 {
				return l.Confirmed(ctx,
					fmt.Errorf("%w: the key ranges must be sorted, and must not overlap",
						placement.ErrInvalid))
			}
		}
		out.Regions, err = scan(ctx, routerFor(l, r.Header),
			r.Ranges, r.Limit, r.ContainAllKeyRange)
		return err
	})
	return out, err
}

// scan lists the regions in spans, up to the limit that was asked for. With noGaps, it fails unless
// they cover every key.
func scan(
	ctx context.Context, route router, spans []*pdpb.KeyRange, asked int32, noGaps bool,
) ([]*pdpb.Region, error) {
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
	var found []rangemap.Range
	err := route(ctx, func(routes *placement.Routes) {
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

// covers says whether found holds every key of spans. If found was cut short by a limit, it need
// only hold every key up to its own end.
func covers(found []rangemap.Range, spans []*pdpb.KeyRange, cutShort bool) bool {
	for _, span := range spans {
		key := span.GetStartKey()
		end := span.GetEndKey()
		for len(end) == 0 || bytes.Compare(key, end) < 0 {
			next := slices.IndexFunc(found, func(r rangemap.Range) bool { return r.EndsAfter(key) })
			if next < 0 {
				return cutShort
			}
			found = found[next:]
			if !found[0].Contains(key) {
				return false
			}
			if len(found[0].End) == 0 {
				return true
			}
			key = found[0].End
		}
	}
	return true
}
