package adminserver

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func splitRanges(r *http.Request, leader *placement.Leader) (any, error) {
	asked, err := httpjson.Decode[admin.Splits](r)
	if err != nil {
		return nil, err
	}
	var bounds [][]byte
	for _, key := range asked.Keys {
		bounds = append(bounds, keytext.BoundAt(key))
	}
	_, bounds, err = placement.SplitAt(r.Context(), leader, bounds)
	left := admin.Splits{Keys: []keytext.Key{}}
	for _, bound := range bounds {
		left.Keys = append(left.Keys, bound)
	}
	return left, err
}

func (s *Server) listSpreads(r *http.Request, leader *placement.Leader) (any, error) {
	spreads := []admin.Spread{}
	look := func(_ *rangemap.Map, p *planner.Planner, _ time.Duration) error {
		for _, deal := range dealsAt(p.Policy(), s.dialer.Machine.Wall()) {
			spreads = append(spreads, admin.Spread{
				Span:         spanOf(deal),
				Until:        deal.Until,
				DealProgress: p.Dealer.ProgressOf(deal),
				IsPaused:     p.Policy().Paused,
			})
		}
		return nil
	}
	err := leader.Inspect(r.Context(), look)
	slices.SortFunc(spreads, func(a, b admin.Spread) int { return bytes.Compare(a.Start, b.Start) })
	return spreads, err
}

// dealsAt returns a copy of the deals that are not over.
func dealsAt(p planner.Policy, now time.Time) []planner.Deal {
	isOver := func(d planner.Deal) bool { return !now.Before(d.Until) }
	return slices.DeleteFunc(slices.Clone(p.Deals), isOver)
}

func spanOf(d planner.Deal) admin.Span { return admin.Span{Start: d.Start, End: d.End} }

func (s *Server) putSpread(r *http.Request, leader *placement.Leader) (any, error) {
	asked, err := httpjson.Decode[admin.SpreadRequest](r)
	if err != nil {
		return nil, err
	}
	now := s.dialer.Machine.Wall()
	deal := planner.Deal{
		Start: keytext.BoundAt(asked.Start),
		End:   keytext.BoundAt(asked.End),
		Until: now.Add(asked.Keep).UTC(),
	}
	if err := checkSpread(leader, deal, asked.Keep); err != nil {
		return nil, err
	}
	errDryRun := errors.New("dry run")
	err = leader.ChangePolicy(r.Context(), func(p *planner.Policy) error {
		others := slices.DeleteFunc(dealsAt(*p, now), deal.HasSpanOf)
		if i := slices.IndexFunc(others, deal.Overlaps); i >= 0 {
			return httpjson.Errorf(http.StatusConflict, "%v overlaps %v, which is kept spread: "+
				"give that span, or end it with `meridian range unspread`",
				spanOf(deal), spanOf(others[i]))
		}
		p.Deals = append(others, deal)
		if asked.DryRun {
			return cmp.Or(p.CheckFormatLevel(leader.FormatLevel()), p.CheckDeals(), errDryRun)
		}
		return nil
	})
	if errors.Is(err, errDryRun) {
		err = nil
	}
	return admin.Spread{Span: spanOf(deal), Until: deal.Until}, err
}

func checkSpread(leader *placement.Leader, deal planner.Deal, keep time.Duration) error {
	// The policy is one record, which every keeper of the roll stores too.
	const maxBoundBytes = 1 << 10
	switch {
	case keep < time.Minute:
		return httpjson.Errorf(http.StatusBadRequest,
			"a span cannot be kept for %v: give a minute or more", keep)
	case max(len(deal.Start), len(deal.End)) > maxBoundBytes:
		return httpjson.Errorf(http.StatusBadRequest,
			"a span's bounds may have %d bytes: give shorter keys", maxBoundBytes)
	case len(deal.End) > 0 && bytes.Compare(deal.Start, deal.End) >= 0:
		return httpjson.Errorf(http.StatusBadRequest, "%v holds no keys: the start must be "+
			"before the end, and keys are compared byte by byte, so 9 comes after 10", spanOf(deal))
	}
	err := cmp.Or(rangemap.CheckNewBound(deal.Start), rangemap.CheckNewBound(deal.End))
	if err != nil {
		return httpjson.Errorf(http.StatusBadRequest, "%v", err)
	}
	ranges := 0
	leader.Sweep(deal.Start, deal.End, func(*rangemap.Range) bool {
		ranges++
		return ranges <= planner.MaxDealRanges
	})
	if ranges > planner.MaxDealRanges {
		return httpjson.Errorf(http.StatusConflict, "%v has over %d ranges: give a narrower span",
			spanOf(deal), planner.MaxDealRanges)
	}
	return nil
}

// removeSpread ends the deal that has a key, and answers with its span.
func (s *Server) removeSpread(r *http.Request, leader *placement.Leader) (any, error) {
	asked, err := httpjson.Decode[admin.KeyRequest](r)
	if err != nil {
		return nil, err
	}
	var ended admin.Span
	err = leader.ChangePolicy(r.Context(), func(p *planner.Policy) error {
		p.Deals = dealsAt(*p, s.dialer.Machine.Wall())
		i := slices.IndexFunc(p.Deals, func(d planner.Deal) bool { return d.Contains(asked.Key) })
		if i < 0 {
			return httpjson.Errorf(http.StatusNotFound,
				"no span that is kept spread has the key %q: see `meridian range spreads`",
				asked.Key.String())
		}
		ended = spanOf(p.Deals[i])
		p.Deals = slices.Delete(p.Deals, i, i+1)
		return nil
	})
	return ended, err
}
