package planner

import (
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// maxNamedLeavers bounds a record of the consensus log. Older moves rely on the Handoff alone.
const maxNamedLeavers = 256

// A NamedLeaver says whose replica a requested move replaces. No report shows that, and a Handoff
// may be missing, so the coordinator keeps it in the consensus log for its successors.
type NamedLeaver struct {
	Range rangemap.RangeID `json:"range"`
	// ConfVer is the range's when the move was requested.
	ConfVer uint64          `json:"conf_ver"`
	From    rangemap.NodeID `json:"from"`
	// To is 0 if the planner picks the target.
	To rangemap.NodeID `json:"to,omitempty"`
}

// isOver says that the range has gone beyond the move's first two changes, which add the learner
// and promote it. So a record that nobody deletes does not apply to later moves.
func (n NamedLeaver) isOver(r *rangemap.Range) bool {
	return r.Epoch.ConfVer > n.ConfVer+2 || !hasReplicaOn(r, n.From)
}

// RecallNamedLeavers gives a new planner the last result of NamedLeaversWith.
func (p *Planner) RecallNamedLeavers(named []NamedLeaver) { p.named = named }

// NamedLeaversWith returns what a successor must recall, if a move of a replica that has passed
// CheckRequest is requested now.
func (p *Planner) NamedLeaversWith(m Move) []NamedLeaver {
	named := slices.DeleteFunc(slices.Clone(p.named), func(n NamedLeaver) bool {
		r, _ := p.ranges.Range(n.Range)
		return n.Range == m.Range || (r.Fresh && n.isOver(&r))
	})
	r, _ := p.ranges.Range(m.Range)
	named = append(named, NamedLeaver{m.Range, r.Epoch.ConfVer, m.From, m.To})
	return named[max(len(named)-maxNamedLeavers, 0):]
}

// namedLeaver returns the node that is to lose its replica, if the range is amid a requested move.
// Otherwise it returns 0.
func (p *Planner) namedLeaver(r *rangemap.Range) rangemap.NodeID {
	for _, n := range p.named {
		hasBegun := n.Range == r.ID && r.Epoch.ConfVer > n.ConfVer
		if hasBegun && !n.isOver(r) && (n.To == 0 || hasReplicaOn(r, n.To)) {
			return n.From
		}
	}
	return 0
}
