package ticketed

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// A session goes only forwards through these states.
const (
	pending uint32 = iota
	proved
	ended
)

// Session is one that a ticket has opened. Its methods allocate nothing, never wait, and are safe
// for concurrent use.
type Session struct {
	Lane *fastlane.Session
	// Addr is where its Open came from.
	Addr netip.AddrPort

	state  atomic.Uint32
	endsAt time.Duration
	// checkedInAt is the time of the last CheckIn, or else of the Open.
	checkedInAt atomic.Int64
	grant       *grant
	door        *Door
}

// Verdict is what becomes of an authentic datagram.
type Verdict uint8

// These are the verdicts.
const (
	Serve Verdict = iota
	// AnswerGone has its sender open a new session.
	AnswerGone
	// Done needs nothing more.
	Done
)

// Take judges a datagram that has opened under the session's key.
func (s *Session) Take(now time.Duration, kind fastlane.Kind, from netip.AddrPort) Verdict {
	if kind == fastlane.Goodbye {
		s.end() // Its gateway may have lost the address, and a replay finds the session ended.
		return Done
	}
	if from != s.Addr || now >= s.endsAt {
		return AnswerGone
	}
	if s.state.Load() == pending && s.state.CompareAndSwap(pending, proved) {
		s.door.host.Count(1)
	}
	if !s.IsLive() {
		return AnswerGone
	}
	return Serve
}

// IsLive says that the session has been proved, and has not ended.
func (s *Session) IsLive() bool { return s.state.Load() == proved && !s.grant.isRevoked.Load() }

// Holder is what the session's ticket says of its gateway.
func (s *Session) Holder() fastlane.Holder { return s.grant.holder }

// Revoked returns a flag that is set once either certificate has been revoked.
func (s *Session) Revoked() *atomic.Bool { return &s.grant.isRevoked }

// CheckedIn keeps the session alive. Call it only for a CheckIn that is no replay.
func (s *Session) CheckedIn(now time.Duration) { s.checkedInAt.Store(int64(now)) }

func (s *Session) end() {
	if s.state.Swap(ended) == proved {
		s.door.host.Count(-1)
	}
}

func (s *Session) isOver(now, idleLimit time.Duration) bool {
	isIdle := now-time.Duration(s.checkedInAt.Load()) > idleLimit
	return isIdle || now >= s.endsAt || s.state.Load() == ended || s.grant.isRevoked.Load()
}
