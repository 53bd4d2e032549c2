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
//
// The checks pass between storage nodes, and cost the coordinator nothing. So a node makes them all
// first, and then sends a digest as usual. Millions of reports would take minutes, and would begin
// again in each term until one had lasted that long.

const (
	checkedDigestLevel = 2
	// rechecksPerTick spreads the checks of 8,000 ranges over 0.4 s.
	rechecksPerTick = 2048
	// recheckWaitTicks is how long the digest waits after the last check was sent or passed. The
	// ranges whose checks are still open then report by themselves.
	recheckWaitTicks = ticksPerSecond
)

// recheckPass is the checks that come before a digest.
type recheckPass struct {
	unsent []*replica
	open   map[*replica]bool
	endsAt tick
}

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
	if n.checksDigest() {
		n.beginConfirmation()
	} else {
		n.confirmation = confirmation{doneFor: by}
		n.reportAll()
	}
}

// checksDigest says that a digest comes after quorum checks, and says so. Release 0.1.1 would take
// such a digest even from a node that has been given up.
func (n *node) checksDigest() bool {
	return n.owesRechecks() && n.formatLevel() >= checkedDigestLevel
}

func (n *node) owesRechecks() bool {
	return !n.reportsUnchecked() && n.fence != (leadership.Fence{})
}

func (n *node) beginRecheckPass() {
	pass := &n.confirmation.checks
	pass.open = map[*replica]bool{}
	for _, r := range n.replicas {
		if r.leads() {
			pass.unsent = append(pass.unsent, r)
		}
	}
	n.advanceRecheckPass()
}

func (n *node) isInRecheckPass() bool {
	return n.owesRechecks() && n.confirmation.checks.open != nil
}

func (n *node) advanceRecheckPass() {
	if !n.isInRecheckPass() {
		return
	}
	pass := &n.confirmation.checks
	count := min(len(pass.unsent), rechecksPerTick)
	for _, r := range pass.unsent[:count] {
		if n.hasReplica(r) && r.leads() && n.mayReport(r) && !n.passesRecheck(r) {
			pass.open[r] = true
			pass.endsAt = n.now + recheckWaitTicks
		}
	}
	pass.unsent = pass.unsent[count:]
	n.endRecheckPassIfOver()
}

func (n *node) endRecheckPassIfOver() {
	pass := &n.confirmation.checks
	if len(pass.unsent) == 0 && (len(pass.open) == 0 || n.now >= pass.endsAt) {
		*pass = recheckPass{}
		n.reports.wakeSender()
	}
}

// reportsUnchecked says whether reports must admit that they had no quorum check. PD has no fence,
// and cannot demand one.
func (n *node) reportsUnchecked() bool { return n.recheckFor != n.fence }

// passesRecheck says whether r has passed any quorum check that the coordinator demands before a
// report. If it has not, the check is sent.
func (n *node) passesRecheck(r *replica) bool {
	if !n.owesRechecks() {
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
func (n *node) noteRecheck(r *replica, m wire.Message) {
	if r.recheck == nil || r.recheck.id != m.Index || r.recheck.passed {
		return
	}
	r.recheck.agree(r, m.From)
	if !r.Majority(r.recheck.counts) {
		return
	}
	r.recheck.passed = true
	n.reports.ranges.Resume(r)
	if pass := &n.confirmation.checks; pass.open[r] {
		delete(pass.open, r)
		pass.endsAt = n.now + recheckWaitTicks
		n.endRecheckPassIfOver()
	}
}
