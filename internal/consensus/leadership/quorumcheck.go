package leadership

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/oracle"
	"github.com/ledgerline/meridian/nodekit/model"
)

// This file is the quorum check, which keeps a deposed leader from handing out timestamps. A
// frontend polls every member, each answers from its ServingState with a PollReply, and a
// QuorumTally decides whether the leader's grant may be used. The package's comment says why that
// is safe. Package quorum sends the polls, and repeats those that are lost.

// Fence names one leadership, and orders it among all others. Storage nodes share the type.
type Fence = model.Fence

// GenerationsPerSecond makes room for a random part in a generation's number, whose other part is
// the time. The whole stays below 2^53, which JSON carries without rounding.
const GenerationsPerSecond = 1_000_000

// BeganBy is a time in Unix milliseconds by which a generation after the first had been planned,
// and so by which the group before it had been found dead.
func BeganBy(generation uint64) int64 { return int64(generation/GenerationsPerSecond+1) * 1000 }

// Voters is a list of voter IDs, ended by a zero unless it is full. It is an array so that a
// PollReply can be copied without an allocation.
type Voters [MaxMembers]ID

// Len is the number of voters.
func (v *Voters) Len() int {
	if i := slices.Index(v[:], 0); i >= 0 {
		return i
	}
	return len(v)
}

// NeedsOnly says whether the leader and this follower are a majority by themselves.
func (v *Voters) NeedsOnly(leader, follower ID) bool {
	voters := v[:v.Len()]
	return len(voters) == 1 ||
		(majorityOf(len(voters)) == 2 && follower != leader && slices.Contains(voters, follower))
}

// PollReply is a member's answer to a frontend's poll. It names the highest term that the member
// knows. The leader's reply also grants the timestamps that were asked for.
type PollReply struct {
	// From is the member's voter ID. It is zero if the reply must not be counted, as while the
	// member is rejoining, or has not checked a leader's clock lately.
	From    ID
	Cluster uint64
	// Fence has the lease's epoch for its term, except below format level 2 and in a TermCheck.
	Fence Fence
	// LeaderClock is a reading of the monotonic clock of the member that leads under Fence. In a
	// grant it is the present one, and from a follower the latest that it has heard. It is zero if
	// there is none, or if either end runs release 0.1.1.
	LeaderClock time.Duration
	// ClockMillis is the group's clock as the member has it, or zero if that is not known.
	ClockMillis int64
	// ClockIsTagged says that the tags which came with the reply cover both clocks (package proof).
	ClockIsTagged bool

	// Granted says that the member leads, and has set the timestamps aside. Last and Voters mean
	// something only if it is set.
	Granted bool
	// Last is the last timestamp of the grant.
	Last timestamp.Timestamp
	// Voters are the leader's voters. A majority of them must support the grant.
	Voters Voters
}

// TermCheck stands in a poll for the count of timestamps. It asks who leads Raft, which routes, IDs
// and commands depend on, and not who grants timestamps. Release 0.1.1 takes it for too large a
// count, and so replies with its term and no grant.
const TermCheck = 1 << 23

// standing is a member's part in one of the two kinds of quorum check.
type standing struct {
	reply PollReply
	// serves says that the member makes the grants, which it does until leaseEnd.
	serves   bool
	leaseEnd time.Duration
	// supportEnd, unless it is zero, is when the reply stops counting (timekeeping.go).
	supportEnd time.Duration
}

func (s *standing) grants(now time.Duration) bool { return s.serves && now < s.leaseEnd }

func (s *standing) hasLapsed(now time.Duration) bool {
	return s.supportEnd != 0 && now >= s.supportEnd
}

