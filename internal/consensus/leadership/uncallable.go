package leadership

import (
	"slices"
	"time"
)

// A member is uncallable if most of the other voters that it hears say that their calls to it fail
// (package trialcall). It then stands late in elections, and as leader it hands over to a member
// that can be called. If none can, as when the whole network drops large packets, the lead stays
// where it is. Nothing here bears on safety: a leader may hand over or fall silent at any time.

// abdicateAfter is how long an uncallable leader tries to hand over. Raft does that only once the
// successor has the whole log, and a large entry may never get across. The leader then falls
// silent, so that the others elect one of themselves.
const abdicateAfter = time.Second

// callability is what a member knows of its own calls, and of those to it.
type callability struct {
	// cannotCall names the members to which this one's calls fail.
	cannotCall []string
	// handingOverSince is when this member, as leader, first tried to hand over because it is
	// uncallable. It is zero while there is no such need.
	handingOverSince time.Duration
}

// ObserveCalls takes the names of all the members to which this one's calls keep failing.
func (n *Node) ObserveCalls(t Time, failing []string) {
	n.advanceTime(t)
	n.health.calls.cannotCall = failing
}

func (h *health) isUncallable() bool {
	if !slices.ContainsFunc(h.peers.all, func(p *peer) bool { return p.last.CallsFail }) {
		return false // This runs for every message, so the usual case is kept cheap.
	}
	if h.hasBacklog || h.needsCongestedVoters() {
		return false // The calls wait behind a crowd, which would follow the lead.
	}
	heard := 0
	complaining := 0
	for _, p := range h.peers.all {
		if m, listed := h.peers.members().Find(p.ID()); !listed || m.Learner || !h.peers.up(p) {
			continue
		}
		heard++
		if p.last.CallsFail {
			complaining++
		}
	}
	return 2*complaining > heard
}

func (n *Node) callableSuccessors() []*peer {
	return slices.DeleteFunc(n.successors(), func(p *peer) bool {
		return p.last.Uncallable || p.last.Fitness == Sick
	})
}

// handOverIfUncallable is part of each of the leader's ticks.
func (n *Node) handOverIfUncallable() {
	if !n.health.isUncallable() || len(n.callableSuccessors()) == 0 {
		n.health.calls.handingOverSince = 0
		return
	}
	if n.health.calls.handingOverSince < n.leading.electedAt {
		n.health.calls.handingOverSince = n.Now
	}
	if n.raft.BasicStatus().LeadTransferee == 0 {
		n.raft.TransferLeader(uint64(n.callableSuccessors()[0].last.Voter))
	}
}

// mustAbdicate says that the handover has not come about, and that members which can be called are
// a majority without this one.
func (n *Node) mustAbdicate() bool {
	since := n.health.calls.handingOverSince
	return since != 0 && since >= n.leading.electedAt && n.Now-since > abdicateAfter &&
		len(n.callableSuccessors()) >= n.peers.majority()
}
