package leadership

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Fitness orders the members that could lead, best first.
type Fitness uint8

const (
	Fit   Fitness = iota
	Shaky         // It has just started, or paused.
	Sick          // Its disk is slow, hung or full, or it is shutting down.
)

func (n *Node) fitness() Fitness {
	switch {
	case n.retiring || n.Now < n.disk.sickUntil || n.disk.stuckFor(n.Now) > slowWrite:
		return Sick
	case n.Now < n.shakyUntil:
		return Shaky
	}
	return Fit
}

const (
	// A leader is suspected after twice the longest silence that it has lately come back from, within these bounds.
	minPatience = 120 * time.Millisecond
	maxPatience = 240 * time.Millisecond
	// forgetSilence is how much faster time passes than a remembered silence shrinks.
	forgetSilence = 1000

	turnLength = 8 * time.Millisecond
	// sickDelay gives every healthy member several tries first.
	sickDelay = 250 * time.Millisecond
	// maxDoublings bounds the back-off of a candidate whose voters have slow disks.
	maxDoublings = 7
	// maxYields keeps a better member that cannot win, and asks for ever, from blocking us.
	maxYields = 2
)

// election replaces Raft's random timers. Members stand in a known order, so the first try usually wins.
type election struct {
	leader         ID
	heardLeader    time.Duration
	longestSilence time.Duration

	suspecting bool
	campaignAt time.Duration
	// doublings counts the terms that have passed without a leader.
	doublings int
	term      uint64
	// yielded is set once a better member has asked for our pre-vote, so that two never split a term.
	yielded bool
	yields  int
	// early is a pre-vote that Raft ignored because we still trusted the leader.
	early   *pb.Message
	earlyAt time.Duration
}

func (n *Node) stepElection(p *peer, m *pb.Message) {
	e := &n.election
	switch m.GetType() {
	case pb.MsgHeartbeat, pb.MsgApp, pb.MsgSnap:
		if m.GetTerm() >= n.ballot.Term {
			n.hearLeader(p)
		}
	case pb.MsgPreVote:
		if !e.suspecting && n.reign == nil {
			e.early, e.earlyAt = m, n.Now
		} else if e.yields < maxYields && n.outranks(p, m) {
			e.yielded = true
			e.yields++
			e.campaignAt = max(e.campaignAt, n.Now+n.turn())
		}
	case pb.MsgPreVoteResp:
		if e.yielded && !m.GetReject() {
			return
		}
	case pb.MsgTimeoutNow:
		if n.retiring {
			return
		}
	}
	n.stepRaft(m)
}

func (n *Node) hearLeader(p *peer) {
	e := &n.election
	var longest time.Duration
	if silence := n.Now - e.heardLeader; e.leader == p.ID() && silence < maxPatience {
		longest = max(silence, e.longestSilence-silence/forgetSilence)
	}
	*e = election{leader: p.ID(), heardLeader: n.Now, longestSilence: longest, early: e.early, earlyAt: e.earlyAt}
}

// LinkDown reports that a member's connection has closed. That is how a crash looks, so there is no need to wait;
// if it was only the connection, the others will refuse the pre-vote.
func (n *Node) LinkDown(t Time, name string) {
	n.advance(t)
	if p := n.peer(IDOf(name)); p != nil && n.raft != nil {
		p.excused, p.closedUntil = -upWithin, n.Now+beatEvery
		if p.ID() == n.election.leader && !n.election.suspecting {
			n.suspect()
		}
	}
	n.settle()
}

func (n *Node) watchLeader() {
	e := &n.election
	if n.reign != nil {
		return
	}
	patience := min(max(2*e.longestSilence, minPatience), maxPatience)
	if !e.suspecting && (n.Now-e.heardLeader > patience || n.majority() == 1 && e.leader == 0) {
		n.suspect()
	}
	// A member that is waiting for its disk has a vote to deliver, or is no use as a leader.
	if e.suspecting && n.Now >= e.campaignAt && n.disk.last() == nil && !n.retiring {
		e.yielded, e.campaignAt = false, n.Now+2*n.turn()+n.jitter(2*n.turn())
		_ = n.raft.Campaign() // It only fails to start, for a learner.
	}
}

func (n *Node) suspect() {
	e := &n.election
	e.suspecting, e.campaignAt = true, n.Now
	for _, p := range n.otherVoters() {
		if p.ID() != e.leader && n.up(p) && p.last.Standing == Current && n.before(p) {
			e.campaignAt += n.turn()
		}
	}
	if n.fitness() == Sick {
		e.campaignAt += sickDelay
	}
	_ = n.raft.ForgetLeader() // It has no way to fail.
	if early := e.early; early != nil && n.Now-e.earlyAt < 2*beatEvery {
		if p := n.peer(ID(early.GetFrom())); p != nil {
			n.stepElection(p, early)
		}
	}
	e.early = nil
}

// awaitElection leaves time for the vote that has just begun, or that we have just cast.
func (n *Node) awaitElection() {
	e := &n.election
	if n.reign != nil || n.raft.BasicStatus().Lead != 0 {
		return
	}
	if e.term != n.ballot.Term {
		e.term, e.doublings = n.ballot.Term, min(e.doublings+1, maxDoublings)
	}
	wait := n.turn()<<e.doublings + 2*n.turn() + 3*min(n.disk.lastTook, slowWrite)
	e.suspecting, e.campaignAt = true, n.Now+wait+n.jitter(wait/2)
}

// turn is long enough for a member's pre-vote to reach us and its vote to follow.
func (n *Node) turn() time.Duration {
	var slowest time.Duration
	for _, p := range n.otherVoters() {
		if n.up(p) {
			slowest = max(slowest, p.roundTrip)
		}
	}
	return turnLength + min(2*slowest, maxPatience)
}

func (n *Node) before(p *peer) bool {
	return cmp.Or(cmp.Compare(p.last.Fitness, n.fitness()), cmp.Compare(p.Name, n.self.Name)) < 0
}

// outranks says that a pre-candidate should win rather than us.
func (n *Node) outranks(p *peer, preVote *pb.Message) bool {
	last := n.log.lastIndex()
	lastTerm, _ := n.log.Term(last)
	byLog := cmp.Or(cmp.Compare(preVote.GetLogTerm(), lastTerm), cmp.Compare(preVote.GetIndex(), last))
	return preVote.GetTerm() > n.ballot.Term && (byLog > 0 || byLog == 0 && n.before(p))
}
