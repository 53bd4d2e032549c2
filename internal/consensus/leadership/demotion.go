package leadership

import (
	"slices"
	"time"
)

// While a silent member has its vote, a regrouping needs it, since it may have committed entries
// with either of the others. So a group of three would stop if one of those rebooted. Once it is a
// learner, every majority has both of the others, and either can be verified by the other's disk.
// That is safe only because at most one of their two disks may be old. In a group of five, two may
// be, so such a group never demotes.
//
// The price is that the demoted member can no longer stand in for one of the two. No rule can give
// both: if it could regroup with one voter, that one's disk could be put back, and be verified by
// the other's, which has missed the regrouping (spec/group.checks has this as with-demoted). So the
// time at which a member is demoted is a bet on which fault comes next. Safety does not rest on it.

const (
	// demoteAfter is how long a voter is silent before the other two take its vote away. It
	// outlasts an ordinary restart.
	demoteAfter = 10 * time.Second
	// A member that has said that it is stopping is expected back, and keeps its vote for longer.
	demoteStoppedAfter = 5 * time.Minute
	// If one of the other two is stopping, perhaps to reboot, this is the last chance. A member
	// that has vanished is then demoted after demoteHastilyAfter, and one that has stopped after
	// demoteAfter.
	demoteHastilyAfter = time.Second
)

func (s *State) canDemote() bool {
	return len(s.Members.Voters()) == 3 && len(s.Members) <= 4
}

// shouldDemote says whether the group is better off without a voter that neither of the other two
// hears, or whose disk hangs. Both must be able to write. Otherwise the demotion would wait in the
// log until the silent member returned and committed it, and nothing could be committed after that.
func (n *Node) shouldDemote(silent *peer) bool {
	if !n.health.longAbsent(silent) || !n.state.canDemote() {
		return false
	}
	return slices.ContainsFunc(n.successors(), func(p *peer) bool {
		if !n.countsFollower(p) {
			return false // Only with the third voter can the leader end that doubt without a floor.
		}
		bothWrite := n.health.diskFitness() != Sick && (p.last.Fitness != Sick || p.last.Leaving)
		return bothWrite && slices.Contains(p.last.Unheard, silent.ID())
	})
}

// longAbsent says whether a peer has been silent, or unable to write, for long enough to be
// demoted. Unlike silence, it counts this process's own pauses too, or a busy machine would put the
// demotion off for as long as it is busy. After such a pause a peer still has upWithin to be heard.
func (h *health) longAbsent(p *peer) bool {
	if h.peers.up(p) {
		// There is no haste, since a slow write may well end before a stopping member is back.
		return p.diskHasFailed()
	}
	return h.Now > h.demotionDue(p)
}

func (h *health) demotionDue(p *peer) time.Duration {
	lastChance := h.retiring || slices.ContainsFunc(h.peers.all, func(other *peer) bool {
		m, _ := h.state.Members.Find(other.ID())
		return h.peers.up(other) && other.last.Leaving && m.Voter != 0 && !m.Learner
	})
	silentSince := max(p.heardAt, p.metAt)
	switch {
	case p.last.Leaving && !lastChance:
		return silentSince + demoteStoppedAfter
	case !p.last.Leaving && lastChance:
		return silentSince + demoteHastilyAfter
	}
	return silentSince + demoteAfter
}

// Retire prepares the member to stop. It hands leadership over if it can, and never stands for
// election again. The process should go on for a moment while Status.StaysToHelp is set.
func (n *Node) Retire(t Time) {
	n.advanceTime(t)
	n.health.retiring = true
	n.health.retiredAt = n.Now
	if n.leading != nil {
		n.handOverIfSick()
	}
	for _, p := range n.peers.otherVoters() {
		n.send(p, Message{WantsReply: true})
	}
	n.react()
}

// staysToHelp says whether a retiring voter of three has something left to do for the others: to be
// heard saying that it stops, or to help one of them demote the other. Any member also stays until
// the leader has taken the timestamp lease from it.
func (n *Node) staysToHelp() bool {
	if n.health.retiring && n.holdsApart() && n.leaderPeer() != nil {
		return true
	}
	self, _ := n.state.Members.Find(n.id)
	if !n.health.retiring || n.raft == nil || self.Learner || !n.state.canDemote() {
		return false
	}
	others := n.peers.otherVoters()
	stays := func(p *peer) bool { return n.peers.up(p) && n.peers.admitted(p) && !p.last.Leaving }
	return slices.ContainsFunc(others, stays) && slices.ContainsFunc(others, func(p *peer) bool {
		if n.peers.up(p) {
			return stays(p) && p.confirmed < n.health.retiredAt
		}
		return n.health.demotionDue(p) <= n.health.retiredAt+demoteHastilyAfter
	})
}
