package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/planner"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

func (s *Server) moveRoutes() []route {
	return []route{
		{"GET /api/census", readers, s.placing(s.census)},
		{"GET /api/explain", readers, s.placing(explainCluster)},
		{"GET /api/moves", readers, s.placing(func(r *http.Request, l *placement.Leader) (any, error) { return movesNow(r.Context(), l) })},
		{"POST /api/moves", admins, s.placing(requestMove)},
		{"POST /api/ranges/{id}/cancel", admins, s.placing(cancelMove)},
	}
}

// Reason is a planner's reason with its sentence.
type Reason struct {
	planner.Reason
	Text string `json:"text"`
}

func reasonOf(r planner.Reason) Reason { return Reason{r, r.String()} }

// Move is a planner's move, in words too.
type Move struct {
	planner.Move
	Key    Key           `json:"key,omitempty"`
	Reason Reason        `json:"reason"`
	What   string        `json:"what"`
	Age    time.Duration `json:"age_ns"`
}

func movesOf(moves []planner.Move, now time.Duration) []Move {
	worded := make([]Move, len(moves))
	for i, m := range moves {
		worded[i] = Move{m, m.Key, reasonOf(m.Reason), describe(m), now - m.Began}
	}
	return worded
}

func describe(m planner.Move) string {
	switch {
	case m.Kind == planner.Split && len(m.Key) > 0:
		return fmt.Sprintf("split at %s", Key(m.Key))
	case m.Kind == planner.Split:
		return "split in half"
	case m.Kind == planner.Merge:
		return fmt.Sprintf("merge into range %d", m.Into)
	case m.Kind == planner.Transfer:
		return fmt.Sprintf("pass the lead to node %d", m.To)
	case m.To == 0:
		return fmt.Sprintf("leave node %d", m.From)
	case m.From == 0:
		return fmt.Sprintf("copy to node %d", m.To)
	}
	return fmt.Sprintf("move from node %d to %d", m.From, m.To)
}

// Explanation is a planner's explanation, in words too.
type Explanation struct {
	Reasons []Reason `json:"reasons"`
	Rule    string   `json:"rule,omitempty"`
	Moves   []Move   `json:"moves"`
	// Refusals say why each node cannot take the replica that a range needs.
	Refusals map[atlas.NodeID]Reason `json:"refusals,omitempty"`
}

func explanationOf(e planner.Explanation, now time.Duration) Explanation {
	worded := Explanation{Reasons: []Reason{}, Rule: e.Rule, Moves: movesOf(e.Moves, now), Refusals: map[atlas.NodeID]Reason{}}
	for _, reason := range e.Reasons {
		worded.Reasons = append(worded.Reasons, reasonOf(reason))
	}
	for _, refusal := range e.Refusals {
		worded.Refusals[refusal.Node] = reasonOf(refusal.Why)
	}
	return worded
}

// ExplainedCluster answers "why is nothing moving?".
type ExplainedCluster struct {
	Progress planner.Progress `json:"progress"`
	Reasons  []SharedReason   `json:"reasons"`
}

// SharedReason is the reason of one range, for all that have its cause. Without ranges it is the cluster's.
type SharedReason struct {
	Reason
	Ranges  int           `json:"ranges,omitempty"`
	Example atlas.RangeID `json:"example,omitempty"`
}

func explainCluster(r *http.Request, leader *placement.Leader) (any, error) {
	var explained ExplainedCluster
	err := leader.Inspect(r.Context(), func(_ *atlas.View, p *planner.Planner, _ time.Duration) error {
		explained.Progress = p.Progress()
		for _, shared := range p.Explain() {
			explained.Reasons = append(explained.Reasons, SharedReason{reasonOf(shared.Reason), shared.Ranges, shared.Example})
		}
		return nil
	})
	return explained, err
}

// Moves is what the planner is doing, and has done lately in this term.
type Moves struct {
	Progress planner.Progress `json:"progress"`
	InFlight []Move           `json:"in_flight"`
	// Recent has the newest first.
	Recent []Move `json:"recent"`
}

func movesNow(ctx context.Context, leader *placement.Leader) (Moves, error) {
	var inFlight, recent []planner.Move
	var progress planner.Progress
	var at time.Duration
	err := leader.Inspect(ctx, func(_ *atlas.View, p *planner.Planner, now time.Duration) error {
		progress, inFlight, recent, at = p.Progress(), p.Moves(), p.History(), now
		return nil
	})
	return Moves{progress, movesOf(inFlight, at), movesOf(recent, at)}, err
}

// MoveRequest is a move that an operator asks for. See planner.Request for the fields that each kind reads.
type MoveRequest struct {
	Range atlas.RangeID `json:"range"`
	Kind  planner.Kind  `json:"kind"`
	From  atlas.NodeID  `json:"from,omitempty"`
	To    atlas.NodeID  `json:"to,omitempty"`
	Key   Key           `json:"key,omitempty"`
	Into  atlas.RangeID `json:"into,omitempty"`
}

// requestMove answers with the range as it was, against which the caller can watch the move.
func requestMove(r *http.Request, leader *placement.Leader) (any, error) {
	m, err := bodyOf[MoveRequest](r)
	if err != nil {
		return nil, err
	}
	var before Range
	err = leader.Inspect(r.Context(), func(v *atlas.View, p *planner.Planner, _ time.Duration) error {
		found, exists := v.Range(m.Range)
		before, m.Key = rangeOf(&found), boundAt(m.Key)
		// The planner refuses this too, but cannot spell keys as the operator does.
		if exists && len(m.Key) > 0 && (!found.Contains(m.Key) || string(m.Key) == string(found.Start)) {
			return failure(http.StatusBadRequest, "range %d is %s, and cannot be split at %s: give a key inside it, after its start",
				m.Range, Span(before.Start, before.End), m.Key)
		}
		return p.Request(planner.Move{Range: m.Range, Kind: m.Kind, From: m.From, To: m.To, Key: m.Key, Into: m.Into})
	})
	return before, err
}

// boundAt moves a key to the nearest place where a range may end: transactional clients fail on any other.
func boundAt(key Key) Key {
	if len(key) == 0 {
		return nil
	}
	return mvcc.Bound(key)
}

func cancelMove(r *http.Request, leader *placement.Leader) (any, error) {
	id, err := pathID(r)
	if err != nil {
		return nil, err
	}
	return MoveRequest{Range: atlas.RangeID(id)}, leader.Inspect(r.Context(), func(_ *atlas.View, p *planner.Planner, _ time.Duration) error {
		return p.Cancel(atlas.RangeID(id))
	})
}
