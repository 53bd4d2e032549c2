package registry

import (
	"fmt"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
)

// An incarnation.Stamp says how many synced writes a storage node has made. (It has nothing to do
// with rangemap.Stamp.) The coordinator remembers the last stamp of each node, as the node's peers
// do. A node that starts on a disk with fewer writes than that has been rolled back.

// Stamps has the last stamp that was heard from each node.
type Stamps map[rangemap.NodeID]incarnation.Stamp

// note takes a stamp from the node with this record. It returns false if the stamp is from a
// process that has been superseded.
func (t Stamps) note(record Record, stamp incarnation.Stamp) bool {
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
func (t Stamps) hasStamped(record Record) bool {
	return t[record.ID].Incarnation == record.Incarnations.Incarnation
}

// Arrived returns a node's changed record, if the node has moved and has now sent a stamp from its
// new address. The log must have that before the heartbeat is answered. Stamps reach it only now
// and then, and a leader without this one would take the node for an old copy (see displace).
func (t *Table) Arrived(id rangemap.NodeID) (changed []Record) {
	node := t.Nodes[id]
	if node == nil || node.Record.FormerAddr == "" || !t.Stamps.hasStamped(node.Record) {
		return nil
	}
	record := node.Record
	record.FormerAddr = ""
	return []Record{record}
}

// Holding returns what the coordinator remembers of a node's incarnation and its disk.
func (t Stamps) Holding(record Record) pdext.Holding {
	return pdext.Holding{Incarnation: record.Incarnations.Incarnation, Stamp: t[record.ID]}
}

// TakeStamp takes the stamp of a heartbeat, and returns what was remembered before it. It
// fails if the sender has been superseded, and then the rest of the heartbeat must be ignored.
func (t *Table) TakeStamp(
	id rangemap.NodeID, caller trust.Caller, stamp incarnation.Stamp,
) (before pdext.Holding, _ error) {
	node := t.Nodes[id]
	if node == nil || stamp.Incarnation.Run == 0 {
		return before, nil // CheckMayServe deals with an unknown node, and TiKV sends no stamps.
	}
	if err := node.Record.CheckHolder(caller); err != nil {
		return before, err
	}
	before = t.Stamps.Holding(node.Record)
	if !t.Stamps.note(node.Record, stamp) {
		return before,
			fmt.Errorf("%w: another process has since started as node %d", errRefused, id)
	}
	return before, nil
}
