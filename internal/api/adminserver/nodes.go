package adminserver

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/seats"
)

func listNodes(r *http.Request, leader *placement.Leader) (any, error) {
	return query.ListNodes(r.Context(), leader)
}

func drain(ctx context.Context, leader *placement.Leader, action admin.NodeAction) error {
	_, err := leader.Drain(ctx, action.Nodes...)
	return err
}

func undrain(ctx context.Context, leader *placement.Leader, action admin.NodeAction) error {
	return leader.Undrain(ctx, action.Nodes...)
}

func maintain(ctx context.Context, leader *placement.Leader, action admin.NodeAction) error {
	return leader.Maintain(ctx, action.For, action.Nodes...)
}

func explainNode(r *http.Request, leader *placement.Leader) (any, error) {
	node, err := query.FindNode(r, leader)
	if err != nil {
		return nil, err
	}
	seating, err := leader.Seating(node.ID, seats.Consent{})
	if err != nil {
		return nil, err
	}
	explained := admin.ExplainedNode{
		Node: node, Notaries: seating.Seats, NextNotaries: seating.Next,
	}
	switch quorum, err := leader.QuorumNeeding(node.ID); {
	case err != nil:
		return nil, err
	case quorum != nil && quorum.Of == outage.Keepers:
		explained.StillNeededAs = "a keeper of the roll"
	case quorum != nil:
		explained.StillNeededAs = fmt.Sprint("a notary of node ", quorum.Owner)
	}
	err = leader.Inspect(r.Context(),
		func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
			why, err := p.ExplainNode(node.ID)
			explained.Explanation = admin.ExplanationOf(why, now)
			if n := v.Node(node.ID); n != nil { // These two must be of the same moment.
				explained.Totals.Leaders = n.Totals.Leaders
				explained.MayLeadMore = p.MayLeadMore(n.ID)
				for i := range min(n.Totals.Replicas, admin.MaxNamedRanges) {
					explained.SomeRanges = append(explained.SomeRanges, v.RangeOn(n, i).ID)
				}
				slices.Sort(explained.SomeRanges)
			}
			if evidence := leader.Evidence(node.ID); evidence.Serving != nil {
				explained.WaitsFor = evidence.WaitsFor
				explained.Unheard = evidence.Unheard
			}
			return err
		})
	return explained, err
}

// onNodes makes a handler of an action on a set of nodes. The answer repeats the request.
func onNodes(
	do func(context.Context, *placement.Leader, admin.NodeAction) error,
) router.LeaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		action, err := httpjson.Decode[admin.NodeAction](r)
		if err != nil {
			return nil, err
		}
		action.Nodes, err = distinct(action.Nodes)
		if err != nil {
			return nil, err
		}
		return action, do(r.Context(), leader, action)
	}
}

// distinct sorts IDs and drops repeats. An empty list is an error.
func distinct(ids []rangemap.NodeID) ([]rangemap.NodeID, error) {
	if len(ids) == 0 {
		return nil, httpjson.Errorf(http.StatusBadRequest, "no node is named: give at least one ID")
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// estimateDrain is the dry run of a drain, for the nodes given as ?node=1&node=2.
func estimateDrain(r *http.Request, leader *placement.Leader) (any, error) {
	var ids []rangemap.NodeID
	for _, text := range r.URL.Query()["node"] {
		id, err := httpjson.ParseNumber("node", text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, rangemap.NodeID(id))
	}
	ids, err := distinct(ids)
	if err != nil {
		return nil, err
	}
	var estimate planner.Drain
	err = leader.Inspect(r.Context(),
		func(m *rangemap.Map, p *planner.Planner, _ time.Duration) (err error) {
			estimate, err = p.CheckDrain(ids...)
			return cmp.Or(err, placement.CheckRollOutlastsDrain(leader, m, ids))
		})
	return estimate, err
}

func removeNode(r *http.Request, leader *placement.Leader) (any, error) {
	node, err := query.FindNode(r, leader)
	if err != nil {
		return nil, err
	}
	return giveUp(r.Context(), leader, []rangemap.NodeID{node.ID}, nil)
}

func removeNodes(r *http.Request, leader *placement.Leader) (any, error) {
	action, err := httpjson.Decode[admin.NodeAction](r)
	if err != nil {
		return nil, err
	}
	ids, err := distinct(action.Nodes)
	if err != nil {
		return nil, err
	}
	return giveUp(r.Context(), leader, ids, action.SwitchedOff)
}

func giveUp(
	ctx context.Context, leader *placement.Leader, ids, switchedOff []rangemap.NodeID,
) (admin.GivenUp, error) {
	mayReturn, err := leader.GiveUp(ctx, switchedOff, ids...)
	return admin.GivenUp{Nodes: ids, MayReturn: mayReturn}, err
}
