package fastlane

// A gateway also needs routes, and the list of revoked certificates, which frontends serve over
// HTTP. Connections of their own would cost a member three more handshakes and sockets for each
// gateway. So a session carries those requests too, as calls. They are the same requests, and get
// the same answers. See journal/one-connection.md.

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// FeatureCalls is offered by a frontend that takes calls, if the Hello's serial has this bit too.
const FeatureCalls Features = 1 << 3

const (
	// MaxCall bounds the body of a Call, in bytes. It has room for the lookup of a key of 500
	// bytes. A frontend must allow every gateway frames of that size, so it is small.
	MaxCall = 1 << 10
	// MaxOpenCalls are served at once in one session. Further ones get the status 503.
	MaxOpenCalls = 32
	// maxCallsInTurn is only half of that, since a cancelled call takes a moment to end.
	maxCallsInTurn = MaxOpenCalls / 2

	// A Result's first byte says whether it is the last part. The parts are small, so that the
	// answers of other calls, and of Asks, can pass a long list.
	resultHasMore   = 0
	resultIsLast    = 1
	maxResultPart   = 8 << 10
	resultStatusEnd = 2
	// These bound a whole answer in bytes, from a member and from a relay.
	maxMemberResult = 17 << 20
	maxRelayResult  = 1 << 20
)

var errCallsEnded = errors.New("the session has ended")

// Calls is the caller's side of a session's calls. It is an http.RoundTripper for requests without
// a body or headers, and is safe for concurrent use.
type Calls struct {
	session *Session
	link    *Link
	// tls is nil in plaintext.
	tls *tls.ConnectionState
	// permits has an element for each open call of RoundTripInTurn.
	permits chan struct{}

	mu     sync.Mutex
	serial uint64
	// open is nil once the session has ended.
	open map[uint64]*openCall
	// backlog is from the last notice, which came at backlogAt.
	backlog   time.Duration
	backlogAt time.Time
	// errands is nil unless the frontend takes them.
	errands *errands
	// usedAt is when the last call began.
	usedAt time.Time
}

type openCall struct {
	serial uint64
	// isUnderWay says that an errand has got LookupUnderWay. The lock of Calls guards it.
	isUnderWay bool
	// These are written under the lock of Calls, and only before done is closed.
	result []byte
	err    error
	done   chan struct{}
}

// newCalls returns nil unless the frontend takes calls.
func newCalls(s *Session) *Calls {
	if s.Features&FeatureCalls == 0 {
		return nil
	}
	return &Calls{
		session: s, tls: stateOf(s.conn), open: map[uint64]*openCall{},
		permits: make(chan struct{}, maxCallsInTurn),
	}
}

func callOf(request *http.Request) []byte {
	return []byte(request.Method + " " + request.URL.RequestURI())
}

// FitsInCall says whether a request is short enough for RoundTrip.
func FitsInCall(request *http.Request) bool {
	return request.ContentLength == 0 && len(callOf(request)) <= MaxCall
}

// RoundTrip returns once the whole answer has come.
func (c *Calls) RoundTrip(request *http.Request) (*http.Response, error) {
	body := callOf(request)
	if len(body) > MaxCall {
		return nil, fmt.Errorf("a call has at most %d bytes, not %d", MaxCall, len(body))
	}
	result, err := c.exchange(request.Context(), Call, body)
	if err != nil {
		return nil, err
	}
	response, err := parseResult(result)
	if err != nil {
		return nil, err
	}
	response.Request = request
	response.TLS = c.tls
	return response, nil
}

// exchange sends a Call or a Lookup, and returns its whole answer.
func (c *Calls) exchange(ctx context.Context, kind Kind, body []byte) ([]byte, error) {
	c, err := c.overConnection(ctx)
	if err != nil {
		return nil, err
	}
	call, err := c.begin()
	if err != nil {
		return nil, err
	}
	c.session.Send(Frame{Kind: kind, Serial: call.serial, Body: body})
	select {
	case <-call.done:
		return call.result, call.err
	case <-ctx.Done():
		c.abandon(call)
		return nil, ctx.Err()
	}
}

// begin opens a call with a new serial.
func (c *Calls) begin() (*openCall, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return nil, errCallsEnded
	}
	c.serial++
	c.usedAt = time.Now()
	call := &openCall{serial: c.serial, done: make(chan struct{})}
	c.open[call.serial] = call
	return call, nil
}

// isIdleFor says that no call is open, and that none has begun in that time.
func (c *Calls) isIdleFor(span time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.open) == 0 && time.Since(c.usedAt) >= span
}

