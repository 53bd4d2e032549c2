package pdapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/bypass"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

const (
	// A stream is ended if one send stays blocked from one check to the next, which means that its
	// client has stopped reading.
	unreadCheckEvery = 5 * time.Second

	// When the process stops, its streams are ended at random times within leaveSpread, so that
	// their clients do not all look for the leader at once. Each stream first waits up to
	// leaveQuiet for one more request, so that it can end together with an answer.
	leaveSpread = 400 * time.Millisecond
	leaveQuiet  = 200 * time.Millisecond
)

var (
	errLeaving = status.Error(codes.Unavailable,
		"not leader: ask GetMembers again for where to go")
	errNotReading = status.Error(codes.ResourceExhausted,
		"this stream's answers are not being read: receive one for each request")

	tsoBypass = bypass.New("/pdpb.PD/Tso")
)

// Listener wraps the listener of a gRPC server that serves Tso. Package bypass then handles those
// streams without grpc-go, at half the CPU cost.
func Listener(l net.Listener, withBypass bool) net.Listener {
	if !withBypass {
		return l
	}
	return tsoBypass.Listener(l)
}

// Unbuffered is for a server whose connections come from Listener, and so have a buffer for reading
// already. It saves 32 KiB for each.
func Unbuffered() grpc.ServerOption { return grpc.ReadBufferSize(0) }

// tsoStreams is the Tso streams of a member or a relay.
type tsoStreams struct {
	unwrapped *UnwrappedGuard

	mu      sync.Mutex
	open    map[*tsoStream]struct{}
	leaving atomic.Bool
}

// Leave moves the stock clients away before the process stops, and returns once they have had time
// to go. The frontend must keep working until then.
//
// If a stream ends while a request is in flight, a stock client returns the error to its caller. If
// it ends with "not leader" while none is, the client silently opens another. So each stream is
// ended in the same packet as an answer, before the client can send its next request.
func (t *tsoStreams) Leave() {
	t.mu.Lock()
	t.leaving.Store(true)
	streams := len(t.open)
	for s := range t.open {
		time.AfterFunc(rand.N(leaveSpread), s.leave)
	}
	t.mu.Unlock()
	if streams > 0 {
		time.Sleep(leaveSpread + 2*leaveQuiet)
	}
}

// renew ends each stream in the same way, so that its client calls GetMembers. Unlike Leave, it
// never ends an idle stream, since that could race with a new request.
func (t *tsoStreams) renew() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for s := range t.open {
		time.AfterFunc(rand.N(leaveSpread), func() { s.endAfterNext.Store(true) })
	}
}

func (t *tsoStreams) serve(d *frontend.Frontend, call grpc.ServerStream) error {
	return tsoBypass.Serve(call, func(stream grpc.ServerStream) error {
		s := &tsoStream{ServerStream: stream, ended: make(chan error, 2)}
		s.conn = stockConnOf(stream.Context())
		// A client that uses PD's follower proxy has a stream to every member, and cannot be moved.
		s.isProxied = metadata.ValueFromIncomingContext(stream.Context(),
			"pd-forwarded-host") != nil
		if mayBeUnwrapped(stream.Context()) {
			s.guard = t.unwrapped
		}
		s.conn.locked(func() { s.conn.streams++ })
		defer s.release()
		t.add(s)
		defer t.remove(s)
		// Only the handler's return can interrupt a receive or a send, so another goroutine does
		// those.
		go func() { s.ended <- s.answer(d) }()
		return s.watch()
	})
}

func (t *tsoStreams) add(s *tsoStream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == nil {
		t.open = map[*tsoStream]struct{}{}
	}
	t.open[s] = struct{}{}
	if t.leaving.Load() {
		// The client was sent here by a frontend that does not know yet that we are stopping.
		time.AfterFunc(leaveQuiet, s.leave)
	}
}

func (t *tsoStreams) remove(s *tsoStream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.open, s)
}

func (t *tsoStreams) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.open)
}

// movable returns the streams of the clients that can be steered, and are not being moved already.
func (t *tsoStreams) movable() (streams []*tsoStream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for s := range t.open {
		s.conn.locked(func() {
			if s.conn.discovers && !s.isProxied && s.destination == "" {
				streams = append(streams, s)
			}
		})
	}
	return streams
}

// tsoStream is one stock client's stream of timestamp requests.
type tsoStream struct {
	grpc.ServerStream
	conn      *stockConn
	isProxied bool
	// guard is nil unless the client may be PD's unwrapped one.
	guard *UnwrappedGuard
	// destination is where the client is being moved, and released says that conn no longer counts
	// this stream. The lock of conn guards both.
	destination string
	released    bool
	// ended has room for two reasons, so that neither answer nor end blocks on it.
	ended   chan error
	endOnce sync.Once
	// sends is incremented before and after each send, so it is odd while one is under way.
	sends atomic.Uint64
	// inFlight is true while a request is with the frontend. endAfterNext makes the stream end
	// together with its next answer.
	inFlight, endAfterNext atomic.Bool
}

// watch returns when the stream has ended, or its client has stopped reading.
func (s *tsoStream) watch() error {
	checks := time.NewTicker(unreadCheckEvery)
	defer checks.Stop()
	for before := uint64(0); ; {
		select {
		case err := <-s.ended:
			return err
		case <-checks.C:
			sends := s.sends.Load()
			if sends%2 == 1 && sends == before {
				return errNotReading
			}
			before = sends
		}
	}
}

