package health

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// noteTurnedAway lists those nodes. They only seem silent, because their heartbeats are refused.
func (c *Census) noteTurnedAway(nodes []placement.Node) {
	for _, n := range nodes {
		if n.TurnedAway && !n.Lost && n.State != rangemap.Removed {
			c.TurnedAway = append(c.TurnedAway, n.ID)
		}
	}
	if silent, found := c.Ailing[planner.Silent]; found {
		isTurnedAway := func(id rangemap.NodeID) bool { return slices.Contains(c.TurnedAway, id) }
		c.Ailing[planner.Silent] = slices.DeleteFunc(silent, isTurnedAway)
	}
}

func nodesTurnedAway(o *Overview, _ time.Time) string {
	if o.Census == nil {
		return ""
	}
	return about("node", o.Census.TurnedAway,
		"the cluster refuses %s, whose data may be above its timestamps")
}

func nodesInherited(o *Overview, _ time.Time) string {
	if o.Census == nil {
		return ""
	}
	return about("node", o.Census.Inherited,
		"the cluster refuses %s, which an earlier Meridian cluster with this ID may have served")
}
