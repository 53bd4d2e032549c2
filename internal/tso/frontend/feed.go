package frontend

// This file passes a session's Feed frames to the process's server of the route feed.

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/internal/trust"
)

// TakeFeeds lets the sessions that make calls send Feed frames too. serve must not block or keep
// the body, and must see to it that each request is answered. Call it before Serve.
func (fe *Frontend) TakeFeeds(serve func(q *FeedRequest, body []byte)) { fe.serveFeed = serve }

// feedRequests are the open ones of one session.
type feedRequests struct {
	serve   func(*FeedRequest, []byte)
	session *fastlane.Session
	owner   trust.Owner

	mu   sync.Mutex
	open []*FeedRequest
}

// FeedRequest stands for the sender of one Feed frame.
type FeedRequest struct {
	of      *feedRequests
	serial  uint64
	hasLeft atomic.Bool
}

// take may block the session's reader, which is the limit on a caller that reads no refusals.
func (s *feedRequests) take(f fastlane.Frame) {
	q := &FeedRequest{of: s, serial: f.Serial}
	s.mu.Lock()
	hasRoom := len(s.open) < fastlane.MaxOpenFeeds
	if hasRoom {
		s.open = append(s.open, q)
	}
	s.mu.Unlock()
	if hasRoom {
		s.serve(q, f.Body)
	} else {
		s.session.WriteResult(f.Serial, routefeed.Busy()...)
	}
}

// cancel marks the requests whose serials match as left by their caller.
func (s *feedRequests) cancel(matches func(serial uint64) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, q := range s.open {
		if matches(q.serial) {
			q.hasLeft.Store(true)
		}
	}
}

// Owner is the sender's identity.
func (q *FeedRequest) Owner() trust.Owner { return q.of.owner }

// HasLeft says that the sender no longer waits.
func (q *FeedRequest) HasLeft() bool { return q.hasLeft.Load() }

// Answer never blocks. The request stays open until the answer is written, so a caller that does
// not read holds only a few goroutines, and bytes that all callers share.
func (q *FeedRequest) Answer(parts [][]byte) {
	s := q.of
	go func() {
		if !q.HasLeft() {
			s.session.WriteResult(q.serial, parts...)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open = slices.DeleteFunc(s.open, func(other *FeedRequest) bool { return other == q })
	}()
}
