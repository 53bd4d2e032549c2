package lease

import (
	"slices"

	"github.com/ledgerline/meridian/client/timestamp"
)

// Claim asks the voters to promise a ballot, and to note a bound.
type Claim struct {
	Ballot Ballot              `json:"epoch"`
	Wanted timestamp.Timestamp `json:"wanted"`
}

// Promise answers a Claim, with the voter's bounds before and after it.
type Promise struct {
	Ballot Ballot              `json:"epoch"`
	Old    timestamp.Timestamp `json:"old"`
	New    timestamp.Timestamp `json:"new"`
}

// claim is this member's own, with the promises for it so far.
type claim struct {
	ballot   Ballot
	promised []VoterID
	// above is the highest old bound, and limit the lowest new one.
	above, limit timestamp.Timestamp
}

// Claim begins a claim, which is to be sent to every other voter. It returns false if this member
// cannot hold the lease now. The claimant promises nothing yet, so a claim that nobody follows
// disturbs nobody.
func (m *Member) Claim(rank Rank, wanted timestamp.Timestamp) (Claim, bool) {
	ballot := max(m.ballot, m.highest).next(rank)
	if !m.mayPromise(ballot) {
		return Claim{}, false
	}
	m.claim = &claim{ballot: ballot}
	m.winIfPromised()
	return Claim{ballot, wanted}, true
}

// Abandon gives up this member's claim, if it has one.
func (m *Member) Abandon() { m.claim = nil }

func (m *Member) mayPromise(ballot Ballot) bool {
	isInEra := m.takesPart() && m.isVoter(m.self) && ballot.Era() == m.log.Era.Number
	return isInEra && ballot > m.ballot
}

// Promise answers a claim, or returns false. The claimant will start no lower than least.
func (m *Member) Promise(c Claim, least timestamp.Timestamp) (Promise, bool) {
	if !m.mayPromise(c.Ballot) {
		return Promise{}, false
	}
	p := Promise{Ballot: c.Ballot, Old: max(m.safeBound(), least)}
	p.New = max(p.Old+leastRoom, c.Wanted)
	m.enter(c.Ballot)
	m.bound = p.New
	return p, true
}

// Count takes a voter's promise. If that completes a majority, this member holds the lease.
func (m *Member) Count(from VoterID, p Promise) {
	c := m.claim
	if c == nil || c.ballot != p.Ballot || !m.isVoter(from) || slices.Contains(c.promised, from) {
		return
	}
	if len(c.promised) == 0 {
		c.limit = p.New
	}
	c.promised = append(c.promised, from)
	c.above = max(c.above, p.Old)
	c.limit = min(c.limit, p.New)
	m.winIfPromised()
}

func (m *Member) winIfPromised() {
	c := m.claim
	if len(c.promised)+1 < m.majority() {
		return
	}
	m.claim = nil
	if m.mayPromise(c.ballot) {
		m.enter(c.ballot)
		m.hold(max(c.above, m.safeBound()), c.limit)
	}
}
