package registry

import (
	"fmt"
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
// A node that fails is turned away, and nothing else changes. Raising the cluster's time instead
// would let any stolen certificate move it for good.

// MoveInRemedy tells an operator what to do about a node that is turned away.
const MoveInRemedy = "to take over its database, found the cluster again on empty directories " +
	"with `meridian init --timestamps-above` (docs/moving-in.md); " +
	"to use it as a new node, empty its own directory"

// IsUnvetted says that no heartbeat of the node has been accepted yet.
func (r *Record) IsUnvetted() bool { return r.Newcomer || r.TurnedAway }

// IsUnvetted is false for a node that has no record.
func (t Nodes) IsUnvetted(id rangemap.NodeID) bool {
	return t[id] != nil && t[id].Record.IsUnvetted()
}

// needsVetting is for a node that has no record. One that has had an incarnation is ours, if a
// recovery or a restore may have forgotten it.
func (t *Table) needsVetting(j Joiner) bool {
	hasRun := j.Claim.Above != 0 || j.Claim.Incarnation.Number != 0
	return t.Origin != nil && (t.Generation == 1 || !hasRun)
}

// CheckNotInherited refuses a node that has had the incarnation of this number under another
// coordinator, if the operator has given only that one's cluster ID. If it was Meridian, this group
// lacks its rules, holds and revocations, and the node would store none of this group's rolls.
//
// A floor lets the node in, since it may have run under PD, or have been turned away by a cluster
// whose floor was too low. A later generation may just have forgotten the grant.
func (t *Table) CheckNotInherited(record Record, number uint64) error {
	hasOnlyID := t.Origin != nil && t.Origin.Cluster != 0 && t.Origin.Timestamp == 0
	isInherited := number != 0 && record.Incarnations.Incarnation.Number == 0
	if !hasOnlyID || !isInherited || t.Generation > 1 {
		return nil
	}
	return fmt.Errorf("%w: node %d has run under an earlier coordinator, and `init --cluster-id` "+
		"alone cannot take it over: start the members on empty directories, and run "+
		"`meridian restore` if that was Meridian (docs/recovery.md), "+
		"or follow docs/moving-in.md if it was PD", errRefused, record.ID)
}

// Vet judges a heartbeat of a node that IsUnvetted. It returns the node's next record, and why the
// node is turned away, if it is. No later timestamp of the cluster is below clockMillis.
func (t *Table) Vet(
	n *rangemap.Node, f protocol.Figures, clockMillis int64,
) (record Record, refusal error) {
	node := t.Nodes[n.ID]
	record = node.Record
	highest := timestamp.Timestamp(f.HighestTimestamp)
	bringsRanges := node.HasShownRanges || int(f.Stats.GetRegionCount()) > n.Totals.Replicas
	// A later generation cannot tell such a node from one of its own that it has forgotten.
	mayBeOurs := t.Generation > 1 && !record.TurnedAway
	switch {
	case highest > max(t.Origin.Timestamp, timestamp.At(clockMillis), protocol.NoTimestamp):
		refusal = fmt.Errorf("%w: node %d has data up to the timestamp %d (%s), which is above "+
			"this cluster's, so reads would miss it: %s", errRefused, n.ID, highest,
			highest.Time().UTC().Format(time.RFC3339), MoveInRemedy)
	case highest == 0 && bringsRanges && t.Origin.Timestamp == 0 && !mayBeOurs:
		refusal = fmt.Errorf("%w: node %d brings ranges, and does not say how late their "+
			"timestamps are, so reads might miss its data: %s", errRefused, n.ID, MoveInRemedy)
	}
	record.Newcomer = false
	record.TurnedAway = refusal != nil
	return record, refusal
}

// CheckVetted refuses a range that a newcomer tells of, or that has a replica on a node which is
// turned away. The reporter is 0 if it may be any of the replicas.
func (t Nodes) CheckVetted(r *rangemap.Range, reporter rangemap.NodeID) error {
	for _, replica := range r.Replicas {
		node := t[replica.Node]
		if node == nil || !node.Record.IsUnvetted() || node.Record.Gone() {
			continue
		}
		if node.Record.TurnedAway {
			return fmt.Errorf("%w: range %d is on node %d, whose data may be above this "+
				"cluster's timestamps: %s", errRefused, r.ID, replica.Node, MoveInRemedy)
		}
		if (reporter == replica.Node || reporter == 0) && !LooksUnused(r) {
			node.HasShownRanges = true
			return fmt.Errorf("%w: node %d is new, and must send a heartbeat before it reports",
				errRefused, replica.Node)
		}
	}
	return nil
}

// LooksUnused says that a range is as a database's first range is at its bootstrap.
func LooksUnused(r *rangemap.Range) bool {
	return len(r.Start) == 0 && len(r.End) == 0 && len(r.Replicas) == 1 &&
		r.Epoch.Version <= 1 && r.Epoch.ConfVer <= 1
}
