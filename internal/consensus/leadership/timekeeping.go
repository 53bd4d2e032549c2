package leadership

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A machine that is put back with its memory, as from a snapshot of a running VM, has its rollback
// marker put back too, so its disk passes for verified. Suppose that a and b go on serving while c
// is cut off, that a then dies, and that b is put back. Now b and c are a majority that knows
// nothing of the later ceilings. What was committed meanwhile is lost, and nothing can help that:
// b might as well have been suspended. But c has kept the group's time, and every timestamp and ID
// that a and b handed out was bounded by that time. Three rules make use of this:
//
//  1. A follower's poll replies count only while it has lately heard a leader whose clock is not
//     behind the time that it has kept itself (hearLeadersClock). So c confirms none of b's grants,
//     from the moment that b wakes.
//  2. A leader that has no majority without the members that are ahead of it takes their time, and
//     ends its term (judgeClocks). If it does have such a majority, then one of those members has
//     not been put back, so those that are ahead are wrong, and it overrules them.
//  3. A leader that needs b's vote starts above floors (doubt.go and floor.go).
//
// A member's kept time leaves out every jump of its monotonic clock, and gains nothing on its wall
// clock while it is cut off. So a wrong member can move the group's time only if it is needed for a
// majority, and only by as much as both of its clocks have gained meanwhile.
//
// Rule 1 leaves out a follower that has heard b lead within the last second. Frontends cover that
// case (quorum/putback.go).
//
// These rules only add refusals and floors, so the argument in doc.go still uses no clock.
// journal/members-time-floor.md has the designs that were weighed.

const (
	// maxClockLagMillis is how far a leader's clock may be behind a member's kept time. Ordinary
	// causes, such as the delay of a message, stay far below it.
	maxClockLagMillis = 1000
	// supportFor is how long a follower's poll replies count after it has last checked a leader's
	// clock. It outlasts an ordinary failover, and the leader's mandate.
	supportFor = time.Second
	// A leader's time is taken as it is from a message that took up to promptRoundTrip.
	promptRoundTrip = 50 * time.Millisecond
	// maxSleptMillis is the most that a floor allows for a member's pauses.
	maxSleptMillis = 60_000
)

// clockDispute is what a leader knows of a peer whose kept time is ahead of the leader's clock. It
// is zero for any other peer.
type clockDispute struct {
	aheadMillis int64
	// The message that raised the dispute was heard at since. It left at sent, by the peer's clock.
	since, sent time.Duration
}

// keptMillis is a time that both of this member's clocks have reached. It is zero if no leader has
// told this process the group's time, since a wall clock alone is never believed.
func (n *Node) keptMillis() int64 {
	if !n.clock.Running() {
		return 0
	}
	return min(n.clock.Millis(n.Now), n.clock.ByOwnWall(n.WallMillis))
}

// sleptMillis is how much later the time is if this member's pauses were real, as far as its wall
// clock confirms them. A jump of both clocks looks the same, so it counts only for floors, and not
// at all if it would put timestamps far ahead.
func (n *Node) sleptMillis() int64 {
	sleptMillis := min(n.clock.SkippedMillis(), n.clock.ByOwnWall(n.WallMillis)-n.keptMillis())
	if !n.clock.Running() || sleptMillis > maxSleptMillis {
		return 0
	}
	return sleptMillis
}

// tellTime fills in the parts of a message to a peer that belong to this file.
func (n *Node) tellTime(p *peer, m *Message) {
	if n.leading == nil || !n.leading.proposed {
		m.KeptMillis = n.keptMillis()
		m.SleptMillis = n.sleptMillis()
		return
	}
	m.LeaderMillis = n.clock.Millis(n.Now)
	if n.overrules(p) {
		m.Overruled = p.dispute.sent
	}
}

// hearLeadersClock lets a follower support a leader and follow its clock, unless that is behind. A
// leader of release 0.1.1 sends no LeaderMillis and would settle no dispute, so it is believed.
func (n *Node) hearLeadersClock(p *peer, m Message) {
	fromLeader := (m.LeaderMillis != 0 || m.ClockMillis != 0) && m.Term >= n.hardState.Term
	// A message that has waited in a buffer, while this process was paused, tells the wrong time.
	recent := n.Now-m.Echo < supportFor
	if !fromLeader || !recent || n.leading != nil {
		return
	}
	// Without the round trip, this is the same figure as the leader works out for us.
	roundTrip := max(n.Now-m.Echo-m.EchoAge, 0)
	lagMillis := n.keptMillis() - m.LeaderMillis - roundTrip.Milliseconds()
	overruled := m.Overruled != 0 && n.Now-m.Overruled < 2*supportFor
	if m.LeaderMillis != 0 && lagMillis > maxClockLagMillis && !overruled {
		n.supportEnd = n.Now
		return
	}
	awaitsWallClocks := m.SkippedMillis > 0 && !m.Leads
	if m.ClockMillis != 0 && n.learnFromLeader(p, m) && !awaitsWallClocks {
		// A pause may be a clock that was set after a rollback. Only an answer to what this member
		// has sent since then is sure to be younger than that, and to tell the present time.
		if m.Echo >= n.contacts.unsureUntil {
			n.supportEnd = max(n.supportEnd, m.Echo+supportFor)
			m.ClockMillis += n.ageOfReading(m.Header, roundTrip)
			n.clock.Follow(n.Now, m.ClockMillis, m.SkippedMillis)
			n.clock.NoteOwnWall(n.Now, n.WallMillis)
		}
		n.inheritDeadline(m)
	}
}

