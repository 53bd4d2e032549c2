package torture

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
)

// A fault that ends before a timer fires hides whatever the system does when it does fire. So some
// rounds hold their faults in force for one of holdDurations, which are used in turn.
//
//   - 16 s outlasts the demotion of a silent member (10 s) and an idle session (15 s).
//   - 40 s outlasts a stalled link or move (30 s) and the wait for a new member to be known (35 s).
//   - 70 s outlasts the planner's timers of a minute.
//
// The remaining timers run for 10 minutes to 2 hours. A leap of the monotonic clock fires those.
var holdDurations = []time.Duration{shortestHold, 40 * time.Second, shortestHold, 70 * time.Second}

const (
	shortestHold = 16 * time.Second
	clockLeap    = 3 * time.Hour
	// holdOneIn is the odds, one in this many, that a round holds its faults although none of them
	// asks for that.
	holdOneIn = 6
)

// DefaultLongest returns a Config.Longest that leaves a run of this duration time for many rounds.
func DefaultLongest(duration time.Duration) time.Duration { return max(duration/6, shortestHold) }

// holdFaults keeps the faults in force for the next of holdDurations, and audits `status` all that
// time.
func (r *round) holdFaults() {
	fitting := slices.DeleteFunc(slices.Clone(holdDurations), func(hold time.Duration) bool {
		return hold > max(r.Longest, shortestHold)
	})
	if r.failed() {
		return
	}
	hold := fitting[int(r.holdsUsed.Add(1)-1)%len(fitting)]
	r.note("hold the faults for %v", hold)
	r.countReached("faults held for " + hold.String())
	r.auditStatus(hold)
	if r.draws("clock-leap") && r.coinFlip() {
		r.leapClock()
		r.countReached("faults held across a leap of a steady clock")
		machine.Sleep(r.ctx, 3*time.Second)
	}
}

// maybeHoldFaults calls holdFaults with odds of one in oneIn, if the run allows long holds. It
// reports whether it did.
func (r *round) maybeHoldFaults(oneIn int) bool {
	if r.Longest == 0 || r.IntN(oneIn) != 0 {
		return false
	}
	r.holdFaults()
	return true
}

// waitOrHoldFaults holds the faults one time in three, if the run allows long holds, and otherwise
// waits briefly.
func (r *round) waitOrHoldFaults(least, most time.Duration) {
	if !r.maybeHoldFaults(3) {
		r.wait(least, most)
	}
}

// leapClock moves one node's monotonic clock 3 hours ahead.
func (r *round) leapClock() { r.leap(r.clockVictim()) }

// clockVictim chooses a node to get a wrong clock. It reuses an earlier victim where a new one
// would give more than a minority wrong clocks in this round.
func (r *round) clockVictim() *cluster.Node {
	n := r.victim(r)
	if len(r.skewed) >= max(1, len(r.cluster.Members)/2) {
		n = r.skewed[0]
	}
	r.skewed = append(r.skewed, n)
	return n
}

func (r *round) leap(n *cluster.Node) {
	r.note("the monotonic clock of %s leaps %v", n.Name, clockLeap)
	n.Host.Leap(clockLeap)
}
