package admin

import (
	"fmt"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/admin/metrics"
	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/leadership"
)

func (s *Server) memberRoutes() []route {
	return []route{
		{"GET /healthz", everyone, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })},
		{"GET /readyz", everyone, http.HandlerFunc(s.serveReady)},
		{"GET /api/status", everyone, answer(func(*http.Request) (any, error) { return s.status(), nil })},
		{"GET /api/overview", readers, answer(func(r *http.Request) (any, error) { return s.Overview(r.Context()), nil })},
		{"GET /api/group", readers, s.atLeader(answer(func(*http.Request) (any, error) { return s.status(), nil }))},
		{"POST /api/handover", admins, s.atLeader(answer(s.handover))},
		{"POST /api/members", admins, s.atLeader(answer(s.addMember))},
		{"POST /api/members/{name}/remove", admins, s.atLeader(answer(s.removeMember))},
		{metrics.ProfilesPattern, admins, http.HandlerFunc(metrics.Profiles)},
	}
}

// Status is what one member says of itself, with or without a majority.
type Status struct {
	coordinator.Status
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
}

func (s *Server) status() Status {
	status := Status{Status: s.member.Status()}
	if cert := s.dialer.Identity.Certificate(); cert != nil {
		status.CertificateExpires = cert.NotAfter
	}
	return status
}

// serveReady succeeds once the member counts towards a majority, so that a rolling restart may go on to the next.
func (s *Server) serveReady(w http.ResponseWriter, _ *http.Request) {
	switch status := s.member.Status(); {
	case status.Standing != leadership.Current:
		http.Error(w, "catching up: "+status.Waiting, http.StatusServiceUnavailable)
	case status.Stopping:
		http.Error(w, "it is stopping", http.StatusServiceUnavailable)
	case status.Sick:
		http.Error(w, "its disk is not keeping up", http.StatusServiceUnavailable)
	case status.Leader == "":
		http.Error(w, "it knows no leader", http.StatusServiceUnavailable)
	default:
		fmt.Fprintln(w, "ready")
	}
}

// Handover names the member that should lead. Empty leaves the choice to the leader.
type Handover struct {
	To string `json:"to"`
}

func (s *Server) handover(r *http.Request) (any, error) {
	request, err := bodyOf[Handover](r)
	if err != nil {
		return nil, err
	}
	err = s.member.Handover(r.Context(), request.To)
	return s.status(), asRefusal(err)
}

func (s *Server) addMember(r *http.Request) (any, error) {
	member, err := bodyOf[leadership.Member](r)
	if err != nil {
		return nil, err
	}
	term, err := s.member.Term()
	if err == nil {
		err = term.AddMember(r.Context(), member.Name, member.Addr)
	}
	return s.status(), asRefusal(err)
}

func (s *Server) removeMember(r *http.Request) (any, error) {
	term, err := s.member.Term()
	if err == nil {
		err = term.RemoveMember(r.Context(), r.PathValue("name"))
	}
	return s.status(), asRefusal(err)
}
