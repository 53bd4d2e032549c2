package adminserver

import (
	"errors"
	"log/slog"
	"net/http"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/rebuild"
	"github.com/ledgerline/meridian/internal/trust"
)

// recoverRanges runs one attempt of `meridian range recover`. Package rebuild has the protocol.
func (s *Server) recoverRanges(r *http.Request, leader *placement.Leader) (any, error) {
	request, err := httpjson.Decode[rebuild.Request](r)
	if err != nil {
		return nil, err
	}
	dialer := s.dialer
	dialer.Expect = []trust.Role{trust.Store}
	outcome, err := rebuild.Attempt(r.Context(), leader, dialer.HTTP(), request)
	if errors.Is(err, rebuild.ErrUnsettled) {
		return nil, httpjson.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	if err != nil {
		return nil, err
	}
	answer := admin.RangeRecovery{
		Lost: append([]rangemap.NodeID{}, outcome.Lost...), Spans: []admin.DeadSpan{},
		GaveUp: outcome.GaveUp, Wait: outcome.Wait, Rebuilt: outcome.Rebuilt, Done: outcome.Done,
		TimedBy: outcome.TimedBy,
	}
	for _, part := range outcome.Parts {
		span := admin.DeadSpan{Start: part.Start, End: part.End, TotalLoss: part.TotalLoss}
		if part.Source != nil {
			span.Node = part.Source.Node
			span.Range = part.Source.Range
			span.Learner = part.Source.Learner
			span.Behind = part.Behind
		}
		if outcome.Rebuilt {
			slog.Warn("rebuilt keys that may have lost their last writes",
				"span", keytext.Span(span.Start, span.End), "from_node", span.Node,
				"total_loss", span.TotalLoss)
		}
		answer.Spans = append(answer.Spans, span)
	}
	return answer, nil
}
