package leadership

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft's followers stand for election after a random timeout, which must be many round trips long
// or they would split the vote. Gateways would wait for all of that. So here Raft's followers are
// never ticked, and this file starts their campaigns instead. Once the leader is suspected, the
// members stand in an order that all of them know: the fittest first, and then by name. Each waits
// only long enough to hear the pre-votes of those before it, so the first try usually wins.
//
// Nothing here bears on safety, since Raft still decides who gets a vote.

const (
	// A leader is suspected once its heartbeats have been missing for twice the longest silence
	// that it has lately come back from, but within these bounds.
	minLeaderTimeout = 120 * time.Millisecond
	maxLeaderTimeout = 240 * time.Millisecond
	// The longest silence is forgotten gradually: by 1 ms in every forgetSilence ms.
	forgetSilence = 1000

	// minStagger is the part of the stagger that does not depend on the network.
	minStagger = 8 * time.Millisecond
	// A member waits for headStart and two round trips for each member that should stand before it.
	headStart = 3 * time.Millisecond
	// A Sick member waits for sickDelay more, which gives every healthy member several tries first.
	sickDelay = 250 * time.Millisecond
	// maxDoublings bounds the exponential backoff of a candidate whose voters have slow disks.
	maxDoublings = 7
	// maxYields is how often in one term this member stands back for a better one. Without a bound,
	// a better member that cannot win, and keeps asking, would block every election.
	maxYields = 2
)

// election is a follower's view of its leader, and its part in electing the next one.
type election struct {
	// leader is the ID of the name of the last leader, which was last heard at heardLeader.
	leader         ID
	heardLeader    time.Duration
	longestSilence time.Duration

	// suspecting says that this member has no leader that it trusts. It stands at campaignAt.
	suspecting bool
	campaignAt time.Duration
	// inLine says that this member has yet to stand against the leader that it suspects.
	inLine bool
	// doublings counts the terms that have passed without a leader, of which term is the latest.
	doublings int
	term      uint64
	// awaitedAt is when this member last began or joined an election, or zero (awaitsSlowDisks).
	awaitedAt time.Duration
	// yielded is set once a better member has asked for our pre-vote. We then ignore the pre-votes
	// that we get ourselves, so that the two do not split the vote.
	yielded   bool
	yields    int
	yieldedAt time.Duration
	// early is a request for our pre-vote that Raft ignored, because we still trusted the leader.
	// If we come to suspect the leader a moment later, it is answered after all.
	early   *pb.Message
	earlyAt time.Duration

	canvass canvass
	// needsDoubtedSince is since when this member, as a candidate or as the leader, has had a
	// majority only with voters that are in doubt, most lately at neededDoubtedAt.
	needsDoubtedSince, neededDoubtedAt time.Duration
}

// stepElection looks at a Raft message for what it says about leaders and candidates, and then
// passes it to Raft.
func (n *Node) stepElection(p *peer, m *pb.Message) {
	e := &n.election
	switch m.GetType() {
	case pb.MsgHeartbeat, pb.MsgApp, pb.MsgSnap:
		if m.GetTerm() >= n.hardState.Term {
			e.hearLeader(n.Now, p)
		}
	case pb.MsgPreVote:
		if !e.suspecting && n.leading == nil {
			e.early = m
			e.earlyAt = n.Now
		} else if e.yields < maxYields && (n.outranks(p, m) || n.cameFirst(p, m)) {
			n.yield()
		} else if e.inLine && n.log.compareWith(m) < 0 && n.health.fitness() < LatelySlow {
			// The member whose turn it is cannot win our vote, so there is no use in waiting for
			// it.
			e.campaignAt = n.Now
		}
	case pb.MsgPreVoteResp:
		if !m.GetReject() && (e.yielded || n.tooSoonToElect(p)) {
			return
		}
	case pb.MsgVote:
		// The candidate already has a majority of pre-votes. If a late heartbeat of the old leader
		// has come in since, Raft would ignore this request, and the term would be wasted.
		if m.GetTerm() > n.hardState.Term && n.leading == nil && n.peers.admitted(p) {
			_ = n.raft.ForgetLeader() // It has no way to fail.
		}
	case pb.MsgTimeoutNow:
		if n.health.retiring {
			return
		}
	}
	if grantsVote(m) {
		n.keepVote(p, m)
		return
	}
	n.stepRaft(m)
}

