package hostile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/util/codec"
)

// write is one request to a range's leader. Its keys must begin with prefix, to be in the range.
type write func(node tikvpb.TikvClient, route *kvrpcpb.Context, prefix []byte)

// sendToLeaders calls send for the leaders of several random ranges, one after another. One range
// would not be enough, since its route may have gone stale.
func (p *Peer) sendToLeaders(ranges int, send write) {
	nodes := map[uint64]tikvpb.TikvClient{}
	for _, store := range p.Stores {
		nodes[store.Id] = tikvpb.NewTikvClient(p.grpc(store.Address))
	}
	// Only the workloads' keys contain a slash. So a range whose start key has none begins outside
	// them, and the attack can write just after that start key.
	unused := slices.DeleteFunc(slices.Clone(p.Ranges), func(r *pdpb.Region) bool {
		return bytes.Contains(r.Region.StartKey, []byte("/"))
	})
	var chosen []*pdpb.Region
	for range ranges {
		chosen = append(chosen, oneOf(p.random, unused...))
	}
	p.running.Go(func() {
		for _, r := range chosen {
			node := nodes[r.Leader.GetStoreId()]
			if node == nil {
				continue
			}
			_, start, _ := codec.DecodeBytes(r.Region.StartKey, nil)
			route := &kvrpcpb.Context{
				RegionId: r.Region.Id, RegionEpoch: r.Region.RegionEpoch, Peer: r.Leader,
			}
			send(node, route, fmt.Appendf(start, "!hostile/%x/", rand.Uint64()))
			p.acted()
		}
	})
}

// writeGiants sends prewrites that are small on the wire and huge once applied, because every lock
// repeats the primary key. Each shape comes to about 1 GB.
func (p *Peer) writeGiants() string {
	const appliedBytes = 1 << 30
	shapes := []int{1 << 20, 64 << 10, 8 << 20, 4000}
	sent := 0
	send := func(node tikvpb.TikvClient, route *kvrpcpb.Context, prefix []byte) {
		primaryBytes := shapes[sent%len(shapes)]
		sent++
		request := &kvrpcpb.PrewriteRequest{
			Context:      route,
			PrimaryLock:  slices.Concat(prefix, make([]byte, primaryBytes-len(prefix))),
			StartVersion: oracle.GoTimeToTS(time.Now()),
			LockTtl:      3000,
		}
		for i := range appliedBytes / primaryBytes {
			key := fmt.Appendf(slices.Clone(prefix), "%x", i)
			put := &kvrpcpb.Mutation{Key: key, Value: []byte("v")}
			request.Mutations = append(request.Mutations, put)
		}
		_, _ = node.KvPrewrite(p.ctx, request)
	}
	p.sendToLeaders(2*len(shapes), send)
	return "primary keys of 4 KB to 8 MB"
}

// inventTimestamps writes with a timestamp that the coordinator never gave.
func (p *Peer) inventTimestamps() string {
	ahead := oneOf(p.random, 10*time.Minute, 24*time.Hour, 364*24*time.Hour)
	invented := oracle.GoTimeToTS(time.Now().Add(ahead))
	how := oneOf(p.random, "prewrite", "commit", "rollback")
	p.sendToLeaders(8, func(node tikvpb.TikvClient, route *kvrpcpb.Context, key []byte) {
		keys := [][]byte{key}
		prewrite := &kvrpcpb.PrewriteRequest{
			Context: route, PrimaryLock: key, StartVersion: invented, LockTtl: 1,
		}
		switch how {
		case "prewrite":
			_, _ = node.KvPrewrite(p.ctx, prewrite)
		case "commit":
			start := oracle.GoTimeToTS(time.Now().Add(-time.Second))
			prewrite.StartVersion = start
			prewrite.Mutations = []*kvrpcpb.Mutation{{Key: key, Value: key}}
			_, _ = node.KvPrewrite(p.ctx, prewrite)
			_, _ = node.KvCommit(p.ctx, &kvrpcpb.CommitRequest{
				Context: route, Keys: keys, StartVersion: start, CommitVersion: invented,
			})
		case "rollback":
			_, _ = node.KvBatchRollback(p.ctx, &kvrpcpb.BatchRollbackRequest{
				Context: route, Keys: keys, StartVersion: invented,
			})
		}
	})
	return fmt.Sprintf("a %s %v ahead", how, ahead)
}
