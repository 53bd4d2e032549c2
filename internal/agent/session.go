package agent

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

// maxOpen requests of one connection are worked on at once. The agent reads no more from it until
// one has been answered, and that answer written.
const maxOpen = 128

// session is one caller's connection. One goroutine reads it, and starts another for each request
// that has to wait, which writes its own answer.
type session struct {
	*Agent
	id        uint64
	conn      io.ReadWriteCloser
	allowance *allowance
	// life ends with the session, and withdraws its requests.
	life context.Context
	end  context.CancelFunc
	// open has an element for each request in progress.
	open    chan struct{}
	workers sync.WaitGroup

	// Only the reading goroutine uses these two.
	gathered batch
	hold     *client.Hold

	mu sync.Mutex
	// cancels has the open lookups, by serial.
	cancels map[uint64]context.CancelFunc
}

// batch is Asks that arrived together, and so share one call of the Go client and one write.
type batch struct {
	asks  []ask
	total int
}

type ask struct {
	serial uint64
	count  int
}

// serveSession needs a connection whose concurrent writes do not mix, as a net.Conn's do not.
func (a *Agent) serveSession(ctx context.Context, conn io.ReadWriteCloser, allowance *allowance) {
	s := &session{
		Agent: a, id: rand.Uint64() | 1, conn: conn, allowance: allowance,
		open: make(chan struct{}, maxOpen), cancels: map[uint64]context.CancelFunc{},
	}
	s.life, s.end = context.WithCancel(ctx)
	context.AfterFunc(s.life, func() { conn.Close() })
	s.fail(s.read())
	s.holdInstead(0)
	s.workers.Wait()
}

// fail ends the session, and tells the caller why unless a new session could do better.
func (s *session) fail(err error) {
	hasEnded := s.life.Err() != nil || errors.Is(err, io.EOF) || errors.Is(err, client.ErrClosed)
	if !hasEnded {
		slog.Debug("ending a caller's session", "err", err)
		s.write(appendGoodbye(nil, s.id, err))
	}
	s.end()
}

func (s *session) write(frames []byte) {
	if _, err := s.conn.Write(frames); err != nil {
		s.end()
	}
}

func (s *session) read() error {
	in := frameReader{bufio.NewReader(s.conn)}
	if err := s.greet(in); err != nil {
		return err
	}
	for {
		if !in.hasFrame() {
			if err := s.sendGathered(); err != nil {
				return err
			}
		}
		frame, err := in.next()
		if err != nil {
			return err
		}
		if err := s.take(frame); err != nil {
			return err
		}
	}
}

func (s *session) greet(in frameReader) error {
	if err := in.readMagic(); err != nil {
		return err
	}
	hello, err := in.next()
	if err != nil {
		return err
	}
	if hello.Kind != fastlane.Hello {
		return errNotFastLane
	}
	cluster := le.AppendUint64(nil, s.cluster.Cluster())
	welcome := fastlane.Frame{Kind: fastlane.Welcome, Session: s.id, Body: cluster}
	s.write(s.appendRoster(appendFrame(nil, welcome)))
	return nil
}

// appendRoster appends an empty roster, since a caller has no other frontend to go to.
func (s *session) appendRoster(b []byte) []byte {
	return appendFrame(b, fastlane.Frame{Kind: fastlane.Roster, Session: s.id})
}

func (s *session) take(f fastlane.Frame) error {
	if f.Kind == fastlane.Ask {
		return s.gather(f)
	}
	if err := s.allowance.spend(s.life, frameWork+len(f.Body)/bytesPerWork, 0); err != nil {
		return err
	}
	switch f.Kind {
	case fastlane.Check:
		s.holdInstead(client.Timestamp(f.Serial))
		s.write(s.appendRoster(nil))
	case fastlane.Lookup, stale:
		return s.beginLookup(f)
	case fastlane.Cancel:
		s.cancelLookup(f.Serial)
	default:
		return fmt.Errorf("the agent serves timestamps, routes and holds, and no frame of kind %d",
			f.Kind)
	}
	return nil
}

