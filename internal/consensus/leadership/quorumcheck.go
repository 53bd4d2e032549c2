package leadership

import (
	"github.com/ledgerline/meridian/internal/consensus/quorum"
	"github.com/ledgerline/meridian/nodekit/model"
)

// This file is a member's part in the quorum check, which keeps a deposed holder or leader from
// answering. It decides what the member's replies to polls say. Package quorum makes those replies,
// and counts them.

// Fence names one leadership, and orders it among all others. Storage nodes share the type.
type Fence = model.Fence

// GenerationsPerSecond makes room for a random part in a generation's number, whose other part is
// the time. The whole stays below 2^53, which JSON carries without rounding.
const GenerationsPerSecond = 1_000_000

// BeganBy is a time in Unix milliseconds by which a generation after the first had been planned,
// and so by which the group before it had been found dead.
func BeganBy(generation uint64) int64 { return int64(generation/GenerationsPerSecond+1) * 1000 }

// currentServingState returns the same pointer as before if nothing has changed. A member that is
// rejoining, or must stop, gets the zero value, whose replies count for nothing.
func (n *Node) currentServingState() *quorum.ServingState {
	s := quorum.ServingState{LeaseMoves: n.leaseMoves, Clock: n.clock}
	if n.diskState == Verified && n.ready.Err == nil {
		s.Term = n.standingInTerm()
		s.Timestamps = s.Term
		if n.usesLease() {
			s.Timestamps = n.standingInBallot(s.Term)
			s.ExpectsLease = n.expectsLease()
		}
	}
	if s.Term.Serves {
		s.IDFloor = n.leading.idFloor
		s.ReplaceableAt = n.replaceableAt()
	}
	if s.Timestamps.Serves {
		s.Oracle = n.oracle()
		s.PassedMillis = n.passedMillis
		s.TimestampsEnd = n.grantsEnd()
	}
	if n.servingState == nil || *n.servingState != s {
		n.servingState = new(s)
	}
	return n.servingState
}

func (n *Node) standingInTerm() (s quorum.Standing) {
	s.Reply = quorum.PollReply{
		From:    n.hardState.Voter,
		Cluster: n.state.Cluster,
		Fence:   Fence{Generation: n.state.Generation, Term: n.hardState.Term},
	}
	if n.lastLed.fence == s.Reply.Fence {
		s.Reply.LeaderClock = n.lastLed.sent
	}
	s.SupportEnd = max(n.supportEnd, 1)
	if n.serving() {
		s.Serves = true
		s.MandateEnd = n.mandateEnd()
		s.Reply.Voters = n.votersOfGrant(n.confirmingMembers())
	}
	return s
}

// votersOfGrant lists this member, and then the other voters.
func (n *Node) votersOfGrant(members Members) (voters quorum.Voters) {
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
