package pdapi

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// leaderHeader tells client.Router the leader's address, so that its next lookup saves a hop.
	leaderHeader = "Meridian-Leader"
	// maxRouteConns bounds the connections to each member, or a storm of lookups would become one
	// of handshakes. It is large because an HTTP/1 connection carries only one lookup at a time.
	maxRouteConns = 256
	// abandonedTime is above the longest wait in the leader's work gate.
	abandonedTime = 3 * time.Second
	maxRouteBytes = 1 << 20
)

// Routes serves route lookups at placement.RoutePattern, by forwarding them to the leader. A member
// passes local, which answers and returns true if the member leads. A relay passes nil.
func (f *Forwarder) Routes(local func(http.ResponseWriter, *http.Request) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(placement.ClusterHeader, f.clusterText())
		if r.Method == http.MethodHead {
			return // The caller only asks which cluster this is.
		}
		cost := callCost
		if local == nil || !f.group.Leads() {
			cost *= 2 // It is also a call to the leader.
		}
		if isAdmitted := f.Gate.AdmitRequest(w, r, workgate.Lookups, cost); !isAdmitted {
			return
		}
		if local != nil && local(w, r) {
			return
		}
		hops := hopsOf(r.Header.Values(hopsKey))
		var answer *http.Response
		var body []byte
		err := f.toLeader(r.Context(), hops, true, func(ctx context.Context, addr string) bool {
			var err error
			answer, body, err = f.get(ctx, "http://"+addr+r.URL.RequestURI(), hops+1)
			if err != nil || f.checkSender(answer.Header.Values(placement.ClusterHeader)) != nil {
				return false
			}
			isUnreported := strings.Contains(string(body), placement.ErrUnreported.Error())
			return answer.StatusCode != http.StatusServiceUnavailable || isUnreported
		})
		w.Header().Set(leaderHeader, f.group.Leader())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", answer.Header.Get("Content-Type"))
		w.WriteHeader(answer.StatusCode)
		_, _ = w.Write(body)
	})
}

// get returns as soon as ctx ends, but lets a request that has a connection run on for
// abandonedTime. HTTP/1 can cancel only by closing the connection, so every hedge that lost its
// race would otherwise cost the leader a TLS handshake.
func (f *Forwarder) get(ctx context.Context, url string, hops int) (*http.Response, []byte, error) {
	var hasConn atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConn.Store(true) }}
	running, stop := context.WithCancel(httptrace.WithClientTrace(context.Background(), trace))
	type outcome struct {
		answer *http.Response
		body   []byte
		err    error
	}
	ended := make(chan outcome, 1)
	go func() {
		defer stop()
		answer, body, err := f.roundTrip(running, url, hops)
		ended <- outcome{answer, body, err}
	}()
	select {
	case o := <-ended:
		return o.answer, o.body, o.err
	case <-ctx.Done():
	}
	if hasConn.Load() {
		time.AfterFunc(abandonedTime, stop)
	} else {
		stop()
	}
	return nil, nil, ctx.Err()
}

func (f *Forwarder) roundTrip(
	ctx context.Context, url string, hops int,
) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set(hopsKey, strconv.Itoa(hops))
	answer, err := f.http.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxRouteBytes))
	return answer, body, err
}
