package adminserver

import (
	"net/http"
	"slices"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
)

// links answers with this member's measurements of every frontend's links.
func (s *Server) links(*http.Request) (any, error) { return s.member.Survey(), nil }

// gateways answers with the reports of all frontends' gateways.
func (s *Server) gateways(r *http.Request) (any, error) {
	return s.health.Gateways(r.Context()), nil
}

// localGateways answers with those of this member's own frontend.
func (s *Server) localGateways(w http.ResponseWriter, r *http.Request) {
	gateways.Local(s.member.Frontend()).ServeHTTP(w, r)
}

// prefer records in the log where the leader should be, in place of any earlier preference.
func (s *Server) prefer(r *http.Request) (any, error) {
	preference, err := httpjson.Decode[admin.Preference](r)
	if err != nil {
		return nil, err
	}
	var record []byte
	if preference.Member != "" {
		if _, listed := s.member.Status().Member(preference.Member); !listed {
			return nil, httpjson.Errorf(http.StatusNotFound,
				"%s is not a member: see `meridian member list`", preference.Member)
		}
		record = []byte(preference.Member)
	}
	zones, err := leaderZonesRecord(preference, s.member.Status())
	if err != nil {
		return nil, err
	}
	preference.Zones = string(zones)
	term, err := s.member.Term()
	if err == nil {
		err = term.Commit(r.Context(), map[string][]byte{
			member.PreferredLeaderKey: record,
			leadership.LeaderZonesKey: zones,
		})
	}
	return preference, httpjson.AsRefusal(err)
}

// leaderZonesRecord returns nil if no zones are preferred. It refuses a zone that surely has no
// member, since a misspelt name would silently make the intended zone a last resort.
func leaderZonesRecord(preference admin.Preference, group member.Status) ([]byte, error) {
	order, err := zone.ParseOrder(preference.Zones)
	switch {
	case err != nil:
		return nil, httpjson.Errorf(http.StatusBadRequest, "%v", err)
	case len(order) == 0:
		return nil, nil
	case preference.Member != "":
		return nil, httpjson.Errorf(http.StatusBadRequest, "prefer either a member or zones")
	}
	for _, name := range order {
		mayBeThere := func(m leadership.MemberStatus) bool {
			return m.Zone == name || (m.Zone == "" && !m.Up)
		}
		if !slices.ContainsFunc(group.Members, mayBeThere) {
			return nil, httpjson.Errorf(http.StatusNotFound, "no member is in the zone %s: "+
				"check its name in `meridian status`, or start members with --zone", name)
		}
	}
	return []byte(order.Join(",")), nil
}
