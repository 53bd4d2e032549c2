package leadership

import (
	"slices"
	"time"
)

// A voter that is put back with its memory has forgotten its votes, promises and bounds. Any member
// that has heard it since the snapshot shows it that (wasPutBack). A member that has not, and whose
// log is old, takes floors (timekeeping.go). This file is for one that has not, and whose log is
// recent, because it lost touch with the others only a moment ago. In that moment they may have
// chosen a successor, or put timestamps far ahead.
//
// So a voter that has been unheard for absentAfter is in doubt, and stays so when it returns. The
// same goes for one that may have restarted on an older log, which no message can show it. It
// supports none of this member's grants, and the two exchange no promises. The doubt ends once this
// member has learnt the group's present from others. A leader that cannot do so takes floors.

// absentAfter and the leader's lease add up to 2 s, the youngest snapshot that is promised for.
const absentAfter = 2*time.Second - leaseDuration

// Uncounted marks a voter in a grant. No process has such an ID, so its replies count for nothing,
// even in the tallies of release 0.1.1, and the majority stays as large.
const Uncounted ID = 1 << 62

func (n *Node) isInDoubt(p *peer) bool {
	return p != nil && (p.returnedAt != 0 || (p.last.Voter != 0 && n.silence(p) > absentAfter))
}

// noteReturn must see each header before it is recorded.
func (n *Node) noteReturn(p *peer, h Header) {
	if h.Voter != p.last.Voter || h.DiskState != Verified {
		p.returnedAt = 0 // A fresh voter ID has nothing to forget.
	} else if n.silence(p) > absentAfter || n.mayHaveRestartedEarlier(p, h) {
		p.returnedAt = n.Now
	}
}

// mayHaveRestartedEarlier is true for a new process whose log lacks entries that the old one had
// applied. After a longer silence, a snapshot could have all of those and still be 2 s old.
func (n *Node) mayHaveRestartedEarlier(p *peer, h Header) bool {
	isTold := h.LastIndex != 0 || h.Leads
	lacksEntries := isTold && max(h.LastIndex, h.Applied.Index) < p.last.Applied.Index
	wasLongAway := n.Now-p.heardAt > idleRaiseEvery-2*idleTickEvery
	return h.Incarnation != p.last.Incarnation && (lacksEntries || wasLongAway)
}

// greet asks a process that is new to this member for a reply. It tells no leader's time, by which
// that process would begin to support grants before it is in doubt.
func (n *Node) greet(stranger *peer) {
	n.send(stranger, Message{WantsReply: true})
	greeting := &n.ready.Messages[len(n.ready.Messages)-1]
	greeting.LeaderMillis = 0
	greeting.ClockMillis = 0
}

// lastReturn is zero unless a member that has returned is still in doubt.
func (n *Node) lastReturn() (at time.Duration) {
	for _, p := range n.peers {
		at = max(at, p.returnedAt)
	}
	return at
}

func (n *Node) endDoubts() {
	for _, p := range n.peers {
		p.returnedAt = 0
	}
}

// hearPresent takes a message from a serving leader whose clock this follower has checked.
func (n *Node) hearPresent(m Message) {
	hasItsLog := n.raft != nil && n.log.lastIndex() >= m.Applied.Index
	if m.Leads && hasItsLog && m.Echo >= n.lastReturn() {
		n.endDoubts()
	}
}

// awaitsOtherVoters holds the opening of a term back, unless it will take floors anyway.
func (n *Node) awaitsOtherVoters() bool {
	return n.lastReturn() != 0 && n.clock.Running() && !n.logIsOld() && !n.termIsFloor()
}

// judgeReturns ends a leader's doubts once it is followed by a majority that is beyond doubt, or by
// every voter. If only those in doubt complete its majority, it goes on in a term that is a floor.
func (n *Node) judgeReturns() {
	since := n.lastReturn()
	if n.leading == nil || since == 0 {
		return
	}
	others := n.otherVoters()
	following := slices.DeleteFunc(slices.Clone(others), func(p *peer) bool {
		return p.confirmedTerm != n.leading.term || p.confirmed < since
	})
	sure := slices.DeleteFunc(slices.Clone(following), n.isInDoubt)
	hasFloors := n.serving() && n.leading.tookFloorsAt >= since
	mayYetFollow := func(p *peer) bool { return n.up(p) && !slices.Contains(following, p) }
	hasWaited := n.Now-since > upWithin || !slices.ContainsFunc(others, mayYetFollow)
	hasWaited = hasWaited && 1+len(following) >= n.majority()
	switch {
	case 1+len(sure) >= n.majority() || len(following) == len(others) || hasFloors:
		n.endDoubts()
	case hasWaited && (n.serving() || n.awaitsOtherVoters()):
		n.enterFloorTerm()
	}
}