// ageOfReading is how many milliseconds a leader's clock has moved on since a late message, as far
// as this member's own clock confirms that. Such a message would otherwise set that clock back.
func (n *Node) ageOfReading(h Header, roundTrip time.Duration) int64 {
	ownMillis := n.keptMillis() + n.sleptMillis()
	lateMillis := (roundTrip - promptRoundTrip).Milliseconds()
	return max(min(ownMillis-h.ClockMillis-h.SkippedMillis, lateMillis), 0)
}

// renewOwnSupport applies rule 1 to a leader. Its replies support any later leader's grants, so
// they must lapse too once no majority follows it, even if it has slept through its own end.
func (n *Node) renewOwnSupport() {
	if n.serving() && !n.awaitsWallClocks() && n.followedAt() >= n.contacts.unsureUntil {
		n.supportEnd = max(n.supportEnd, n.followedAt()+supportFor)
	}
}

// hearKeptTime lets a leader note whether a peer is ahead of it. A dispute is raised anew after
// supportFor on the peer's clock, because a leader that was put back may remember an old one, and
// the answers that had settled it.
func (n *Node) hearKeptTime(p *peer, h Header) {
	aheadMillis := h.KeptMillis - n.clock.Millis(n.Now)
	switch {
	case n.leading == nil || !n.clock.Running() || aheadMillis <= maxClockLagMillis:
		p.dispute = clockDispute{}
	case p.dispute.aheadMillis == 0 || (h.Sent-p.dispute.sent).Abs() > supportFor:
		p.dispute = clockDispute{aheadMillis: aheadMillis, since: n.Now, sent: h.Sent}
	default:
		p.dispute.aheadMillis = aheadMillis
	}
}

// neededStep is the least step forward by which the leader's clock would satisfy a majority, among
// the voters that have answered it since a moment. It returns false if those are no majority.
func (n *Node) neededStep(since time.Duration) (millis int64, known bool) {
	steps := []int64{0}
	for _, p := range n.peers.otherVoters() {
		if p.confirmedTerm == n.leading.term && p.confirmed >= since {
			steps = append(steps, p.dispute.aheadMillis)
		}
	}
	if len(steps) < n.peers.majority() {
		return 0, false
	}
	slices.Sort(steps)
	return steps[n.peers.majority()-1], true
}

// overrules says whether a peer is ahead, and a majority has agreed with the leader since then.
func (n *Node) overrules(p *peer) bool {
	if p.dispute.aheadMillis == 0 {
		return false
	}
	step, known := n.neededStep(p.dispute.since)
	return known && step == 0
}

// isDisputed says whether a peer is ahead of the leader, and has not been overruled.
func (n *Node) isDisputed(p *peer) bool {
	return p.dispute.aheadMillis != 0 && n.peers.up(p) && !n.overrules(p)
}

func (n *Node) clockIsDisputed() bool {
	return slices.ContainsFunc(n.peers.otherVoters(), n.isDisputed)
}

// judgeClocks takes the time of the members that are ahead, once it is clear that this leader has
// no majority without them. The others have upWithin to answer, since this leader's memory of them
// may be as old as its clock.
//
// It goes on in a term that is a floor too, as after a regrouping. Storage nodes may have seen
// terms that this member has forgotten, and nothing that its own term holds in memory can be kept.
func (n *Node) judgeClocks() {
	if n.leading == nil {
		return
	}
	for _, p := range n.peers.otherVoters() {
		if !n.isDisputed(p) || n.Now-p.dispute.since < upWithin {
			continue
		}
		step, known := n.neededStep(p.dispute.since)
		if !known {
			continue
		}
		n.clock.Follow(n.Now, n.clock.Millis(n.Now)+step, max(n.clock.SkippedMillis()-step, 0))
		n.ready.SteppedMillis = step
		// Its replies now tell the right time, but it has yet to learn what it has forgotten.
		n.supportEnd = 0
		isSilent := func(p *peer) bool { return !n.peers.up(p) }
		n.enterFloorTerm(n.floorMillis(slices.DeleteFunc(n.peers.otherVoters(), isSilent)))
		return
	}
}

// wasPutBack says whether a peer answers a message that this process has yet to send. A monotonic
// clock never goes back, so the process has been put back with its memory, and a peer has heard its
// forgotten future. That is proof, and not a suspicion, so the member rejoins with a stale disk.
func (n *Node) wasPutBack(m Message) bool {
	// If the group has gone on without those entries, it is the sender that must rejoin.
	lacksApplied := n.raft != nil && m.HadApplied.Index > n.log.lastIndex() &&
		m.HadApplied.Term >= n.state.IndexTerm
	return m.ToIncarnation == n.incarnation &&
		(m.Echo > n.Now || lacksApplied || n.lacksAcknowledged(m.Raft))
}

// noteApplied keeps a proof that outlasts an echo, which is of no use once the peer has restarted
// or its clock has passed it. It must see each header before that is recorded.
func (p *peer) noteApplied(h Header) {
	if h.Voter != p.last.Voter {
		p.hadApplied = Position{}
	}
	tellsRebasing := h.LastIndex != 0 || h.LeaderMillis != 0 // Release 0.1.1 does not.
	isStored := h.DiskState == Verified && tellsRebasing && !h.Rebasing
	if isStored && h.Applied.compare(p.hadApplied) > 0 {
		p.hadApplied = h.Applied
	}
}

// lacksAcknowledged is the same proof, where that future belonged to a later process. The commit
// index in a heartbeat is never beyond what its recipient has acknowledged. Raft would panic.
func (n *Node) lacksAcknowledged(m *pb.Message) bool {
	if m.GetTerm() < n.hardState.Term {
		return false // The group has gone on without those entries, so the sender will resign.
	}
	isOwnHeartbeat := m.GetType() == pb.MsgHeartbeat && ID(m.GetTo()) == n.hardState.Voter
	return isOwnHeartbeat && n.raft != nil && m.GetCommit() > n.log.lastIndex()
}
