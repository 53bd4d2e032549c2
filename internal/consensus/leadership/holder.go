package leadership

import (
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/lease"
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// This file is the work of the member that holds the timestamp lease. That is Raft's leader, except
// for about a second after a takeover. Any other holder depends on the leader:
//
//   - It follows the leader's clock, and stays below the leader's ceilings.
//   - Its grants are confirmed only by members that have checked a serving leader's clock, and the
//     holder's ever since. That leader had taken any floor that was due.
//   - It never uses the horizon's reserve, since it may not know of the latest roll.

const (
	// leadMillis is how far the limit runs ahead of the clock, and so how far a takeover moves
	// time. It covers an idle group's tick, and a round trip between regions.
	leadMillis = 200
	// maxLimitLagMillis is how far behind the clock a limit may be, as after a pause of the whole
	// group. Beyond that, timestamps wait for the next raise (see behindAfterPause).
	maxLimitLagMillis = 1000
)

// oracle is nil unless this member grants timestamps.
func (n *Node) oracle() *oracle.Oracle {
	if tenure := n.lease.Tenure(); tenure != nil {
		return tenure.Oracle
	}
	if n.serving() && !n.usesLease() {
		return n.leading.oracle
	}
	return nil
}

// holdsApart says that this member holds the lease, and does not serve as Raft's leader.
func (n *Node) holdsApart() bool { return n.lease.Tenure() != nil && !n.serving() }

// belowReserve is the timestamp for a reading of the clock, unless that is too near the ceiling.
// Bounds that followed the clock up to the ceiling would look like load, and raise it further.
func (w *horizonWatch) belowReserve(millis int64) timestamp.Timestamp {
	return timestamp.At(max(min(millis, w.usableCeiling().Millis()-oracle.ReserveMillis), 0))
}

// wantedLimit is anchored to the clock and not to the last limit, or each takeover would push
// timestamps further ahead. It is at least needed, as far as the ceiling allows.
func (n *Node) wantedLimit(needed timestamp.Timestamp) timestamp.Timestamp {
	byClock := n.horizon.belowReserve(n.clock.Millis(n.Now) + leadMillis)
	return max(byClock, min(needed, n.horizon.usableCeiling()))
}

// raiseLimit runs at each tick. The leader's heartbeats carry its request.
func (n *Node) raiseLimit() {
	tenure := n.lease.Tenure()
	if tenure == nil {
		return
	}
	n.lease.Raise(n.wantedLimit(tenure.Oracle.Issued() + n.takeover.margin(n.Now)))
	if n.holdsApart() {
		n.askVoters(Message{WantsReply: true})
	}
}

// margin is the room to ask for where timestamps are ahead of the clock. It grows with the time
// since the lease last moved, so that moves in quick succession add less time than they take.
func (t *takeover) margin(now time.Duration) timestamp.Timestamp {
	return timestamp.At(min((now-t.movedAt).Milliseconds()/2, oracle.MarginMillis))
}

func (n *Node) askVoters(m Message) {
	for _, p := range n.peers.otherVoters() {
		n.send(p, m)
	}
}

// used is the timestamp above which the ceiling must leave room.
func (n *Node) used() timestamp.Timestamp {
	if n.state.ActiveFormatLevel() < leaseLevel {
		return n.leading.oracle.Issued()
	}
	return n.lease.Report(n.Now).Bound
}

// standingInBallot is this member's part in the quorum checks for timestamps, under the lease.
func (n *Node) standingInBallot(inTerm quorum.Standing) (s quorum.Standing) {
	shown, counts := n.lease.Shown()
	s.Reply = quorum.PollReply{
		Cluster: n.state.Cluster,
		Fence:   Fence{Generation: n.state.Generation, Term: uint64(shown)},
	}
	if counts {
		s.Reply.From = n.hardState.Voter
	}
	if n.state.ActiveFormatLevel() < leaseLevel {
		// The first era may never be committed, so a deposed leader must still be refused.
		s.Reply.Fence.Term = max(uint64(shown), n.hardState.Term)
	}
	if report := n.lease.Report(n.Now); report.Ballot == shown && n.lease.Tenure() == nil {
		s.Reply.LeaderClock = report.HolderClock
	}
	s.SupportEnd = inTerm.SupportEnd
	if n.lease.Tenure() == nil {
		return s
	}
	s.Serves = true
	s.Reply.Voters = n.votersOfGrant(n.state.Members)
	s.MandateEnd = inTerm.MandateEnd
	if n.holdsApart() {
		s.MandateEnd = n.peers.heardByMajorityAt() + mandateLength
	}
	return s
}

// prolongSupport lets a holder and its voters check each other's clocks while no leader does. An
// election on slow disks would otherwise outlast their support. The ceiling still ends it.
func (n *Node) prolongSupport(m Message) {
	own := n.lease.Report(n.Now)
	isWithHolder := n.lease.Tenure() != nil || own.Holder == lease.VoterID(m.Voter)
	apartMillis := m.KeptMillis - n.clock.Millis(n.Now)
	agrees := m.Lease.Ballot == own.Ballot && max(apartMillis, -apartMillis) < leadMillis
	if isWithHolder && agrees && n.mayHoldApart() {
		n.supportEnd = max(n.supportEnd, m.Echo+supportFor)
	}
}

// heardByMajorityAt is like followedAt, whatever the others' terms are.
func (t *peerTable) heardByMajorityAt() time.Duration {
	moments := []time.Duration{t.Now}
	for _, p := range t.otherVoters() {
		moments = append(moments, p.confirmed)
	}
	slices.Sort(moments)
	return moments[len(moments)-t.majority()]
}

// grantsEnd is the moment of steady time from which this member grants no timestamps.
func (n *Node) grantsEnd() time.Duration {
	if n.state.isUnproven() || n.lacksCountedMajority() {
		return 0
	}
	if n.holdsApart() {
		return min(n.endApart(), n.limitEnd())
	}
	return min(n.timestampsEnd(), n.limitEnd())
}

// endApart is when a holder that does not lead must stop, because the clock has reached its ceiling
// or the roll has run out. Only the leader can tell whether timestamps may go on from there.
func (n *Node) endApart() time.Duration {
	return min(n.reaches(n.horizon.usableCeiling().Millis()), n.rollEnd())
}

// reaches is when the group's clock shows a time, if all that it has left out has really passed.
func (n *Node) reaches(millis int64) time.Duration {
	return time.Duration(millis-n.clock.Millis(0)-n.clock.SkippedMillis()) * time.Millisecond
}

// limitEnd is when the limit is too far behind the clock, although the ceiling allows more.
func (n *Node) limitEnd() time.Duration {
	tenure := n.lease.Tenure()
	if tenure == nil {
		return math.MaxInt64
	}
	endMillis := tenure.Limit.Millis() + maxLimitLagMillis
	if endMillis >= n.horizon.usableCeiling().Millis() {
		return math.MaxInt64
	}
	return time.Duration(endMillis-n.clock.Millis(0)) * time.Millisecond
}

// OracleTime bounds the timestamps, in Unix milliseconds. On a leader, none so far is above the
// ceiling. No later one is below the clock, unless the ceiling has stopped following that.
func (n *Node) OracleTime() (clockMillis, ceilingMillis int64) {
	ceiling := n.state.Ceiling
	if n.leading != nil {
		// Another holder can apply a ceiling before the leader does.
		ceiling = max(ceiling, n.leading.proposedCeiling)
	}
	if n.state.ActiveFormatLevel() < leaseLevel {
		return n.state.ClockMillis, ceiling.Millis()
	}
	passedMillis := max(n.passedMillis, n.state.Era.Floor.Millis())
	return min(n.state.ClockMillis, passedMillis), ceiling.Millis()
}

// notePassedTime keeps a time that neither this holder's timestamps nor any successor's are below.
func (n *Node) notePassedTime() {
	limit := n.lease.Tenure().Limit
	millis := n.state.ClockMillis
	if limit < n.horizon.belowReserve(math.MaxInt64) {
		millis = min(millis, limit.Millis()-oracle.ReserveMillis)
	}
	n.passedMillis = max(n.passedMillis, millis)
}
