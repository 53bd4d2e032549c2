package pdapi

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/bypass"
	"github.com/ledgerline/meridian/internal/door"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/oracle"
)

const (
	// streamRate slows a greedy stream down to a sixteenth of the timestamps that a second has.
	// One that asks for a modest count at a time cannot get there.
	streamRate, modestCount = 16_000_000, 64

	// A client that has taken no answer between two checks loses its stream.
	deafCheckEvery = 5 * time.Second

	// When the process leaves, its streams are told at random times within leaveSpread, so that their clients do
	// not all look for the leader at once. Each then has leaveQuiet to bring a last request.
	leaveSpread, leaveQuiet = 400 * time.Millisecond, 200 * time.Millisecond
)

var (
	errLeaving = status.Error(codes.Unavailable, "not leader: this process is stopping, or the members have changed")
	errDeaf    = status.Error(codes.ResourceExhausted, "this stream's answers are not being read: receive one for each request")

	tsoBypass = bypass.New("/pdpb.PD/Tso")
)

// Listener wraps the listener of a gRPC server that serves Tso, which then costs half as much.
func Listener(l net.Listener) net.Listener { return tsoBypass.Listener(l) }

// tsoStreams is the Tso streams of a member or a relay.
type tsoStreams struct {
	mu      sync.Mutex
	open    map[*tsoStream]struct{}
	leaving atomic.Bool
}

// Leave moves the stock clients to the leader that GetMembers now names, and returns when they have had the
// time. The door must work until then.
//
// Such a client hands a failed request back to its caller, but replaces in silence a stream that ended with
// "not leader" while it had none in flight. So each stream is ended in one packet with an answer.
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

// renew ends each stream in the same silent way, but only with an answer, so that an idle one runs no risk.
func (t *tsoStreams) renew() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for s := range t.open {
		time.AfterFunc(rand.N(leaveSpread), func() { s.last.Store(true) })
	}
}

func (t *tsoStreams) serve(d *door.Door, call grpc.ServerStream) error {
	return tsoBypass.Serve(call, func(stream grpc.ServerStream) error {
		s := &tsoStream{ServerStream: stream, ended: make(chan error, 2)}
		t.add(s)
		defer t.remove(s)
		// Only the handler's return can interrupt a receive or a send, so another goroutine does those.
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
	if t.open[s] = struct{}{}; t.leaving.Load() {
		time.AfterFunc(leaveQuiet, s.leave) // Its client asked a member that had not heard yet.
	}
}

func (t *tsoStreams) remove(s *tsoStream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.open, s)
}

type tsoStream struct {
	grpc.ServerStream
	// ended has room for both answer and leave to give a reason.
	ended chan error
	// sends is odd while an answer is being sent.
	sends atomic.Uint64
	// asked is true while a request is with the door, and last makes the next answer the last.
	asked, last atomic.Bool
}

func (s *tsoStream) watch() error {
	checks := time.NewTicker(deafCheckEvery)
	defer checks.Stop()
	for before := uint64(0); ; {
		select {
		case err := <-s.ended:
			return err
		case <-checks.C:
			sends := s.sends.Load()
			if sends%2 == 1 && sends == before {
				return errDeaf
			}
			before = sends
		}
	}
}

func (s *tsoStream) leave() {
	s.last.Store(true)
	if time.Sleep(leaveQuiet); !s.asked.Load() {
		s.ended <- errLeaving
	}
}

// answer takes one request at a time, so a client that never reads holds up only itself. It allocates nothing
// for a request: with thousands of streams open, each collection takes 20 ms.
func (s *tsoStream) answer(d *door.Door) error {
	var (
		share    = rate.NewLimiter(streamRate, 4*oracle.MaxCount)
		answers  = make(tsoAnswers, 1)
		header   pdpb.RequestHeader
		request  pdpb.TsoRequest
		response = pdpb.TsoResponse{Header: new(pdpb.ResponseHeader), Timestamp: new(pdpb.Timestamp)}
	)
	for {
		header, request = pdpb.RequestHeader{}, pdpb.TsoRequest{Header: &header}
		if err := s.RecvMsg(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.asked.Store(true)
		if err := checkClusterID(d.Cluster(), request.Header); err != nil {
			return err
		}
		if err := door.CheckCount(request.Count); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		if request.Count > modestCount {
			if err := share.WaitN(s.Context(), int(request.Count)); err != nil {
				return status.FromContextError(err).Err()
			}
		}
		d.Ask(request.Count, answers)
		answer := <-answers // The door gives up by itself.
		if answer.err != nil {
			return status.Error(codes.Unavailable, answer.err.Error())
		}
		response.Header.ClusterId, response.Count = request.Header.ClusterId, request.Count
		response.Timestamp.Physical, response.Timestamp.Logical = answer.last.Millis(), answer.last.Counter()
		if err := s.send(&response); err != nil {
			return err
		}
	}
}

func (s *tsoStream) send(response *pdpb.TsoResponse) error {
	s.sends.Add(1)
	defer s.sends.Add(1)
	if s.last.Load() {
		return cmp.Or(bypass.SendLast(s.ServerStream, response), errLeaving)
	}
	s.asked.Store(false)
	return s.SendMsg(response)
}

type tsoAnswer struct {
	last oracle.Timestamp
	err  error
}

// tsoAnswers is a door.Waiter that serves for all of a stream's requests.
type tsoAnswers chan tsoAnswer

func (c tsoAnswers) Answer(last oracle.Timestamp, _ leadership.Fence, err error) {
	c <- tsoAnswer{last, err}
}
