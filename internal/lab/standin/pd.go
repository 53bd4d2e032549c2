package standin

import (
	"bytes"
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/oracle"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// This file implements as little of PD's protocol as the stock clients need.

var header = &pdpb.ResponseHeader{ClusterId: 1}

// emptyEtcd is an etcd server without keys. It is needed because client-go reads its safe point
// from etcd, and refuses every read once that has failed for 100 s.
type emptyEtcd struct{ etcdpb.UnimplementedKVServer }

func (*emptyEtcd) Range(context.Context, *etcdpb.RangeRequest) (*etcdpb.RangeResponse, error) {
	return &etcdpb.RangeResponse{Header: new(etcdpb.ResponseHeader)}, nil
}

func (c *Cluster) GetMembers(
	context.Context, *pdpb.GetMembersRequest,
) (*pdpb.GetMembersResponse, error) {
	self := &pdpb.Member{MemberId: 1, ClientUrls: []string{"http://" + c.Addrs[0]}}
	return &pdpb.GetMembersResponse{
		Header:  header,
		Members: []*pdpb.Member{self},
		Leader:  self,
	}, nil
}

// issue returns the last of count new timestamps.
func (c *Cluster) issue(count uint32) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !happens(c.faults.RepeatTimestamp) {
		c.timestamp = max(c.timestamp, oracle.GoTimeToTS(time.Now())) + uint64(count)
	}
	return c.timestamp
}

func (c *Cluster) Tso(stream pdpb.PD_TsoServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		issued := c.issue(request.Count)
		last := &pdpb.Timestamp{
			Physical: oracle.ExtractPhysical(issued),
			Logical:  oracle.ExtractLogical(issued),
		}
		if err := stream.Send(&pdpb.TsoResponse{
			Header:    header,
			Count:     request.Count,
			Timestamp: last,
		}); err != nil {
			return err
		}
	}
}

func (c *Cluster) route(matches func(*span) bool) (*pdpb.GetRegionResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.ranges {
		if matches(s) {
			return &pdpb.GetRegionResponse{Header: header, Region: s.region(), Leader: leader}, nil
		}
	}
	return &pdpb.GetRegionResponse{Header: header}, nil
}

func (c *Cluster) GetRegion(
	_ context.Context, req *pdpb.GetRegionRequest,
) (*pdpb.GetRegionResponse, error) {
	return c.route(func(s *span) bool {
		return len(s.End) == 0 || bytes.Compare(req.RegionKey, s.End) < 0
	})
}

func (c *Cluster) GetPrevRegion(
	_ context.Context, req *pdpb.GetRegionRequest,
) (*pdpb.GetRegionResponse, error) {
	return c.route(func(s *span) bool {
		return bytes.Equal(s.End, c.ranges[c.indexOf(req.RegionKey)].Start)
	})
}

func (c *Cluster) GetRegionByID(
	_ context.Context, req *pdpb.GetRegionByIDRequest,
) (*pdpb.GetRegionResponse, error) {
	return c.route(func(s *span) bool { return s.id == req.RegionId })
}

func (c *Cluster) ScanRegions(
	_ context.Context, req *pdpb.ScanRegionsRequest,
) (*pdpb.ScanRegionsResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	reply := &pdpb.ScanRegionsResponse{Header: header}
	for _, s := range c.ranges[c.indexOf(req.StartKey):] {
		reply.Regions = append(reply.Regions, &pdpb.Region{Region: s.region(), Leader: leader})
	}
	return reply, nil
}

func (c *Cluster) GetStore(context.Context, *pdpb.GetStoreRequest) (*pdpb.GetStoreResponse, error) {
	return &pdpb.GetStoreResponse{
		Header: header,
		Store:  &metapb.Store{Id: leader.StoreId, Address: c.Addrs[0]},
	}, nil
}

func (c *Cluster) UpdateGCSafePoint(
	_ context.Context, req *pdpb.UpdateGCSafePointRequest,
) (*pdpb.UpdateGCSafePointResponse, error) {
	return &pdpb.UpdateGCSafePointResponse{Header: header, NewSafePoint: req.SafePoint}, nil
}
