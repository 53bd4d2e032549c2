package health

import (
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/roll"
)

// Keeper is a node that holds the roll and no data: a `meridian keeper`.
type Keeper struct {
	ID    rangemap.NodeID `json:"id"`
	State planner.Cause   `json:"state"`
	// IsFailing says that it does not store the rolls that it is sent.
	IsFailing bool `json:"failing,omitempty"`
}

// keepersAmong leaves out those that were removed.
func keepersAmong(nodes []placement.Node) (keepers []Keeper) {
	for _, n := range nodes {
		if n.Keeper && n.State != rangemap.Removed {
			state := availability.KeeperState(n.NodeRecord, n.Silence)
			keepers = append(keepers, Keeper{n.ID, state, n.FailsAsKeeper})
		}
	}
	return keepers
}

func (c *Census) keepers() []Keeper {
	if c == nil {
		return nil
	}
	return c.Keepers
}

// KeepersAway lists those that are silent, or do not store the roll. c may be nil.
func (c *Census) KeepersAway() (away []rangemap.NodeID) {
	for _, k := range c.keepers() {
		if k.State == planner.Silent || (k.IsFailing && k.State != planner.Lost) {
			away = append(away, k.ID)
		}
	}
	return away
}

func keepersAway(o *Overview, _ time.Time) string {
	const format = "the leader does not hear %s, or cannot store the roll there"
	return about("keeper", o.Census.KeepersAway(), format)
}

// keepersLost is brief, unless so many are lost that the leader needs an operator's word.
func keepersLost(o *Overview, _ time.Time) string {
	var lost []rangemap.NodeID
	for _, k := range o.Census.keepers() {
		if k.State == planner.Lost {
			lost = append(lost, k.ID)
		}
	}
	return about("keeper", lost, "the disk of %s counts as lost, and the roll may wait for it")
}

func keepersTooFew(o *Overview, _ time.Time) string {
	keepers := o.Census.keepers()
	if len(keepers) == 0 || len(keepers) >= roll.MinKeepers ||
		o.Census.RollKeepers >= roll.MinKeepers {
		return ""
	}
	if o.Census.RollKeepers == 0 {
		return "the cluster has no roll until it has three keepers"
	}
	return "fewer than three nodes keep the roll, so the loss of one could stop timestamps"
}
