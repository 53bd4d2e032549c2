package pdapi

// A member of release 0.1.1 lacks the service in routeservice.go, so lookups go to it over HTTP.
// The next release can delete this file.

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/placement"
)

const (
	// maxRouteConns bounds the connections to each member, or a storm of lookups would become one
	// of handshakes. An HTTP/1 connection carries only one lookup at a time.
	maxRouteConns = 32
	abandonedTime = maxLookupTime
	maxRouteBytes = 1 << 20
)

// lacksRouteService takes the outcome of a call. Under TLS, only admins may call unknown methods.
func lacksRouteService(err error) bool {
	return status.Code(err) == codes.Unimplemented || status.Code(err) == codes.PermissionDenied
}

func (f *Forwarder) forwardOverHTTP(w http.ResponseWriter, r *http.Request) {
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
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", answer.Header.Get("Content-Type"))
	w.WriteHeader(answer.StatusCode)
	_, _ = w.Write(body)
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
