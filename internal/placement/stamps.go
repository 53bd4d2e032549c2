package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// This file keeps the registry's stamps in the consensus log, for later leaders.

const (
	stampsKey = recordPrefix + "stamps"

	// The stamps of all nodes are logged together, at an interval that grows with their number.
	// That keeps the cost to the log at about 1 KB of stamps a second.
	minStampsInterval     = 2 * time.Second
	stampsIntervalPerNode = 50 * time.Millisecond
)

// loggedStamps is what the consensus log holds under stampsKey.
type loggedStamps struct {
	stamps registry.Stamps
	// at is when they were logged, and goneNodes how many nodes were lost or removed then.
	at        time.Duration
	goneNodes int
}

func (l *Leader) loadStamps(records map[string][]byte) error {
	var encoded map[rangemap.NodeID][]byte
	err := decodeRecord(records, stampsKey, &encoded)
	for _, id := range slices.Sorted(maps.Keys(encoded)) {
		// A damaged one reads as none.
		l.registry.Stamps[id], _, _ = incarnation.ReadStamp(encoded[id])
	}
	l.loggedStamps.stamps = maps.Clone(l.registry.Stamps)
	return err
}

// logStamps writes the stamps to the consensus log for later leaders, if that is due. It is due at
// once when a node has been lost or removed, because that node's memory of the others' stamps is
// gone. The caller holds recordsMu.
func (l *Leader) logStamps() error {
	var stamps registry.Stamps
	gone := 0
	err := l.besideLookups(func(*rangemap.Map) error {
		for id, node := range l.nodes {
			if node.Record.Gone() {
				gone++
			}
			if node.Record.State == rangemap.Removed {
				delete(l.registry.Stamps, id)
			}
		}
		stamps = maps.Clone(l.registry.Stamps)
		return nil
	})
	last := l.loggedStamps
	interval := max(minStampsInterval, time.Duration(len(stamps))*stampsIntervalPerNode)
	due := gone != last.goneNodes || l.now()-last.at >= interval
	if err != nil || !due || maps.Equal(stamps, last.stamps) {
		return err
	}
	encoded := map[rangemap.NodeID][]byte{}
	for id, stamp := range stamps {
		encoded[id] = stamp.Append(nil)
	}
	if err := l.commit(map[string]any{stampsKey: encoded}); err != nil {
		return err
	}
	l.loggedStamps = loggedStamps{stamps: stamps, at: l.now(), goneNodes: gone}
	return nil
}
