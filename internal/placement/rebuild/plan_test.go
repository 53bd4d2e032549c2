package rebuild

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// span reads "a-m", where either bound may be empty.
func span(text string) pdext.Span {
	start, end, _ := strings.Cut(text, "-")
	return pdext.Span{Start: []byte(start), End: []byte(end)}
}

func strandedRoute(keys string, survivors ...rangemap.NodeID) route {
	return route{Span: span(keys), survivors: survivors, stranded: true, lost: 2, wanted: 3}
}

// sealed is a replica of a range at a version, whose log ends at a term and an index.
func sealed(node rangemap.NodeID, keys string, id, version, term, index uint64) pdext.Survivor {
	return pdext.Survivor{
		Span: span(keys), Node: node, Range: rangemap.RangeID(id), Version: version,
		LastTerm: term, LastIndex: index, Stranded: true, Sealed: true,
	}
}

func serving(node rangemap.NodeID, keys string) pdext.Survivor {
	return pdext.Survivor{Span: span(keys), Node: node, Range: 99, Version: 99, Serving: true}
}

// absorbedBy says that the log of a merge's target, on r's node, has later writes to r's keys.
func absorbedBy(r pdext.Survivor, target rangemap.RangeID, term, index uint64) pdext.Survivor {
	r.Absorbed = &pdext.Progress{
		Range: target, Version: r.Version + 1, LastTerm: term, LastIndex: index,
	}
	return r
}

// leading is a replica of range 7 that serves, and counts on these followers.
func leading(node rangemap.NodeID, keys string, followers ...rangemap.NodeID) pdext.Survivor {
	return pdext.Survivor{
		Span: span(keys), Node: node, Range: 7, Version: 2, LastTerm: 2, LastIndex: 60,
		Serving: true, Followers: followers,
	}
}

func TestThePlanTakesEachKeyFromItsBestSurvivor(t *testing.T) {
	for name, c := range map[string]struct {
		routes   []route
		replicas []pdext.Survivor
		want     string
	}{
		"a later term beats a longer log": {
			[]route{strandedRoute("-", 1, 2)},
			[]pdext.Survivor{sealed(1, "-", 7, 1, 2, 50), sealed(2, "-", 7, 1, 3, 40)},
			"-:2",
		},
		"one has applied a split, and the other has the longer log": {
			[]route{strandedRoute("-m", 1, 2), strandedRoute("m-", 1, 2)},
			[]pdext.Survivor{
				sealed(1, "-", 7, 1, 2, 50),
				sealed(2, "-m", 7, 2, 2, 40), sealed(2, "m-", 8, 2, 1, 1),
			},
			"-m:1 m-:2",
		},
		"one is behind a merge": {
			[]route{strandedRoute("-", 1, 2)},
			[]pdext.Survivor{
				sealed(1, "-m", 7, 2, 2, 10), sealed(1, "m-", 8, 2, 9, 90),
				sealed(2, "-", 7, 3, 2, 11),
			},
			"-:2",
		},
		"neither has applied a merge, and one has the writes after it": {
			[]route{strandedRoute("-", 1, 2)},
			[]pdext.Survivor{
				sealed(1, "-m", 7, 2, 2, 10), sealed(1, "m-", 8, 2, 9, 90),
				sealed(2, "-m", 7, 2, 2, 20), absorbedBy(sealed(2, "m-", 8, 2, 8, 89), 7, 2, 20),
			},
			"-m:2 m-:2",
		},
		"one has applied a merge, and the other has more of the writes after it": {
			[]route{strandedRoute("-", 1, 2)},
			[]pdext.Survivor{
				sealed(1, "-", 7, 3, 2, 12),
				sealed(2, "-m", 7, 2, 2, 20), absorbedBy(sealed(2, "m-", 8, 2, 8, 89), 7, 2, 20),
			},
			"-m:2 m-:2",
		},
		"a leader has yet to miss a follower that was sealed behind a split": {
			[]route{
				{Span: span("-m"), survivors: []rangemap.NodeID{1, 2}, lost: 1, wanted: 3},
				strandedRoute("m-", 1),
			},
			[]pdext.Survivor{sealed(1, "-", 7, 1, 2, 50), leading(2, "-m", 1)},
			"-m:2 m-:1",
		},
		"a leader does without that follower": {
			[]route{
				{Span: span("-m"), survivors: []rangemap.NodeID{1, 2, 3}, wanted: 3},
				strandedRoute("m-", 1),
			},
			[]pdext.Survivor{sealed(1, "-", 7, 1, 2, 50), leading(2, "-m", 3)},
			"m-:1",
		},
		"keys that were split off are served elsewhere": {
			[]route{strandedRoute("-m", 1), {Span: span("m-"), survivors: []rangemap.NodeID{4, 5}}},
			[]pdext.Survivor{sealed(1, "-", 7, 1, 2, 50), serving(4, "m-")},
			"-m:1",
		},
		"an earlier run has rebuilt one half": {
			[]route{strandedRoute("-", 1, 2)},
			[]pdext.Survivor{
				serving(1, "-m"), sealed(2, "-m", 7, 2, 2, 40), sealed(2, "m-", 8, 2, 1, 1),
			},
			"m-:2 unused:7",
		},
		"a node that the route does not name claims to be better, and to serve": {
			[]route{strandedRoute("-", 1)},
			[]pdext.Survivor{
				sealed(1, "-", 7, 1, 2, 50), sealed(6, "-m", 7, 9, 9, 99), serving(6, "m-"),
			},
			"-:1",
		},
		"only a replica that had left is there, for half of the keys": {
			[]route{strandedRoute("-")},
			[]pdext.Survivor{sealed(1, "-m", 7, 1, 2, 50)},
			"-m:1! m-:0!",
		},
		"the route's only survivor is a learner that never got its copy": {
			[]route{strandedRoute("-", 2)},
			[]pdext.Survivor{sealed(1, "-", 7, 1, 2, 50)},
			"-:1!",
		},
		"the range may have shed its survivor unreported": {
			[]route{{survivors: []rangemap.NodeID{1}, stranded: true, lost: 3, wanted: 3}},
			[]pdext.Survivor{sealed(1, "-", 7, 1, 2, 50)},
			"-:1!",
		},
		"no route shows that the survivor is current": {
			nil, []pdext.Survivor{sealed(1, "-", 7, 1, 2, 50)}, "-:1!",
		},
		"a range without a route is about to elect a leader": {
			nil,
			[]pdext.Survivor{{Node: 1, Range: 7}},
			"",
		},
	} {
		p := makePlan([]pdext.Span{{}}, c.routes, c.replicas)
		var got []string
		for _, part := range p.parts {
			var node rangemap.NodeID
			if part.Source != nil {
				node = part.Source.Node
			}
			total := map[bool]string{true: "!"}[part.TotalLoss]
			got = append(got, fmt.Sprintf("%s-%s:%d%s", part.Start, part.End, node, total))
		}
		for _, r := range p.unused {
			got = append(got, fmt.Sprint("unused:", r.Range))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: the plan is %q, and not %q", name, got, c.want)
		}
	}
}
