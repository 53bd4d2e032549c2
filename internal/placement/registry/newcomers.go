package registry

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// A node can come with data that another oracle has stamped. If that is above the cluster's
// timestamps, reads miss it. A registration tells nothing of data, so a new node is a newcomer
// until its first heartbeat has been vetted, and gives no range a route and
// keeps no roll meanwhile.
//
// That the clock has passed such data shows nothing, since a transaction that began below it may
// still run. Only the operator's floor and the safe point are below every transaction.
//
// If the operator has given a floor, no range has a route while one of its nodes is new. So a new
// node has no write of this cluster's, and all its data must be below the floor.
//
// Without a floor, a node that seems empty and tells no timestamp may only be slow to load its
// ranges. It stays in doubt until one of the cluster's own ranges vouches for it by having a
// replica there.
//
// A recovery can forget that a node was let in, and with it all that could vouch for the node.
// That the log lacks a verdict then shows nothing, so the node is turned away only on evidence: its
// data is above a timestamp that was taken after its heartbeat had arrived. See mayBeForgotten.
//
// A node that fails is turned away, and nothing else changes. Raising the cluster's time instead
// would let any stolen certificate move it for good.

// MoveInRemedy tells an operator what to do about a node that is turned away.
const MoveInRemedy = "if another oracle has served its database, start the members on new " +
	"directories, and take that over with `meridian init --timestamps-above` " +
	"(docs/moving-in.md); " + KeepDirectory

// KeepDirectory ends the advice about a node whose data the cluster does not take.
const KeepDirectory = "keep the node's directory, which may hold the only copy of its data, " +
	"and to add its machine as a new node, start it on another directory"

const unknownNodesKey = "placement/unknown-nodes"

// WithUnknownNodes returns a copy of a backup's records that says that the cluster may have let in
// nodes of which they know nothing. That is never taken back, since such a node may stay off for
// any time.
func WithUnknownNodes(records map[string][]byte) map[string][]byte {
	changed := map[string][]byte{unknownNodesKey: []byte("true")}
	maps.Copy(changed, records)
	return changed
}

// IsUnvetted says that no heartbeat of the node has been accepted yet.
func (r *Record) IsUnvetted() bool { return r.Newcomer || r.TurnedAway }

// IsInDoubt says that the node's next heartbeat must be vetted.
func (r *Record) IsInDoubt() bool { return r.IsUnvetted() || r.Unvouched }

// IsInDoubt is false for a node that has no record.
func (t Nodes) IsInDoubt(id rangemap.NodeID) bool {
	return t[id] != nil && t[id].Record.IsInDoubt()
}

// needsVetting is for a node that has no record. One that has had an incarnation is ours, if a
// recovery or a restore may have forgotten it, and no other coordinator has had the cluster's ID.
func (t *Table) needsVetting(j Joiner) bool {
	hasRun := j.Claim.Above != 0 || j.Claim.Incarnation.Number != 0
	return t.Origin != nil && (t.Generation == 1 || !hasRun || t.Origin.Founding != 0)
}

// noteNew marks the record of a node that registers for the first time in this log.
func (t *Table) noteNew(record *Record, j Joiner) {
	record.Newcomer = t.needsVetting(j)
	isUnfenced := j.FencedBy != nil && *j.FencedBy == protocol.NoFounding
	if record.Newcomer && isUnfenced && t.Generation > 1 {
		record.NewIn = t.Generation
	}
}

// isSurelyNew says that no earlier generation can have let in a node that is in doubt.
func (t *Table) isSurelyNew(record Record) bool {
	return t.Generation == 1 || record.NewIn == t.Generation
}

// mayBeForgotten says that an earlier generation may have let in a node that is in doubt. One that
// stores fences would have said so if it were new. Any other looks just like a foreign node, and is
// taken for ours only if a restore has had no roll to name the cluster's nodes.
func (t *Table) mayBeForgotten(record Record) bool {
	if t.isSurelyNew(record) || record.TurnedAway {
		return false
	}
	return record.storesFences() || t.Log.Record(unknownNodesKey) != nil
}