// leave ends the stream together with its next answer, or after leaveQuiet if it is idle.
func (s *tsoStream) leave() {
	s.endAfterNext.Store(true)
	time.Sleep(leaveQuiet)
	if !s.inFlight.Load() {
		s.end()
	}
}

// end ends the stream now, which fails any request that is in flight.
func (s *tsoStream) end() {
	s.endOnce.Do(func() {
		s.release()
		s.ended <- errLeaving
	})
}

// moveTo ends the stream soon. Clients go at random times, so that they do not all dial at once.
func (s *tsoStream) moveTo(addr string) {
	s.conn.locked(func() { s.destination = addr })
	time.AfterFunc(rand.N(reviewStreamsInterval), s.leave)
}

// release stops counting the stream on its connection. That must happen before the client can see
// the stream end: it then calls GetMembers at once, and would otherwise be told to stay.
func (s *tsoStream) release() {
	s.conn.locked(func() {
		if !s.released {
			s.released = true
			s.conn.streams--
			s.conn.lostStream = true
			s.conn.destination = s.destination
		}
	})
}

// exchange is one request and its answer. A stream reuses one for all its requests, so that nothing
// is allocated: with thousands of streams open, each garbage collection takes 20 ms.
type exchange struct {
	request        pdpb.TsoRequest
	requestHeader  pdpb.RequestHeader
	response       pdpb.TsoResponse
	responseHeader pdpb.ResponseHeader
	timestamp      pdpb.Timestamp
}

func (e *exchange) emptyRequest() *pdpb.TsoRequest {
	e.requestHeader = pdpb.RequestHeader{}
	e.request = pdpb.TsoRequest{Header: &e.requestHeader}
	return &e.request
}

func (e *exchange) check(cluster uint64) error {
	if err := checkClusterID(cluster, e.request.Header); err != nil {
		return err
	}
	if err := frontend.CheckCount(e.request.Count); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

func (e *exchange) responseEndingAt(last timestamp.Timestamp) *pdpb.TsoResponse {
	e.responseHeader.ClusterId = e.request.Header.ClusterId
	e.timestamp.Physical = last.Millis()
	e.timestamp.Logical = last.Counter()
	e.response.Header = &e.responseHeader
	e.response.Count = e.request.Count
	e.response.Timestamp = &e.timestamp
	return &e.response
}

// answer serves one request at a time, so a client that never reads holds up only itself. Most
// requests are served by the tsoShortcut instead, while this goroutine stays blocked in RecvMsg.
func (s *tsoStream) answer(d *frontend.Frontend) error {
	ctx := s.Context()
	share := d.OpenStream(trust.OwnerFrom(ctx))
	defer share.Close()
	short := openShortcut(s, d, share)
	var e exchange
	for {
		if err := s.RecvMsg(e.emptyRequest()); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.inFlight.Store(true)
		if err := e.check(d.Cluster()); err != nil {
			return err
		}
		// PD's client shows its caller an error only if that answers a request.
		if s.guard != nil {
			if err := s.guard.check(ctx); err != nil {
				return err
			}
		}
		last, err := short.take(ctx, e.request.Count)
		if err != nil {
			return statusOf(err)
		}
		if err := s.send(e.responseEndingAt(last)); err != nil {
			return err
		}
	}
}

// tsoShortcut serves a request without waking the stream's goroutine. Package bypass offers it each
// request as it is read. If the shortcut cannot send the answer, it gives the request back to the
// stream's handler. Only one request is out at a time, and the handler gets none meanwhile, so the
// fields need no lock.
type tsoShortcut struct {
	exchange
	bypass.Shortcut
	stream   *tsoStream
	frontend *frontend.Frontend
	share    *frontend.Stream
	deliver  func(timestamp.Timestamp, error)
	// gaveBack means that the handler's next request has been served already, with the outcome last
	// or err.
	gaveBack bool
	last     timestamp.Timestamp
	err      error
}

func openShortcut(s *tsoStream, d *frontend.Frontend, share *frontend.Stream) *tsoShortcut {
	short := &tsoShortcut{stream: s, frontend: d, share: share}
	short.deliver = short.finish
	short.Shortcut = bypass.NewShortcut(s.ServerStream, short.begin)
	return short
}

func (t *tsoShortcut) begin(request []byte) bool {
	if t.emptyRequest().Unmarshal(request) != nil || t.check(t.frontend.Cluster()) != nil {
		return false
	}
	if guard := t.stream.guard; guard != nil && !guard.allowsShortcut() {
		return false
	}
	t.stream.inFlight.Store(true)
	return t.share.Start(t.request.Count, t.deliver)
}

func (t *tsoShortcut) finish(last timestamp.Timestamp, err error) {
	if err == nil && !t.stream.endAfterNext.Load() {
		t.stream.inFlight.Store(false)
		if t.Answer(t.responseEndingAt(last)) {
			return
		}
	}
	t.gaveBack = true
	t.last = last
	t.err = err
	t.GiveBack()
}

// take gets the timestamps for the request that the handler has received.
func (t *tsoShortcut) take(ctx context.Context, count uint32) (timestamp.Timestamp, error) {
	if t.gaveBack {
		t.gaveBack = false
		return t.last, t.err
	}
	return t.share.Take(ctx, count)
}

func (s *tsoStream) send(response *pdpb.TsoResponse) error {
	s.sends.Add(1)
	defer s.sends.Add(1)
	if s.endAfterNext.Load() {
		s.release()
		return cmp.Or(bypass.SendLast(s.ServerStream, response), errLeaving)
	}
	s.inFlight.Store(false)
	return s.SendMsg(response)
}
