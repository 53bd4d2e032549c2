// Package admin is a member's HTTP API for operators, and the client that the command line calls it with.
// But for the dashboard's history it owns no state: it asks the member and its placement, and words their answers for people.
//
// Every path is one line in a table of routes, which says who may call it and whether only the leader
// answers. Rights, forwarding, the audit log and the defence against other sites follow from that line.
package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/admin/dashboard"
	"github.com/ledgerline/meridian/internal/coordinator"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	maxRequestBytes = 1 << 20
	maxAuditedBytes = 2 << 10
	// answerTimeout bounds the work for one JSON answer. Longer work is started by one call and watched by others.
	answerTimeout = 30 * time.Second
)

var (
	everyone = trust.Roles
	readers  = []trust.Role{trust.Admin, trust.Gateway, trust.Store, trust.Member}
	admins   = []trust.Role{trust.Admin}
)

// Server answers for one member.
type Server struct {
	// Buttons is the URL at which `meridian dev` takes the dashboard's buttons. Without one, it has none.
	Buttons string

	member    *coordinator.Member
	placement *placement.Service
	dialer    port.Dialer
	// peers reaches the other members.
	peers      *http.Transport
	lastSafety safetyMemo
	history    *dashboard.History
}

// New returns the API of a member.
func New(member *coordinator.Member, placement *placement.Service, dialer port.Dialer) *Server {
	dialer.Expect = []trust.Role{trust.Member}
	s := &Server{member: member, placement: placement, dialer: dialer, peers: dialer.HTTP()}
	s.history = s.newHistory()
	return s
}

// route is one path of the API.
type route struct {
	pattern string // As http.ServeMux takes it, with a method. Any but GET is an action, and is audited.
	roles   []trust.Role
	handler http.Handler
}

func (s *Server) routes() []route {
	return slices.Concat(s.memberRoutes(), s.recoveryRoutes(), s.nodeRoutes(), s.rangeRoutes(), s.moveRoutes(), s.policyRoutes(), s.pdRoutes(), s.watchRoutes())
}

// Handle adds the API to a member's HTTP server.
func (s *Server) Handle(mux *http.ServeMux) {
	for _, r := range s.routes() {
		mux.Handle(r.pattern, s.guard(r))
	}
}

// guard lets through only the requests that a route is meant for.
func (s *Server) guard(route route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Frame-Options", "DENY")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		caller := callerOf(r)
		err := s.checkOrigin(r)
		if !caller.Is(route.roles...) {
			err = failure(http.StatusForbidden, "%s may not do this: use a certificate with the role %s", caller, route.roles[0])
		}
		if err != nil {
			refusals.Do(func() { audit(r, "admin action denied", "why", err) })
			writeError(w, err)
			return
		}
		route.handler.ServeHTTP(w, r)
	})
}

// answer is a handler that returns a value to be sent as JSON.
type answer func(*http.Request) (any, error)

func (do answer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), answerTimeout)
	defer cancel()
	value, err := do.audited(r.WithContext(ctx))
	if err != nil {
		writeError(w, err)
		return
	}
	writeJSON(w, http.StatusOK, value)
}

// audited logs an action before it is begun, so that a crash cannot hide it.
func (do answer) audited(r *http.Request) (any, error) {
	if !isAction(r) {
		return do(r)
	}
	body, err := readBody(r)
	if err != nil {
		return nil, err
	}
	audit(r, "admin action", "request", string(bytes.TrimSpace(body[:min(len(body), maxAuditedBytes)])))
	value, err := do(r)
	if err != nil {
		audit(r, "admin action failed", "why", err)
	}
	return value, err
}

func isAction(r *http.Request) bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

func audit(r *http.Request, message string, details ...any) {
	who := []any{"who", callerOf(r).String(), "from", originOf(r), "what", r.Method + " " + r.URL.RequestURI()}
	// Straight to the handler, past the level: --log-level must not switch the audit off.
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.Add(append(who, details...)...)
	slog.Default().Handler().Handle(r.Context(), record)
}

// readBody returns the request's body, and leaves it to be read again.
func readBody(r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxRequestBytes))
	if err != nil {
		return nil, failure(http.StatusBadRequest, "cannot read the request (%v): send at most %d bytes", err, maxRequestBytes)
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	return body, nil
}

// bodyOf decodes a request. An empty one is the zero value, and an unknown field is an error.
func bodyOf[T any](r *http.Request) (value T, err error) {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&value); err != nil && err != io.EOF {
		return value, failure(http.StatusBadRequest, "cannot understand the request: %v", err)
	}
	return value, nil
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		writeError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	fmt.Fprintf(w, "%s\n", encoded)
}
