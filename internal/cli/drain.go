package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/planner"
)

type drainCmd struct {
	nodeChoice
	DryRun bool `xor:"mode" help:"Only say whether it fits, how many bytes would move, and how long it would take."`
	Cancel bool `xor:"mode" help:"Call a drain off. What has moved may be balanced back."`
	yesFlag
	waitFlag
	operatorFlags
}

func (drainCmd) Help() string {
	return `A drain that the other nodes cannot hold is refused. An emptied node is removed for good, and exits. For a reboot, use 'meridian maintenance' instead.

    meridian drain 4 --dry-run
    meridian drain --rack r2
    meridian drain 4 --cancel`
}

// drainPlan is what --json prints.
type drainPlan struct {
	Nodes []atlas.NodeID `json:"nodes"`
	Fits  bool           `json:"fits"`
	planner.Drain
}

func (p drainPlan) String() string {
	text := fmt.Sprintf("Draining %s fits: it moves %s in %s", admin.Naming("node", p.Nodes), admin.Size(p.Bytes), admin.Count(p.Replicas, "replica"))
	if p.Time > 0 {
		text += fmt.Sprintf(", and takes at least %v within the budgets", p.Time)
	}
	if p.Crowds {
		text += ".\nRanges would be left in fewer zones, racks or hosts, so one failure could take more of their replicas"
	}
	return text + "."
}

func (c drainCmd) Run(ctx context.Context) error {
	ids, err := c.resolve(ctx, c.api)
	if err != nil {
		return err
	}
	action, names := admin.NodeAction{Nodes: ids}, admin.Naming("node", ids)
	if c.Cancel {
		return act(ctx, c.operatorFlags, "/api/undrain", action, say("No longer draining %s.", names))
	}
	plan, query := drainPlan{Nodes: ids, Fits: true}, url.Values{}
	for _, id := range ids {
		query.Add("node", fmt.Sprint(id))
	}
	if err := c.api.Get(ctx, "/api/drain?"+query.Encode(), &plan.Drain); err != nil {
		if c.DryRun && c.JSON && ExitCode(err) == exitRefused {
			PrintJSON(map[string]any{"nodes": ids, "fits": false, "why": err.Error()})
		}
		return err
	}
	if c.DryRun {
		return present(c.operatorFlags, plan, func(p drainPlan) { fmt.Println(p) })
	}
	if err := c.confirm(ctx, "%v\nAn emptied node is removed for good. Go on?", plan); err != nil {
		return err
	}
	if err := c.api.Post(ctx, "/api/drain", action, nil); err != nil {
		return err
	}
	if err := c.watch(ctx, func() (string, error) { return c.progress(ctx, plan) }); err != nil {
		return err
	}
	if c.NoWait {
		return present[any](c.operatorFlags, plan, say("Draining %s: `meridian node list` shows what is left.", names))
	}
	return present[any](c.operatorFlags, plan, say("Emptied and removed %s. A removed node exits by itself.", names))
}

func (c drainCmd) progress(ctx context.Context, plan drainPlan) (string, error) {
	var nodes []admin.Node
	if err := c.api.Get(ctx, "/api/nodes", &nodes); err != nil {
		return "", err
	}
	nodes = slices.DeleteFunc(nodes, func(n admin.Node) bool { return !slices.Contains(plan.Nodes, n.ID) || n.Intent == atlas.Removed })
	if len(nodes) == 0 {
		return "", nil
	}
	var left atlas.Totals
	for _, n := range nodes {
		if n.Intent != atlas.Draining {
			return "", errors.New("someone has called the drain off")
		}
		left.Replicas, left.Bytes = left.Replicas+n.Totals.Replicas, left.Bytes+n.Totals.Bytes
	}
	var why admin.Explanation
	err := c.api.Get(ctx, fmt.Sprint("/api/nodes/", nodes[0].ID), &why)
	text := fmt.Sprintf("%d of %d replicas left, %s", left.Replicas, plan.Replicas, admin.Size(left.Bytes))
	if len(why.Moves) == 0 && left.Replicas > 0 {
		text += "; " + sentences(why.Reasons)
	}
	return text, err
}
