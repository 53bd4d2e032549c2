package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// nodeChoice names nodes by ID, by rack or by zone.
type nodeChoice struct {
	Nodes []rangemap.NodeID `arg:"" optional:"" name:"node" help:"The nodes' IDs."`
	Rack  string            `placeholder:"RACK" help:"All nodes of this rack (ZONE/RACK if they have a zone)."`
	Zone  string            `placeholder:"ZONE" help:"All nodes of this zone."`
}

func (c nodeChoice) resolve(
	ctx context.Context, api *adminclient.Client,
) ([]rangemap.NodeID, error) {
	hasIDs := len(c.Nodes) > 0
	switch {
	case c.Rack != "" && c.Zone != "":
		return nil, cmdline.BadInput(errors.New(
			"--zone is a whole zone: for one of its racks, give only --rack ZONE/RACK"))
	case hasIDs == (c.Rack+c.Zone != ""):
		return nil, cmdline.BadInput(errors.New(
			"give either node IDs or --rack or --zone: see `meridian node list`"))
	case hasIDs:
		return c.Nodes, nil
	}
	var nodes []admin.Node
	if err := api.Get(ctx, "/api/nodes", &nodes); err != nil {
		return nil, err
	}
	if c.Zone != "" {
		return nodesOfZone(nodes, c.Zone)
	}
	return nodesOfRack(nodes, c.Rack)
}

func nodesOfRack(nodes []admin.Node, rack string) (ids []rangemap.NodeID, _ error) {
	for _, n := range nodes {
		if n.IsInRack(rack) && n.Intent != rangemap.Removed {
			ids = append(ids, n.ID)
		}
	}
	if len(ids) == 0 {
		return nil, cmdline.BadInput(fmt.Errorf("no node is in rack %q: see `meridian node list`, "+
			"and write ZONE/RACK if they have a zone", rack))
	}
	return ids, nil
}

func nodesOfZone(nodes []admin.Node, zone string) (ids []rangemap.NodeID, _ error) {
	var others []string
	for _, n := range nodes {
		switch {
		case n.Intent == rangemap.Removed || n.Zone() == "":
			// It is in no zone.
		case n.IsInZone(zone):
			ids = append(ids, n.ID)
		default:
			others = append(others, n.Zone())
		}
	}
	switch {
	case len(ids) > 0:
		return ids, nil
	case len(others) == 0:
		return nil, cmdline.BadInput(
			errors.New("no node has a zone: give each one in its --labels"))
	}
	slices.Sort(others)
	return nil, cmdline.BadInput(fmt.Errorf("no node is in zone %q: they are in %s",
		zone, words.List("zone", slices.Compact(others))))
}
