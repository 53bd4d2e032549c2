package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/placement/label"
)

var lossAnswers = map[health.Loss]string{
	health.Survivable:   "yes",
	health.Unsurvivable: "no: ",
	health.UnknownLoss:  "unknown: ",
}

func printZones(zones []health.Zone) {
	t := newTable("ZONE", "MEMBERS", "NODES", "REPLICAS", "LEADERS", "CAN BE LOST")
	defer t.Flush()
	for _, z := range zones {
		nodes := fmt.Sprint(z.Nodes)
		if z.SilentNodes > 0 {
			nodes += fmt.Sprintf(" (%d silent)", z.SilentNodes)
		}
		t.row(z.Name, strings.Join(z.Members, ","), nodes, humanize.Comma(int64(z.Replicas)),
			humanize.Comma(int64(z.Leaders)), lossAnswers[z.Loss]+z.Why)
	}
}

// oneZoneOf words the zones with a verdict as alternatives, such as "zone east or west". It leaves
// out those that are lost already, and is empty if there are no others.
func oneZoneOf(o health.Overview, loss health.Loss) string {
	var names []string
	for _, z := range o.Zones {
		if z.Loss == loss && !(z.Silent && loss == health.Survivable) {
			names = append(names, string(z.Name))
		}
	}
	switch {
	case len(names) == 0:
		return ""
	case o.Survives.Zone:
		return "any 1 zone"
	}
	return "zone " + english.WordSeries(names, "or")
}

// zoneCaveat is a sentence for an operator who is about to switch a zone off, if its members must
// stay up. The cluster's own check of maintenance covers only the ranges.
func zoneCaveat(ctx context.Context, api *adminclient.Client, name string) string {
	var o health.Overview
	if name == "" {
		return ""
	}
	_ = api.Get(ctx, "/api/overview", &o) // Without an answer, the last sentence is right.
	for _, z := range o.Zones {
		switch {
		case string(z.Name) != label.Fold(name):
			// It is another zone.
		case z.Loss == health.Survivable:
			return ""
		case z.NeededByMembers:
			return " Keep the zone's members running: the others have no majority without them."
		}
	}
	return " See in `meridian status` whether the zone can be lost, before you stop its members."
}
