package adminserver

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// purgeRoutes forgets the routes to some keys. Without bounds, it forgets all of them.
func purgeRoutes(r *http.Request, leader *placement.Leader) (any, error) {
	request, err := httpjson.Decode[admin.PurgeRequest](r)
	if err != nil {
		return nil, err
	}
	var start, end []byte
	switch {
	case request.Range != 0:
		findBounds := func(v *rangemap.Map, _ *planner.Planner, _ time.Duration) error {
			route, ok := v.Range(request.Range)
			if !ok {
				return httpjson.Errorf(http.StatusNotFound,
					"range %d has no route: give a key instead", request.Range)
			}
			start = slices.Clone(route.Start)
			end = slices.Clone(route.End)
			return nil
		}
		err = leader.Inspect(r.Context(), findBounds)
	case request.Key != nil:
		start = *request.Key
		end = append(slices.Clone(start), 0) // The very next key.
	case !request.All:
		err = httpjson.Errorf(http.StatusBadRequest, "name a range, a key, or all")
	}
	if err != nil {
		return nil, err
	}
	return request, leader.Purge(r.Context(), start, end)
}

func (s *Server) listRanges(r *http.Request, leader *placement.Leader) (any, error) {
	search, err := query.ParseSearch(r.URL.Query())
	if err != nil {
		return nil, err
	}
	search.Dial = s.dialer.Machine.Dial
	ranges, err := search.First(r.Context(), leader)
	if err != nil {
		return nil, err
	}
	return ranges, markOutdated(r.Context(), leader, ranges)
}

func listHot(r *http.Request, leader *placement.Leader) (any, error) {
	s, err := query.ParseSearch(r.URL.Query())
	if err != nil {
		return nil, err
	}
	ranges, err := s.Top(r.Context(), leader, func(r *rangemap.Range) int64 {
		return planner.Traffic(r.Load)
	})
	if err != nil {
		return nil, err
	}
	return ranges, markOutdated(r.Context(), leader, ranges)
}

func markOutdated(ctx context.Context, leader *placement.Leader, ranges []admin.Range) error {
	nodes, err := nodesOf(ctx, leader)
	if err != nil {
		return err
	}
	for i := range ranges {
		ranges[i].IsOutdated = !nodes.SeemsServed(&ranges[i].Range)
	}
	return nil
}

func nodesOf(ctx context.Context, leader *placement.Leader) (nodes availability.Nodes, err error) {
	err = leader.Inspect(ctx, func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
		nodes = availability.NodesOf(leader, v, p, now)
		return nil
	})
	return nodes, err
}

func (s *Server) explainRange(r *http.Request, leader *placement.Leader) (any, error) {
	id, err := httpjson.PathID(r)
	if err != nil {
		return nil, err
	}
	var explained admin.ExplainedRange
	var nodes availability.Nodes
	err = leader.Inspect(r.Context(),
		func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
			why, err := p.ExplainRange(rangemap.RangeID(id))
			found, _ := v.Range(rangemap.RangeID(id))
			nodes = availability.NodesOf(leader, v, p, now)
			explained.Range = admin.RangeOf(&found)
			explained.Homes = map[rangemap.NodeID]admin.Home{}
			explained.Explanation = admin.ExplanationOf(why, now)
			for _, replica := range found.Replicas {
				if n := v.Node(replica.Node); n != nil {
					explained.Homes[n.ID] = admin.Home{
						Addr:   n.Addr,
						Labels: n.Labels,
						State:  nodes[n.ID].State,
					}
				}
			}
			return err
		})
	explained.Rejection = leader.LastRejection(rangemap.RangeID(id))
	if errors.Is(err, placement.ErrNotFound) && explained.Rejection != "" {
		return nil, httpjson.Errorf(http.StatusNotFound,
			"range %d has no route, because its report was rejected: %s", id, explained.Rejection)
	}
	if err != nil {
		return nil, err
	}
	nodes.FindStopped(r.Context(), s.dialer.Machine.Dial)
	explained.Availability = nodes.Assess(&explained.Range.Range).Availability
	return explained, nil
}
