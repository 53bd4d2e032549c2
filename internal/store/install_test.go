package store

import (
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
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
