package leadership

import (
	"math"
	"time"
)

// A recovery may replace a majority that is only cut off. It first waits until the last roll that
// the keepers have stored is RollValidity old, and the old group must have stopped by then. The
// group's clock cannot see to that. It leaves out any pause that most wall clocks deny, and after a
// restart it has only those to go by.
//
// So each roll has a deadline on the monotonic clock:
//
//  1. The leader counts it from when it applies the roll, which is before any keeper is sent it. It
//     comes into force once the roll is settled.
//  2. A follower is told what remains, and counts that from when it sent the message that the
//     leader has answered. So a later leader inherits the deadline, and never a later one.
//  3. A process that has done neither has no deadline, and must first settle a roll.
//
// Past the deadline, a group gives no timestamps, and no routes to gateways, unless it hears all
// its members (horizon.go) and its log is not in doubt (unproven.go). See spec/deadline.pml and
// journal/bugs/old-majority-drops-pauses.md.

// RollValidity is how long a roll lets a group serve.
const RollValidity = 30 * time.Second

// applyOwnHorizon follows a command of this leader's that has published or settled a roll.
func (n *Node) applyOwnHorizon(before State) {
	isSettled := n.horizon.current().IsSettled
	if !isSettled {
		n.leading.publishedAt = n.Now
	}
	// A recovery that finds a cluster's first roll waits for it, even if it was never settled.
	if isSettled || before.Records[HorizonKey] == nil {
		n.rollDeadline = n.leading.publishedAt + RollValidity
	}
}

// inheritDeadline takes a message from a leader that serves.
func (n *Node) inheritDeadline(m Message) {
	if m.RollLeft > 0 {
		n.rollDeadline = max(n.rollDeadline, m.Echo+m.RollLeft)
	}
}

// rollEnd is the moment of steady time at which the roll runs out. The group's clock can bring it
// forward, which covers a member whose monotonic clock has stood still, or was put back.
func (n *Node) rollEnd() time.Duration {
	h := n.horizon.current()
	if h == nil {
		return math.MaxInt64
	}
	reserveAt := time.Duration(h.Millis-ReserveMillis-n.clock.Millis(0)) * time.Millisecond
	return min(n.rollDeadline, reserveAt)
}

// replaceableAt is the moment of steady time from which a later generation may be serving.
func (n *Node) replaceableAt() time.Duration {
	end := n.rollEnd()
	// A restore needs no member, so hearing them all shows nothing if they may all have been off.
	if end < n.Now+AllHeardValidity && !n.state.isUnproven() {
		return max(end, n.peers.allHeardUntil(n.hardState.Voter, n.horizon.current().Voters))
	}
	return end
}