// begin runs a request once the session has room for it.
func (s *session) begin(request func()) error {
	select {
	case s.open <- struct{}{}:
	case <-s.life.Done():
		return s.life.Err()
	}
	s.workers.Go(func() {
		request()
		<-s.open
	})
	return nil
}

func (s *session) gather(f fastlane.Frame) error {
	count, err := parseCount(f.Body)
	if err != nil {
		return err
	}
	if s.gathered.total+count > client.MaxCount {
		if err := s.sendGathered(); err != nil {
			return err
		}
	}
	s.gathered.asks = append(s.gathered.asks, ask{f.Serial, count})
	s.gathered.total += count
	return nil
}

func (s *session) sendGathered() error {
	b := s.gathered
	if len(b.asks) == 0 {
		return nil
	}
	s.gathered = batch{}
	if err := s.allowance.spend(s.life, len(b.asks), b.total); err != nil {
		return err
	}
	return s.begin(func() { s.answer(b) })
}

func (s *session) answer(b batch) {
	next, err := s.cluster.Timestamps(s.life, b.total)
	if errors.Is(err, client.ErrWentBack) {
		slog.Error("refused the cluster's timestamps", "err", err)
	}
	if err != nil {
		s.fail(err)
		return
	}
	var last [8]byte
	frames := make([]byte, 0, len(b.asks)*(2+headerBytes+len(last)))
	for _, ask := range b.asks {
		next += client.Timestamp(ask.count)
		le.PutUint64(last[:], uint64(next-1))
		frames = appendFrame(frames,
			fastlane.Frame{Kind: fastlane.Answer, Session: s.id, Serial: ask.serial, Body: last[:]})
	}
	s.write(frames)
}

// holdInstead replaces the session's hold, with no gap between the two. Zero holds nothing.
func (s *session) holdInstead(ts client.Timestamp) {
	if s.hold != nil {
		defer s.hold.Release()
	}
	s.hold = nil
	if ts != 0 {
		s.hold = s.cluster.Hold(ts)
	}
}

func (s *session) beginLookup(f fastlane.Frame) error {
	l, err := parseLookup(f)
	if err != nil {
		return err
	}
	if err := s.allowance.spend(s.life, frameWork*(len(l.keys)-1), 0); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.life)
	serial := f.Serial
	s.mu.Lock()
	s.cancels[serial] = cancel
	s.mu.Unlock()
	return s.begin(func() {
		defer cancel()
		answer, err := s.lookUp(ctx, l)
		s.mu.Lock()
		delete(s.cancels, serial)
		s.mu.Unlock()
		if s.life.Err() != nil || errors.Is(err, client.ErrClosed) {
			s.end() // The agent is stopping, and the next one will have the answer.
			return
		}
		if err != nil {
			answer = fmt.Appendf([]byte{fastlane.LookupFailed}, "%.1000s", err)
		}
		s.write(appendResults(nil, s.id, serial, answer))
	})
}

func (s *session) cancelLookup(serial uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cancel := s.cancels[serial]; cancel != nil {
		cancel()
	}
}

// lookUp asks the coordinator again only if the route that has failed is the one that it would
// give. So a thousand threads that meet one split cost the cluster one lookup.
func (a *Agent) lookUp(ctx context.Context, l lookup) ([]byte, error) {
	answer := []byte{fastlane.LookupAnswered}
	for _, key := range l.keys {
		route, err := a.routes.Locate(ctx, key)
		if err == nil && markOf(route) == l.failed {
			a.routes.Forget(route)
			route, err = a.routes.Locate(ctx, key)
		}
		if err != nil {
			return nil, err
		}
		answer = appendRoute(answer, route)
		if len(answer) >= fastlane.MaxLookupAnswer {
			break
		}
	}
	return answer, nil
}
