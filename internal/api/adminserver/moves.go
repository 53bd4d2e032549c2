package adminserver

import (
	"context"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func (s *Server) serveCensus(r *http.Request, leader *placement.Leader) (any, error) {
	return s.health.Census(r.Context(), leader)
}

func listMoves(r *http.Request, leader *placement.Leader) (any, error) {
	return query.MovesNow(r.Context(), leader)
}

func explainCluster(r *http.Request, leader *placement.Leader) (any, error) {
	var explained admin.ExplainedCluster
	err := leader.Inspect(r.Context(),
		func(_ *rangemap.Map, p *planner.Planner, _ time.Duration) error {
			explained.Progress = p.Progress()
			for _, shared := range p.Explain() {
				explained.Reasons = append(explained.Reasons, admin.SharedReason{
					Reason:  admin.ReasonOf(shared.Reason),
					Ranges:  shared.Ranges,
					Example: shared.Example,
				})
			}
			return nil
		})
	return explained, err
}

// requestMove queues a move that an operator asks for. It answers with the range as it was before
// the move, which the caller compares with later states to see when the move is done.
func requestMove(r *http.Request, leader *placement.Leader) (any, error) {
	m, err := httpjson.Decode[admin.MoveRequest](r)
	if err != nil {
		return nil, err
	}
	return queueMove(r.Context(), leader, m)
}

func queueMove(
	ctx context.Context, leader *placement.Leader, m admin.MoveRequest,
) (before admin.Range, err error) {
	err = leader.Inspect(ctx,
		func(v *rangemap.Map, _ *planner.Planner, _ time.Duration) error {
			found, exists := v.Range(m.Range)
			before = admin.RangeOf(&found)
			m.Key = keytext.BoundAt(m.Key)
			if err := rangemap.CheckNewBound(m.Key); err != nil {
				return httpjson.Errorf(http.StatusBadRequest, "%v", err)
			}
			// The planner would refuse this too, but it cannot write keys in the operator's syntax.
			if exists && len(m.Key) > 0 &&
				(!found.Contains(m.Key) || string(m.Key) == string(found.Start)) {
				return httpjson.Errorf(http.StatusBadRequest,
					"range %d is %s, and cannot be split at %s: give a key inside it, "+
						"after its start",
					m.Range, keytext.Span(before.Start, before.End), m.Key)
			}
			return nil
		})
	if err != nil {
		return before, err
	}
	return before, leader.RequestMove(ctx, planner.Move{
		Range: m.Range,
		Kind:  m.Kind,
		From:  m.From,
		To:    m.To,
		Key:   m.Key,
		Into:  m.Into,
	})
}

func cancelMove(r *http.Request, leader *placement.Leader) (any, error) {
	id, err := httpjson.PathID(r)
	if err != nil {
		return nil, err
	}
	return admin.MoveRequest{Range: rangemap.RangeID(id)}, leader.Inspect(r.Context(),
		func(_ *rangemap.Map, p *planner.Planner, _ time.Duration) error {
			return p.Cancel(rangemap.RangeID(id))
		})
}

func describeTakeover(r *http.Request, leader *placement.Leader) (any, error) {
	var t admin.Takeover
	t.Reports, _ = leader.Reports()
	t.Warming = leader.Warming()
	look := func(v *rangemap.Map, p *planner.Planner, now time.Duration) error {
		t.Ranges = v.Len()
		t.FreshRanges = v.FreshLen()
		t.LeadingFor = now - v.TermStart()
		if since, whole := p.BalanceReadySince(); whole {
			t.Complete = true
			t.CompleteFor = now - since
		}
		return nil
	}
	err := leader.Inspect(r.Context(), look)
	return t, err
}
