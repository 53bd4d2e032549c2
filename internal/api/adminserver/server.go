// Package adminserver is a member's HTTP API for operators. It owns no state except the dashboard's
// history: each handler asks the member or the placement service, and words the answer for people.
// Package admin has the requests and answers, and lists the related packages.
package adminserver

import (
	"net/http"
	"sync/atomic"

	"github.com/ledgerline/meridian/internal/api/dashboard"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

// Server is the HTTP API of one member.
type Server struct {
	// Gate, if set before Handle, admits the reads that only the leader can answer.
	Gate *workgate.Gate
	// Buttons is the URL at which `meridian-lab dev` serves the dashboard's kill, freeze and revive
	// buttons. If it is empty, the dashboard has no buttons.
	Buttons string
	// KeptFromRelays, if set, counts the stock PD clients that stay with this member because relays
	// are not trusted.
	KeptFromRelays func() int
	// LastUnwrappedUse must be set. Its result is nil if no frontend has told of such a use.
	LastUnwrappedUse func() *placement.UnwrappedUse
	// CutOff closes the connections of those whom some records revoke. It must be set with TLS.
	CutOff func(records map[string][]byte)

	member    *member.Member
	placement *placement.Service
	dialer    port.Dialer
	// peers reaches the other members.
	peers     *http.Transport
	router    *router.Router
	health    *health.Checker
	history   *dashboard.History
	overviews *overviews
	// recoveries counts those that this member is carrying out.
	recoveries atomic.Int32
}

// New returns the API of a member.
func New(member *member.Member, placement *placement.Service, dialer port.Dialer) *Server {
	dialer.Expect = []trust.Role{trust.Member}
	s := &Server{member: member, placement: placement, dialer: dialer, peers: dialer.HTTP()}
	s.router = router.New(member, placement, s.peers)
	s.router.Identity = dialer.Identity
	s.health = health.NewChecker(member, dialer, s.peers, s.keptFromRelays)
	s.overviews = newOverviews(s.health.Overview)
	s.history = s.newHistory()
	return s
}

func (s *Server) keptFromRelays() int {
	if s.KeptFromRelays == nil {
		return 0
	}
	return s.KeptFromRelays()
}

// Handle adds the API to a member's HTTP server.
func (s *Server) Handle(mux *http.ServeMux) {
	s.router.Gate = s.Gate
	s.nodeCaller().Handle(mux)
	for _, r := range s.routes() {
		mux.Handle(r.Pattern, s.router.Guard(r))
	}
}
