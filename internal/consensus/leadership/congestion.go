package leadership

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// The usual waits suit a network that delivers promptly or not at all. Behind a full queue, answers
// come seconds late, with gaps between them, and each gap looks like a failure. But a new term does
// not shorten the queue, and the range reports that it calls for lengthen it. So while a member
// keeps getting late answers, it waits for congestedPatience before it does anything that costs a
// term: to step down, to stand, or to take a floor. slowleader.go ends the wait of a leader that is
// slower than the rest.
//
// This only puts off steps that may be taken at any time, so nothing here bears on safety. What
// counts as a contact or a mandate stays the same. journal/congested-members.md has the figures.

const (
	// An answer is late if it has taken lateMargin more than twice the usual round trip, or longer
	// than maxRoundTrip.
	lateMargin = 100 * time.Millisecond
	// A late answer is an alarm, and adds lateCost to a leaky bucket like that of detector.go. The
	// link is congested while that holds over maxAlarms. Only one answer in each lateSpacing
	// counts, since a process that wakes from a pause gives and reads many at once.
	lateSpacing = 100 * time.Millisecond
	lateCost    = time.Second

	// congestedPatience is how long a member that may only be slow is waited for.
	congestedPatience = 3 * time.Second
)

// lateness is the leaky bucket of one peer's late answers.
type lateness struct {
	countedAt, emptyAt time.Duration
	// usual is the least recent round trip, as of notedAt. It rises like that of lag.go.
	usual, notedAt time.Duration
}

func (l *lateness) note(now, roundTrip time.Duration) {
	l.usual = min(l.usual+(now-l.notedAt)/usualRises, roundTrip)
	l.notedAt = now
	isLate := roundTrip > min(2*l.usual+lateMargin, maxRoundTrip)
	if isLate && now-l.countedAt >= lateSpacing {
		l.countedAt = now
		l.emptyAt = min(max(l.emptyAt, now)+lateCost, now+alarmMemory)
	}
}

// isCongested says that a peer keeps answering late, and so is probably there even if it is silent.
func (h *health) isCongested(p *peer) bool {
	return h.peers.silence(p) < congestedPatience && p.lateness.emptyAt-h.Now > maxAlarms
}

// needsCongestedVoters says that this member has a majority with those, and none without.
func (h *health) needsCongestedVoters() bool {
	if !slices.ContainsFunc(h.peers.all, h.isCongested) {
		return false // This runs for every message, so the usual case is kept cheap.
	}
	isPrompt := func(p *peer) bool {
		return h.peers.up(p) && h.peers.admitted(p) && !h.isCongested(p)
	}
	isThere := func(p *peer) bool {
		return isPrompt(p) || (h.peers.admitted(p) && h.isCongested(p))
	}
	voters := h.peers.otherVoters()
	return h.peers.isMajorityWith(voters, isThere) && !h.peers.isMajorityWith(voters, isPrompt)
}

// ridesOutCongestion says that a majority has lately followed this leader, however slowly.
func (n *Node) ridesOutCongestion() bool {
	return n.health.needsCongestedVoters() && n.Now-n.followedAt() < 2*congestedPatience
}

// tickRaft sends the leader's heartbeats. Under congestion it leaves out the rest of Raft's tick,
// which would make the leader step down (CheckQuorum).
func (n *Node) tickRaft() {
	if !n.ridesOutCongestion() || !n.fitToLead() || n.raft.BasicStatus().LeadTransferee != 0 {
		n.raft.Tick()
		return
	}
	// Raft has no call for this, and takes the message only from one of its own threads.
	n.stepRaft(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}

// awaitsCongestedVoters says that every voter is there, but that some are slow. Once all of them
// have answered, no floor is needed (doubt.go). But a prompt majority does not begin that wait for
// a voter which has been too slow for a contact for as long already.
func (h *health) awaitsCongestedVoters(ran time.Duration) bool {
	isAway := func(p *peer) bool {
		return !h.peers.admitted(p) || (!h.peers.up(p) && !h.isCongested(p))
	}
	isOverdue := func(p *peer) bool { return ran-p.contact.renewedAt > congestedPatience }
	voters := h.peers.otherVoters()
	if slices.ContainsFunc(voters, isOverdue) && !h.needsCongestedVoters() {
		return false
	}
	return slices.ContainsFunc(voters, h.isCongested) && !slices.ContainsFunc(voters, isAway)
}
