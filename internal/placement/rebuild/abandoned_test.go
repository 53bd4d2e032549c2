package rebuild

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestAbandonedKeysAreRebuiltUnlessTheirRangeLivesOn(t *testing.T) {
	waiting := func(node rangemap.NodeID, keys string, id, version, index uint64) pdext.Survivor {
		r := sealed(node, keys, id, version, 2, index)
		r.Stranded = false
		r.Sealed = false
		return r
	}
	abandoned := waiting(1, "-", 7, 1, 50)
	abandoned.Abandoned = true
	naming := func(nodes ...rangemap.NodeID) []route {
		return []route{{survivors: nodes, lost: 1, wanted: 3}}
	}
	for name, c := range map[string]struct {
		routes []route
		others []pdext.Survivor
		want   string
	}{
		"it is the only replica":      {nil, nil, "-:1!"},
		"its route is as old as it":   {naming(1, 2), nil, "-:1!"},
		"another is further behind":   {nil, []pdext.Survivor{waiting(2, "-", 7, 1, 40)}, "-:1!"},
		"another has the same log":    {nil, []pdext.Survivor{waiting(2, "-", 7, 1, 50)}, ""},
		"another has a longer log":    {nil, []pdext.Survivor{waiting(2, "-", 7, 1, 60)}, ""},
		"half of its keys live on":    {nil, []pdext.Survivor{waiting(2, "m-", 8, 2, 1)}, "-m:1!"},
		"its range lives on unrouted": {naming(1, 2), []pdext.Survivor{serving(4, "-")}, ""},
		"it is a liar's": {
			naming(2, 3), []pdext.Survivor{waiting(2, "-", 7, 1, 9)}, "",
		},
	} {
		var got []string
		p := makePlan([]pdext.Span{{}}, c.routes, append(c.others, abandoned))
		for _, part := range p.parts {
			total := map[bool]string{true: "!"}[part.TotalLoss]
			node := part.Source.Node
			got = append(got, fmt.Sprintf("%s-%s:%d%s", part.Start, part.End, node, total))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: the plan is %q, and not %q", name, got, c.want)
		}
	}
}
