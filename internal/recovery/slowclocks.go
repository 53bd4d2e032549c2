package recovery

import (
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerline/meridian/client/timestamp"
)

// maxBehindStoredMillis is how far the wall clocks may be behind the time of a backup, a log or a
// write. The group's clock can lead right clocks by wrongClocksMillis, and storage nodes are
// allowed a minute.
const maxBehindStoredMillis = 60 * 1000

// CheckClocks fails if the floor of a plan rests on wall clocks that are plainly wrong.
//
// The old group may have given timestamps long after the last one that was stored. A storage node
// that has read the oracle knows how far those went, and otherwise only the wall clocks bound them.
// A clock or a reading from before the backup, the log, the roll or a stored write bounds nothing.
// Nor does any reading if a later roll may be hidden: a node that missed that roll because it was
// cut off has a reading that is just as old.
func (s Survey) CheckClocks(p Plan) error {
	storedMillis := p.SourceTime.UnixMilli()
	storedIn := p.Source
	if p.rolledMillis > storedMillis {
		storedMillis = p.rolledMillis
		storedIn = "the roll"
	}
	var ifItLies string
	if p.writtenMillis > storedMillis {
		storedMillis = p.writtenMillis
		storedIn = "the data of the storage node at " + p.writtenAddr
		ifItLies = s.ifItLies(p.writtenAddr)
	}
	leastMillis := storedMillis - maxBehindStoredMillis
	if p.IsBounded {
		return nil
	}
	if p.wallMillis >= leastMillis {
		return nil
	}
	for _, n := range s.Nodes {
		hasRead := n != nil && n.Cluster == p.Cluster && n.Issued != 0
		if hasRead && !p.mayLackRoll && timestamp.Timestamp(n.Timestamp).Millis() >= leastMillis {
			return nil
		}
	}
	return fmt.Errorf("the wall clocks say %s, but the old group's time in %s is already %s, and "+
		"no storage node knows how far it went, so timestamps could go back: set the clocks of "+
		"the members' machines and of the storage nodes, or add --accept-slow-clocks to take "+
		"that risk. If the clocks are right, the old group's time was ahead of them%s",
		formatMillis(p.wallMillis), storedIn, formatMillis(storedMillis), ifItLies)
}

// keptMillis is the time that most machines have reached, if a keeper goes by the later of its two
// clocks: its wall clock, and how long it has held its roll. A keeper that missed later rolls
// because it was cut off has thus kept the old group's time, unless it has restarted. It takes most
// machines, since a monotonic clock can leap, and a keeper can lie.
//
// otherWalls are the clocks of the members, or of the machine that restores.
func (s Survey) keptMillis(c rollCall, otherWalls []int64) int64 {
	s.Nodes = maps.Clone(s.Nodes)
	for addr, millis := range c.keptMillis {
		keeper := *s.Nodes[addr]
		keeper.WallMillis = max(keeper.WallMillis, millis)
		s.Nodes[addr] = &keeper
	}
	return reachedMillis(slices.Concat(otherWalls, s.nodeClocks()))
}