// ServingState is all that is needed to answer polls. It is immutable, and the Node makes a new one
// at each change, so any thread may use it without waiting for the Node.
type ServingState struct {
	// term is for a TermCheck, and timestamps for every other poll.
	term, timestamps standing
	// oracle is nil unless the member serves timestamps.
	oracle  *oracle.Oracle
	clock   oracle.Clock
	idFloor uint64
	// passedMillis is a time that OracleTime may have called past, even if the clock is behind it.
	passedMillis int64
	// timestampsEnd is when the horizon runs out (horizon.go).
	timestampsEnd time.Duration
	// replaceableAt is zero unless the member leads (deadline.go).
	replaceableAt time.Duration
	leaseMoves    uint64
	expectsLease  bool
}

// IDFloor is an ID above which a leader must begin, besides State.LastID.
func (s *ServingState) IDFloor() uint64 { return s.idFloor }

// Fence is the highest generation and term that the member knows.
func (s *ServingState) Fence() Fence { return s.term.reply.Fence }

// Leads says whether the member has begun to serve as leader. Its lease may have lapsed since.
func (s *ServingState) Leads() bool { return s.term.serves }

// Grants says whether the member has begun to grant timestamps, and under which fence.
// From format level 2, the Term of that fence is a lease.Epoch.
func (s *ServingState) Grants() (Fence, bool) {
	return s.timestamps.reply.Fence, s.timestamps.serves
}

// LeaseMoves counts the times that this process has claimed, promised or won the timestamp lease,
// or proposed an era.
func (s *ServingState) LeaseMoves() uint64 { return s.leaseMoves }

// ExpectsLease says that the member may win the timestamp lease in a moment. Polls that it answers
// now are worth answering again then.
func (s *ServingState) ExpectsLease() bool { return s.expectsLease }

// HoldsLease says whether the member leads, as far as it can tell without asking the others. A
// leader that was paused can be wrong about that, so the answer is only good as a hint.
func (s *ServingState) HoldsLease(now time.Duration) bool { return s.term.grants(now) }

// MayBeReplaced is false if the member leads, and knows that no recovery has replaced its group.
// A quorum check cannot show that, since a recovery needs no majority.
func (s *ServingState) MayBeReplaced(now time.Duration) bool { return now >= s.replaceableAt }

// ReplyToPoll answers a frontend that asks for count timestamps, or makes a TermCheck. With a count
// of zero, the frontend only wants to confirm who grants timestamps.
//
// Both the ServingState and now must have been read after the poll arrived. A term that was read
// earlier could predate an election that the poll must reveal.
func (s *ServingState) ReplyToPoll(now time.Duration, count uint32) PollReply {
	asked := &s.timestamps
	if count == TermCheck {
		asked = &s.term
		count = 0
	}
	v := asked.reply
	if s.clock.Running() {
		v.ClockMillis = s.clock.Millis(now)
	}
	if asked.hasLapsed(now) {
		v.From = 0
	}
	v.Granted = asked.grants(now) && count <= timestamp.MaxCount
	v.Granted = v.Granted && (count == 0 || now < s.timestampsEnd)
	if v.Granted && count > 0 {
		v.Last, v.Granted = s.oracle.Take(count, max(s.clock.Millis(now), s.passedMillis))
	}
	if v.Granted {
		v.LeaderClock = now
	}
	return v
}

// currentServingState returns the same pointer as before if nothing has changed. A member that is
// rejoining, or must stop, gets the zero value, whose replies count for nothing.
func (n *Node) currentServingState() *ServingState {
	s := ServingState{leaseMoves: n.leaseMoves, clock: n.clock}
	if n.diskState == Verified && n.ready.Err == nil {
		s.term = n.standingInTerm()
		s.timestamps = s.term
		if n.usesLease() {
			s.timestamps = n.standingInEpoch(s.term)
			s.expectsLease = n.expectsLease()
		}
	}
	if s.term.serves {
		s.idFloor = n.leading.idFloor
		s.replaceableAt = n.replaceableAt()
	}
	if s.timestamps.serves {
		s.oracle = n.oracle()
		s.passedMillis = n.passedMillis
		s.timestampsEnd = n.grantsEnd()
	}
	if n.servingState == nil || *n.servingState != s {
		n.servingState = new(s)
	}
	return n.servingState
}

