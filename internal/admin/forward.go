package admin

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/ledgerline/meridian/internal/placement"
)

const (
	// leaderPatience is how long a request waits for a leader: far longer than an election takes.
	leaderPatience = 3 * time.Second
	leaderPoll     = 20 * time.Millisecond
)

// atLeader runs handler if this member leads, and otherwise passes the request on, in the caller's name.
// A request is passed on once at most, so two members that each name the other cannot play catch with it.
func (s *Server) atLeader(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _, forwarded := onBehalf(r)
		for began := time.Now(); time.Since(began) < leaderPatience && r.Context().Err() == nil; time.Sleep(leaderPoll) {
			if _, err := s.member.Term(); err == nil {
				handler.ServeHTTP(w, r)
				return
			}
			if status := s.member.Status(); status.Leader != "" && status.Leader != status.Name {
				if forwarded {
					break
				}
				s.forward(w, r, status.LeaderAddr)
				return
			}
		}
		writeError(w, errNoLeader)
	})
}

func (s *Server) forward(w http.ResponseWriter, r *http.Request, leader string) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	// A read need not wait for a frozen leader. An action does: it may be the very one that changes the leader.
	if !isAction(r) {
		go s.whenReplaced(ctx, leader, cancel)
	}
	proxy := httputil.ReverseProxy{
		Transport: s.peers,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(&url.URL{Scheme: "http", Host: leader})
			speakFor(p.In, p.Out)
			p.Out.Header.Del("Origin") // It has been checked here, against the host that the browser called.
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			writeError(w, unanswered(r.Method, leader, err))
		},
	}
	clear(w.Header())
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

func (s *Server) whenReplaced(ctx context.Context, leader string, do func()) {
	for ; ctx.Err() == nil; time.Sleep(leaderPoll) {
		if now := s.member.Status().LeaderAddr; now != "" && now != leader {
			do()
		}
	}
}

// leaderAnswer is an answer that needs the placement of the current term.
type leaderAnswer func(*http.Request, *placement.Leader) (any, error)

// placing is a handler that runs on the leader, with the placement of its term.
func (s *Server) placing(do leaderAnswer) http.Handler {
	return s.atLeader(answer(func(r *http.Request) (any, error) {
		leader, err := s.placement.Leader(r.Context())
		if err != nil {
			return nil, err
		}
		return do(r, leader)
	}))
}
