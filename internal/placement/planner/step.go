package planner

import (
	"fmt"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Kind is what a step does.
type Kind string

// Each kind of step is a single change to a range, which is safe even if no other step follows.
const (
	AddLearner Kind = "add-learner"
	Promote    Kind = "promote"
	Transfer   Kind = "transfer"
	Remove     Kind = "remove"
	Split      Kind = "split"
	Merge      Kind = "merge"
)

// A Step is one command for a range's leader, which ignores it unless the range is still at Epoch.
// Nothing acknowledges a step. Later reports show whether it took effect.
type Step struct {
	Kind   Kind             `json:"kind"`
	Range  rangemap.RangeID `json:"range"`
	Epoch  rangemap.Epoch   `json:"epoch"`
	Leader rangemap.NodeID  `json:"leader"`
	// Node is the one that gets a learner, has it promoted, takes the lead, or loses its replica.
	Node rangemap.NodeID `json:"node,omitempty"`
	// Replaces is the node of a voter that a Promote removes in the same change.
	Replaces rangemap.NodeID `json:"replaces,omitempty"`
	// BytesPerS limits the rate of an AddLearner's copy. Zero leaves the rate to the nodes. If the
	// learner exists already, the step only changes the rate.
	BytesPerS int64 `json:"bytes_per_s,omitempty"`
	// MaxBytes is what has been reserved for that copy. A range that has grown beyond it refuses
	// the step.
	MaxBytes int64 `json:"max_bytes,omitempty"`
	// Term is the range's Raft term, in which alone that copy is granted. Otherwise a late step
	// could begin a copy at a node that has lost the lead and regained it, after the planner had
	// seen only the loss and given the reservation to another.
	Term uint64 `json:"term,omitempty"`
	// Key is where to split. Without one, the leader picks the key that halves the range's load if
	// the cause is Hot, and otherwise the key that halves its bytes.
	Key []byte `json:"key,omitempty"`
	// Into is the neighbour that takes over a merged range's keys.
	Into   rangemap.RangeID `json:"into,omitempty"`
	Reason Reason           `json:"reason"`
}

func (s Step) String() string {
	return fmt.Sprintf("range %d: %s (%v)", s.Range, s.action(), s.Reason)
}

func (s Step) action() (what string) {
	switch s.Kind {
	case AddLearner:
		what = fmt.Sprintf("copy to node %d", s.Node)
		if s.BytesPerS > 0 {
			what += fmt.Sprintf(" at %.3g MB/s", float64(s.BytesPerS)/megabyte)
		}
	case Promote:
		what = fmt.Sprintf("promote node %d", s.Node)
		if s.Replaces != 0 {
			what += fmt.Sprintf(" in place of node %d", s.Replaces)
		}
	case Transfer:
		what = fmt.Sprintf("transfer leadership to node %d", s.Node)
	case Remove:
		what = fmt.Sprintf("drop node %d", s.Node)
	case Split:
		what = "split"
		if len(s.Key) > 0 {
			what += fmt.Sprintf(" at %q", s.Key)
		}
	case Merge:
		what = fmt.Sprintf("merge into range %d", s.Into)
	}
	return what
}

// repeats says whether s is the same command as other, apart from a copy's rate.
func (s Step) repeats(other Step) bool {
	return s.Kind == other.Kind && s.Node == other.Node && s.Replaces == other.Replaces &&
		s.Epoch == other.Epoch && s.Leader == other.Leader && s.Term == other.Term
}