// yield stands back for a pre-candidate. Slow disks may hold up first the answers to it, and then
// its request for votes. It asks many times meanwhile, which counts as once.
func (n *Node) yield() {
	e := &n.election
	e.yielded = true
	forDisks := 2 * n.health.majoritysWrite()
	if n.Now-e.yieldedAt >= forDisks {
		e.yields++
		e.yieldedAt = n.Now
	}
	e.campaignAt = max(e.campaignAt, n.Now+n.stagger()+forDisks)
}

// hearLeader ends any suspicion, and remembers how long the leader was silent.
func (e *election) hearLeader(now time.Duration, p *peer) {
	var longest time.Duration
	silence := now - e.heardLeader
	if e.leader == p.ID() && silence < maxLeaderTimeout && !p.last.Idle {
		longest = max(silence, e.longestSilence-silence/forgetSilence)
	}
	*e = election{
		leader:         p.ID(),
		heardLeader:    now,
		longestSilence: longest,
		early:          e.early,
		earlyAt:        e.earlyAt,
	}
}

// LinkDown reports that a member's connection has closed, and last is the last header that came on
// it. That is how a crash looks, so a leader is suspected without waiting for a timeout. If only
// the connection failed, the others still hear the leader, and refuse our pre-vote.
//
// Just after a long pause of this process it shows nothing. The peers have given up a connection in
// each second of that pause, and all of those are found closed now.
func (n *Node) LinkDown(t Time, last Header) {
	n.advanceTime(t)
	p := n.peers.find(last.From.ID())
	justWoke := n.Now < n.wakingUntil
	if p != nil && n.raft != nil && p.last.Incarnation == last.Incarnation && !justWoke {
		p.excused = -upWithin
		p.closedUntil = n.Now + tickEvery
		if p.ID() == n.election.leader && !n.election.suspecting {
			n.suspect()
		}
	}
	n.react()
}

// watchLeader suspects a leader that is silent or slow, and campaigns when it is this member's
// turn.
func (n *Node) watchLeader() {
	e := &n.election
	if n.leading != nil {
		return
	}
	timeout := min(max(2*e.longestSilence, minLeaderTimeout), maxLeaderTimeout)
	if n.idle() {
		timeout += 2 * idleTickEvery
	}
	timeout = max(timeout, n.health.leastPatience(n.election.leader))
	ignoresPolls := n.leaderIgnoresPolls()
	alone := n.peers.majority() == 1 && e.leader == 0
	if !e.suspecting && (ignoresPolls || n.Now-e.heardLeader > timeout || alone) {
		n.suspect()
	}
	if e.suspecting && n.Now >= e.campaignAt && n.awaitsSlowDisks() {
		e.campaignAt = n.Now + 2*n.stagger() + n.jitter(2*n.stagger())
	}
	// A member that is waiting for its disk does not stand. Either the write is a vote for another
	// member, or the disk is too slow for a leader.
	if e.suspecting && n.Now >= e.campaignAt && n.writes.last() == nil && !n.health.retiring {
		e.yielded = false
		e.campaignAt = n.Now + 2*n.stagger() + n.jitter(2*n.stagger())
		e.inLine = false
		e.canvass = canvass{}
		_ = n.raft.Campaign() // It only fails to start, for a learner.
	}
}

// suspect stops trusting the leader, and takes this member's place in the line of candidates.
func (n *Node) suspect() {
	e := &n.election
	e.suspecting = true
	e.campaignAt = n.Now
	e.inLine = true
	for _, p := range n.peers.otherVoters() {
		mayStand := p.ID() != e.leader && n.peers.up(p) && n.peers.admitted(p) &&
			!n.isLostWithLeader(p)
		if mayStand && n.standsBefore(p) {
			e.campaignAt += headStart + min(2*p.minRoundTrip(), maxLeaderTimeout)
		}
	}
	if n.health.fitness() == Sick {
		e.campaignAt += sickDelay
	}
	_ = n.raft.ForgetLeader() // It has no way to fail.
	if early := e.early; early != nil && n.Now-e.earlyAt < maxSlack {
		if p := n.peers.withVoterID(ID(early.GetFrom())); p != nil {
			n.stepElection(p, early)
		}
	}
	e.early = nil
}

