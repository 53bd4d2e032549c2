package leadership

import (
	"cmp"
	"encoding/json"
	"slices"
)

// A log that was put back goes on in a later term while its leader asks the keepers (unproven.go).
// By Raft's order it then outranks the sound log on a disk that returns later, and would replace
// the only copy of what it has lost. But an unproven log publishes no roll until the keepers have
// vouched for it, and confirms nothing until then. So the logs' rolls tell which one is sound:
//
//   - A regrouping or a recovery passes over a log that lacks a roll which another has committed.
//   - No member gives its log up for such a one while that is unproven. It asks the others to
//     resign instead, and they regroup.
//
// The best log has every committed entry unless too many disks were put back, so only then do these
// rules have any effect. spec/resume.pml checks them.

// LedgerKey is the key of the log's account of the roll, which package roll writes.
const LedgerKey = "roll/ledger"

// rollPlace orders the rolls of a log. It is zero for a log that has none.
type rollPlace struct {
	Fence Fence  `json:"fence"`
	Index uint64 `json:"index"`
}

func (s State) latestRoll() rollPlace {
	var ledger struct {
		Latest struct {
			Version  struct{ Fence Fence }
			Position Position
		}
	}
	_ = json.Unmarshal(s.Records[LedgerKey], &ledger) // It fails if there is no roll.
	return rollPlace{ledger.Latest.Version.Fence, ledger.Latest.Position.Index}
}

// lacks says whether a log whose last roll is p has lost one that another log has committed.
func (p rollPlace) lacks(committed rollPlace) bool {
	order := cmp.Or(p.Fence.Compare(committed.Fence), cmp.Compare(p.Index, committed.Index))
	return p != rollPlace{} && order < 0
}

// loggedRolls are a log's latest roll, and the latest that it knows to be committed.
type loggedRolls struct {
	Last      rollPlace `json:"last"`
	Committed rollPlace `json:"committed"`
}

// LacksRollOf says whether another log of the same generation has committed a later roll than any
// in this one.
func (l Log) LacksRollOf(other Log) bool {
	return l.Base.Cluster == other.Base.Cluster && l.generation() == other.generation() &&
		l.Last().latestRoll().lacks(other.StateAt(other.Commit).latestRoll())
}

// lacksRoll says whether any log that this member has been shown has committed a roll that e lacks.
func (r *rejoin) lacksRoll(e *evidence) bool {
	for _, other := range r.evidence {
		if e.sameGeneration(other) && e.Rolls.Last.lacks(other.Rolls.Committed) {
			return true
		}
	}
	return false
}

// votersOfPassedOver lists the voters of the logs that outrank the best one. They too must give up
// their IDs, or they could go on as a second group.
func (n *Node) votersOfPassedOver(best *evidence) (voters Members) {
	for _, e := range n.shownLogs() {
		if e.outranks(best) && n.rejoin.lacksRoll(e) {
			voters = voters.union(e.committed.Members.Voters()).union(e.last.Members.Voters())
		}
	}
	return voters
}

// shownLogs begins with this member's own.
func (n *Node) shownLogs() []*evidence {
	logs := []*evidence{n.rejoin.evidence[n.id]}
	for _, p := range n.peers.all {
		logs = append(logs, n.rejoin.evidence[p.ID()])
	}
	return slices.DeleteFunc(logs, func(e *evidence) bool { return e == nil })
}

// wouldErase says whether s must not replace a member's own committed state.
func (s State) wouldErase(own State) bool {
	return s.Records[UnprovenKey] != nil && s.Cluster == own.Cluster &&
		s.Generation == own.Generation && own.position().Before(s.position()) &&
		s.latestRoll().lacks(own.latestRoll())
}

// guardAgainstSnapshot resigns before Raft can take such a state from a message.
func (n *Node) guardAgainstSnapshot(encoded []byte) {
	if n.raft == nil || len(encoded) == 0 {
		return
	}
	var state State
	must(json.Unmarshal(encoded, &state))
	if state.wouldErase(n.state) {
		n.resign(Unverified)
	}
}
