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

// atOneMoment runs read until all the regions that it has found were true together.
//
// Each lookup has a moment of its own, so a split or a merge between two of them makes an answer
// that never was true. But a range's version never returns to an earlier one. So if a second round
// of lookups finds every region unchanged, all of them held between the rounds (a double collect).
//
// A round of more regions than one message holds takes so long that, amid splits, it might never
// find them unchanged. Each of those was true during the call, and it is enough that none overlap.
func (p *pdService) atOneMoment(ctx context.Context, read func(finder) error) error {
	var latest []*pdpb.Region
	for {
		var used []*pdpb.Region
		// A scan's lookups follow one another, so a repeated one must reuse what it can.
		err := read(func(ctx context.Context, key []byte) (found *pdpb.Region, err error) {
			holdsKey := func(r *pdpb.Region) bool { return contains(r, key) }
			if at := slices.IndexFunc(latest, holdsKey); at >= 0 {
				found = latest[at]
			} else {
				found, err = p.regionAt(ctx, key)
			}
			used = append(used, found)
			return found, err
		})
		isLongAndWhole := err == nil && len(used) > fastlane.MaxLookupKeys && !anyOverlap(used)
		if err != nil || len(used) <= 1 || isLongAndWhole {
			return err
		}
		latest = make([]*pdpb.Region, len(used))
		err = atOnce(ctx, len(used), func(ctx context.Context, i int) (err error) {
			latest[i], err = p.regionAt(ctx, used[i].Region.StartKey)
			return err
		})
		if err != nil || slices.EqualFunc(used, latest, haveSameKeys) {
			return err
		}
	}
}

// atOnce runs so many lookups at the same time. The Router merges those into one message.
func atOnce(ctx context.Context, count int, lookUp func(ctx context.Context, i int) error) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(fastlane.MaxLookupKeys)
	for i := range count {
		lookups.Go(func() error { return lookUp(ctx, i) })
	}
	return lookups.Wait()
}

func contains(r *pdpb.Region, key []byte) bool {
	span := client.Span{End: r.Region.EndKey}
	return bytes.Compare(r.Region.StartKey, key) <= 0 && span.EndsAfter(key)
}

// anyOverlap takes regions in the order of their keys.
func anyOverlap(regions []*pdpb.Region) bool {
	for i := 1; i < len(regions); i++ {
		if (client.Span{End: regions[i-1].Region.EndKey}).EndsAfter(regions[i].Region.StartKey) {
			return true
		}
	}
	return false
}

func haveSameKeys(a, b *pdpb.Region) bool {
	return a.Region.Id == b.Region.Id && versionOf(a.Region) == versionOf(b.Region)
}

// regionBefore returns the region that ends where that of key starts, or nil for the first.
func (p *pdService) regionBefore(ctx context.Context, key []byte) (before *pdpb.Region, _ error) {
	err := p.atOneMoment(ctx, func(find finder) (err error) {
		before, err = findBefore(ctx, key, find)
		return err
	})
	return before, err
}

func findBefore(ctx context.Context, key []byte, find finder) (*pdpb.Region, error) {
	found, err := find(ctx, key)
	if err != nil || len(found.Region.StartKey) == 0 {
		return nil, err
	}
	start := found.Region.StartKey
	// No key comes just before another. So begin at one that is near, and walk up from there.
	for key = nearlyBefore(start); ; key = found.Region.EndKey {
		found, err = find(ctx, key)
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
	var asked []*queriedKey
	for i, key := range query.Keys {
		asked = append(asked, &queriedKey{key: key, find: p.regionAt, id: &answer.KeyIdMap[i]})
	}
	for i, key := range query.PrevKeys {
		id := &answer.PrevKeyIdMap[i]
		asked = append(asked, &queriedKey{key: key, find: p.regionBefore, id: id})
	}
	// An answer has one description for each ID. So a key that found its region before a split or a
	// merge, which another key has seen, is looked up again.
	for pending := asked; len(pending) > 0; pending = describe(answer, asked) {
		err := atOnce(ctx, len(pending), func(ctx context.Context, i int) (err error) {
			pending[i].found, err = pending[i].find(ctx, pending[i].key)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return answer, nil
}

// queriedKey is one key of a query. The keys are independent calls, which PD's client has batched.
type queriedKey struct {
	key   []byte
	find  finder
	found *pdpb.Region
	// id is its place in the answer.
	id *uint64
}

// describe fills an answer with the newest description of each region, and returns the keys that
// have found an older one.
func describe(answer *pdpb.QueryRegionResponse, asked []*queriedKey) (outdated []*queriedKey) {
	described := answer.RegionsById
	clear(described)
	for _, each := range asked {
		region := each.found.GetRegion()
		*each.id = region.GetId()
		if region == nil {
			continue
		}
		other := described[region.Id]
		if other == nil || versionOf(other.Region) < versionOf(region) {
			described[region.Id] = &pdpb.RegionResponse{Region: region, Leader: each.found.Leader}
		}
	}
	for _, each := range asked {
		if versionOf(each.found.GetRegion()) < versionOf(described[*each.id].GetRegion()) {
			outdated = append(outdated, each)
		}
	}
	return outdated
}

func versionOf(r *metapb.Region) uint64 { return r.GetRegionEpoch().GetVersion() }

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
	err := p.atOneMoment(ctx, func(find finder) (err error) {
		regions, err = findAll(ctx, spans, limit, find)
		return err
	})
	return regions, err
}

func findAll(
	ctx context.Context, spans []*pdpb.KeyRange, limit int, find finder,
) (regions []*pdpb.Region, _ error) {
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
			found, err := find(ctx, key)
			if err != nil {
				return nil, err
			}
			regions = append(regions, found)
			last = found
		}
	}
	return regions, nil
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
