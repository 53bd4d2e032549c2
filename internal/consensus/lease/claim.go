package lease

import (
	"slices"

	"github.com/ledgerline/meridian/client/timestamp"
)

// Claim asks the voters to promise an epoch, and to note a bound.
type Claim struct {
	Epoch  Epoch               `json:"epoch"`
	Wanted timestamp.Timestamp `json:"wanted"`
}

// Promise answers a Claim, with the voter's bounds before and after it.
type Promise struct {
	Epoch Epoch               `json:"epoch"`
	Old   timestamp.Timestamp `json:"old"`
	New   timestamp.Timestamp `json:"new"`
}

// claim is this member's own, with the promises for it so far.
type claim struct {
	epoch    Epoch
	promised []VoterID
	// above is the highest old bound, and limit the lowest new one.
	above, limit timestamp.Timestamp
}

// Claim begins a claim, which is to be sent to every other voter. It returns false if this member
// cannot hold the lease now. The claimant promises nothing yet, so a claim that nobody follows
// disturbs nobody.
func (m *Member) Claim(rank Rank, wanted timestamp.Timestamp) (Claim, bool) {
	epoch := max(m.epoch, m.highest).next(rank)
	if !m.mayPromise(epoch) {
		return Claim{}, false
	}
	m.claim = &claim{epoch: epoch}
	m.winIfPromised()
	return Claim{epoch, wanted}, true
}

// Abandon gives up this member's claim, if it has one.
func (m *Member) Abandon() { m.claim = nil }

func (m *Member) mayPromise(epoch Epoch) bool {
	isInEra := m.takesPart() && m.isVoter(m.self) && epoch.Era() == m.log.Era.Number
	return isInEra && epoch > m.epoch
}

// Promise answers a claim, or returns false. The claimant will start no lower than least.
func (m *Member) Promise(c Claim, least timestamp.Timestamp) (Promise, bool) {
	if !m.mayPromise(c.Epoch) {
		return Promise{}, false
	}
	p := Promise{Epoch: c.Epoch, Old: max(m.safeBound(), least)}
	p.New = max(p.Old+leastRoom, c.Wanted)
	m.enter(c.Epoch)
	m.bound = p.New
	return p, true
}

// Count takes a voter's promise. If that completes a majority, this member holds the lease.
func (m *Member) Count(from VoterID, p Promise) {
	c := m.claim
	if c == nil || c.epoch != p.Epoch || !m.isVoter(from) || slices.Contains(c.promised, from) {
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
	if m.mayPromise(c.epoch) {
		m.enter(c.epoch)
		m.hold(max(c.above, m.safeBound()), c.limit)
	}
}
