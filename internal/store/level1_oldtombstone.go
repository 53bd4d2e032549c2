package store

// A tombstone of release 0.1.0 does not say why its replica went, so it cannot stand in for a dead
// partner when a leftover replica is judged (see disowns). While all nodes are up, they remove such
// a leftover without that. So an upgrade is finalized only once they have, and no later leftover
// depends on such a tombstone.

import (
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// noLeftoversLevel is the format level from which no replica is left over from release 0.1.0.
const noLeftoversLevel = 2

// hasOldTombstones looks for a tombstone without a list of members.
func hasOldTombstones(d *engine.Disk) (has bool) {
	d.Each(engine.KeyTombstone, func(_ uint64, value []byte) error {
		var id, confVer uint64
		rest, err := wire.ReadNumbers(value, &id, &confVer)
		has = has || (err == nil && len(rest) == 0)
		return nil
	})
	return has
}

// leftovers names a replica that has had no leader since this process began, or is an orphan. So
// too one that has yet to catch up for the first time, since it may still split off a leftover.
func (n *node) leftovers() pdext.Leftovers {
	if n.formatLevel() >= noLeftoversLevel {
		return pdext.Leftovers{}
	}
	found := pdext.Leftovers{HasOldTombstones: n.hasOldTombstones}
	now := n.Machine.Now()
	n.resting.askRestless(now)
	for _, r := range n.resting.restless {
		isUnled := r.ledAt == 0 || n.now-r.ledAt > orphanTicks
		isReplaying := r.fromLeader.graceUntil == 0 && r.fromLeader.showsLag(n.now, r.Applied)
		if n.hasReplica(r) && (isReplaying || (isUnled && r.mayBeLeftOver(now))) {
			found.Range = max(found.Range, r.id())
		}
	}
	return found
}
