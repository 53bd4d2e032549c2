package kvapi

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/trust"
)

// The server has no ranges, so it would panic if it tried to split one.
func TestAGatewaysSplitIsRefusedInAWayThatEndsItsRetries(t *testing.T) {
	ctx := trust.WithCaller(t.Context(), trust.Caller{Role: trust.Gateway, Name: "g"})
	reply, err := new(server).SplitRegion(ctx, &kvrpcpb.SplitRegionRequest{
		Context: &kvrpcpb.Context{RegionId: 4}, SplitKeys: [][]byte{[]byte("k")},
	})
	refusal := reply.GetRegionError()
	if refusal.GetRaftEntryTooLarge() == nil || !strings.Contains(refusal.Message, "role admin") {
		t.Errorf("the reply is %v, and the error %v", reply, err)
	}
}
