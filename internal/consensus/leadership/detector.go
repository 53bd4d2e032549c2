package leadership

import (
	"time"

	"github.com/ledgerline/meridian/internal/consensus/quorum"
)

// A follower has two ways to find that its leader has failed. Missing heartbeats show it within 120
// to 240 ms (election.go), which is enough for a group that nobody is waiting for. While gateways
// do wait, the follower's frontend polls the leader many times in a millisecond, and the detector
// in this file acts on those polls going unanswered. journal/failure-detection.md compares the two.
//
// A short fixed timeout would cause election after election on a noisy network. So the detector
// allows the leader its round trip plus a slack, which it learns from the delays that it sees, and
// it backs off when elections do not help. lag.go adds a rule for a leader that does answer, but
// far too late.
//
// From format level 2, the polls wait for the holder of the timestamp lease, and a silent holder
// loses only that (takeover.go). This is cheap, so the detector is less patient. If the holder was
// Raft's leader, it has until leaderPatience to come back before it loses that office too.
//
// Suspecting a healthy leader can cost time, but never causes a wrong answer. It does not even cost
// time unless a majority agrees, because an election begins with Raft's pre-vote.

const (
	// The slack is how late the leader's answer may be. It is twice the longest delay that the
	// leader has lately come back from, but within these bounds. Waiting longer than maxSlack for a
	// hiccup to end costs gateways more than an election does.
	minSlack = 10 * time.Millisecond
	maxSlack = 20 * time.Millisecond
	// The longest delay is forgotten gradually: by 1 ms in every forgetDelay ms, which is 5
	// minutes.
	forgetDelay = 300_000
	// firstDelay stands for the longest delay until real ones have been seen. It is the longest
	// that was measured in a minute at the peak load.
	firstDelay = 8 * time.Millisecond

	// If a leader outlasts the slack but is back within noisySlack, suspecting it was a false
	// alarm, and the network counts as noisy. The slack is then noisySlack. Each false alarm makes
	// that last for noiseMemory longer, up to maxNoiseMemory.
	noisySlack     = 45 * time.Millisecond
	noiseMemory    = 4 * time.Second
	maxNoiseMemory = 16 * time.Second
	// If the round trip then stays longer for pathSettles, the path has changed, and is not noisy.
	pathSettles = 500 * time.Millisecond

	// deafTimeout replaces the slack for a leader whose heartbeats still arrive. Either that leader
	// cannot hear us, or the network has just become slower, and then its answers are on their way.
	deafTimeout = maxLag + lagFor

	// An election takes this many round trips and disk writes, one after another.
	roundTripsToElect = 3
	writesToElect     = 3

	// A leader that is late is probed with pings, over both TCP and UDP, at first every probeEvery.
	// The pauses then grow with the wait, or the probes would fill a link that is congested.
	probeEvery = time.Millisecond
	// Of the time between two looks at the polls, at most longestStep counts as waiting. Any more
	// was a pause of this process or its machine, during which the answer may have been waiting to
	// be read.
	longestStep = 3 * time.Millisecond

	// An alarm is a wait that outlasts the slack. Each adds alarmCost to a leaky bucket, which
	// drains in real time. While the bucket holds over maxAlarms, elections are evidently not
	// helping, and this detector's waits cause no more.
	alarmCost = 1250 * time.Millisecond
	maxAlarms = 3 * time.Second
	// alarmMemory bounds the bucket, and so how long the backoff outlasts the noise.
	alarmMemory = 8 * time.Second

	// These take the place of minSlack, maxSlack and alarmCost for the holder of the lease.
	minHolderSlack  = 6 * time.Millisecond
	maxHolderSlack  = 12 * time.Millisecond
	holderAlarmCost = 200 * time.Millisecond
	// leaderPatience outlasts the hiccups of a busy machine, which should not move placement.
	leaderPatience = 100 * time.Millisecond
)

// verdict is what the polls say about the member that grants timestamps.
type verdict uint8

