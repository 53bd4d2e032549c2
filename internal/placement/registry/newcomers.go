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
// One that seems empty and tells no timestamp may only be slow to load its ranges. Unless the
// operator has given a floor, it stays in doubt until one of the cluster's own ranges vouches for
// it by having a replica there. A node that a recovery has forgotten gets back in the same way.
//
// A node that fails is turned away, and nothing else changes. Raising the cluster's time instead
// would let any stolen certificate move it for good.

// MoveInRemedy tells an operator what to do about a node that is turned away.
const MoveInRemedy = "to take over its database, found the cluster again on empty directories " +
	"with `meridian init --timestamps-above` (docs/moving-in.md); " +
	"to use it as a new node, empty its own directory"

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

// checkNotInherited refuses a node that another Meridian group with this cluster's ID has fenced,
// or may have. This group lacks that one's rules, holds and revocations, and the node would store
// none of its rolls. A node without the extensions keeps no trace of any coordinator.
func (t *Table) checkNotInherited(j Joiner) error {
	if t.Origin == nil || t.Origin.Founding == 0 {
		return nil // Nodes keep away from a cluster whose ID is not theirs.
	}
	const remedy = "start the members on empty directories, and run `meridian restore` in place " +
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
		"cannot take it over: %s; to use it as a new node, empty its own directory",
		errRefused, j.ID, remedy)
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
// node is turned away, if it is. No later timestamp of the cluster is below clockMillis.
func (t *Table) Vet(
	n *rangemap.Node, f protocol.Figures, safePoint timestamp.Timestamp, clockMillis int64,
) (record Record, refusal error) {
	node := t.Nodes[n.ID]
	record = node.Record
	highest := timestamp.Timestamp(f.HighestTimestamp)
	bringsRanges := node.HasShownRanges || int(f.Stats.GetRegionCount()) > n.Totals.Replicas
	// A later generation may have forgotten that it let a newcomer in.
	mayBeOurs := record.Unvouched || (record.Newcomer && t.Generation > 1)
	isUntold := highest == 0 && t.Origin.Timestamp == 0 && !(mayBeOurs && node.isVouchedFor)
	// A range that has a route can be written before all its nodes are vetted. But data that has
	// once been ahead of the clock is another oracle's.
	wasAhead := record.TurnedAway && !record.Unvouched
	mayBeStampedHere := highest <= timestamp.At(clockMillis) && !wasAhead
	isStampedHere := mayBeStampedHere && (n.Totals.Replicas > 0 || node.isVouchedFor)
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
	return record, refusal
}

// remedyFor is for a node whose data is later. One that has stored this cluster's fence would not
// get into another.
func remedyFor(record Record) string {
	if record.Can(protocol.Incarnates) || record.Can(protocol.ReportsAtOnce) {
		return "it is let in once the safe point has passed that time (see `meridian gc`); " +
			"to use it as a new node, empty its own directory"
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
		if !mayReport || (r.ID == t.UnusedFirstRange && LooksUnused(r)) {
			continue
		}
		if node.Record.Newcomer {
			node.HasShownRanges = true
			return fmt.Errorf("%w: node %d is new, and must send a heartbeat before it reports",
				errRefused, replica.Node)
		}
		if !node.isVouchedFor {
			node.HasShownRanges = true
			return fmt.Errorf("%w: node %d brings range %d, and does not say how late its "+
				"timestamps are: %s", errRefused, replica.Node, r.ID, MoveInRemedy)
		}
	}
	return nil
}

// LooksUnused says that a range is as a database's first range is at its bootstrap.
func LooksUnused(r *rangemap.Range) bool {
	return len(r.Start) == 0 && len(r.End) == 0 && len(r.Replicas) == 1 &&
		r.Epoch.Version <= 1 && r.Epoch.ConfVer <= 1
}
