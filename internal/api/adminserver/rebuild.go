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
	generation := leader.Fence().Generation
	if request.Generation != 0 && request.Generation != generation {
		return nil, httpjson.Errorf(http.StatusBadRequest, "the coordinator has been restored or "+
			"recovered since the plan was made, and may have forgotten some storage nodes: "+
			"start all that are not lost, and check the new plan")
	}
	outcome, err := rebuild.Attempt(r.Context(), leader, s.nodeCaller(), request)
	if !request.DryRun {
		// Even an attempt that has failed may have rebuilt some spans.
		logDependents(outcome.Dependents)
	}
	if errors.Is(err, rebuild.ErrUnsettled) {
		return nil, httpjson.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	if err != nil {
		return nil, err
	}
	answer := admin.RangeRecovery{
		Lost: append([]rangemap.NodeID{}, outcome.Lost...), Spans: []admin.DeadSpan{},
		GaveUp: outcome.GaveUp, Wait: outcome.Wait, Rebuilt: outcome.Rebuilt, Done: outcome.Done,
		TimedBy: outcome.TimedBy, Generation: generation, MustBeOff: outcome.MustBeOff,
		Consent: rebuild.LossDigest(outcome.Parts), NeedsConsent: outcome.NeedsConsent,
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
	for _, key := range outcome.Dependents.Keys {
		answer.Locked = append(answer.Locked, key)
	}
	for _, u := range outcome.Dependents.Unsearched {
		answer.Unsearched = append(answer.Unsearched, admin.Unsearched{Node: u.Node, From: u.From})
	}
	return answer, nil
}

func (s *Server) nodeCaller() rebuild.Caller {
	toNodes := s.dialer
	toNodes.Expect = []trust.Role{trust.Store}
	return rebuild.Caller{
		DialNode:   toNodes.Dial,
		DialMember: s.dialer.Dial,
		IsNode:     s.placement.HasNodeAt,
		OtherMembers: func() (addrs []string) {
			status := s.member.Status()
			for _, m := range status.Members {
				if m.Up && m.Name != status.Name {
					addrs = append(addrs, m.Addr)
				}
			}
			return addrs
		},
	}
}

func logDependents(d rebuild.Dependents) {
	for _, key := range d.Keys {
		slog.Warn("a rebuild may lose a write to a key outside its spans", "key", keytext.Key(key))
	}
	for _, u := range d.Unsearched {
		slog.Warn("a rebuild may lose writes to keys that it has not searched for locks",
			"node", u.Node, "span", keytext.Span(u.From, nil))
	}
}