func (r Record) storesFences() bool {
	return r.Can(protocol.Incarnates) || r.Can(protocol.ReportsAtOnce)
}

// isHeldToFloor says that no range vouches for a node, since its ranges wait until it is let in.
func (t *Table) isHeldToFloor(record Record) bool {
	return t.Origin != nil && t.Origin.Timestamp != 0 && t.isSurelyNew(record)
}

// checkNotInherited refuses a node that another Meridian group with this cluster's ID has fenced,
// or may have. This group lacks that one's rules, holds and revocations, and the node would store
// none of its rolls. A node without the extensions keeps no trace of any coordinator.
func (t *Table) checkNotInherited(j Joiner) error {
	if t.Origin == nil || t.Origin.Founding == 0 {
		return nil // Nodes keep away from a cluster whose ID is not theirs.
	}
	const remedy = "start the members on new directories, and run `meridian restore` in place " +
		"of `init` (docs/recovery.md)"
	if j.FencedBy == nil {
		if j.Abilities == 0 && j.Claim.Incarnation.Run == 0 {
			return nil
		}
		return fmt.Errorf("%w: node %d does not say whether an earlier Meridian cluster has "+
			"served it, as it must after `init --cluster-id`: if one has, %s; if not, upgrade "+
			"the node", errRefused, j.ID, remedy)
	}
	if by := *j.FencedBy; by == protocol.NoFounding || uint64(by) == t.Origin.Founding {
		return nil
	}
	return fmt.Errorf("%w: an earlier Meridian cluster has served node %d, so `init --cluster-id` "+
		"cannot take it over: %s; %s", errRefused, j.ID, remedy, KeepDirectory)
}

// Inherited lists the nodes that checkNotInherited has lately refused.
func (t *Table) Inherited() []rangemap.NodeID {
	maps.DeleteFunc(t.inheritedAt, func(id rangemap.NodeID, at time.Duration) bool {
		return t.Now()-at > refusalShownFor || t.Nodes[id] != nil
	})
	return slices.Sorted(maps.Keys(t.inheritedAt))
}

func (t *Table) noteInherited(id rangemap.NodeID) {
	if len(t.inheritedAt) < MaxNodes {
		t.inheritedAt[id] = t.Now()
	}
}

// Vet judges a heartbeat of a node that IsInDoubt. It returns the node's next record, and why the
// node is turned away, if it is. isAhead says that its data is above a timestamp that was taken
// after the heartbeat had arrived.
func (t *Table) Vet(
	n *rangemap.Node, f protocol.Figures, safePoint timestamp.Timestamp, isAhead bool,
) (record Record, refusal error) {
	node := t.Nodes[n.ID]
	record = node.Record
	highest := timestamp.Timestamp(f.HighestTimestamp)
	bringsRanges := node.HasShownRanges || int(f.Stats.GetRegionCount()) > n.Totals.Replicas
	// A later generation may have forgotten that it let a newcomer in.
	mayBeOurs := record.Unvouched || (record.Newcomer && t.Generation > 1)
	isOurs := node.isVouchedFor || t.mayBeForgotten(record)
	isUntold := highest == 0 && t.Origin.Timestamp == 0 && !(mayBeOurs && isOurs)
	// A range that has a route can be written before all its nodes are vetted. But data that has
	// once been ahead of the timestamps is another oracle's.
	wasAhead := record.TurnedAway && !record.Unvouched
	hasRoute := n.Totals.Replicas > 0
	mayBeStampedHere := !isAhead && !wasAhead && (hasRoute || !t.isHeldToFloor(record))
	isStampedHere := mayBeStampedHere && (hasRoute || isOurs)
	isLater := highest > max(t.Origin.Timestamp, safePoint, protocol.NoTimestamp) && !isStampedHere
	switch {
	case isLater:
		refusal = fmt.Errorf("%w: node %d has data up to the timestamp %d (%s), which is above "+
			"this cluster's floor, so reads might miss it: %s", errRefused, n.ID, highest,
			highest.Time().UTC().Format(time.RFC3339), remedyFor(record))
	case isUntold && bringsRanges:
		refusal = fmt.Errorf("%w: node %d brings ranges, and does not say how late their "+
			"timestamps are, so reads might miss its data: %s", errRefused, n.ID, MoveInRemedy)
	}
	// The reference node of release 0.2.0 tells 0 until it has data, and always counts its ranges.
	seemsEmpty := refusal == nil && !record.Can(protocol.Incarnates)
	record.Unvouched = isUntold && (seemsEmpty || (mayBeOurs && refusal != nil))
	if isLater {
		record.Unvouched = mayBeStampedHere
	}
	record.Newcomer = false
	record.TurnedAway = refusal != nil
	if !record.IsInDoubt() {
		record.NewIn = 0
	}
	return record, refusal
}

