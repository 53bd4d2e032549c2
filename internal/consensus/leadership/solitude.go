package leadership

import "time"

// A clock that makes a rollback up in small steps shows no pause, and soon tells the right time.
// But while it races, its process either hears no peer, or hears one whose clock is far ahead
// (followContact). So a silence of all peers does what a pause does: it ends this member's support,
// and counts as a nap. It stays in the kept time, which a cut-off member keeps for the others.

// solitude is how long this member has heard no peer, if that is longer than any usual silence.
func (n *Node) solitude() time.Duration {
	var heardAt time.Duration
	for _, p := range n.peers {
		heardAt = max(heardAt, p.heardAt)
	}
	if heardAt == 0 || n.Now-heardAt <= upWithin || n.majority() == 1 {
		return 0
	}
	return n.Now - heardAt
}

// noteSolitude must follow each step of the time, once any pause has been noted.
func (n *Node) noteSolitude() {
	if solitude := n.solitude(); solitude > 0 {
		n.allNaps += min(solitude, n.Now-n.unsureUntil)
		n.doubtOwnClock()
	}
}

// doubtOwnClock ends this member's support, until a leader answers what it sends from now on.
func (n *Node) doubtOwnClock() {
	n.supportEnd = 0
	n.unsureUntil = n.Now
}

// lacksCountedMajority is true of a leader that was put back, until it has learnt what it forgot.
// Its clock may be right by then, so no frontend could tell that its grants repeat earlier ones.
func (n *Node) lacksCountedMajority() bool {
	return n.leading != nil && !n.isMajorityWith(n.otherVoters(), n.countsFollower)
}
