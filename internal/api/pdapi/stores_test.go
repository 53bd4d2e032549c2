package pdapi

import (
	"math"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

func TestInheritedCopiesReachThePlannerWithinBounds(t *testing.T) {
	honest := rangemap.Copy{Range: 1, From: 2, To: 3, Bytes: 4, BytesPerS: 5}
	absurd := rangemap.Copy{Bytes: -1, BytesPerS: math.MaxInt64}
	// The library sends no list that is too long, but another node may.
	var values []uint64
	for _, c := range slices.Repeat([]rangemap.Copy{honest, absurd}, 100) {
		values = append(values,
			uint64(c.Range), uint64(c.From), uint64(c.To), uint64(c.Bytes), uint64(c.BytesPerS))
	}
	const inheritedCopiesField = 7008
	request := pdext.Heartbeat{Figures: protocol.Figures{Stats: new(pdpb.StoreStats)}}.Encode(nil)
	request.Stats.XXX_unrecognized = append(request.Stats.XXX_unrecognized,
		tuple.Field(inheritedCopiesField, values...)...)
	listed := pdext.DecodeHeartbeat(request).NodeStats().Inherited
	if len(listed) != rangemap.MaxInherited || listed[0] != honest {
		t.Fatalf("the planner is told of %+v", listed)
	}
	if c := listed[1]; min(c.Bytes, c.BytesPerS) < 0 || max(c.Bytes, c.BytesPerS) > 1<<50 {
		t.Errorf("%+v could overflow a sum", c)
	}
}

// A list that was cut short would hide copies, whereas a node with none counts as fully used.
func TestANodeWithTooManyInheritedCopiesListsNone(t *testing.T) {
	for count, want := range map[int]int{
		rangemap.MaxInherited: rangemap.MaxInherited, rangemap.MaxInherited + 1: 0,
	} {
		figures := protocol.Figures{
			Stats: new(pdpb.StoreStats), Inherited: make([]rangemap.Copy, count),
		}
		request := pdext.Heartbeat{Figures: figures}.Encode(nil)
		listed := pdext.DecodeHeartbeat(request).NodeStats().Inherited
		if len(listed) != want || (want == 0 && listed != nil) {
			t.Errorf("of %d copies, the planner is told of %#v", count, listed)
		}
	}
}