// remedyFor is for a node whose data is later. One that has stored this cluster's fence would not
// get into another.
func remedyFor(record Record) string {
	if record.storesFences() {
		return "it is let in once the safe point has passed that time (see `meridian gc`); " +
			KeepDirectory
	}
	return MoveInRemedy
}

// Vouch notes that the nodes of a reported range hold one of this cluster's own, if it is one. That
// is so if it has a replica on a node that is beyond doubt, or is the first range and has grown.
func (t *Table) Vouch(r *rangemap.Range) {
	if !t.isOurs(r) {
		return
	}
	for _, replica := range r.Replicas {
		if node := t.Nodes[replica.Node]; node != nil {
			node.isVouchedFor = true
		}
	}
}

func (t *Table) isOurs(r *rangemap.Range) bool {
	for _, replica := range r.Replicas {
		node := t.Nodes[replica.Node]
		if node == nil || node.Record.IsUnvetted() {
			continue
		}
		if !node.Record.Unvouched || node.isVouchedFor {
			return true
		}
	}
	return r.ID == t.UnusedFirstRange && !LooksUnused(r)
}

// CheckVetted refuses a range that has a replica on a node which is turned away, or that a node in
// doubt may have brought. The reporter is 0 if it may be any of the replicas.
func (t *Table) CheckVetted(r *rangemap.Range, reporter rangemap.NodeID) error {
	for _, replica := range r.Replicas {
		node := t.Nodes[replica.Node]
		if node == nil || !node.Record.IsInDoubt() || node.Record.Gone() {
			continue
		}
		t.Vouch(r)
		if node.Record.TurnedAway {
			return fmt.Errorf("%w: range %d is on node %d, whose data may be above this "+
				"cluster's timestamps: %s", errRefused, r.ID, replica.Node, MoveInRemedy)
		}
		mayReport := reporter == replica.Node || reporter == 0
		isAwaited := mayReport || (t.isHeldToFloor(node.Record) && t.tellsTimestamps(reporter))
		if !isAwaited || (r.ID == t.UnusedFirstRange && LooksUnused(r)) {
			continue
		}
		if node.Record.Newcomer {
			node.HasShownRanges = true
			return fmt.Errorf("%w: node %d is new, and must send a heartbeat before its ranges "+
				"report", errRefused, replica.Node)
		}
		if !node.isVouchedFor {
			node.HasShownRanges = true
			return fmt.Errorf("%w: node %d brings range %d, and does not say how late its "+
				"timestamps are: %s", errRefused, replica.Node, r.ID, MoveInRemedy)
		}
	}
	return nil
}

// tellsTimestamps says that a node is of a kind that tells its highest timestamp, as its peers then
// do. Waiting for the heartbeat of any other kind would show nothing, and can take 10 s.
func (t *Table) tellsTimestamps(id rangemap.NodeID) bool {
	node := t.Nodes[id]
	return node != nil && (node.Seen.Timestamp != 0 || node.Record.storesFences())
}

// LooksUnused says that a range is as a database's first range is at its bootstrap.
func LooksUnused(r *rangemap.Range) bool {
	return len(r.Start) == 0 && len(r.End) == 0 && len(r.Replicas) == 1 &&
		r.Epoch.Version <= 1 && r.Epoch.ConfVer <= 1
}
