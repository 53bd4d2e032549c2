package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// DefaultListed is how many ranges a list has if the request sets no limit.
const DefaultListed = 50

// RangeStates maps each state that ranges can be searched for to its test.
var RangeStates = map[string]func(*rangemap.Range, availability.Nodes) bool{
	"no-majority": availabilityIs(availability.Unavailable),
	"unavailable": availabilityIs(availability.Unavailable),
	"unknown":     availabilityIs(availability.Unknown),
	"served":      availabilityIs(availability.Served),
	"short": func(r *rangemap.Range, nodes availability.Nodes) bool {
		return nodes.Assess(r).Short
	},
	"rack-bound": func(r *rangemap.Range, nodes availability.Nodes) bool {
		return nodes.Assess(r).IsRackBound()
	},
	"unreported": func(r *rangemap.Range, _ availability.Nodes) bool { return !r.Fresh },
	"copying": anyReplica(func(r rangemap.Replica, _ availability.Nodes) bool {
		return r.Learner
	}),
	"behind": anyReplica(func(r rangemap.Replica, _ availability.Nodes) bool {
		return r.Pending
	}),
	"draining": anyReplica(func(r rangemap.Replica, nodes availability.Nodes) bool {
		return nodes[r.Node].State == planner.Draining
	}),
}

func availabilityIs(want availability.Availability) func(*rangemap.Range, availability.Nodes) bool {
	return func(r *rangemap.Range, nodes availability.Nodes) bool {
		return nodes.Assess(r).Availability == want
	}
}

func anyReplica(
	is func(rangemap.Replica, availability.Nodes) bool,
) func(*rangemap.Range, availability.Nodes) bool {
	return func(r *rangemap.Range, nodes availability.Nodes) bool {
		return slices.ContainsFunc(r.Replicas, func(replica rangemap.Replica) bool {
			return is(replica, nodes)
		})
	}
}

// Search selects ranges. A zero Start, End, Node or State does not filter.
type Search struct {
	Start, End keytext.Key
	Node       rangemap.NodeID
	State      func(*rangemap.Range, availability.Nodes) bool
	Limit      int
	// Dial is needed to tell a range that is unavailable from one that is unknown.
	Dial availability.DialFunc
}

// ParseSearch reads the parameters key, end, node, state and limit.
func ParseSearch(query url.Values) (s Search, err error) {
	if err := cmp.Or(s.Start.UnmarshalText([]byte(query.Get("key"))),
		s.End.UnmarshalText([]byte(query.Get("end")))); err != nil {
		return s, httpjson.Errorf(http.StatusBadRequest, "%v", err)
	}
	s.State = RangeStates[query.Get("state")]
	if s.State == nil && query.Get("state") != "" {
		return s, httpjson.Errorf(http.StatusBadRequest,
			"%q is not a state of a range: ask for one of %v",
			query.Get("state"), slices.Sorted(maps.Keys(RangeStates)))
	}
	node, err := httpjson.ParseNumber("node", cmp.Or(query.Get("node"), "0"))
	if err != nil {
		return s, err
	}
	limit, err := httpjson.ParseNumber("limit",
		cmp.Or(query.Get("limit"), fmt.Sprint(DefaultListed)))
	if err != nil || limit < 1 || limit > admin.MaxRanges {
		return s, httpjson.Errorf(http.StatusBadRequest, "the limit must be from 1 to %d",
			admin.MaxRanges)
	}
	s.Node = rangemap.NodeID(node)
	s.Limit = int(limit)
	return s, nil
}

// each calls visit for the matching ranges in key order, until visit returns false. The sweep
// releases the range map's lock between pages, and is confirmed by a quorum once, at its end.
func (s Search) each(
	ctx context.Context, leader *placement.Leader, visit func(*rangemap.Range) bool,
) error {
	var nodes availability.Nodes
	err := leader.Inspect(ctx, func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
		nodes = availability.NodesOf(leader, v, p, now)
		if s.Node != 0 && v.Node(s.Node) == nil {
			return noSuchNode(s.Node)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if s.State != nil && s.Dial != nil {
		nodes.FindStopped(ctx, s.Dial)
	}
	leader.Sweep(s.Start, s.End, func(r *rangemap.Range) bool {
		if _, onNode := r.On(s.Node); s.Node != 0 && !onNode {
			return true
		}
		if s.State != nil && !s.State(r, nodes) {
			return true
		}
		return visit(r)
	})
	return leader.Confirm(ctx)
}

// First returns the first ranges that match.
func (s Search) First(ctx context.Context, leader *placement.Leader) ([]admin.Range, error) {
	return first(s.Limit, func(visit func(*rangemap.Range) bool) error {
		return s.each(ctx, leader, visit)
	})
}

func first(limit int, sweep func(func(*rangemap.Range) bool) error) ([]admin.Range, error) {
	found := []admin.Range{}
	err := sweep(func(r *rangemap.Range) bool {
		if len(found) > 0 && bytes.Compare(r.Start, found[len(found)-1].End) < 0 {
			found = withoutPartsOf(r, found)
		}
		found = append(found, admin.RangeOf(r))
		return len(found) < limit
	})
	return found, err
}

// withoutPartsOf makes way for a range that was merged between two pages of a sweep.
func withoutPartsOf(merged *rangemap.Range, found []admin.Range) []admin.Range {
	return slices.DeleteFunc(found, func(earlier admin.Range) bool {
		return bytes.Compare(earlier.End, merged.Start) > 0
	})
}

// Top returns the Limit matching ranges with the highest scores, leaving out those that score zero.
func (s Search) Top(
	ctx context.Context, leader *placement.Leader, score func(*rangemap.Range) int64,
) ([]admin.Range, error) {
	return top(s.Limit, score, func(visit func(*rangemap.Range) bool) error {
		return s.each(ctx, leader, visit)
	})
}

// top ranks the ranges of a sweep. To bound its memory, it sorts and drops the lower half whenever
// it holds twice the limit.
func top(
	limit int, score func(*rangemap.Range) int64, sweep func(func(*rangemap.Range) bool) error,
) ([]admin.Range, error) {
	found := []admin.Range{}
	floor := int64(0)
	trim := func() {
		slices.SortStableFunc(found, func(a, b admin.Range) int {
			return cmp.Compare(score(&b.Range), score(&a.Range))
		})
		found = found[:min(len(found), limit)]
	}
	var sweptTo []byte
	err := sweep(func(r *rangemap.Range) bool {
		if bytes.Compare(r.Start, sweptTo) < 0 {
			found = withoutPartsOf(r, found)
		}
		sweptTo = append(sweptTo[:0], r.End...)
		if score(r) > floor {
			found = append(found, admin.RangeOf(r))
		}
		if len(found) == 2*limit {
			trim()
			floor = score(&found[limit-1].Range)
		}
		return true
	})
	trim()
	return found, err
}
