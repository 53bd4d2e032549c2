package store

import (
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/store/wire"
)

// A coordinator that has lost routes has nothing to compare a report with, so a leader that was
// deposed a moment ago could make it give out an older epoch. Such a coordinator demands a quorum
// check before each range's first report. The check is the one that a read makes, and involves no
// clock. It shows that the range had no later leader at some moment in the coordinator's term, and
// so that no earlier term can have given out a later route.

// recheck is a replica's quorum check for one coordinator, in one Raft term.
type recheck struct {
	quorumCheck
	fence leadership.Fence
	term  uint64
	// passed outlasts changes to the range's replicas, which this leader makes itself.
	passed bool
}

// beginRechecks takes a coordinator's demand, which lasts until the node learns of a later one.
func (n *node) beginRechecks(by leadership.Fence) {
	if by != n.fence {
		return
	}
	n.recheckFor = by
	n.confirmation.doneFor = by
	n.reportAll()
}

// reportsUnchecked says whether reports must admit that they had no quorum check. PD has no fence,
// and cannot demand one.
func (n *node) reportsUnchecked() bool { return n.recheckFor != n.fence }

// passesRecheck says whether r has passed any quorum check that the coordinator demands before a
// report. If it has not, the check is sent.
func (n *node) passesRecheck(r *replica) bool {
	if n.reportsUnchecked() || n.fence == (leadership.Fence{}) {
		return true
	}
	if r.recheck == nil || r.recheck.fence != n.fence || r.recheck.term != r.Term {
		r.recheck = &recheck{quorumCheck: n.newQuorumCheck(r), fence: n.fence, term: r.Term}
	}
	r.recheck.passed = r.recheck.passed || r.Majority(r.recheck.counts)
	if !r.recheck.passed {
		n.sendQuorumCheck(r, &r.recheck.quorumCheck)
	}
	return r.recheck.passed
}

// noteRecheck takes the answer of a replica that has seen no later term.
func (q *reportQueue) noteRecheck(r *replica, m wire.Message) {
	if r.recheck == nil || r.recheck.id != m.Index || r.recheck.passed {
		return
	}
	r.recheck.agree(r, m.From)
	if r.Majority(r.recheck.counts) {
		r.recheck.passed = true
		q.addInBulk(r) // It keeps the urgency with which it was postponed.
	}
}
