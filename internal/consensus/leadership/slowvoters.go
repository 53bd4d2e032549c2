package leadership

import (
	"slices"
	"time"
)

// The verified voters may be a majority, and yet too far apart to keep a leader's lease. A member
// without a vote could make a prompt majority with some of them, but no leader serves to admit it.
// Were the slow one dead, the rest would recover by themselves. So such a member has the group
// regroup, which needs no lease. If that would not give it a vote, it calls for a recovery.
//
// Nothing here bears on safety: a voter may resign, and a recovery may begin, at any time.

// recoverFromSlownessAfter leaves time for a regrouping to begin first.
const recoverFromSlownessAfter = 3 * congestedPatience

// outpacesVoters says that this member is such a one. Under congestion, none is.
func (n *Node) outpacesVoters() bool {
	if (n.raft != nil && n.hasVote(n.hardState.Voter)) || n.hearsLeader() {
		return false
	}
	verified := slices.DeleteFunc(n.otherVoters(), func(p *peer) bool {
		return !n.up(p) || p.last.DiskState != Verified
	})
	mayLead := func(p *peer) bool { return !p.last.LacksPromptMajority }
	isPrompt := func(m Member) bool {
		p := n.peer(m.ID())
		return m.Name == n.self.Name || (n.up(p) && p.roundTrip < leadableRoundTrip)
	}
	// An old list may have only one voter, which cannot be far from itself.
	return len(verified) >= max(majorityOf(len(n.members().Voters())), 2) &&
		!slices.ContainsFunc(verified, mayLead) && n.members().CanRecoverWith(isPrompt)
}

// judgeVoters is part of every member's ticks.
func (n *Node) judgeVoters() {
	if !n.outpacesVoters() {
		n.outpacedVotersFor = 0
	} else {
		n.outpacedVotersFor += tickEvery
	}
}

func (n *Node) hasOutpacedVoters(d time.Duration) bool { return n.outpacedVotersFor > d }

func (n *Node) regroupingMakesPromptMajority(best *evidence) bool {
	_, wasVoter := best.committed.Members.Voters().Find(n.id)
	_, isVoter := best.last.Members.Voters().Find(n.id)
	return wasVoter && isVoter && n.hasOutpacedVoters(congestedPatience)
}

// isOutpaced says that this leader has no lease, and is only in the way of such a member.
func (n *Node) isOutpaced() bool {
	outpaces := func(p *peer) bool { return p.last.OutpacesVoters && n.up(p) }
	return slices.ContainsFunc(n.peers, outpaces) && !n.hasMajorityWithin(maxRoundTrip)
}
