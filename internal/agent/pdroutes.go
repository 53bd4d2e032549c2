package agent

// PD's clients have caches of their own, and ask only for a route that they lack or that has
// failed. So each of these lookups goes to the coordinator, and none is answered from the cache.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/pdapi"
)

// maxScanned regions fit into one answer. A scan takes a round trip for each.
const maxScanned = 1024

var (
	errByID = status.Error(codes.Unimplemented,
		"the agent finds regions by key, and not by ID: look a key up, or ask a member")
	errLongScan = status.Errorf(codes.InvalidArgument,
		"the agent lists %d regions at most: give the scan that limit, and repeat it", maxScanned)
	errNoStoresForGo = status.Error(codes.FailedPrecondition, "client-go is not served here: "+
		"for transactions, use the Go package github.com/ledgerline/meridian/client/txn")
)

// nodeAddrs has the address of each storage node that a route has named, by its ID.
type nodeAddrs struct{ sync.Map }

func (p *pdService) regionAt(ctx context.Context, key []byte) (*pdpb.Region, error) {
	if err := spendForPD(ctx, 0); err != nil {
		return nil, statusOf(err)
	}
	route, err := p.routes.Refresh(ctx, key)
	if err != nil {
		return nil, statusOf(err)
	}
	for _, replica := range route.Replicas {
		p.nodes.Store(replica.Node, replica.Addr)
	}
	return regionOf(route), nil
}

// regionOf names the first replica as the leader, which it is if the coordinator knows of one.
func regionOf(r *client.Route) *pdpb.Region {
	epoch := &metapb.RegionEpoch{Version: r.Epoch.Version, ConfVer: r.Epoch.ConfVer}
	region := &metapb.Region{Id: r.Range, StartKey: r.Start, EndKey: r.End, RegionEpoch: epoch}
	for _, replica := range r.Replicas {
		region.Peers = append(region.Peers, &metapb.Peer{Id: replica.ID, StoreId: replica.Node})
	}
	return &pdpb.Region{Region: region, Leader: region.Peers[0]}
}

// regionBefore returns the region that ends where that of key starts, or nil for the first.
func (p *pdService) regionBefore(ctx context.Context, key []byte) (*pdpb.Region, error) {
	found, err := p.regionAt(ctx, key)
	if err != nil || len(found.Region.StartKey) == 0 {
		return nil, err
	}
	start := found.Region.StartKey
	// No key comes just before another. So begin at one that is near, and walk up from there.
	for key = nearlyBefore(start); ; key = found.Region.EndKey {
		found, err = p.regionAt(ctx, key)
		if err != nil || reaches(found, start) {
			return found, err
		}
	}
}

func nearlyBefore(key []byte) []byte {
	stem := slices.Clone(key[:len(key)-1])
	if last := key[len(key)-1]; last > 0 {
		return append(append(stem, last-1), bytes.Repeat([]byte{0xFF}, 16)...)
	}
	return stem
}

// reaches says whether a region ends at or after end. An empty end is the end of all keys.
func reaches(r *pdpb.Region, end []byte) bool {
	own := r.Region.EndKey
	return len(own) == 0 || (len(end) > 0 && bytes.Compare(own, end) >= 0)
}

func (p *pdService) GetRegion(
	ctx context.Context, r *pdpb.GetRegionRequest,
) (*pdpb.GetRegionResponse, error) {
	return p.getRegion(ctx, r, p.regionAt)
}

func (p *pdService) GetPrevRegion(
	ctx context.Context, r *pdpb.GetRegionRequest,
) (*pdpb.GetRegionResponse, error) {
	return p.getRegion(ctx, r, p.regionBefore)
}

type finder func(ctx context.Context, key []byte) (*pdpb.Region, error)

func (p *pdService) getRegion(
	ctx context.Context, r *pdpb.GetRegionRequest, find finder,
) (*pdpb.GetRegionResponse, error) {
	if err := p.checkCluster(r.Header); err != nil {
		return nil, err
	}
	found, err := find(ctx, r.RegionKey)
	return &pdpb.GetRegionResponse{
		Header: p.header(), Region: found.GetRegion(), Leader: found.GetLeader(),
	}, err
}

func (p *pdService) GetRegionByID(
	context.Context, *pdpb.GetRegionByIDRequest,
) (*pdpb.GetRegionResponse, error) {
	return nil, errByID
}

