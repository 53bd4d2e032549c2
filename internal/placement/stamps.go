package placement

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// An incarnation.Stamp says how many synced writes a storage node has made. (It has nothing to do
// with rangemap.Stamp.) The coordinator remembers the last stamp of each node, as the node's peers
// do. A node that starts on a disk with fewer writes than that has been rolled back.

const (
	stampsKey = recordPrefix + "stamps"

	// The stamps of all nodes are logged together, at an interval that grows with their number.
	// That keeps the cost to the log at about 1 KB of stamps a second.
	minStampsInterval     = 2 * time.Second
	stampsIntervalPerNode = 50 * time.Millisecond
)

// stampTable has the last stamp that was heard from each node. The map lock guards it.
type stampTable map[rangemap.NodeID]incarnation.Stamp

// note takes a stamp from the node with this record. It returns false if the stamp is from a
// process that has been superseded.
func (t stampTable) note(record nodeRecord, stamp incarnation.Stamp) bool {
	if record.Incarnations.Incarnation.Supersedes(stamp.Incarnation) {
		return false
	}
	if stamp.Writes != 0 { // A node that has promised nothing gets no entry.
		t[record.ID] = t[record.ID].Updated(stamp)
	}
	return true
}

// hasStamped says whether a node's present incarnation has sent a stamp, which shows that it has
// taken part in some range.
func (t stampTable) hasStamped(record nodeRecord) bool {
	return t[record.ID].Incarnation == record.Incarnations.Incarnation
}

// holding returns what the coordinator remembers of a node's incarnation and its disk.
func (t stampTable) holding(record nodeRecord) pdext.Holding {
	return pdext.Holding{Incarnation: record.Incarnations.Incarnation, Stamp: t[record.ID]}
}

// loggedStamps is what the consensus log holds under stampsKey.
type loggedStamps struct {
	stamps stampTable
	// at is when they were logged, and goneNodes how many nodes were lost or removed then.
	at        time.Duration
	goneNodes int
}

// takeStamp takes the stamp of a heartbeat, and returns what was remembered before it. It
// fails if the sender has been superseded, and then the rest of the heartbeat must be ignored.
func (l *Leader) takeStamp(
	ctx context.Context, id rangemap.NodeID, stamp incarnation.Stamp,
) (before pdext.Holding, err error) {
	err = l.withMap(func(*rangemap.Map) error {
		node := l.nodes[id]
		if node == nil || stamp.Incarnation.Run == 0 {
			return nil // Heartbeat deals with an unknown node, and TiKV sends no stamps.
		}
		if err := node.record.checkHolder(trust.CallerFrom(ctx)); err != nil {
			return err
		}
		before = l.stamps.holding(node.record)
		if !l.stamps.note(node.record, stamp) {
			return fmt.Errorf("%w: another process has since started as node %d", ErrRefused, id)
		}
		return nil
	})
	return before, err
}

func (l *Leader) loadStamps(records map[string][]byte) error {
	var encoded map[rangemap.NodeID][]byte
	err := decodeRecord(records, stampsKey, &encoded)
	l.stamps = stampTable{}
	for _, id := range slices.Sorted(maps.Keys(encoded)) {
		l.stamps[id], _, _ = incarnation.ReadStamp(encoded[id]) // A damaged one reads as none.
	}
	l.loggedStamps.stamps = maps.Clone(l.stamps)
	return err
}

// logStamps writes the stamps to the consensus log for later leaders, if that is due. It is due at
// once when a node has been lost or removed, because that node's memory of the others' stamps is
// gone. The caller holds recordsMu.
func (l *Leader) logStamps() error {
	var stamps stampTable
	gone := 0
	err := l.withMap(func(*rangemap.Map) error {
		for id, node := range l.nodes {
			if node.record.gone() {
				gone++
			}
			if node.record.State == rangemap.Removed {
				delete(l.stamps, id)
			}
		}
		stamps = maps.Clone(l.stamps)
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
