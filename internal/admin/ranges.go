package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	defaultListed = 50
	// MaxRanges is the most in one answer. The next page starts at the last one's end.
	MaxRanges = 10_000
)

func (s *Server) rangeRoutes() []route {
	return []route{
		{"GET /api/ranges", readers, s.placing(listRanges)},
		{"GET /api/ranges/{id}", readers, s.placing(explainRange)},
		{"GET /api/hot", readers, s.placing(listHot)},
	}
}

// Range is a range whose bounds can be read. JSON carries only these bounds, not the ones that they hide.
type Range struct {
	atlas.Range
	Start Key `json:"start"`
	End   Key `json:"end"`
}

func rangeOf(r *atlas.Range) Range {
	kept := r.Clone()
	return Range{kept, kept.Start, kept.End}
}

// rangeStates are what ranges can be searched for.
var rangeStates = map[string]func(*atlas.Range, presences) bool{
	"no-majority": func(r *atlas.Range, nodes presences) bool { return nodes.weigh(r).spare < 0 },
	"short":       func(r *atlas.Range, nodes presences) bool { return nodes.weigh(r).short },
	"rack-bound":  func(r *atlas.Range, nodes presences) bool { s := nodes.weigh(r); return s.inOneRack > s.spare },
	"unreported":  func(r *atlas.Range, _ presences) bool { return !r.Fresh },
	"copying":     anyReplica(func(r atlas.Replica, _ presences) bool { return r.Learner }),
	"behind":      anyReplica(func(r atlas.Replica, _ presences) bool { return r.Pending }),
	"draining":    anyReplica(func(r atlas.Replica, nodes presences) bool { return nodes[r.Node].state == planner.Draining }),
}

func anyReplica(is func(atlas.Replica, presences) bool) func(*atlas.Range, presences) bool {
	return func(r *atlas.Range, nodes presences) bool {
		return slices.ContainsFunc(r.Replicas, func(replica atlas.Replica) bool { return is(replica, nodes) })
	}
}

// search selects ranges. Its zero values select all.
type search struct {
	start, end Key
	node       atlas.NodeID
	state      func(*atlas.Range, presences) bool
	limit      int
}

// searchOf reads the parameters key, end, node, state and limit.
func searchOf(query url.Values) (s search, err error) {
	if err := cmp.Or(s.start.UnmarshalText([]byte(query.Get("key"))), s.end.UnmarshalText([]byte(query.Get("end")))); err != nil {
		return s, failure(http.StatusBadRequest, "%v", err)
	}
	if s.state = rangeStates[query.Get("state")]; s.state == nil && query.Get("state") != "" {
		return s, failure(http.StatusBadRequest, "no range is %q: ask for one of %v", query.Get("state"), slices.Sorted(maps.Keys(rangeStates)))
	}
	node, err := parseNumber("node", cmp.Or(query.Get("node"), "0"))
	if err != nil {
		return s, err
	}
	limit, err := parseNumber("limit", cmp.Or(query.Get("limit"), fmt.Sprint(defaultListed)))
	if err != nil || limit < 1 || limit > MaxRanges {
		return s, failure(http.StatusBadRequest, "the limit must be from 1 to %d", MaxRanges)
	}
	s.node, s.limit = atlas.NodeID(node), int(limit)
	return s, nil
}

// each shows visit the ranges that match, in order, until it returns false.
func (s search) each(ctx context.Context, leader *placement.Leader, visit func(*atlas.Range) bool) error {
	var nodes presences
	err := leader.Inspect(ctx, func(v *atlas.View, p *planner.Planner, now time.Duration) error {
		if nodes = presencesOf(v, p, now); s.node != 0 && v.Node(s.node) == nil {
			return noSuchNode(s.node)
		}
		return nil
	})
	if err != nil {
		return err
	}
	leader.Sweep(s.start, s.end, func(r *atlas.Range) bool {
		if _, on := r.On(s.node); s.node != 0 && !on || s.state != nil && !s.state(r, nodes) {
			return true
		}
		return visit(r)
	})
	return leader.Confirm(ctx)
}

// first returns the first ranges that match.
func (s search) first(ctx context.Context, leader *placement.Leader) ([]Range, error) {
	found := []Range{}
	err := s.each(ctx, leader, func(r *atlas.Range) bool {
		found = append(found, rangeOf(r))
		return len(found) < s.limit
	})
	return found, err
}

// top returns the matching ranges that score highest, and above zero.
func (s search) top(ctx context.Context, leader *placement.Leader, score func(*atlas.Range) int64) ([]Range, error) {
	found, floor := []Range{}, int64(0)
	trim := func() {
		slices.SortStableFunc(found, func(a, b Range) int { return cmp.Compare(score(&b.Range), score(&a.Range)) })
		found = found[:min(len(found), s.limit)]
	}
	err := s.each(ctx, leader, func(r *atlas.Range) bool {
		if score(r) > floor {
			found = append(found, rangeOf(r))
		}
		if len(found) == 2*s.limit {
			trim()
			floor = score(&found[s.limit-1].Range)
		}
		return true
	})
	trim()
	return found, err
}

func listRanges(r *http.Request, leader *placement.Leader) (any, error) {
	s, err := searchOf(r.URL.Query())
	if err != nil {
		return nil, err
	}
	return s.first(r.Context(), leader)
}

func listHot(r *http.Request, leader *placement.Leader) (any, error) {
	s, err := searchOf(r.URL.Query())
	if err != nil {
		return nil, err
	}
	return s.top(r.Context(), leader, func(r *atlas.Range) int64 { return planner.Traffic(r.Load) })
}

// ExplainedRange is a range, where it lives, and why it does or does not move.
type ExplainedRange struct {
	Range
	Homes map[atlas.NodeID]Home `json:"homes"`
	Explanation
}

// Home is the node of a replica.
type Home struct {
	Addr   string            `json:"addr"`
	Labels map[string]string `json:"labels"`
	State  planner.Cause     `json:"state"`
}

func explainRange(r *http.Request, leader *placement.Leader) (any, error) {
	id, err := pathID(r)
	if err != nil {
		return nil, err
	}
	var explained ExplainedRange
	err = leader.Inspect(r.Context(), func(v *atlas.View, p *planner.Planner, now time.Duration) error {
		why, err := p.ExplainRange(atlas.RangeID(id))
		found, _ := v.Range(atlas.RangeID(id))
		explained = ExplainedRange{rangeOf(&found), map[atlas.NodeID]Home{}, explanationOf(why, now)}
		for _, replica := range found.Replicas {
			if n := v.Node(replica.Node); n != nil {
				explained.Homes[n.ID] = Home{n.Addr, n.Labels, stateOf(n, p, now)}
			}
		}
		return err
	})
	return explained, err
}
