package frontend

// This file passes a session's Lookup frames through the work gate, and on to placement. A lookup
// has no goroutine, since thousands of those would stand between Raft and the processors.

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/udp"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// These estimate a member's processor time under TLS (journal/work-gate.md).
	lookupCost    = 18 * time.Microsecond
	lookupKeyCost = 2 * time.Microsecond
	// Errands need no TCP, and the more there are, the more share each wakeup. At this cost, the
	// gate's least budget carries the target's bursts twice over (journal/linger-from-load.md).
	errandCost = 6 * time.Microsecond
	// A caller is told of a wait from noticeableWait on, which is well before it would hedge.
	noticeableWait = 25 * time.Millisecond
)

var errTooManyLookups = errors.New("this session has too many lookups open: ask again later")

// TakeLookups lets the sessions that make calls send Lookups too. serve must not block, and must
// see to it that each lookup is answered. Call it before Serve.
func (fe *Frontend) TakeLookups(gate *workgate.Gate, serve func(*Lookup)) {
	fe.lookups = &lookupService{gate, serve}
}

func (fe *Frontend) lookupFeature() fastlane.Features {
	if fe.config.Member == nil {
		return fastlane.FeatureRelayedLookups
	}
	return fastlane.FeatureLookups
}

// Relays counts the relays in the roster.
func (fe *Frontend) Relays() (count int) {
	for _, frontend := range fe.roster.listed() {
		if frontend.Flags&fastlane.IsMember == 0 {
			count++
		}
	}
	return count
}

// SessionForTicket returns the session that a relayed lookup names, or nil if there is none.
func (fe *Frontend) SessionForTicket(id uint64) *fastlane.Session {
	s := fe.sessions.find(id)
	if s == nil || s.ID != id || s.revoked.Load() || !s.isLive() {
		return nil
	}
	return s.Session
}

type lookupService struct {
	gate  *workgate.Gate
	serve func(*Lookup)
}

// lookups are the open lookups of one session: those from its connection, or else its errands.
type lookups struct {
	*lookupService
	session *fastlane.Session
	owner   trust.Owner
	// errands is nil for those from the connection.
	errands *errands
	// Only the caller of take uses these, which are from the last notice of a backlog.
	toldWait time.Duration
	toldAt   time.Time

	mu   sync.Mutex
	open [fastlane.MaxOpenLookups]*Lookup
}

// Lookup is one frame's request for routes.
type Lookup struct {
	of      *lookups
	serial  uint64
	keys    []byte
	hasLeft atomic.Bool
	// from is where an errand came from.
	from udp.Addr
	// queuedFor is set when the work gate starts the lookup.
	takenAt   time.Time
	queuedFor time.Duration
}

// take acts on a Lookup frame. One goroutine at a time may call it.
func (s *lookups) take(f fastlane.Frame, from udp.Addr) {
	l := &Lookup{of: s, serial: f.Serial, keys: slices.Clone(f.Body), from: from}
	l.takenAt = time.Now()
	if s.errands != nil {
		s.errands.desk.underWay.Add(1)
		if s.hasLongHad(l.keys) {
			l.Answer(fastlane.BeginLookupAnswer(nil, fastlane.LookupUnderWay))
			return
		}
	}
	if hasRoom := s.replace(nil, l); !hasRoom {
		l.refuse(fastlane.LookupFailed, errTooManyLookups)
		return
	}
	work := workgate.Work{Class: workgate.LookupFrames, Owner: s.owner, Cost: lookupCost}
	if s.errands != nil {
		work.Cost = errandCost
	}
	for range fastlane.Keys(l.keys) {
		work.Cost += lookupKeyCost
	}
	wait, err := s.gate.Submit(work, l)
	if err != nil {
		l.refuse(fastlane.LookupRefused, err)
	} else if wait >= noticeableWait {
		s.tellOfBacklog(wait)
	}
}

// hasLongHad says that an errand is probably the retry of one that is only late, as while there is
// no leader. Its caller cannot tell that from a loss, and would next make a connection.
func (s *lookups) hasLongHad(keys []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.open[:], func(l *Lookup) bool {
		return l != nil && slices.Equal(l.keys, keys) && time.Since(l.takenAt) >= noticeableWait
	})
}

// tellOfBacklog keeps the caller from hedging, which would bring the same lookup back at several
// times the cost. A notice is repeated only if it is outdated.
func (s *lookups) tellOfBacklog(wait time.Duration) {
	if wait > 2*s.toldWait || time.Since(s.toldAt) > fastlane.BacklogNoticeTime/2 {
		s.toldWait = wait
		s.toldAt = time.Now()
		s.session.SendBacklog(wait)
	}
}

func (s *lookups) replace(old, next *Lookup) (hasFound bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.open[:], old)
	if i >= 0 {
		s.open[i] = next
	}
	return i >= 0
}

// cancelLookups is cancel for all of a session's lookups.
func (s *session) cancelLookups(matches func(serial uint64) bool) {
	if s.lookups != nil {
		s.lookups.cancel(matches)
	}
	if s.errands != nil {
		s.errands.open.cancel(matches)
	}
}

// cancel marks the lookups whose serials match as left by their caller.
func (s *lookups) cancel(matches func(serial uint64) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.open {
		if l != nil && matches(l.serial) {
			l.hasLeft.Store(true)
		}
	}
}

// Keys is the frame's body.
func (l *Lookup) Keys() []byte { return l.keys }

// HasLeft implements workgate.Job.
func (l *Lookup) HasLeft() bool { return l.hasLeft.Load() }

// Start implements workgate.Job.
func (l *Lookup) Start() {
	l.queuedFor = time.Since(l.takenAt)
	if l.HasLeft() {
		l.Answer(nil)
	} else {
		l.of.serve(l)
	}
}

// Answer takes what began with fastlane.BeginLookupAnswer. It never blocks, and keeps none of it.
func (l *Lookup) Answer(answer []byte) {
	l.of.replace(l, nil)
	errands := l.of.errands
	if errands != nil {
		errands.desk.underWay.Add(-1)
	}
	switch {
	case l.HasLeft(): // Nobody would read the answer.
	case errands != nil:
		errands.answer(l, answer)
	default:
		l.of.session.Send(fastlane.Frame{Kind: fastlane.Result, Serial: l.serial, Body: answer})
	}
}

func (l *Lookup) refuse(outcome byte, why error) {
	l.Answer(append(fastlane.BeginLookupAnswer(nil, outcome), why.Error()...))
}
