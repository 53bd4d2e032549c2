// Package query reads the leader's range map and planner, and returns the types of package admin.
// Meridian's own HTTP API and PD's both use it. Every read is confirmed by a quorum, so a deposed
// leader answers with an error, and never with stale data.
package query

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// MovesNow returns the moves in flight, and the recent ones.
func MovesNow(ctx context.Context, leader *placement.Leader) (admin.Moves, error) {
	var inFlight, recent []planner.Move
	var progress planner.Progress
	var at time.Duration
	err := leader.Inspect(ctx, func(_ *rangemap.Map, p *planner.Planner, now time.Duration) error {
		progress = p.Progress()
		inFlight = p.Moves()
		recent = p.History()
		at = now
		return nil
	})
	return admin.Moves{
		Progress: progress,
		InFlight: admin.MovesOf(inFlight, at),
		Recent:   admin.MovesOf(recent, at),
	}, err
}

// ListNodes returns every storage node, removed ones included.
func ListNodes(ctx context.Context, leader *placement.Leader) ([]admin.Node, error) {
	records, err := leader.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	nodes := []admin.Node{}
	err = leader.Inspect(ctx, func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
		fresh := v.FreshReplicas()
		for _, record := range records {
			n := v.Node(record.ID)
			totals := n.Totals
			totals.FreshReplicas = fresh[n.ID]
			nodes = append(nodes, admin.Node{
				ID:               n.ID,
				Addr:             n.Addr,
				Labels:           n.Labels,
				Keeper:           n.Keeper,
				State:            availability.StateOf(leader, n, p, now),
				Intent:           n.State,
				Silence:          now - n.HeardAt,
				MaintenanceUntil: record.MaintenanceUntil,
				Version:          record.Version,
				Stats:            n.Stats,
				Totals:           totals,
				SilenceIsBound:   !n.Fresh,
				Retired:          record.Retired,
				IsRemovalUnsaved: record.IsRemovalUnsaved,
			})
		}
		return nil
	})
	return nodes, err
}

// FindNode returns the storage node whose ID is in the request's path.
func FindNode(r *http.Request, leader *placement.Leader) (admin.Node, error) {
	id, err := httpjson.PathID(r)
	if err != nil {
		return admin.Node{}, err
	}
	nodes, err := ListNodes(r.Context(), leader)
	if err != nil {
		return admin.Node{}, err
	}
	i := slices.IndexFunc(nodes, func(n admin.Node) bool { return n.ID == rangemap.NodeID(id) })
	if i >= 0 {
		return nodes[i], nil
	}
	return admin.Node{}, noSuchNode(rangemap.NodeID(id))
}

func noSuchNode(id rangemap.NodeID) error {
	return httpjson.Errorf(http.StatusNotFound, "there is no node %d: see `meridian node list`", id)
}

// NodesInMaintenance returns the IDs of the nodes that are in maintenance.
func NodesInMaintenance(ctx context.Context, leader *placement.Leader) ([]rangemap.NodeID, error) {
	nodes, err := ListNodes(ctx, leader)
	var ids []rangemap.NodeID
	for _, n := range nodes {
		if !n.MaintenanceUntil.IsZero() && n.Intent != rangemap.Removed {
			ids = append(ids, n.ID)
		}
	}
	return ids, err
}

// PolicyOf returns the placement policy.
func PolicyOf(ctx context.Context, leader *placement.Leader) (policy planner.Policy, err error) {
	err = leader.Inspect(ctx, func(_ *rangemap.Map, p *planner.Planner, _ time.Duration) error {
		policy = p.Policy()
		return nil
	})
	return policy, err
}

// FromPolicy makes a handler that answers with one part of the placement policy.
func FromPolicy[Part any](part func(planner.Policy) Part) router.LeaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		policy, err := PolicyOf(r.Context(), leader)
		if err != nil {
			return nil, err
		}
		return part(policy), leader.Shown(r.Context(), nil)
	}
}