const (
	answering verdict = iota
	// silent means that it has answered neither polls nor probes for too long.
	silent
	// lagging means that it answers far too late (lag.go).
	lagging
)

// doubt is about a leader that was found silent as the holder, and has not answered since.
type doubt struct {
	// term is that leader's, or zero if there is no doubt.
	term uint64
	// Its silence began at since. This process has itself been paused for paused of it.
	since, paused time.Duration
}

// detector times how long the leader has left this member's polls unanswered.
type detector struct {
	polls quorum.Polls
	// since is when the present wait began, or zero if the leader owes no answer. waited is the
	// length of that wait, without the pauses of this process.
	since, waited time.Duration
	lookedAt      time.Duration
	probedAt      time.Duration
	// alarmed says that the present wait has outlasted the slack.
	alarmed bool
	// longestDelay is the most by which an answer has lately exceeded the round trip.
	longestDelay time.Duration
	// alarms is the leaky bucket.
	alarms time.Duration
	// overdue is the last leader that was late, in a wait that began at overdueSince. It had last
	// been heard at overdueHeardAt. overdue is zero again once noteFalseAlarm has judged that wait.
	overdue                      ID
	overdueSince, overdueHeardAt time.Duration
	noisyUntil                   time.Duration
	// noise is the most by which the leader has been late since the network became noisy.
	noise time.Duration
	// The round trip was overdueRoundTrip in that wait, and has been longer since longerSince.
	overdueRoundTrip, longerSince time.Duration

	lag lag

	// watchesHolder says that the group uses the timestamp lease.
	watchesHolder bool
	roundTrip     time.Duration
	verdict       verdict
	doubt         doubt
}

func newDetector(now time.Duration) detector {
	return detector{lookedAt: now, longestDelay: firstDelay}
}

// ObservePolls tells the node how its frontend's polls of the leader are doing. Call it before each
// Tick, and whenever a poll leaves while an earlier one is overdue.
func (n *Node) ObservePolls(t Time, polls quorum.Polls) {
	n.advanceTime(t)
	n.detector.polls = polls
	n.react()
}

// isTiming says whether the detector must look again in a moment.
func (d *detector) isTiming() bool { return d.since != 0 || d.lag.isTiming() }

func (d *detector) noisy() bool { return d.lookedAt < d.noisyUntil }

func (d *detector) slack() time.Duration {
	if d.watchesHolder {
		return d.holderSlack()
	}
	if d.noisy() {
		return noisySlack
	}
	return min(max(2*d.longestDelay, minSlack), maxSlack)
}

// holderSlack may grow with the round trip, since a needless takeover costs two of those.
// Alarms that keep coming lengthen it, but never switch the detector off.
func (d *detector) holderSlack() time.Duration {
	if d.alarms > maxAlarms && !d.alarmed {
		return max(noisySlack, min(2*d.roundTrip, vacantAfter))
	}
	if d.noisy() {
		return max(maxHolderSlack, min(d.noise+d.noise/4, 2*d.roundTrip, vacantAfter))
	}
	most := max(maxHolderSlack, min(2*d.roundTrip-maxSlack, vacantAfter))
	return min(max(2*d.longestDelay, minHolderSlack), most)
}

// noteOverdue remembers a wait that may turn out to be a false alarm. While the network counts as
// noisy, a wait of only minSlack is enough for that, which gives the state hysteresis.
func (d *detector) noteOverdue(leader *peer) {
	overdue := d.failed(leader.minRoundTrip(), 0) ||
		(d.noisy() && d.waited > leader.minRoundTrip()+minSlack)
	if overdue && d.overdueSince != d.since {
		d.overdue = leader.ID()
		d.overdueSince = d.since
		d.overdueHeardAt = leader.heardAt
		d.overdueRoundTrip = leader.minRoundTrip()
	}
}

