package stockclient

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

func TestARawScanIsAnsweredOnlyWithinTheRangeThatWasLookedUp(t *testing.T) {
	route := &metapb.Region{
		Id: 7, StartKey: []byte("b"), EndKey: []byte("d"),
		RegionEpoch: &metapb.RegionEpoch{Version: 2},
	}
	for _, lookup := range []any{
		&pdpb.GetRegionResponse{Region: route},
		&pdpb.QueryRegionResponse{RegionsById: map[uint64]*pdpb.RegionResponse{7: {Region: route}}},
	} {
		var known rangeBounds
		known.note(lookup)
		answer := func(id, version uint64, key string) *kvrpcpb.RawScanResponse {
			scan := &kvrpcpb.RawScanRequest{Context: &kvrpcpb.Context{
				RegionId: id, RegionEpoch: &metapb.RegionEpoch{Version: version},
			}}
			reply := &kvrpcpb.RawScanResponse{Kvs: []*kvrpcpb.KvPair{{Key: []byte(key)}}}
			refuseForeignPairs(known.narrow(scan), reply)
			return reply
		}
		for key, want := range map[string]int{"a": 0, "b": 1, "c": 1, "d": 0} {
			if reply := answer(7, 2, key); len(reply.Kvs) != want {
				t.Errorf("a reply with the key %q became %v", key, reply)
			}
		}
		for _, reply := range []*kvrpcpb.RawScanResponse{answer(7, 1, "c"), answer(8, 2, "c")} {
			if len(reply.Kvs) > 0 || reply.RegionError.GetEpochNotMatch() == nil {
				t.Errorf("a reply from an unknown range became %v, and not a new lookup", reply)
			}
		}
	}
}
