package recovery

import (
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

func TestABanOutlastsARestoreUnlessItIsOneCertificatesWordAlone(t *testing.T) {
	banning := node(now, 0)
	banning.Banned = []rangemap.NodeID{9}
	oneName := map[string]string{"1": "a", "2": "a", "3": "a"}
	for name, c := range map[string]struct {
		holders   map[string]string
		confirmed []rangemap.NodeID
		believed  bool
	}{
		"without TLS":          {nil, nil, true},
		"two certificates":     {map[string]string{"1": "a", "2": "b", "3": "c"}, nil, true},
		"the only one":         {oneName, nil, false},
		"one at two addresses": {map[string]string{"1": "a", "2": "a", "3": "c"}, nil, false},
		"the operator agrees":  {oneName, []rangemap.NodeID{9}, true},
		"about another node":   {oneName, []rangemap.NodeID{8}, false},
	} {
		s := nodes(banning, banning, node(now, 0))
		s.Holders = c.holders
		s.GivenUp = c.confirmed
		plan, err := s.Restoration(backup, members, now)
		refused := err != nil && strings.Contains(err.Error(), "--ignore-store")
		if registry.IsGivenUp(plan.State.Records, 9) != c.believed || refused == c.believed {
			t.Errorf("%s: the plan has %q, and the error is %v", name, plan.Caveats, err)
		}
	}
}
