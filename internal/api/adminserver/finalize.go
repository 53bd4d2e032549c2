package adminserver

import (
	"net/http"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

// finalizeUpgrade raises the format level, and then ends an admission of PD's unwrapped client that
// nobody chose. In that order a refusal changes nothing, and a repeated call finishes the work.
func (s *Server) finalizeUpgrade(r *http.Request) (any, error) {
	leader, err := s.placement.Leader(r.Context())
	if err != nil {
		return nil, httpjson.AsRefusal(err)
	}
	before := s.member.State()
	endsUnwrapped, err := placement.EndsUnwrappedPD(before.Records, s.LastUnwrappedUse())
	if err == nil {
		err = leader.FinalizeUpgrade(r.Context())
	}
	if err != nil {
		return nil, httpjson.AsRefusal(err)
	}
	done := admin.Finalized{
		PreviousLevel: before.ActiveFormatLevel(), Level: s.member.State().ActiveFormatLevel(),
	}
	if !endsUnwrapped {
		return done, nil
	}
	err = leader.ChangePolicy(r.Context(), func(p *planner.Policy) error {
		p.Settings.AdmitUnwrappedPD = p.ChoseUnwrappedPD // The choice may have been made meanwhile.
		p.InheritsUnwrappedPD = false
		done.EndedUnwrappedPD = !p.ChoseUnwrappedPD
		return nil
	})
	if err != nil {
		return nil, httpjson.Errorf(http.StatusBadGateway, "format level %d is active, but "+
			"admit_unwrapped_pd may still be on (%v): finalize again", done.Level, err)
	}
	return done, nil
}
