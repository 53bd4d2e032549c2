package admin

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Reason is a planner's reason, with the sentence that explains it.
type Reason struct {
	planner.Reason
	Text string `json:"text"`
}

// ReasonOf adds its sentence to a reason.
func ReasonOf(r planner.Reason) Reason { return Reason{r, r.String()} }

// Move is a planner's move, with a description for people.
type Move struct {
	planner.Move
	Key    keytext.Key   `json:"key,omitempty"`
	Reason Reason        `json:"reason"`
	What   string        `json:"what"`
	Age    time.Duration `json:"age_ns"`
}

// MovesOf describes moves. now is on the planner's clock.
func MovesOf(moves []planner.Move, now time.Duration) []Move {
	worded := make([]Move, len(moves))
	for i, m := range moves {
		worded[i] = Move{m, m.Key, ReasonOf(m.Reason), describe(m), now - m.Began}
	}
	return worded
}

func describe(m planner.Move) string {
	switch {
	case m.Kind == planner.Split && len(m.Key) > 0:
		return fmt.Sprintf("split at %s", keytext.Key(m.Key))
	case m.Kind == planner.Split:
		return "split in half"
	case m.Kind == planner.Merge:
		return fmt.Sprintf("merge into range %d", m.Into)
	case m.Kind == planner.Transfer:
		return fmt.Sprintf("transfer leadership to node %d", m.To)
	case m.To == 0:
		return fmt.Sprintf("leave node %d", m.From)
	case m.From == 0:
		return fmt.Sprintf("copy to node %d", m.To)
	}
	return fmt.Sprintf("move from node %d to %d", m.From, m.To)
}

// Explanation is the planner's account of one range or node, with a sentence for each reason.
type Explanation struct {
	Reasons []Reason `json:"reasons"`
	Rule    string   `json:"rule,omitempty"`
	Moves   []Move   `json:"moves"`
	// Refusals say why each node cannot take the replica that a range needs.
	Refusals map[rangemap.NodeID]Reason `json:"refusals,omitempty"`
}

// ExplanationOf adds sentences to an explanation. now is on the planner's clock.
func ExplanationOf(e planner.Explanation, now time.Duration) Explanation {
	worded := Explanation{
		Reasons:  []Reason{},
		Rule:     e.Rule,
		Moves:    MovesOf(e.Moves, now),
		Refusals: map[rangemap.NodeID]Reason{},
	}
	for _, reason := range e.Reasons {
		worded.Reasons = append(worded.Reasons, ReasonOf(reason))
	}
	for _, refusal := range e.Refusals {
		worded.Refusals[refusal.Node] = ReasonOf(refusal.Why)
	}
	return worded
}

// ExplainedCluster answers "why is nothing moving?".
type ExplainedCluster struct {
	Progress planner.Progress `json:"progress"`
	Reasons  []SharedReason   `json:"reasons"`
}

// SharedReason stands for all the ranges whose reasons have the same cause. Its text is that of the
// range Example. If Ranges is 0, the reason applies to the whole cluster.
type SharedReason struct {
	Reason
	Ranges  int              `json:"ranges,omitempty"`
	Example rangemap.RangeID `json:"example,omitempty"`
}

// Moves is what the planner is doing now, and what it has recently decided in this term.
type Moves struct {
	Progress planner.Progress `json:"progress"`
	InFlight []Move           `json:"in_flight"`
	// Recent has the newest first.
	Recent []Move `json:"recent"`
}

// MoveRequest is a move that an operator asks for. See planner.Request for the fields that each
// kind reads.
type MoveRequest struct {
	Range rangemap.RangeID `json:"range"`
	Kind  planner.Kind     `json:"kind"`
	From  rangemap.NodeID  `json:"from,omitempty"`
	To    rangemap.NodeID  `json:"to,omitempty"`
	Key   keytext.Key      `json:"key,omitempty"`
	Into  rangemap.RangeID `json:"into,omitempty"`
}