func (p *pdService) QueryRegion(stream pdpb.PD_QueryRegionServer) error {
	for {
		query, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		answer, err := p.answerQuery(stream.Context(), query)
		if err != nil {
			return err
		}
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
}

func (p *pdService) answerQuery(
	ctx context.Context, query *pdpb.QueryRegionRequest,
) (*pdpb.QueryRegionResponse, error) {
	if err := p.checkCluster(query.Header); err != nil {
		return nil, err
	}
	if len(query.Ids) > 0 {
		return nil, errByID
	}
	answer := &pdpb.QueryRegionResponse{
		Header:       p.header(),
		KeyIdMap:     make([]uint64, len(query.Keys)),
		PrevKeyIdMap: make([]uint64, len(query.PrevKeys)),
		RegionsById:  map[uint64]*pdpb.RegionResponse{},
	}
	var mu sync.Mutex
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(fastlane.MaxLookupKeys) // The Router merges those into one message.
	findEach := func(keys [][]byte, find finder, ids []uint64) {
		for i, key := range keys {
			lookups.Go(func() error {
				found, err := find(ctx, key)
				mu.Lock()
				defer mu.Unlock()
				ids[i] = describe(answer, found)
				return err
			})
		}
	}
	findEach(query.Keys, p.regionAt, answer.KeyIdMap)
	findEach(query.PrevKeys, p.regionBefore, answer.PrevKeyIdMap)
	return answer, lookups.Wait()
}

// describe adds a region to an answer, and returns its ID. An answer has one description for each
// ID. So if the region has split since another key found it, this key gets 0, and is asked again.
func describe(answer *pdpb.QueryRegionResponse, found *pdpb.Region) uint64 {
	if found == nil {
		return 0
	}
	id := found.Region.Id
	earlier := answer.RegionsById[id]
	if earlier == nil {
		answer.RegionsById[id] = &pdpb.RegionResponse{Region: found.Region, Leader: found.Leader}
	} else if earlier.Region.RegionEpoch.Version != found.Region.RegionEpoch.Version {
		return 0
	}
	return id
}

func (p *pdService) ScanRegions(
	ctx context.Context, r *pdpb.ScanRegionsRequest,
) (*pdpb.ScanRegionsResponse, error) {
	span := &pdpb.KeyRange{StartKey: r.StartKey, EndKey: r.EndKey}
	regions, err := p.scan(ctx, r.Header, []*pdpb.KeyRange{span}, int(r.Limit))
	answer := &pdpb.ScanRegionsResponse{Header: p.header(), Regions: regions}
	for _, region := range regions {
		// Older clients read these two lists instead.
		answer.RegionMetas = append(answer.RegionMetas, region.Region)
		answer.Leaders = append(answer.Leaders, region.Leader)
	}
	return answer, err
}

func (p *pdService) BatchScanRegions(
	ctx context.Context, r *pdpb.BatchScanRegionsRequest,
) (*pdpb.BatchScanRegionsResponse, error) {
	for i := 1; i < len(r.Ranges); i++ {
		end := r.Ranges[i-1].GetEndKey()
		if len(end) == 0 || bytes.Compare(end, r.Ranges[i].GetStartKey()) > 0 {
			return nil, status.Error(codes.InvalidArgument,
				"the key ranges must be sorted, and must not overlap")
		}
	}
	regions, err := p.scan(ctx, r.Header, r.Ranges, int(r.Limit))
	return &pdpb.BatchScanRegionsResponse{Header: p.header(), Regions: regions}, err
}

// scan lists the regions of sorted spans, with no gap and no overlap. A limit of 0 is none.
func (p *pdService) scan(
	ctx context.Context, h *pdpb.RequestHeader, spans []*pdpb.KeyRange, limit int,
) (regions []*pdpb.Region, _ error) {
	if err := p.checkCluster(h); err != nil {
		return nil, err
	}
	var last *pdpb.Region
	for _, span := range spans {
		key := span.GetStartKey()
		isEmpty := !(client.Span{End: span.GetEndKey()}).EndsAfter(key)
		for !isEmpty && (last == nil || !reaches(last, span.GetEndKey())) {
			if limit > 0 && len(regions) >= limit {
				return regions, nil
			}
			if len(regions) >= maxScanned {
				return nil, errLongScan
			}
			if last != nil && bytes.Compare(last.Region.EndKey, key) > 0 {
				key = last.Region.EndKey
			}
			found, err := p.regionAt(ctx, key)
			if err != nil {
				return nil, err
			}
			// A merge since the scan began has made this region swallow earlier ones.
			for len(regions) > 0 && isOverlapped(regions[len(regions)-1], found) {
				regions = regions[:len(regions)-1]
			}
			regions = append(regions, found)
			last = found
		}
	}
	return regions, nil
}

func isOverlapped(earlier, later *pdpb.Region) bool {
	return bytes.Compare(earlier.Region.EndKey, later.Region.StartKey) > 0
}

// GetStore tells only what routes have told. Go callers are refused, as the members refuse them, so
// that client-go finds no storage node.
func (p *pdService) GetStore(
	ctx context.Context, r *pdpb.GetStoreRequest,
) (*pdpb.GetStoreResponse, error) {
	if err := p.checkCluster(r.Header); err != nil {
		return nil, err
	}
	if pdapi.IsFromGo(ctx) {
		return nil, errNoStoresForGo
	}
	addr, isKnown := p.nodes.Load(r.StoreId)
	if !isKnown {
		return nil, status.Errorf(codes.Unavailable,
			"no route from this agent has named store %d yet: look the key up again", r.StoreId)
	}
	store := &metapb.Store{Id: r.StoreId, Address: addr.(string)}
	return &pdpb.GetStoreResponse{Header: p.header(), Store: store}, spendForPD(ctx, 0)
}
