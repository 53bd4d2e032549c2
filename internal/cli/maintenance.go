package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
)

type maintenanceCmd struct {
	Start maintenanceStartCmd `cmd:"" help:"Move range leaders away, and repair nothing while the nodes are gone."`
	End   maintenanceEndCmd   `cmd:"" help:"End maintenance before its time is up."`
}

func (maintenanceCmd) Help() string {
	return `Use it before a planned reboot, so that the nodes' replicas are not copied elsewhere while
they are away. It is refused if a range, or the roll, would have no majority without the nodes. It
returns once others have taken over from them as leaders, keepers and notaries, as far as service
needs that. A range that loses another replica during maintenance is still repaired.

    meridian maintenance start 4 --for 30m
    meridian maintenance start --rack r2
    meridian maintenance end --rack r2`
}

type maintenanceStartCmd struct {
	nodeChoice
	For time.Duration `default:"1h" help:"How long until it ends by itself, so that it cannot be forgotten."`
	waitFlag
	operatorFlags
}

func (c maintenanceStartCmd) Run(ctx context.Context) error {
	if c.For <= 0 {
		return cmdline.BadInput(fmt.Errorf("--for is %v: give a time such as 30m", c.For))
	}
	ids, err := c.resolve(ctx, c.api)
	if err != nil {
		return err
	}
	action := admin.NodeAction{Nodes: ids, For: c.For}
	if err := c.api.Post(ctx, "/api/maintenance", action, nil); err != nil {
		return err
	}
	err = c.watch(ctx, func() (string, error) {
		for _, id := range ids {
			var n admin.ExplainedNode
			if err := c.api.Get(ctx, fmt.Sprint("/api/nodes/", id), &n); err != nil {
				return "", err
			}
			if n.MaintenanceUntil.IsZero() {
				return "", fmt.Errorf("node %d is no longer in maintenance: someone has ended it, "+
					"its time is up, or a restore has undone it", id)
			}
			if n.Totals.Leaders > 0 {
				return fmt.Sprintf("node %d still leads %s; %s",
					id, words.Count(n.Totals.Leaders, "range"), sentences(n.Reasons)), nil
			}
			if n.MayLeadMore {
				return fmt.Sprintf("waiting for the ranges of node %d to report", id), nil
			}
			if n.StillNeededAs != "" {
				return fmt.Sprintf("node %d is still needed as %s", id, n.StillNeededAs), nil
			}
		}
		return "", nil
	})
	if err != nil {
		return err
	}
	return present[any](c.operatorFlags, action,
		say("Maintenance of %s has begun, and lasts %v.%s", words.List("node", ids), c.For,
			zoneCaveat(ctx, c.api, c.Zone)))
}

type maintenanceEndCmd struct {
	nodeChoice
	operatorFlags
}

func (c maintenanceEndCmd) Run(ctx context.Context) error {
	ids, err := c.resolve(ctx, c.api)
	if err != nil {
		return err
	}
	return act(ctx, c.operatorFlags, "/api/maintenance", admin.NodeAction{Nodes: ids},
		say("Maintenance of %s has ended.", words.List("node", ids)))
}
