package admin

import (
	"context"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/planner"
)

const (
	// up is the state of a node with which nothing is wrong.
	up planner.Cause = "up"
	// briskSilence is six missed heartbeats of one of our nodes. The planner is more patient, since it
	// acts on what it concludes; someone who asks whether their data is safe should hear of it at once.
	briskSilence = 3 * time.Second
)

func (s *Server) nodeRoutes() []route {
	return []route{
		{"GET /api/nodes", readers, s.placing(func(r *http.Request, l *placement.Leader) (any, error) { return listNodes(r.Context(), l) })},
		{"GET /api/nodes/{id}", readers, s.placing(explainNode)},
		{"GET /api/drain", readers, s.placing(estimateDrain)},
		{"POST /api/drain", admins, s.placing(onNodes(func(ctx context.Context, l *placement.Leader, n NodeAction) error {
			_, err := l.Drain(ctx, n.Nodes...)
			return err
		}))},
		{"POST /api/undrain", admins, s.placing(onNodes(func(ctx context.Context, l *placement.Leader, n NodeAction) error {
			return l.Undrain(ctx, n.Nodes...)
		}))},
		{"POST /api/maintenance", admins, s.placing(onNodes(func(ctx context.Context, l *placement.Leader, n NodeAction) error {
			return l.Maintain(ctx, n.For, n.Nodes...)
		}))},
		{"POST /api/nodes/{id}/remove", admins, s.placing(removeNode)},
	}
}

// Node is a storage node.
type Node struct {
	ID     atlas.NodeID      `json:"id"`
	Addr   string            `json:"addr"`
	Labels map[string]string `json:"labels"`
	// State is "up", or the worst that is wrong with the node. Intent is what the operator wants of it.
	State            planner.Cause   `json:"state"`
	Intent           atlas.State     `json:"intent"`
	MaintenanceUntil time.Time       `json:"maintenance_until,omitzero"`
	Silence          time.Duration   `json:"silence_ns"`
	Version          string          `json:"version"`
	Stats            atlas.NodeStats `json:"stats"`
	Totals           atlas.Totals    `json:"totals"`
}

// Rack names the node's rack, as ZONE/RACK if it has a zone, and is empty if it has no such label.
func (n Node) Rack() string { return rackOf(n.Labels) }

func rackOf(labels map[string]string) string {
	if labels["rack"] == "" {
		return ""
	}
	return path.Join(labels["zone"], labels["rack"])
}

func stateOf(n *atlas.Node, p *planner.Planner, now time.Duration) planner.Cause {
	state := p.Trouble(n.ID).Cause
	ours := n.Stats.CopyBytesPerS > 0 // TiKV does not give a rate, and beats only every 10 s.
	switch {
	case n.State == atlas.Removed:
		return planner.Removed
	case n.Lost:
		return planner.Lost
	case now-n.Heard >= briskSilence && (ours || !n.Fresh):
		return planner.Silent
	case state == "":
		return up
	}
	return state
}

func isAway(state planner.Cause) bool {
	return state == planner.Silent || state == planner.Lost || state == planner.Removed
}

func listNodes(ctx context.Context, leader *placement.Leader) ([]Node, error) {
	records, err := leader.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	nodes := []Node{}
	err = leader.Inspect(ctx, func(v *atlas.View, p *planner.Planner, now time.Duration) error {
		for _, record := range records {
			n := v.Node(record.ID)
			nodes = append(nodes, Node{
				ID: n.ID, Addr: n.Addr, Labels: n.Labels, State: stateOf(n, p, now), Intent: n.State, Silence: now - n.Heard,
				MaintenanceUntil: record.MaintenanceUntil, Version: record.Version, Stats: n.Stats, Totals: n.Totals,
			})
		}
		return nil
	})
	return nodes, err
}

func findNode(r *http.Request, leader *placement.Leader) (Node, error) {
	id, err := pathID(r)
	if err != nil {
		return Node{}, err
	}
	nodes, err := listNodes(r.Context(), leader)
	if err != nil {
		return Node{}, err
	}
	if i := slices.IndexFunc(nodes, func(n Node) bool { return n.ID == atlas.NodeID(id) }); i >= 0 {
		return nodes[i], nil
	}
	return Node{}, noSuchNode(atlas.NodeID(id))
}

func noSuchNode(id atlas.NodeID) error {
	return failure(http.StatusNotFound, "there is no node %d: see `meridian node list`", id)
}

func pathID(r *http.Request) (uint64, error) { return parseNumber("the ID", r.PathValue("id")) }

func parseNumber(what, text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, failure(http.StatusBadRequest, "%s must be a whole number, not %q", what, text)
	}
	return n, nil
}

// ExplainedNode is a node, and why things do or do not move there.
type ExplainedNode struct {
	Node
	Explanation
}

func explainNode(r *http.Request, leader *placement.Leader) (any, error) {
	node, err := findNode(r, leader)
	if err != nil {
		return nil, err
	}
	explained := ExplainedNode{Node: node}
	err = leader.Inspect(r.Context(), func(_ *atlas.View, p *planner.Planner, now time.Duration) error {
		why, err := p.ExplainNode(node.ID)
		explained.Explanation = explanationOf(why, now)
		return err
	})
	return explained, err
}

// NodeAction names the nodes to drain, undrain or maintain: all of them, or on a refusal none.
type NodeAction struct {
	Nodes []atlas.NodeID `json:"nodes"`
	// For is how long maintenance lasts. Zero ends it.
	For time.Duration `json:"for_ns,omitempty"`
}

func onNodes(do func(context.Context, *placement.Leader, NodeAction) error) leaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		action, err := bodyOf[NodeAction](r)
		if err != nil {
			return nil, err
		}
		if action.Nodes, err = distinct(action.Nodes); err != nil {
			return nil, err
		}
		return action, do(r.Context(), leader, action)
	}
}

func distinct(ids []atlas.NodeID) ([]atlas.NodeID, error) {
	if len(ids) == 0 {
		return nil, failure(http.StatusBadRequest, "no node is named: give at least one ID")
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// estimateDrain is the dry run, for the nodes given as ?node=1&node=2.
func estimateDrain(r *http.Request, leader *placement.Leader) (any, error) {
	var ids []atlas.NodeID
	for _, text := range r.URL.Query()["node"] {
		id, err := parseNumber("node", text)
		if err != nil {
			return nil, err
		}
		ids = append(ids, atlas.NodeID(id))
	}
	ids, err := distinct(ids)
	if err != nil {
		return nil, err
	}
	var estimate planner.Drain
	err = leader.Inspect(r.Context(), func(_ *atlas.View, p *planner.Planner, _ time.Duration) (err error) {
		estimate, err = p.CheckDrain(ids...)
		return err
	})
	return estimate, err
}

func removeNode(r *http.Request, leader *placement.Leader) (any, error) {
	node, err := findNode(r, leader)
	if err != nil {
		return nil, err
	}
	return NodeAction{Nodes: []atlas.NodeID{node.ID}}, leader.GiveUp(r.Context(), node.ID)
}