// awaitElection puts this member's next campaign off, to leave time for the election that it has
// just begun or voted in.
func (n *Node) awaitElection() {
	e := &n.election
	if n.leading != nil || n.raft.BasicStatus().Lead != 0 {
		return
	}
	if e.term != n.hardState.Term {
		e.term = n.hardState.Term
		e.doublings = min(e.doublings+1, maxDoublings)
		e.yields = 0
	}
	e.inLine = false
	e.awaitedAt = n.Now
	// Only the allowance for the voters' disks doubles with each failed term, since they tell only
	// of slow writes. The allowances for the network and for our own disk are measured.
	wait := minStagger<<e.doublings + 3*n.stagger() + 3*min(n.writes.lastTook, slowWrite)
	e.suspecting = true
	e.campaignAt = n.Now + wait + n.jitter(wait/2)
}

// awaitsSlowDisks says that the last election may still be on its way through the voters' disks.
// A new campaign would void its votes, and take just as long.
func (n *Node) awaitsSlowDisks() bool {
	since := n.election.awaitedAt
	return since != 0 && n.Now-since < writesToElect*n.health.majoritysWrite()
}

// majoritysWrite is how long the quickest majority of the voters takes for a write, if that is
// slow, and otherwise zero. So one hung disk holds no healthy majority up.
func (h *health) majoritysWrite() time.Duration {
	writes := []time.Duration{ifSlow(h.writes.usuallyTakes)}
	for _, p := range h.peers.otherVoters() {
		if h.peers.up(p) && h.peers.admitted(p) && !p.diskHasFailed() {
			writes = append(writes, p.last.WritesTake)
		}
	}
	if len(writes) < h.peers.majority() {
		return 0
	}
	slices.Sort(writes)
	return min(writes[h.peers.majority()-1], failedWrite)
}

// stagger is the gap between two candidates. It is long enough for a member's pre-vote to reach us,
// and for its vote to follow. The last leader may be suspected because it is slow, so its round
// trip counts only if there is no majority without it.
func (n *Node) stagger() time.Duration {
	voters := slices.DeleteFunc(n.peers.otherVoters(), func(p *peer) bool { return !n.peers.up(p) })
	if len(voters) >= n.peers.majority() {
		voters = slices.DeleteFunc(voters, func(p *peer) bool {
			return p.ID() == n.election.leader
		})
	}
	var slowest time.Duration
	for _, p := range voters {
		slowest = max(slowest, p.roundTrip)
	}
	return minStagger + min(2*slowest, maxLeaderTimeout)
}

// standsBefore says whether a peer comes before this member in the line of candidates. Among
// equally fit ones the better zone is first. Next is the holder of the lease, since it would
// otherwise have to hand over.
func (n *Node) standsBefore(p *peer) bool {
	if byZone := n.health.compareZones(p.last.Zone, n.config.Zone); byZone != 0 {
		return cmp.Or(cmp.Compare(p.last.Fitness, n.health.fitness()), byZone) < 0
	}
	if p.last.Fitness == n.health.fitness() && (n.holdsApart() || n.holderPeer() == p) {
		return !n.holdsApart()
	}
	byFitness := cmp.Compare(p.last.Fitness, n.health.fitness())
	return cmp.Or(byFitness, cmp.Compare(p.Name, n.self.Name)) < 0
}

// outranks says whether a pre-candidate should win rather than this member.
func (n *Node) outranks(p *peer, preVote *pb.Message) bool {
	byLog := n.log.compareWith(preVote)
	return preVote.GetTerm() > n.hardState.Term && (byLog > 0 || (byLog == 0 && n.standsBefore(p)))
}

// cameFirst says that a pre-candidate which is fit to lead has asked before this member has stood.
// It is about to get our pre-vote, so standing as well could only split the term. If no
// majority has quick disks, any will do, since a split then costs many seconds.
func (n *Node) cameFirst(p *peer, preVote *pb.Message) bool {
	canWin := preVote.GetTerm() > n.hardState.Term && n.log.compareWith(preVote) >= 0
	if n.health.majoritysWrite() > 0 && n.leading == nil {
		return canWin && n.raft.BasicStatus().RaftState != raft.StatePreCandidate
	}
	return n.election.inLine && canWin && p.last.Fitness < LatelySlow
}

// compareWith is positive if a pre-candidate's log is better than this, and negative if worse.
func (l memoryLog) compareWith(preVote *pb.Message) int {
	last := l.lastIndex()
	lastTerm, _ := l.Term(last)
	return cmp.Or(cmp.Compare(preVote.GetLogTerm(), lastTerm),
		cmp.Compare(preVote.GetIndex(), last))
}