// noteFalseAlarm counts the network as noisy if the overdue leader has answered after all, within
// noisySlack. It does so even if that leader has been replaced meanwhile.
func (d *detector) noteFalseAlarm(now time.Duration, peers *peerTable) {
	overdue := peers.find(d.overdue)
	backWithin := noisySlack
	if d.watchesHolder && overdue != nil {
		backWithin = leaderPatience + overdue.minRoundTrip()
	}
	if overdue == nil || now-d.overdueHeardAt > backWithin {
		d.overdue = 0
	} else if overdue.confirmed > d.overdueSince {
		d.overdue = 0
		if !d.noisy() {
			d.noise = 0
		}
		d.noise = max(d.noise, now-d.overdueSince-d.overdueRoundTrip)
		d.noisyUntil = min(max(d.noisyUntil, now)+noiseMemory, now+maxNoiseMemory)
	}
}

// look advances the present wait. unansweredSince is zero if the leader owes no answer.
func (d *detector) look(now, unansweredSince, roundTrip time.Duration) {
	step := now - d.lookedAt
	d.lookedAt = now
	d.roundTrip = roundTrip
	if roundTrip <= d.overdueRoundTrip+minHolderSlack {
		d.longerSince = now
	} else if now-d.longerSince > pathSettles {
		d.noisyUntil = 0
	}
	d.alarms = max(d.alarms-step, 0)
	d.longestDelay = max(d.longestDelay-step/forgetDelay, 0)
	if unansweredSince != d.since {
		// The last wait has ended. If it raised an alarm, it is treated as a failure of the leader,
		// and says nothing about the usual delays.
		if !d.alarmed {
			d.longestDelay = max(d.longestDelay, d.waited-roundTrip)
		}
		d.since = unansweredSince
		d.waited = 0
		d.alarmed = false
		step = min(now-unansweredSince, roundTrip+longestStep)
	} else {
		step = min(step, longestStep)
	}
	if d.since == 0 {
		return
	}
	d.waited += step
	if d.waited > roundTrip+d.slack() {
		d.alarm()
	}
}

func (d *detector) alarm() {
	cost := alarmCost
	if d.watchesHolder {
		cost = holderAlarmCost
	}
	if !d.alarmed {
		d.alarmed = true
		d.alarms = min(d.alarms+cost, alarmMemory)
	}
}

// failed says whether to replace the leader. Besides the slack, it waits for as long as an election
// would take. As in the ski-rental problem, gateways then wait at most twice as long as they would
// have with hindsight, whether the leader comes back or not.
func (d *detector) failed(roundTrip, diskWrite time.Duration) bool {
	if d.watchesHolder {
		return d.alarmed
	}
	electionTime := roundTripsToElect*roundTrip + writesToElect*diskWrite
	return d.alarmed && d.alarms <= maxAlarms && d.waited > electionTime
}

// tooSoonToElect says whether to ignore a pre-vote that this member has been given, judging by the
// round trip that it has just taken. If the whole network has suddenly become slow, the leader may
// only be late, and an election would take longer than waiting for it.
func (n *Node) tooSoonToElect(voter *peer) bool {
	electionTime := roundTripsToElect * voter.lastRoundTrip()
	// The leader's process may have been replaced by one that is heard but does not lead, so the
	// time since its last heartbeat counts too.
	silence := max(n.Now-n.election.heardLeader, n.peers.silence(n.peers.find(n.election.leader)))
	// A leader that cannot hear, or that lags, is never silent. It is judged by how late its
	// answers are.
	lateBy := max(n.detector.waited, n.detector.lag.excess, n.detector.doubt.lasted(n.Now))
	return silence < min(electionTime, minLeaderTimeout) && lateBy < electionTime
}

