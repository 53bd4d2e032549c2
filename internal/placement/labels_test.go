package placement_test

import (
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// TiKV has no part in the checks that meridian-store makes of its own flags.
func TestARegistrationWithDoubtfulLabelsIsRefused(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	for cause, labels := range map[string][]*metapb.StoreLabel{
		"two values":     {{Key: "rack", Value: "r1"}, {Key: "rack", Value: "r2"}},
		"both r2 and r1": {{Key: "rack", Value: "r1"}, {Key: "Rack", Value: "r2"}},
		"stray ';'":      {{Key: "zone", Value: "z1;rack=r1"}},
		"no value":       {{Key: "rack"}},
	} {
		node := store(7)
		node.Labels = labels
		request := &pdpb.PutStoreRequest{Header: header(), Store: node}
		refusal := a.refusal(a.pd.PutStore(a.ctx, request))
		if !strings.Contains(refusal.GetMessage(), cause) {
			t.Errorf("%v gets %v, and should be refused for %s", labels, refusal, cause)
		}
	}
}
