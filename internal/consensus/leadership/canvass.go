package leadership

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/lease"
)

// Raft counts every vote. But a leader that is elected by a voter in doubt (doubt.go) may repeat a
// term, and its first append may erase committed entries from the members that still have them.
// Nothing that it checks afterwards can show that. So a candidate keeps its votes from Raft until
// they are enough by the rule of doubt.go. It does the same with pre-votes, so as to waste no term.

const (
	// Voters that come back together are heard within one round of pings.
	returnTogetherWait = pingEvery + tickEvery
	// In the horizon's reserve a floor would stop timestamps, so it is worth waiting for longer.
	reserveWait = time.Second
)

// canvass has the votes, or the pre-votes, that have been granted and not yet given to Raft.
type canvass struct {
	votes []keptVote
	// askedAt is when this member last asked for votes.
	askedAt time.Duration
}

type keptVote struct {
	from *peer
	vote *pb.Message
	at   time.Duration
}

func grantsVote(m *pb.Message) bool {
	return (m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp) && !m.GetReject()
}

func (n *Node) keepVote(p *peer, vote *pb.Message) {
	c := &n.election.canvass
	c.votes = slices.DeleteFunc(c.votes, func(v keptVote) bool {
		return v.from == p && v.vote.GetType() == vote.GetType() &&
			v.vote.GetTerm() == vote.GetTerm()
	})
	c.votes = append(c.votes, keptVote{p, vote, n.Now})
	n.countVotes()
}

// isVoid says that a vote is not for the present campaign, or may have been forgotten since.
func (n *Node) isVoid(v keptVote) bool {
	status := n.raft.BasicStatus()
	isAwaited := status.RaftState == raft.StateCandidate && v.vote.GetTerm() == status.GetTerm()
	if v.vote.GetType() == pb.MsgPreVoteResp {
		isAwaited = status.RaftState == raft.StatePreCandidate &&
			v.vote.GetTerm() == status.GetTerm()+1
	}
	return !isAwaited || !n.contacts.hasContactSince(v.from, v.at) ||
		!slices.Contains(n.state.Members.voterIDs(), lease.VoterID(v.vote.GetFrom()))
}

// countVotes gives Raft the votes, once they are enough.
func (n *Node) countVotes() {
	c := &n.election.canvass
	c.votes = slices.DeleteFunc(c.votes, n.isVoid)
	if len(c.votes) == 0 {
		return
	}
	var voters []*peer
	for _, v := range c.votes {
		voters = append(voters, v.from)
	}
	var makesUpTo time.Duration
	counts := func(p *peer) bool {
		return n.contacts.hasContactSince(p, max(n.knows.asOf, makesUpTo))
	}
	if !n.peers.isMajorityWith(voters, counts) {
		makesUpTo = n.electionMakesUpTo(voters)
	}
	if !n.peers.isMajorityWith(voters, counts) {
		n.floorAsLastResort(voters)
		return
	}
	votes := c.votes
	c.votes = nil
	for _, v := range votes {
		n.stepRaft(v.vote)
	}
	n.drainRaft()
	if n.leading != nil && makesUpTo != 0 {
		n.leading.makesUpTo = makesUpTo
		n.supportEnd = 0 // It will set its clock before it has made up for what it may lack.
	}
}

// electionMakesUpTo is the moment before which it does not matter what these voters have forgotten.
func (n *Node) electionMakesUpTo(voters []*peer) time.Duration {
	askedAt := n.election.canvass.askedAt
	if n.raft.BasicStatus().RaftState == raft.StatePreCandidate {
		askedAt = n.Now
	}
	isNew := func(p *peer) bool { return !n.contacts.hasContactSince(p, askedAt) }
	// A change of members that is in the log may be in force, and have given others a vote.
	isUnanimous := len(voters) == len(n.peers.otherVoters()) &&
		!slices.ContainsFunc(voters, isNew) &&
		slices.Equal(n.log.lastState().Members, n.state.Members)
	switch {
	case isUnanimous:
		return askedAt
	case n.floorMillis(voters) == 0:
		return askedAt // All have restarted, so the leader will take floors from the wall clocks.
	case n.termIsFloor():
		return n.knows.flooredAt
	}
	return 0
}

// floorMillis is the time from which a floor is taken, or zero if nobody has kept any. This member
// may be the one that was put back, so it believes the voters as far as it needs them.
func (n *Node) floorMillis(voters []*peer) int64 {
	var kept []int64
	for _, p := range voters {
		if p.last.KeptMillis != 0 {
			ageMillis := n.peers.silence(p).Milliseconds()
			kept = append(kept, p.last.KeptMillis+p.last.SleptMillis+ageMillis)
		}
	}
	var millis int64
	if needed := min(len(kept), n.peers.majority()-1); needed > 0 {
		slices.Sort(kept)
		millis = kept[needed-1]
	}
	if n.clock.Running() {
		millis = max(millis, n.clock.Millis(n.Now)+n.sleptMillis())
	}
	return millis
}

// floorAsLastResort is for a leader or a candidate that lacks a majority beyond doubt. If the
// willing voters would make one, it waits a moment for the rest, and then stands in a floor's term.
func (n *Node) floorAsLastResort(willing []*peer) {
	if 1+len(willing) < n.peers.majority() {
		return
	}
	e := &n.election
	if e.needsDoubtedSince == 0 || n.Now-e.neededDoubtedAt > maxGap {
		e.needsDoubtedSince = n.Now
	}
	e.neededDoubtedAt = n.Now
	millis := n.floorMillis(willing)
	up := slices.DeleteFunc(n.peers.otherVoters(), func(p *peer) bool { return !n.peers.up(p) })
	wait := returnTogetherWait
	switch {
	case n.termIsFloor() && n.state.IndexTerm < uint64(n.state.ClockMillis):
		wait = 0 // Another candidate has waited, and the next leader will take floors anyway.
	case n.health.awaitsCongestedVoters(n.contacts.ran()):
		wait = congestedPatience
	case n.horizon.ceilingClock(millis) < millis:
		wait = reserveWait
	case len(up) > len(willing) || len(up) == len(n.peers.otherVoters()):
		wait = upWithin
	}
	if n.Now-e.needsDoubtedSince >= wait {
		n.enterFloorTerm(millis)
	}
}
