package leadership

import "time"

// A clock that makes a rollback up in small steps shows no pause, and soon tells the right time.
// But while it races, no message fits a contact from before the rollback. So a time without such
// a message does what a pause does: it ends this member's support, and counts as a nap. It stays
// in the kept time, which a member that is cut off keeps for the others.

// vouchesFor is how long after its echo a message can vouch for the clock. One from just after the
// snapshot does fit, if it is late enough. So support outlasts a snapshot by this and upWithin.
// With the 1.5 s that a frontend allows (showsRollback), that must not exceed youngestSnapshot.
const vouchesFor = 200 * time.Millisecond

// vouchBy takes a message that fits a contact. One that has begun since the clock was last vouched
// for may have begun after a rollback, so it counts only once the solitude has had its effect, or
// the doubt has ended.
func (cs *contacts) vouchBy(c *contact, echo time.Duration) {
	if cs.vouchedAt == 0 || c.since <= max(cs.vouchedAt, cs.unsureUntil, cs.knows.asOf) {
		cs.vouchedAt = max(cs.vouchedAt, min(cs.Now, echo+vouchesFor))
	}
}

// solitude is how long no peer has vouched for this member's clock, if that is unusually long.
func (cs *contacts) solitude() time.Duration {
	if cs.vouchedAt == 0 || cs.Now-cs.vouchedAt <= upWithin || cs.peers.majority() == 1 {
		return 0
	}
	return cs.Now - cs.vouchedAt
}

// noteSolitude must follow each step of the time, once any pause has been noted. Only an answer to
// what this member sends afterwards renews its support.
func (n *Node) noteSolitude() {
	if solitude := n.contacts.solitude(); solitude > 0 {
		n.contacts.allNaps += min(solitude, n.Now-n.contacts.unsureUntil)
		n.supportEnd = 0
		n.contacts.unsureUntil = n.Now
	}
}

// lacksCountedMajority is true of a leader that was put back, until it has learnt what it forgot.
// Its clock may be right by then, so no frontend could tell that its grants repeat earlier ones.
func (n *Node) lacksCountedMajority() bool {
	return n.leading != nil && !n.peers.isMajorityWith(n.peers.otherVoters(), n.countsFollower)
}