// leaderIgnoresPolls says whether the polls are a reason to replace Raft's leader.
func (n *Node) leaderIgnoresPolls() bool {
	d := &n.detector
	leader := n.peers.find(n.election.leader)
	if !d.watchesHolder || leader == nil {
		return leader != nil && d.verdict != answering
	}
	patience := max(leaderPatience, roundTripsToElect*leader.minRoundTrip())
	// It is no hiccup if the leader's heartbeats arrive, or another member has given up on it.
	isDeaf := n.peers.silence(leader) < maxSlack
	if isDeaf || n.election.earlyAt > d.doubt.since {
		patience = patience * 2 / 3
	}
	patience += leader.minRoundTrip()
	if max(d.doubt.lasted(n.Now), d.lag.excess) < n.health.leastPatience(n.election.leader) {
		return false
	}
	return (d.verdict == lagging && n.holderPeer() == leader) || d.doubt.lasted(n.Now) > patience
}

func (d doubt) lasted(now time.Duration) time.Duration {
	if d.term == 0 {
		return 0
	}
	return now - d.since - d.paused
}

// suspectsGranter says that the member which grants timestamps is being replaced already.
func (n *Node) suspectsGranter() bool {
	if n.detector.watchesHolder {
		return n.takeover.suspecting
	}
	return n.election.suspecting
}

// judgePolls reaches a verdict on the member that grants timestamps.
func (n *Node) judgePolls() {
	d := &n.detector
	n.detector.noteFalseAlarm(n.Now, &n.peers)
	leader := n.peers.find(n.election.leader)
	d.watchesHolder = n.state.Era.IsOpen
	if !d.watchesHolder {
		d.verdict = n.judge(leader, n.hardState.Term)
		return
	}
	holder := n.holderPeer()
	d.verdict = n.judge(holder, uint64(n.lease.Report(n.Now).Ballot))
	if leader == nil || d.doubt.term != n.hardState.Term || leader.confirmed > d.doubt.since {
		d.doubt = doubt{}
	}
	if d.verdict == silent && holder == leader && d.doubt.term == 0 {
		d.doubt = doubt{term: n.hardState.Term, since: d.since, paused: n.Now - d.since - d.waited}
	}
}

// judge times the polls of the leader, or holder, whose grants carry this term.
func (n *Node) judge(leader *peer, term uint64) verdict {
	d := &n.detector
	if leader == nil || d.polls.Fence != (Fence{Generation: n.state.Generation, Term: term}) {
		d.waited = 0 // The wait has ended with the term, and not with an answer.
		d.look(n.Now, 0, 0)
		d.lag.excess = 0
		d.lag.lasted = 0
		return answering
	}
	// A message that the leader made after hearing from us shows that it was well at that time.
	var since time.Duration
	if d.polls.UnansweredSince != 0 && leader.confirmed < d.polls.LastSent {
		since = max(d.polls.UnansweredSince, leader.confirmed)
	}
	d.look(n.Now, since, leader.minRoundTrip())
	// Another member may have begun its wait a little earlier, and have asked for our pre-vote or
	// promise already. Three quarters of the slack are then enough, so that it need not ask again.
	seconding := (n.election.early != nil && n.election.earlyAt > d.since) ||
		(n.takeover.early.Ballot != 0 && n.takeover.earlyAt > d.since)
	if seconding && d.waited > leader.minRoundTrip()+d.slack()*3/4 {
		d.alarm()
	}
	d.noteOverdue(leader)
	if d.lag.look(n.Now, d.polls) {
		return lagging
	}
	late := d.waited > leader.minRoundTrip()+d.slack()/4
	if late && !n.suspectsGranter() && n.Now-d.probedAt >= max(probeEvery, d.waited/2) {
		if d.probedAt < d.since && !d.watchesHolder {
			n.writes.schedule() // An empty write shows whether the disk is as quick as it last was.
		}
		d.probedAt = n.Now
		n.send(leader, Message{WantsReply: true})
	}
	if n.peers.silence(leader) < d.slack() && d.waited < deafTimeout+leader.minRoundTrip() {
		return answering
	}
	if d.failed(leader.minRoundTrip(), max(n.writes.lastTook, n.writes.stuckFor(n.Now))) {
		return silent
	}
	return answering
}
