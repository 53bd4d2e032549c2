// Package router does what every route of a member's HTTP API has in common.
//
// Each path is one line in a table of routes, which says who may call it and whether only the
// leader may answer. Access control, forwarding to the leader and the audit log all follow from
// that line, so a handler cannot forget them.
package router

import (
	"context"
	"net/http"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

// The sets of roles that routes are opened to. Without TLS, every caller has every role.
// An observer reaches only those routes that package port lists too.
var (
	Everyone = trust.Roles
	Readers  = []trust.Role{trust.Admin, trust.Gateway, trust.Store, trust.Member, trust.Observer}
	Admins   = []trust.Role{trust.Admin}
)

// Router makes the handlers of one member's routes.
type Router struct {
	// Gate, if set, admits the reads that only the leader can answer. Actions never wait.
	Gate *workgate.Gate
	// Identity knows the revocations. It is nil without TLS.
	Identity *trust.Identity

	member    *member.Member
	placement *placement.Service
	// peers reaches the other members. Reads have connections of their own, which are bounded.
	peers, peersForReads *http.Transport
}

// New returns a router that forwards requests to the leader through peers.
func New(member *member.Member, placement *placement.Service, peers *http.Transport) *Router {
	forReads := peers.Clone()
	forReads.MaxConnsPerHost = maxForwardedReads
	return &Router{member: member, placement: placement, peers: peers, peersForReads: forReads}
}

// NewRoute returns the route for a pattern, which callers with one of the roles may use.
func NewRoute(pattern string, roles []trust.Role, handler http.Handler) Route {
	return Route{Pattern: pattern, roles: roles, handler: handler}
}

// Route is one path of the API.
type Route struct {
	// Pattern is as http.ServeMux takes it, and includes the method. A request with any method but
	// GET or HEAD is an action, and is written to the audit log.
	Pattern string
	roles   []trust.Role
	handler http.Handler
}

// Guard returns the route's handler, behind the checks of the caller's role and the request's
// query parameters.
func (rt *Router) Guard(route Route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Frame-Options", "DENY")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if why := rt.checkCaller(r, route.roles); why != nil {
			err := httpjson.Errorf(http.StatusForbidden, "%v", why)
			actionOf(r).Denied(err)
			httpjson.WriteError(w, err)
			return
		}
		if err := checkParameters(route.Pattern, r); err != nil {
			httpjson.WriteError(w, err)
			return
		}
		route.handler.ServeHTTP(w, r)
	})
}

// Answer is a handler that returns a value to be sent as JSON. It audits actions.
type Answer func(*http.Request) (any, error)

func (do Answer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), httpjson.AnswerTimeout)
	defer cancel()
	value, err := do.audited(r.WithContext(ctx))
	if err != nil {
		httpjson.WriteError(w, err)
		return
	}
	httpjson.WriteJSON(w, http.StatusOK, value)
}
