package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// Node 1 sends the copy, and node 2 receives it.
func TestUnderTLSACopyNeedsRoutesThatNameBothEnds(t *testing.T) {
	on := func(nodes ...uint64) *pdpb.Region {
		route := &pdpb.Region{Region: new(metapb.Region)}
		for _, node := range nodes {
			route.Region.Peers = append(route.Region.Peers, &metapb.Peer{Id: node, StoreId: node})
		}
		return route
	}
	unreported := errors.New("range 8 has not reported to this leader, whose route")
	for name, test := range map[string]struct {
		routes    []*pdpb.Region
		lookupErr error
		role      metapb.PeerRole
		isTaken   bool
	}{
		"both are named":          {routes: []*pdpb.Region{on(1, 2, 3)}, isTaken: true},
		"only the sender":         {routes: []*pdpb.Region{on(1, 3)}},
		"only the recipient":      {routes: []*pdpb.Region{on(2, 3)}},
		"some keys are not ours":  {routes: []*pdpb.Region{on(1, 2), on(1, 3)}},
		"the lookup fails":        {lookupErr: errors.New("no leader")},
		"no route, for a voter":   {isTaken: true},
		"no route, for another":   {role: metapb.PeerRole_Learner},
		"unreported, for a voter": {lookupErr: unreported, isTaken: true},
		"unreported, for another": {lookupErr: unreported, role: metapb.PeerRole_Learner},
	} {
		copied := on(1, 2).Region
		copied.Peers[1].Role = test.role
		m := manifest{Descriptor: rangedesc.Descriptor{Region: copied}, RecipientID: 2, sender: 1}
		if err := m.judgeRoutes(test.routes, test.lookupErr, true); (err == nil) != test.isTaken {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACopyMayHaveTheLongestKeyOfAClientAndNoHugeOne(t *testing.T) {
	t.Parallel()
	all := engine.DataSpan(rangedesc.Descriptor{Region: new(metapb.Region)})
	receive := func(key, value []byte) error {
		var charge uint64
		keySize := uint64(len(key))
		valueSize := uint64(len(value))
		chunk := slices.Concat(wire.AppendNumbers(nil, &charge, &keySize, &valueSize), key, value)
		_, err := stageChunk(chunk, all.Lower, all.Upper, new(pebble.Batch))
		return err
	}
	for _, size := range []int{mvcc.MaxKeyBytes, 1 << 20} {
		written := new(pebble.Batch)
		labtest.Must(t, mvcc.Seed(written, keycodec.Encode(make([]byte, size)), []byte("v")))
		pairs := written.Reader()
		_, key, value, _, _ := pairs.Next()
		if err := receive(key, value); (err == nil) != (size == mvcc.MaxKeyBytes) {
			t.Errorf("a key of %d bytes: %v", size, err)
		}
	}
}
