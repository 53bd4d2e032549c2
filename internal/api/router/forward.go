package router

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/workgate"
)

// readCost is a guess at the processor time of a read. A sweep of all ranges paces itself besides.
const readCost = time.Millisecond

// The leader does not limit what a member makes it hold, and the port can charge neither an answer
// that is being built, nor one that is streamed. So one identity has at most maxReads under way at
// a member, and that member passes at most maxForwardedReads on to the leader at once.
const (
	maxReads          = 8
	maxForwardedReads = 4 * maxReads
)

// AtLeader runs handler if this member leads. Otherwise it forwards the request to the leader, on
// behalf of the caller. A request is forwarded at most once, so it cannot loop between two members
// that each think that the other leads.
func (rt *Router) AtLeader(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !port.IsAction(r) && !rt.Gate.AdmitRequest(w, r, workgate.Dashboard, readCost) {
			return
		}
		_, _, forwarded := originalCaller(r)
		for began := time.Now(); time.Since(began) < httpjson.LeaderTimeout &&
			r.Context().Err() == nil; time.Sleep(httpjson.LeaderPoll) {
			if _, err := rt.member.Term(); err == nil {
				serveWithinShare(w, r, handler)
				return
			}
			if status := rt.member.Status(); status.Leader != "" && status.Leader != status.Name {
				if forwarded {
					httpjson.WriteError(w, httpjson.ErrLeaderMoved)
					return
				}
				serveWithinShare(w, r, rt.forwarderTo(status.LeaderAddr))
				return
			}
		}
		httpjson.WriteError(w, httpjson.ErrNoLeader)
	})
}

// serveWithinShare limits the reads that have not been forwarded. The first member limits the rest.
func serveWithinShare(w http.ResponseWriter, r *http.Request, handler http.Handler) {
	if _, _, forwarded := originalCaller(r); !forwarded && !port.IsAction(r) {
		handler = port.LimitConcurrency("reads", maxReads, handler)
	}
	handler.ServeHTTP(w, r)
}

func (rt *Router) forwarderTo(leader string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { rt.forward(w, r, leader) }
}

func (rt *Router) forward(w http.ResponseWriter, r *http.Request, leader string) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	// Give up on a read as soon as there is another leader, since the old one may be frozen. An
	// action must wait for its answer: it may be the very handover that changes the leader.
	peers := rt.peers
	if !port.IsAction(r) {
		peers = rt.peersForReads
		go WhenLeaderChanges(ctx, rt.member, leader, cancel)
	}
	proxy := httputil.ReverseProxy{
		Transport: peers,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(&url.URL{Scheme: "http", Host: leader})
			setOriginalCaller(p.In, p.Out)
			// We have checked the origin against the host that the browser called. The leader would
			// compare it with its own host, and refuse.
			p.Out.Header.Del("Origin")
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			httpjson.WriteError(w, httpjson.Unanswered(r.Method, leader, err))
		},
	}
	clear(w.Header())
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

// WhenLeaderChanges calls do, perhaps repeatedly, once the member knows of a leader at an address
// other than leader. It returns when ctx ends.
func WhenLeaderChanges(ctx context.Context, member *member.Member, leader string, do func()) {
	for ; ctx.Err() == nil; time.Sleep(httpjson.LeaderPoll) {
		if now := member.Status().LeaderAddr; now != "" && now != leader {
			do()
		}
	}
}

// LeaderAnswer is a handler that needs the range map and planner of the current term.
type LeaderAnswer func(*http.Request, *placement.Leader) (any, error)

// WithPlacement runs do on the leader, and gives it the placement state of the leader's term.
func (rt *Router) WithPlacement(do LeaderAnswer) http.Handler {
	return rt.AtLeader(Answer(func(r *http.Request) (any, error) {
		leader, err := rt.placement.Leader(r.Context())
		if err != nil {
			return nil, err
		}
		return do(r, leader)
	}))
}
