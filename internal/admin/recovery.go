package admin

import (
	"net/http"

	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/trust"
)

func (s *Server) recoveryRoutes() []route {
	return []route{
		{"POST /api/backup", admins, s.atLeader(answer(s.backup))},
		{"POST /api/recover", admins, answer(s.recoverGroup)},
		{"GET " + pdext.MemoryPath, []trust.Role{trust.Admin, trust.Member}, answer(func(r *http.Request) (any, error) { return s.member.Recall(r.Context()) })},
	}
}

// backup is the leader's state, which holds everything that was committed before the call.
func (s *Server) backup(r *http.Request) (any, error) {
	term, err := s.member.Term()
	if err != nil {
		return nil, err
	}
	return s.member.State(), term.Confirm(r.Context())
}

// Recover asks the member that gets it to start a new generation.
type Recover struct {
	DryRun bool `json:"dry_run"`
	// Members and Nodes are addresses to ask, besides all that the logs name.
	Members []string `json:"members"`
	Nodes   []string `json:"nodes"`
}

func (s *Server) recoverGroup(r *http.Request) (any, error) {
	request, err := bodyOf[Recover](r)
	if err != nil {
		return nil, err
	}
	self := s.member.Status().Addr
	survey := recovery.Ask(r.Context(), s.dialer, append(request.Members, self), request.Nodes)
	if r.Context().Err() != nil || survey.Members[self] == nil {
		return nil, failure(http.StatusConflict, "%s could not finish asking itself and the others: check its network, and try again", self)
	}
	plan, err := survey.Recovery()
	if err == nil && !request.DryRun {
		err = s.member.Recover(r.Context(), plan.State, plan.Term)
	}
	return plan, asRefusal(err)
}
