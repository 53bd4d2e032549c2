package leadership

import (
	"slices"
	"time"
)

// The verified voters may be a majority, and yet too far apart to keep a leader's mandate. A member
// without a vote could make a prompt majority with some of them, but no leader serves to admit it.
// Were the slow one dead, the rest would recover by themselves. So such a member has the group
// regroup, which needs no mandate. If that would not give it a vote, it calls for a recovery.
//
// Nothing here bears on safety: a voter may resign, and a recovery may begin, at any time.

// recoverFromSlownessAfter leaves time for a regrouping to begin first.
const recoverFromSlownessAfter = 3 * congestedPatience

// outpacesVoters says that this member, which has neither a vote nor a leader, is such a one. Under
// congestion, none is.
func (h *health) outpacesVoters() bool {
	verified := slices.DeleteFunc(h.peers.otherVoters(), func(p *peer) bool {
		return !h.peers.up(p) || p.last.DiskState != Verified
	})
	mayLead := func(p *peer) bool { return !p.last.LacksPromptMajority }
	isPrompt := func(m Member) bool {
		p := h.peers.find(m.ID())
		return m.Name == h.peers.self.Name || (h.peers.up(p) && p.roundTrip < leadableRoundTrip)
	}
	// An old list may have only one voter, which cannot be far from itself.
	return len(verified) >= max(majorityOf(len(h.peers.members().Voters())), 2) &&
		!slices.ContainsFunc(verified, mayLead) && h.peers.members().CanRecoverWith(isPrompt)
}

// judgeVoters is part of every member's ticks.
func (h *health) judgeVoters(votesOrIsLed bool) {
	if votesOrIsLed || !h.outpacesVoters() {
		h.outpacedVotersFor = 0
	} else {
		h.outpacedVotersFor += tickEvery
	}
}

func (h *health) hasOutpacedVoters(d time.Duration) bool { return h.outpacedVotersFor > d }

func (h *health) regroupingMakesPromptMajority(best *evidence) bool {
	_, wasVoter := best.committed.Members.Voters().Find(h.peers.id)
	_, isVoter := best.last.Members.Voters().Find(h.peers.id)
	return wasVoter && isVoter && h.hasOutpacedVoters(congestedPatience)
}

// isOutpaced says that this leader has no mandate, and is only in the way of such a member.
func (h *health) isOutpaced() bool {
	outpaces := func(p *peer) bool { return p.last.OutpacesVoters && h.peers.up(p) }
	return slices.ContainsFunc(h.peers.all, outpaces) && !h.hasMajorityWithin(maxRoundTrip)
}
