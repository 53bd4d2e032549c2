package recovery

// A group that has a leader usually needs no recovery. This file has the exceptions: groups that
// can never settle another roll, and so never serve again. Only an operator may end one.

import (
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/roll"
)

// IsStranded says whether the member at an address is of such a group. Either its log has lost a
// decision, or too many of its keepers have promised a later generation.
func (s Survey) IsStranded(addr string) bool {
	m := s.Members[addr]
	if m == nil || s.Unattended {
		return false
	}
	state := m.Log.Last()
	mark, _ := leadership.UnprovenIn(state.Records)
	return mark.IsOutdated || s.HasOvertaken(state)
}

// HasOvertaken says whether so many keepers have promised a later generation than a state's, that
// the others cannot settle its rolls.
func (s Survey) HasOvertaken(state leadership.State) bool {
	ledger, _ := roll.LedgerIn(state.Records)
	willing := ledger.Latest.Counted()
	for addr, n := range s.Nodes {
		if s.isNodeOf(state, addr) && n.Kept != nil && n.Kept.Promised > state.Generation {
			willing = slices.DeleteFunc(willing, func(id uint64) bool { return id == n.Node })
		}
	}
	return !ledger.Latest.IsSettledBy(willing)
}
