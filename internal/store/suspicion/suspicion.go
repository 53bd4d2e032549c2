// Package suspicion finds out quickly whether a storage node that is needed has stopped serving. It
// does no I/O, and decides only when elections begin, so no answer's correctness depends on it.
//
// # The problem
//
// A link takes a node for dead after 3 s of silence. Pinging faster would be costly among hundreds
// of nodes, and each false verdict would start thousands of elections. A link also cannot see that
// a node's disk hangs, or that its notaries are gone, since it still answers probes.
//
// # The rule
//
// A node challenges a peer only when it has a reason: a client is looking for another leader of one
// of the peer's ranges, that leader's heartbeat is late, or the peer's event loop has missed the
// message that it sends each second. The answer has to pass that loop and the peer's notaries, as
// any useful message does. Any other message that has done so counts too. A peer that sends none in
// time is a suspect.
//
// Only the ranges that are in use replace a suspect, so a mistake costs few elections. Three things
// make mistakes rare on a busy machine:
//
//   - The detector's time stands still while this node's own loop or notaries are late.
//   - A peer that has lately been slow to answer gets more time.
//   - Raft's pre-vote fails unless a majority of the range suspects the leader.
//
// journal/silent-nodes.md has the measurements.
package suspicion

import "time"

const (
	// quiet is how long a peer goes unchallenged after a sign that it serves.
	quiet = 200 * time.Millisecond
	// A challenge may go unanswered for slack times the peer's slowest recent answer, and at least
	// for minPatience. That is three round trips between continents.
	minPatience = 500 * time.Millisecond
	slack       = 3
	// maxExtraPatience bounds what an overload adds to that. The return of a zone looks like one,
	// and must not hide the next failure from the ranges that are in use.
	maxExtraPatience = 1500 * time.Millisecond
	// memory is the time constant with which a slow answer is forgotten.
	memory = 30 * time.Second
	// DeadAfter is how long a link leaves a node unheard before it takes it for dead. An answer
	// that takes longer is a return, and not slowness.
	DeadAfter = 3 * time.Second
	// overdueAfter leaves a challenge the other half, so that a hung peer is found as soon as a
	// dead one.
	overdueAfter = DeadAfter / 2
	// A challenge may be lost. It is repeated after half of its age, within these bounds.
	minRepeat = 200 * time.Millisecond
	maxRepeat = time.Second
)

// Detector is one node's view of its peers. Its zero value suspects none.
type Detector struct {
	now time.Duration
	// peers has those that were wanted at the last tick, and those heard or doubted since.
	peers map[uint64]*peer
}

type peer struct {
	// loopAt is when its loop last sent anything. It is not challenged before trustedUntil.
	loopAt, trustedUntil time.Duration
	// isChallenged is set from challengedAt until the next sign that it serves.
	isChallenged           bool
	challengedAt, repeatAt time.Duration
	slowest                time.Duration
	// isSuspect and isHung last until a message ends them, so that a longer limit does not.
	isSuspect, isHung bool
}

func (d *Detector) peer(node uint64) *peer {
	if d.peers == nil {
		d.peers = map[uint64]*peer{}
	}
	p := d.peers[node]
	if p == nil {
		p = &peer{loopAt: d.now}
		d.peers[node] = p
	}
	return p
}

// Hear takes a message that a peer's loop has sent. serves says that it has waited for the peer's
// notaries too.
func (d *Detector) Hear(node uint64, serves bool) {
	p := d.peer(node)
	p.loopAt = d.now
	p.isHung = false
	if !serves {
		return
	}
	if took := d.now - p.challengedAt; p.isChallenged && took < DeadAfter {
		p.slowest = max(p.slowest, took)
	}
	p.isChallenged = false
	p.isSuspect = false
	p.trustedUntil = d.now + quiet
}

// Doubt takes a reason to wonder about a peer, and says whether to send it a challenge now.
func (d *Detector) Doubt(node uint64) (mustChallenge bool) {
	p := d.peer(node)
	if p.isChallenged || d.now < p.trustedUntil {
		return false
	}
	p.isChallenged = true
	p.challengedAt = d.now
	p.repeatAt = d.now + minRepeat
	return true
}

// Tick lets time pass, and returns the peers to be challenged again. It forgets those that are not
// wanted. extra is the time that this node allows for an overload.
func (d *Detector) Tick(
	passed, extra time.Duration, isWanted func(node uint64) bool,
) (toChallenge []uint64) {
	d.now += passed
	for node, p := range d.peers {
		p.slowest -= p.slowest / (memory / passed)
		if !isWanted(node) {
			delete(d.peers, node)
			continue
		}
		if !p.isChallenged {
			continue
		}
		age := d.now - p.challengedAt
		patience := min(max(minPatience, slack*p.slowest), DeadAfter)
		p.isSuspect = p.isSuspect || age > patience+min(extra, maxExtraPatience)
		p.isHung = p.isHung || min(age+overdueAfter, d.now-p.loopAt) > DeadAfter+extra
		if d.now >= p.repeatAt {
			p.repeatAt = d.now + min(max(age/2, minRepeat), maxRepeat)
			toChallenge = append(toChallenge, node)
		}
	}
	return toChallenge
}

// Silence is how long ago a peer's loop last sent anything, or 0 if that is not known.
func (d *Detector) Silence(node uint64) time.Duration {
	if p := d.peers[node]; p != nil {
		return d.now - p.loopAt
	}
	return 0
}

// IsOverdue says that a peer's loop has been silent for long enough to doubt it.
func (d *Detector) IsOverdue(node uint64) bool { return d.Silence(node) >= overdueAfter }

// IsSuspect says that the ranges which are in use should do without a peer.
func (d *Detector) IsSuspect(node uint64) bool {
	p := d.peers[node]
	return p != nil && p.isSuspect
}

// IsHung says that a peer's loop has been silent for so long that it should be taken for dead,
// whatever else its link carries.
func (d *Detector) IsHung(node uint64) bool {
	p := d.peers[node]
	return p != nil && p.isHung
}
