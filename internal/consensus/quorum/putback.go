package quorum

import (
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

// A leader that is put back with its memory may run again while its followers still support it
// (leadership/timekeeping.go). Their first message shows it its own future, but a poll can come
// sooner. So a grant tells the leader's monotonic clock, and a follower's reply tells the latest
// reading of that same clock that it has heard. A grant is made after its check began. If the
// leader's clock had passed the grant's reading by then, it has gone back, and that reply does not
// support the grant.
//
// A follower may rightly hear a later reading while the check is under way, so the frontend allows
// for the check's age. No two clocks are compared, and the group's clock plays no part, so neither
// a wrong clock in a follower nor the horizon's reserve matters. If the leader's clock runs too
// fast for that allowance, its own frontend still passes, and the others take detours through it.
//
// journal/bugs/leader-put-back-quickly.md works out how young a snapshot must be to escape.

// leaderReached takes a reply's reading back to the start of its check.
func leaderReached(v *PollReply, age time.Duration) time.Duration {
	return max(v.LeaderClock-timestamp.ClockAllowance(age), 0)
}

// heardFutureOf says whether a reply shows that the grant's leader has been put back.
func (w *reportedFence) heardFutureOf(grant *PollReply) bool {
	return w.leaderReached > grant.LeaderClock && grant.LeaderClock > 0 && w.fence == grant.Fence
}

// showsRollback says whether either the grant or the reply comes from a member that was put back.
// A follower that was may have forgotten the vote with which it deposed the grant's leader. And one
// that is still in an earlier era has no reading of that leader's own clock.
//
// The other of the two must tell the right time. So a member whose clock leaves out a pause neither
// grants nor supports a grant, until the wall clocks or a leader have corrected it.
func (w *reportedFence) showsRollback(grant *PollReply, age time.Duration) bool {
	return w.heardFutureOf(grant) || timestamp.AreFarApart(w.clockMillis, grant.ClockMillis, age)
}