func (n *Node) standingInTerm() (s standing) {
	s.reply = PollReply{
		From:    n.hardState.Voter,
		Cluster: n.state.Cluster,
		Fence:   Fence{Generation: n.state.Generation, Term: n.hardState.Term},
	}
	if n.lastLed.fence == s.reply.Fence {
		s.reply.LeaderClock = n.lastLed.sent
	}
	s.supportEnd = max(n.supportEnd, 1)
	if n.serving() {
		s.serves = true
		s.leaseEnd = n.leaseEnd()
		s.reply.Voters = n.votersOfGrant(n.confirmingMembers())
	}
	return s
}

// votersOfGrant lists this member, and then the other voters.
func (n *Node) votersOfGrant(members Members) (voters Voters) {
	voters[0] = n.hardState.Voter
	for _, m := range members {
		if m.Learner || m.Voter == n.hardState.Voter {
			continue
		}
		voters[voters.Len()] = m.Voter
	}
	return voters
}

// confirmingMembers is the list whose voters a grant names.
//
// A leader applies a change of members only once its own disk has it, but its followers can commit
// the change without that disk, and then elect or regroup by the new list. So from the moment that
// a change is proposed until it is applied, a grant needs a majority of both lists. They differ in
// at most one voter, and so any majority of the even-numbered one is a majority of the other too.
// The rule does not rest on the leader's knowing whether the change has been committed.
func (n *Node) confirmingMembers() Members {
	if n.changingMembers() && len(n.state.Members.Voters())%2 == 1 {
		return n.leading.changeTo
	}
	return n.state.Members
}

// QuorumTally counts the replies to one poll. The poll must have left after all the requests in its
// batch arrived. Any leader that answered a client before then had been elected by a majority, so
// at least one member of every other majority would report that leader's term.
type QuorumTally struct {
	grant PollReply
	count int
	heard [2 * MaxMembers]reportedFence
}

// reportedFence is what one reply says about the latest term.
type reportedFence struct {
	from    ID
	cluster uint64
	fence   Fence
	// leaderReached is a reading that the clock of that fence's leader had reached when the check
	// began, or zero.
	leaderReached time.Duration
	clockMillis   int64
}

// Reset forgets the replies, to count those to another poll.
func (t *QuorumTally) Reset() {
	t.grant.Granted = false
	t.count = 0
}

// Add counts a reply, which has come when the check is so old. It returns the grant and true once a
// majority of the grant's voters has reported no term above the grant's, and nothing from its
// leader's future. Of two grants, the one with the later fence is kept.
func (t *QuorumTally) Add(v *PollReply, age time.Duration) (*PollReply, bool) {
	if v.From == 0 || t.count == len(t.heard) {
		return nil, false
	}
	t.heard[t.count] = reportedFence{
		v.From, v.Cluster, v.Fence, leaderReached(v, age), v.ClockMillis,
	}
	t.count++
	if v.Granted && (!t.grant.Granted || v.Fence.Compare(t.grant.Fence) > 0) {
		t.grant = *v
	}
	if !t.grant.Granted {
		return nil, false
	}
	voters := t.grant.Voters.Len()
	supporters := 0
	for _, id := range t.grant.Voters[:voters] {
		for i := range t.count {
			w := &t.heard[i]
			if w.from == id && w.supports(&t.grant) && !w.showsRollback(&t.grant, age) {
				supporters++
				break
			}
		}
	}
	return &t.grant, supporters >= majorityOf(voters)
}

// supports accepts an earlier term too: a member that has yet to hear of the leader has not voted
// for a successor either.
func (w *reportedFence) supports(grant *PollReply) bool {
	return w.cluster == grant.Cluster && w.fence.Generation == grant.Fence.Generation &&
		w.fence.Term <= grant.Fence.Term
}
