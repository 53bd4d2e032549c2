package leadership

import (
	"slices"
	"time"
)

// A leader whose round trips are longer than its mandate serves nothing. Yet late answers satisfy
// Raft, and late heartbeats keep the followers from standing. If the whole network is that slow, an
// election would not help (congestion.go). The leader cannot tell the two cases apart, since all of
// its links are slow in both. So each member says whether it has a prompt majority, and a leader
// that has long had none gives way, if another voter has one.
//
// The rules of lag.go and of package linkmap usually act much sooner, but may miss their chance.
// Nothing here bears on safety: a leader may hand over or fall silent at any time.

const (
	// A leader is too slow a little before its mandate lapses, since its followers' clocks may be
	// faster, and would end their contacts first. A voter must be clearly better to replace it, or
	// the lead would keep moving in a network whose round trips are all near the limit.
	slownessMargin    = 50 * time.Millisecond
	tooSlowRoundTrip  = maxRoundTrip - slownessMargin
	leadableRoundTrip = tooSlowRoundTrip - slownessMargin
	// Slowness is forgotten gradually: by 1 ms in every forgetSlowness ms. So a good moment does
	// not excuse a bad link, and the bursts that any leader has do not add up.
	forgetSlowness = 4
)

// slowness is a leaky bucket of the time for which another voter would have been a better leader.
type slowness struct{ lasted, judgedAt time.Duration }

func (h *health) hasMajorityWithin(roundTrip time.Duration) bool {
	return h.peers.isMajorityWith(h.peers.otherVoters(), func(p *peer) bool {
		return h.peers.up(p) && h.peers.admitted(p) && p.roundTrip < roundTrip
	})
}

func (h *health) hasPromptMajority(p *peer) bool {
	return h.peers.up(p) && h.peers.admitted(p) && !p.last.LacksPromptMajority
}

// judgeSlowness is part of every member's ticks.
func (n *Node) judgeSlowness() {
	n.health.lacksPromptMajority = n.raft != nil && !n.health.hasMajorityWithin(leadableRoundTrip)
	if n.leading == nil {
		return
	}
	s := &n.leading.slowness
	step := min(n.Now-s.judgedAt, idleTickEvery)
	s.judgedAt = n.Now
	if !n.health.lacksPromptMajority || n.health.hasMajorityWithin(tooSlowRoundTrip) {
		s.lasted = max(s.lasted-step/forgetSlowness, 0)
	} else if slices.ContainsFunc(n.peers.otherVoters(), n.health.hasPromptMajority) {
		s.lasted += step
	}
}

// handOverIfSlow is part of each of the leader's ticks. The handover is tried for abdicateAfter
// before the leader falls silent. It also stops proposals: the successor may need this member's
// vote, and would not get it if it lacked an entry.
func (n *Node) handOverIfSlow() {
	isDue := n.leading.slowness.lasted > congestedPatience-abdicateAfter
	if !isDue || !n.health.lacksPromptMajority || n.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	successors := n.successors()
	if i := slices.IndexFunc(successors, n.health.hasPromptMajority); i >= 0 {
		n.raft.TransferLeader(uint64(successors[i].last.Voter))
	}
}

func (n *Node) isTooSlowToLead() bool { return n.leading.slowness.lasted > congestedPatience }