// abandon cancels a call, unless it has ended.
func (c *Calls) abandon(call *openCall) {
	c.mu.Lock()
	_, isOpen := c.open[call.serial]
	delete(c.open, call.serial)
	c.mu.Unlock()
	if isOpen {
		c.session.Send(Frame{Kind: Cancel, Serial: call.serial})
	}
}

// RoundTripInTurn is RoundTrip for requests that may be many. Only maxCallsInTurn of them are open
// at once, so the frontend has room for the others.
func (c *Calls) RoundTripInTurn(request *http.Request) (*http.Response, error) {
	select {
	case c.permits <- struct{}{}:
		defer func() { <-c.permits }()
		return c.RoundTrip(request)
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// CloseIdleConnections ends the session, as that method of an http.Transport would end its
// connection. The link then opens another.
func (c *Calls) CloseIdleConnections() { c.session.End() }

// receive takes a Result. Only the session's reader calls it.
func (c *Calls) receive(f Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.Serial == 0 && len(f.Body) == 2 {
		c.backlog = time.Duration(le.Uint16(f.Body)) * time.Millisecond
		c.backlogAt = time.Now()
	}
	call := c.open[f.Serial]
	if call == nil || len(f.Body) == 0 {
		return
	}
	limit := maxMemberResult
	if c.session.MustProve {
		limit = maxRelayResult
	}
	call.result = append(call.result, f.Body[1:]...)
	if len(call.result) > limit {
		call.err = fmt.Errorf("the answer to a call has over %d bytes", limit)
	}
	if call.err != nil || f.Body[0] == resultIsLast {
		delete(c.open, f.Serial)
		close(call.done)
	}
}

// end fails the open calls, and all later ones.
func (c *Calls) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range c.open {
		call.err = errCallsEnded
		close(call.done)
	}
	c.open = nil
}

// ParseCall is the frontend's side of RoundTrip. It keeps none of the frame.
func ParseCall(ctx context.Context, f Frame) (*http.Request, error) {
	method, target, _ := strings.Cut(string(f.Body), " ")
	if (method != http.MethodGet && method != http.MethodHead) || !strings.HasPrefix(target, "/") {
		return nil, errors.New("a call is GET or HEAD, a space, and a path")
	}
	return http.NewRequestWithContext(ctx, method, target, nil)
}

// AppendResult encodes the answer to a call: its status, each header as a line, an empty line, and
// the body. Only Meridian's own headers are kept.
func AppendResult(b []byte, status int, header http.Header, body []byte) []byte {
	b = le.AppendUint16(b, uint16(status))
	for name := range header {
		value := header.Get(name)
		if strings.HasPrefix(name, "Meridian-") && !strings.Contains(value, "\n") {
			b = fmt.Appendf(b, "%s: %s\n", name, value)
		}
	}
	return append(append(b, '\n'), body...)
}

// maxResultHeaders is well above the three that there are.
const maxResultHeaders = 16

func parseResult(result []byte) (*http.Response, error) {
	malformed := errors.New("the answer to a call is malformed")
	if len(result) < resultStatusEnd {
		return nil, malformed
	}
	status := int(le.Uint16(result))
	response := &http.Response{
		StatusCode: status, Status: http.StatusText(status), Header: http.Header{},
	}
	rest := result[resultStatusEnd:]
	for range maxResultHeaders {
		line, after, isWhole := bytes.Cut(rest, []byte("\n"))
		if !isWhole {
			break
		}
		rest = after
		if len(line) == 0 {
			response.Body = io.NopCloser(bytes.NewReader(rest))
			return response, nil
		}
		name, value, _ := strings.Cut(string(line), ": ")
		response.Header.Set(name, value)
	}
	return nil, malformed
}

// WriteResult sends an answer, given in pieces, and may block until the connection's deadline. It
// passes by the session's queue, whose limit a long answer would break. A connection takes each
// Write whole, so frames do not mix.
func (s *Session) WriteResult(serial uint64, pieces ...[]byte) {
	left := 0
	for _, piece := range pieces {
		left += len(piece)
	}
	result := net.Buffers(slices.Clone(pieces))
	frame := make([]byte, 0, 3+headerSize+min(left, maxResultPart))
	for left > 0 {
		size := min(left, maxResultPart)
		left -= size
		frame = s.appendFrame(frame[:0], Frame{Kind: Result, Serial: serial})
		if left == 0 {
			frame = append(frame, resultIsLast)
		} else {
			frame = append(frame, resultHasMore)
		}
		frame = frame[:len(frame)+size]
		_, _ = result.Read(frame[len(frame)-size:]) // That many are left.
		le.PutUint16(frame, uint16(len(frame)-2))
		if _, err := s.conn.Write(frame); err != nil {
			s.conn.Close() // Part of a frame may have gone, so nothing may follow it.
			return
		}
	}
}
