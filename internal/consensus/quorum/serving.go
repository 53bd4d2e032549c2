package quorum

import (
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// Standing is a member's part in one of the two kinds of quorum check.
type Standing struct {
	Reply PollReply
	// Serves says that the member makes the grants, which it does until MandateEnd.
	Serves     bool
	MandateEnd time.Duration
	// SupportEnd, unless it is zero, is when the reply stops counting (leadership/timekeeping.go).
	SupportEnd time.Duration
}

func (s *Standing) grants(now time.Duration) bool { return s.Serves && now < s.MandateEnd }

func (s *Standing) hasLapsed(now time.Duration) bool {
	return s.SupportEnd != 0 && now >= s.SupportEnd
}

// ServingState is all that a member needs to answer polls. Package leadership makes a new one at
// each change, and nobody may alter it, so any thread can use it without waiting for the member.
// The zero value's replies count for nothing.
type ServingState struct {
	// Term is for a TermCheck, and Timestamps for every other poll.
	Term, Timestamps Standing
	// Oracle is nil unless the member serves timestamps. Only ReplyToPoll may take any from it.
	Oracle *oracle.Oracle
	Clock  oracle.Clock
	// IDFloor is an ID above which a leader must begin, whatever its log says.
	IDFloor uint64
	// PassedMillis is a time that the member may have called past, even if the clock is behind it.
	PassedMillis int64
	// TimestampsEnd is when the horizon runs out (leadership/horizon.go).
	TimestampsEnd time.Duration
	// ReplaceableAt is zero unless the member leads (leadership/deadline.go).
	ReplaceableAt time.Duration
	// LeaseMoves counts the times that this process has claimed, promised or won the timestamp
	// lease, or proposed an era.
	LeaseMoves uint64
	// ExpectsLease says that the member may win the timestamp lease in a moment. Polls that it
	// answers now are worth answering again then.
	ExpectsLease bool
}

// Fence is the highest generation and term that the member knows.
func (s *ServingState) Fence() Fence { return s.Term.Reply.Fence }

// Leads says whether the member has begun to serve as leader. Its mandate may have lapsed since.
func (s *ServingState) Leads() bool { return s.Term.Serves }

// Grants says whether the member has begun to grant timestamps, and under which fence.
// From format level 2, the Term of that fence is a lease.Ballot.
func (s *ServingState) Grants() (Fence, bool) {
	return s.Timestamps.Reply.Fence, s.Timestamps.Serves
}

// HasMandate says whether the member leads, as far as it can tell without asking the others. A
// leader that was paused can be wrong about that, so the answer is only good as a hint.
func (s *ServingState) HasMandate(now time.Duration) bool { return s.Term.grants(now) }

// MayBeReplaced is false if the member leads, and knows that no recovery has replaced its group.
// A quorum check cannot show that, since a recovery needs no majority.
func (s *ServingState) MayBeReplaced(now time.Duration) bool { return now >= s.ReplaceableAt }

// ReplyToPoll answers a frontend that asks for count timestamps, or makes a TermCheck. With a count
// of zero, the frontend only wants to confirm who grants timestamps.
//
// Both the ServingState and now must have been read after the poll arrived. A term that was read
// earlier could predate an election that the poll must reveal.
func (s *ServingState) ReplyToPoll(now time.Duration, count uint32) PollReply {
	asked := &s.Timestamps
	if count == TermCheck {
		asked = &s.Term
		count = 0
	}
	v := asked.Reply
	if s.Clock.Running() {
		v.ClockMillis = s.Clock.Millis(now)
	}
	if asked.hasLapsed(now) {
		v.From = 0
	}
	v.Granted = asked.grants(now) && count <= timestamp.MaxCount
	v.Granted = v.Granted && (count == 0 || now < s.TimestampsEnd)
	if v.Granted && count > 0 {
		v.Last, v.Granted = s.Oracle.Take(count, max(s.Clock.Millis(now), s.PassedMillis))
	}
	if v.Granted {
		v.LeaderClock = now
	}
	return v
}
