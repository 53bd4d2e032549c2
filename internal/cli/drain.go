package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// retireWait is four of a node's heartbeats, of which one tells it of its removal.
const retireWait = 4 * protocol.HeartbeatInterval

type drainCmd struct {
	nodeChoice
	// DryRun gives an estimate before anything moves. It is off because the command is for
	// draining, so turn it on to plan one. Nothing was measured, and there is no journal entry.
	DryRun bool `xor:"mode" help:"Only say whether it fits, how many bytes would move, and how long it would take."`
	// Cancel keeps the node. It is off because it is the opposite of a drain, so turn it on only to
	// take one back. Nothing was measured, and there is no journal entry.
	Cancel bool `xor:"mode" help:"Cancel a drain. Balancing may then move replicas back."`
	yesFlag
	waitFlag
	operatorFlags
}

func (drainCmd) Help() string {
	return `The nodes' replicas are moved to other nodes. The drain is refused if those cannot hold
them. An emptied node is removed for good, and its process exits. For a reboot, use
'meridian maintenance' instead.

    meridian drain 4 --dry-run
    meridian drain --rack r2
    meridian drain 4 --cancel`
}

// drainPlan is what --json prints.
type drainPlan struct {
	Nodes []rangemap.NodeID `json:"nodes"`
	Fits  bool              `json:"fits"`
	planner.Drain
}

func (p drainPlan) String() string {
	text := fmt.Sprintf("Draining %s fits: it moves %s in %s",
		words.List("node", p.Nodes), words.Size(p.Bytes), words.Count(p.Replicas, "replica"))
	if p.Time > 0 {
		text += fmt.Sprintf(", and takes at least %v within the copy budgets", p.Time)
	}
	if p.Crowds {
		text += ".\nRanges would be left in fewer zones, racks or hosts, " +
			"so one failure could take more of their replicas"
	}
	return text + "."
}

func (c drainCmd) Run(ctx context.Context) error {
	ids, err := c.resolve(ctx, c.api)
	if err != nil {
		return err
	}
	action := admin.NodeAction{Nodes: ids}
	names := words.List("node", ids)
	if c.Cancel {
		return act(ctx, c.operatorFlags, "/api/undrain", action,
			say("No longer draining %s.", names))
	}
	plan := drainPlan{Nodes: ids, Fits: true}
	query := url.Values{}
	for _, id := range ids {
		query.Add("node", fmt.Sprint(id))
	}
	if err := c.api.Get(ctx, "/api/drain?"+query.Encode(), &plan.Drain); err != nil {
		if c.DryRun && c.JSON && ExitCode(err) == cmdline.ExitRefused {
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
		return present[any](c.operatorFlags, plan,
			say("Draining %s: `meridian node list` shows what is left.", names))
	}
	c.awaitRetirement(ctx, ids)
	return present[any](c.operatorFlags, plan,
		say("Emptied and removed %s. A removed node exits by itself.", names))
}

// awaitRetirement gives removed nodes the time to retire, before a script switches them off. Some
// never do, such as a silent one, and the drain has succeeded all the same.
func (c drainCmd) awaitRetirement(ctx context.Context, ids []rangemap.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, retireWait)
	defer cancel()
	isAwaited := func(n admin.Node) bool { return slices.Contains(ids, n.ID) && !n.Retired }
	for {
		var nodes []admin.Node
		if c.api.Get(ctx, "/api/nodes", &nodes) != nil || !slices.ContainsFunc(nodes, isAwaited) {
			return
		}
		time.Sleep(watchEvery)
	}
}

// progress describes what is left to move. It returns "" once every node has been removed.
func (c drainCmd) progress(ctx context.Context, plan drainPlan) (string, error) {
	var nodes []admin.Node
	if err := c.api.Get(ctx, "/api/nodes", &nodes); err != nil {
		return "", err
	}
	for _, id := range plan.Nodes {
		// A removed node stays in the list.
		if !slices.ContainsFunc(nodes, func(n admin.Node) bool { return n.ID == id }) {
			return "", fmt.Errorf("a restore or a recovery has forgotten node %d, "+
				"which may still hold data: drain it again once it is listed", id)
		}
	}
	isUnsaved := slices.ContainsFunc(nodes, func(n admin.Node) bool {
		return slices.Contains(plan.Nodes, n.ID) && n.IsRemovalUnsaved
	})
	nodes = slices.DeleteFunc(nodes, func(n admin.Node) bool {
		return !slices.Contains(plan.Nodes, n.ID) || n.Intent == rangemap.Removed
	})
	if len(nodes) == 0 && isUnsaved {
		return "waiting for the keepers of the roll to store the removal", nil
	}
	if len(nodes) == 0 {
		return "", nil
	}
	var left rangemap.Totals
	for _, n := range nodes {
		if n.Intent != rangemap.Draining {
			return "", errors.New("someone has cancelled the drain, or a restore has undone it")
		}
		left.Replicas += n.Totals.Replicas
		left.Bytes += n.Totals.Bytes
	}
	var why admin.Explanation
	err := c.api.Get(ctx, fmt.Sprint("/api/nodes/", nodes[0].ID), &why)
	text := fmt.Sprintf("%d of %d replicas left, %s",
		left.Replicas, plan.Replicas, words.Size(left.Bytes))
	if len(why.Moves) == 0 && left.Replicas > 0 {
		text += "; " + sentences(why.Reasons)
	}
	if left.Replicas == 0 {
		text += "; waiting until no range, notary or keeper of the roll is needed there; " +
			"if this lasts, see `meridian status`, or start another node or keeper"
	}
	return text, err
}
