package store

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/trust"
)

func TestADeclaredSizeCountsOnlyInALaidOutClusterAndIfItFits(t *testing.T) {
	const capacity = 1 << 40
	label := []*metapb.StoreLabel{{Key: pdext.LayoutLabel, Value: "a layout"}}
	joining := func(nodes ...*metapb.Store) identity {
		return identity{JoinedLayout: wasLaidOut(nodes)}
	}
	first := &metapb.Store{Id: 1}
	later := &metapb.Store{Id: 5}
	for name, test := range map[string]struct {
		who            identity
		declared, want uint64
	}{
		"an ordinary node": {joining(first), 9, 0},
		"a laid-out node":  {identity{LaidOut: "a layout"}, 9, 9},
		"too large":        {identity{LaidOut: "a layout"}, capacity + 1, 0},
		"a later node":     {joining(later, &metapb.Store{Id: 1, Labels: label}), 9, 9},
		"a false label":    {joining(&metapb.Store{Id: 5, Labels: label}, first), 9, 0},
	} {
		n := &process{identity: test.who}
		n.Config = Config{Identity: new(trust.Identity), CapacityBytes: capacity}
		if got := n.declared(rangedesc.Descriptor{Declared: test.declared}); got != test.want {
			t.Errorf("%s: %d declared bytes count as %d", name, test.declared, got)
		}
	}
}
