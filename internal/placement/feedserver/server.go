// Package feedserver runs the route feed in a member or a relay. It is the network and the waiting
// around package routefeed, whose documentation explains the protocol.
//
// A [Server] answers requests from its archive (this file), and keeps that current (supply.go). It
// does nothing until somebody polls, so a cluster whose gateways use no feed pays nothing for it.
package feedserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// Pattern is where a member's HTTP server must put its Server, for other members and relays.
	Pattern = "POST " + path
	path    = "/route/v1/feed"

	// editionEvery, with the gateways' own pause between polls, brings a change within 0.7 s.
	editionEvery = 200 * time.Millisecond
	// A poll is declined once no edition has come for stalledAfter, so that its caller tries
	// another server.
	stalledAfter = 3 * time.Second
	// idleAfter is for how long after the last poll the archive is still kept current.
	idleAfter = time.Minute

	// maxUnthrottledBytes lets the answer to a poll pass the throttle with up to 200 changes.
	maxUnthrottledBytes = 16 << 10

	// These are guesses at the processor time of an answer under TLS (journal/route-feed.md).
	answerCost = 20 * time.Microsecond
	byteCost   = 2 * time.Nanosecond
)

var errStalled = errors.New("this server gets no routes from a leader that has them all")

// Config says where a Server gets its editions.
type Config struct {
	// Dialer must accept only members.
	Dialer port.Dialer
	Gate   *workgate.Gate
	// Cluster returns the cluster's ID, Members the members' addresses, and Leader one of those or
	// "".
	Cluster func() uint64
	Members func() []string
	Leader  func() string
	// IsInTouch says whether this process hears a member, and that member a leader.
	IsInTouch func(addr string) bool
	// Probe takes a timestamp through this process's frontend, unless ctx ends first.
	Probe func(ctx context.Context)
	// These are nil in a relay. Self returns the member's address, and Lead fails unless it leads.
	Self func() string
	Lead func(ctx context.Context, from *routefeed.Table) (Press, error)
}

// Server is safe for concurrent use.
type Server struct {
	Config
	now      func() time.Duration
	archive  atomic.Pointer[routefeed.Archive]
	throttle *throttle
	// wake holds one signal at most, which says that somebody has polled.
	wake chan struct{}

	mu sync.Mutex
	// waiting is bounded by the number of connections, each of which has few requests open.
	waiting               []*request
	polledAt, publishedAt time.Duration
}

// New returns a Server, which the caller must Run.
func New(config Config) *Server {
	s := &Server{Config: config, now: config.Dialer.Machine.Now, wake: make(chan struct{}, 1)}
	s.throttle = newThrottle()
	s.archive.Store(new(routefeed.Archive))
	return s
}

// Caller is the sender of one request.
type Caller interface {
	Owner() trust.Owner
	HasLeft() bool
	// Answer is called once, and with nil if the caller has left. It must not block.
	Answer(parts [][]byte)
}

// request has no goroutine while it waits, since thousands of those would wake together.
type request struct {
	Caller
	*routefeed.Request
	arrivedAt time.Duration
	answer    routefeed.Answer
}

// Start implements workgate.Job.
func (q *request) Start() { q.Answer(q.answer) }

// throttled is a request that goes to the work gate once the throttle has let it through.
type throttled struct {
	server *Server
	*request
}

func (t throttled) Start() {
	t.server.throttle.wasUsed.Store(true)
	t.server.submitToGate(t.request)
}

// Serve has a request answered. It does not block, and keeps none of encoded.
func (s *Server) Serve(from Caller, encoded []byte) {
	parsed, err := routefeed.ParseRequest(encoded)
	if err != nil {
		from.Answer(routefeed.Decline(err))
		return
	}
	q := &request{Caller: from, Request: parsed, arrivedAt: s.now()}
	if !q.IsPoll() {
		q.answer = s.archive.Load().Answer(q.Request)
		s.submit(q)
	} else if isReady := s.notePoll(q); isReady {
		s.submit(q)
	}
}

func (s *Server) notePoll(q *request) (isReady bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.polledAt = q.arrivedAt
	select {
	case s.wake <- struct{}{}:
	default: // A signal is pending already.
	}
	q.answer = s.archive.Load().Answer(q.Request)
	if q.answer == nil {
		s.waiting = append(s.waiting, q)
	}
	return q.answer != nil
}

// work gives changes a class of their own, so that they pass the pages of a fleet that starts.
func (q *request) work() workgate.Work {
	if q.IsPoll() {
		return workgate.Work{Class: workgate.RouteChanges, Owner: q.Owner()}
	}
	return workgate.Work{Class: workgate.RoutePages, Owner: q.Owner()}
}

func (s *Server) submit(q *request) {
	if q.IsPoll() && q.answer.Len() <= maxUnthrottledBytes {
		s.submitToGate(q)
	} else if s.throttle.submit(q.work(), q.answer.Len(), throttled{s, q}) != nil {
		q.Answer(routefeed.Busy())
	}
}

func (s *Server) submitToGate(q *request) {
	work := q.work()
	work.Cost = answerCost + time.Duration(q.answer.Len())*byteCost
	if _, err := s.Gate.Submit(work, q); err != nil {
		q.Answer(routefeed.Busy())
	}
}

// publish is called by one goroutine at a time.
func (s *Server) publish(e routefeed.Edition) {
	s.archive.Store(s.archive.Load().With(e))
	s.mu.Lock()
	s.publishedAt = s.now()
	s.mu.Unlock()
	s.answerPolls()
}

// answerPolls ends the waits that can be ended.
func (s *Server) answerPolls() {
	var ended []*request
	s.mu.Lock()
	archive := s.archive.Load()
	now := s.now()
	s.waiting = slices.DeleteFunc(s.waiting, func(q *request) bool {
		q.answer = archive.Answer(q.Request)
		if q.answer == nil && now-max(q.arrivedAt, s.publishedAt) > stalledAfter {
			q.answer = routefeed.Decline(errStalled)
		}
		hasEnded := q.answer != nil || q.HasLeft()
		if hasEnded {
			ended = append(ended, q)
		}
		return hasEnded
	})
	s.mu.Unlock()
	for _, q := range ended {
		if q.HasLeft() {
			q.Answer(nil)
		} else {
			s.submit(q)
		}
	}
}

// Run keeps the archive current whenever somebody polls, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		wanted, stop := context.WithCancel(ctx)
		var supplying sync.WaitGroup
		supplying.Go(func() { s.supply(wanted) })
		supplying.Go(func() { s.throttle.run(wanted, s.Probe) })
		for s.isWanted() && machine.Sleep(ctx, editionEvery) {
			s.answerPolls()
		}
		stop()
		supplying.Wait()
	}
}

func (s *Server) isWanted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.waiting) > 0 || s.now()-s.polledAt < idleAfter
}

// ServeHTTP answers Pattern. Every role may read routes.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	encoded, err := io.ReadAll(http.MaxBytesReader(w, r.Body, fastlane.MaxCall))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	caller := httpCaller{r.Context().Done(), trust.CallerFrom(r.Context()), make(chan [][]byte, 1)}
	s.Serve(caller, encoded)
	select {
	case parts := <-caller.answered:
		for _, part := range parts {
			w.Write(part)
		}
	case <-r.Context().Done():
	}
}

type httpCaller struct {
	workgate.Departure
	who      trust.Caller
	answered chan [][]byte
}

// Owner has no host, so without TLS other servers do not queue behind their machines' gateways.
func (c httpCaller) Owner() trust.Owner {
	return trust.Owner{Caller: c.who}
}

func (c httpCaller) Answer(parts [][]byte) { c.answered <- parts }
