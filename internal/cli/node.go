package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/atlas"
)

type nodeCmd struct {
	List   nodeListCmd    `cmd:"" default:"withargs" help:"List the storage nodes."`
	Show   explainNodeCmd `cmd:"" help:"Show one node, and what moves there."`
	Remove nodeRemoveCmd  `cmd:"" help:"Give up a dead node for good, and repair its ranges at once."`
}

func (nodeCmd) Help() string {
	return `A node joins by being started with 'meridian store'. A live one leaves by 'meridian drain'.

    meridian node list --rack r2
    meridian node show 4
    meridian node remove 4`
}

type nodeListCmd struct {
	Rack string `placeholder:"RACK" help:"Only this rack."`
	All  bool   `help:"Removed nodes too."`
	operatorFlags
}

func (c nodeListCmd) Run(ctx context.Context) error {
	var nodes []admin.Node
	if err := c.api.Get(ctx, "/api/nodes", &nodes); err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(n admin.Node) bool {
		return n.Intent == atlas.Removed && !c.All || c.Rack != "" && n.Rack() != c.Rack
	})
	return present(c.operatorFlags, nodes, printNodes)
}

func printNodes(nodes []admin.Node) {
	t := newTable("NODE", "ADDRESS", "LABELS", "STATE", "REPLICAS", "LEADS", "USED", "KEYS/S", "HEARD")
	defer t.Flush()
	for _, n := range nodes {
		used := fmt.Sprintf("%s (%.0f%%)", admin.Size(n.Stats.UsedBytes), 100*float64(n.Stats.UsedBytes)/float64(max(n.Stats.CapacityBytes, 1)))
		load := n.Totals.LeaderLoad
		t.row(n.ID, n.Addr, labelList(n.Labels), n.State, n.Totals.Replicas, n.Totals.Leaders, used, load.ReadKeys+load.WriteKeys, ago(n.Silence))
	}
}

func ago(d time.Duration) string {
	if d < time.Second {
		return "now"
	}
	return d.Truncate(time.Second).String() + " ago"
}

type nodeRemoveCmd struct {
	ID atlas.NodeID `arg:"" help:"A node that is down, and will not come back."`
	yesFlag
	operatorFlags
}

func (c nodeRemoveCmd) Run(ctx context.Context) error {
	var n admin.Node
	if err := c.api.Get(ctx, fmt.Sprint("/api/nodes/", c.ID), &n); err != nil {
		return err
	}
	err := c.confirm(ctx, "Node %d at %s holds %s, and was heard %s. It can never return with that data. Give it up?",
		n.ID, n.Addr, admin.Count(n.Totals.Replicas, "replica"), ago(n.Silence))
	if err != nil {
		return err
	}
	return act(ctx, c.operatorFlags, fmt.Sprintf("/api/nodes/%d/remove", c.ID), nil,
		say("Node %d is given up, and its replicas are being replaced: `meridian moves` shows how far.", c.ID))
}

// nodeChoice names nodes by ID or by rack.
type nodeChoice struct {
	Nodes []atlas.NodeID `arg:"" optional:"" name:"node" help:"The nodes' IDs."`
	Rack  string         `placeholder:"RACK" help:"All nodes of this rack (ZONE/RACK if they have a zone)."`
}

func (c nodeChoice) resolve(ctx context.Context, api *admin.Client) ([]atlas.NodeID, error) {
	if (len(c.Nodes) == 0) == (c.Rack == "") {
		return nil, BadInput(fmt.Errorf("give either node IDs or --rack: see `meridian node list`"))
	} else if c.Rack == "" {
		return c.Nodes, nil
	}
	var nodes []admin.Node
	if err := api.Get(ctx, "/api/nodes", &nodes); err != nil {
		return nil, err
	}
	var ids []atlas.NodeID
	for _, n := range nodes {
		if n.Rack() == c.Rack && n.Intent != atlas.Removed {
			ids = append(ids, n.ID)
		}
	}
	if len(ids) == 0 {
		return nil, BadInput(fmt.Errorf("no node is in rack %q: see `meridian node list`, and write ZONE/RACK if they have a zone", c.Rack))
	}
	return ids, nil
}
