package leadership

import (
	"slices"
	"time"
)

// Voters ride out a cut link, since Raft needs only a majority. But whatever makes or unmakes a
// voter is a talk between two given members. A regrouping or a founding needs every log at the
// proposer, and only the leader admits a process, brings a learner up to date, or tells a removed
// member to stop. So a third member that hears both ends passes their messages on:
//
//   - In each message, it names the members to which it would do so (Header.Reaches).
//   - If one end has not heard the other directly for detourAfter, both send a copy of each message
//     that way. Those that pass messages on use only direct links, so there is one hop at most.
//
// A voter that has a leader does not do this for two other voters. A follower that heard its leader
// only by a detour would send callers to a leader that they may not reach either. But an election
// can need a detour: the voter with the longest log refuses all others, and may reach no majority.
//
// Nothing here bears on safety. A message arrives unchanged, at the address of the member that it
// was meant for, and is checked like any other. A network may delay and repeat it just the same.

// detourAfter outlasts a restart's first exchange, and the gaps that lost packets leave.
const detourAfter = time.Second

// isCutFrom says that nothing has come directly from a peer for a while.
func (t *peerTable) isCutFrom(p *peer) bool { return t.Now-max(p.directAt, p.metAt) > detourAfter }

// isLinkedTo says that messages pass directly between this member and a peer, both ways.
func (t *peerTable) isLinkedTo(p *peer) bool { return t.up(p) && !t.isCutFrom(p) && !p.last.IsCut }

func (t *peerTable) hasVote(voter ID) bool {
	return slices.ContainsFunc(t.state.Members, func(m Member) bool {
		return m.Voter == voter && !m.Learner
	})
}

// reachesFor lists the members to which this one would pass a peer's messages on.
func (n *Node) reachesFor(from *peer) (names []ID) {
	votes := func(p *peer) bool {
		return p.last.DiskState == Verified && n.peers.hasVote(p.last.Voter)
	}
	hasLeader := n.leading != nil || n.Now-n.election.heardLeader <= detourAfter
	isSettled := n.raft != nil && hasLeader && n.peers.hasVote(n.hardState.Voter) && votes(from)
	for _, to := range n.peers.all {
		if to.Name != from.Name && !(isSettled && votes(to)) && n.peers.isLinkedTo(to) {
			names = append(names, to.ID())
		}
	}
	return names
}

// sendByDetour sends a copy of a message through a third member, if the link to its recipient is
// cut. An answer goes back the way that the question came, even to a sender that is not accepted.
func (n *Node) sendByDetour(to *peer, m Message) {
	if n.answering.to == m.To {
		n.send(n.answering.via, Message{Detoured: new(m)})
		return
	}
	if !m.IsCut && !to.last.IsCut {
		return
	}
	for _, via := range n.peers.all {
		if n.peers.isLinkedTo(via) && slices.Contains(via.last.Reaches, m.To) {
			n.send(via, Message{Detoured: new(m)})
			return
		}
	}
}

// detour is the way to a member through another.
type detour struct {
	to  ID
	via *peer
}

// stepDetour takes a message that a peer has passed on, or wants passed on.
func (n *Node) stepDetour(p *peer, m Message) {
	switch to := n.peers.find(m.To); {
	case m.Detoured != nil:
		// It would make a second hop.
	case m.To == n.id && m.From.Name != p.Name:
		n.answering = detour{to: m.From.ID(), via: p}
		n.Step(n.Time, m)
		n.answering = detour{}
	case m.From.Name == p.Name && n.peers.up(to):
		n.send(to, Message{Detoured: &m})
	}
}
