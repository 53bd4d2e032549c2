package frontend

// A gateway's session also carries its lookups of routes and its polls for revocations
// (fastlane.Calls). This file hands each to the process's HTTP handler, on a goroutine of its own.

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/port"
)

const (
	// routePath is that of placement.RoutePattern.
	routePath = "/route/v1"
	// Each session may always have one poll and one lookup open, so that no flood keeps it from
	// the revocations. Beyond those, an identity has maxExtraCalls, which take about 64 MiB.
	maxExtraCalls = 4096
)

// TakeCalls lets sessions make calls to a handler, which gets only lookups of routes and polls for
// revocations. Call it before Serve.
func (fe *Frontend) TakeCalls(handler http.Handler) { fe.handler = handler }

// calls are the open calls of one session.
type calls struct {
	handler http.Handler
	session *session
	conn    net.Conn
	// life ends with the session, and says who the caller is.
	life context.Context

	mu   sync.Mutex
	open map[uint64]openCall
}

type openCall struct {
	cancel context.CancelFunc
	isPoll bool
	// isExtra says that the call counts for the identity's maxExtraCalls.
	isExtra bool
}

// take acts on a Call or a Cancel. An error ends the session.
func (c *calls) take(f fastlane.Frame) error {
	if f.Kind == fastlane.Cancel {
		c.session.cancelLookups(func(serial uint64) bool { return serial == f.Serial })
		c.mu.Lock()
		defer c.mu.Unlock()
		if call, isOpen := c.open[f.Serial]; isOpen {
			call.cancel()
		}
		return nil
	}
	ctx, cancel := context.WithCancel(c.life)
	request, err := fastlane.ParseCall(ctx, f)
	if err != nil {
		cancel()
		return err
	}
	call := openCall{cancel: cancel, isPoll: request.URL.Path == revoked.Path}
	switch {
	case !call.isPoll && request.URL.Path != routePath:
		c.refuse(f.Serial, http.StatusNotFound, "a session carries only routes and revocations")
	case !c.begin(f.Serial, call):
		c.refuse(f.Serial, http.StatusServiceUnavailable,
			"this session or its certificate has too many calls open: ask again later")
	default:
		go c.serve(f.Serial, request)
		return nil
	}
	cancel()
	return nil
}

// refuse may block the session's reader, which is the limit on a caller that reads no refusals.
func (c *calls) refuse(serial uint64, status int, why string) {
	c.session.WriteResult(serial, fastlane.AppendResult(nil, status, nil, []byte(why)))
}

// begin returns false if there is no room for the call, or its serial is in use.
func (c *calls) begin(serial uint64, call openCall) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, isOpen := c.open[serial]; isOpen || len(c.open) >= fastlane.MaxOpenCalls {
		return false
	}
	for _, other := range c.open {
		call.isExtra = call.isExtra || (other.isPoll == call.isPoll && !other.isExtra)
	}
	extra := &c.session.tenant.extraCalls
	if call.isExtra && extra.Add(1) > maxExtraCalls {
		extra.Add(-1)
		return false
	}
	c.open[serial] = call
	return true
}

func (c *calls) end(serial uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call := c.open[serial]
	delete(c.open, serial)
	call.cancel()
	if call.isExtra {
		c.session.tenant.extraCalls.Add(-1)
	}
}

func (c *calls) serve(serial uint64, request *http.Request) {
	defer c.end(serial)
	defer func() {
		// An HTTP server outlives a handler's panic, and so must this.
		if problem := recover(); problem != nil {
			slog.Error("a call's handler has panicked", "why", problem, "stack", debug.Stack())
			c.conn.Close()
		}
	}()
	answer := &recordedAnswer{header: http.Header{}, status: http.StatusOK}
	c.handler.ServeHTTP(answer, request)
	if request.Context().Err() != nil {
		return // The caller has left.
	}
	result := fastlane.AppendResult(nil, answer.status, answer.header, answer.body)
	port.ChargeAnswer(c.conn, len(result))
	defer port.ChargeAnswer(c.conn, -len(result))
	c.session.WriteResult(serial, result)
}

// recordedAnswer is an http.ResponseWriter that keeps all in memory.
type recordedAnswer struct {
	header http.Header
	status int
	body   []byte
}

func (a *recordedAnswer) Header() http.Header    { return a.header }
func (a *recordedAnswer) WriteHeader(status int) { a.status = status }

func (a *recordedAnswer) Write(b []byte) (int, error) {
	a.body = append(a.body, b...)
	return len(b), nil
}
