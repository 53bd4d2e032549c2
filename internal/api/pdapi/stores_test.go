package pdapi

import (
	"math"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func TestInheritedCopiesReachThePlannerWithinBounds(t *testing.T) {
	honest := rangemap.Copy{Range: 1, From: 2, To: 3, Bytes: 4, BytesPerS: 5}
	absurd := rangemap.Copy{Bytes: -1, BytesPerS: math.MaxInt64}
	request := pdext.Heartbeat{
		Figures: protocol.Figures{
			Stats:     new(pdpb.StoreStats),
			Inherited: slices.Repeat([]rangemap.Copy{honest, absurd}, 100),
		},
	}.Encode(nil)
	listed := pdext.DecodeHeartbeat(request).NodeStats().Inherited
	if len(listed) != rangemap.MaxInherited || listed[0] != honest {
		t.Fatalf("the planner is told of %+v", listed)
	}
	if c := listed[1]; min(c.Bytes, c.BytesPerS) < 0 || max(c.Bytes, c.BytesPerS) > 1<<50 {
		t.Errorf("%+v could overflow a sum", c)
	}
}
