package adminserver

import (
	"net/http"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/member"
)

// links answers with this member's measurements of every frontend's links.
func (s *Server) links(*http.Request) (any, error) { return s.member.Survey(), nil }

// prefer records in the log which member should lead, or deletes that record.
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
	term, err := s.member.Term()
	if err == nil {
		err = term.Commit(r.Context(), map[string][]byte{member.PreferredLeaderKey: record})
	}
	return preference, httpjson.AsRefusal(err)
}
