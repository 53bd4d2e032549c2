package lease

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// leastRoom is what a new holder may hand out before its first raise: 2 ms, or half a million
// timestamps. Each promise adds as much to the bounds, so it must be less than a takeover takes.
var leastRoom = timestamp.At(2)

// VoterID is the identity under which a process takes part in Raft.
type VoterID uint64

// Log is what a member's part of Raft's log means for the lease.
type Log struct {
	// Era, Voters and Ceiling are those of the applied state.
	Era     Era
	Voters  []VoterID
	Ceiling timestamp.Timestamp
	// Stored is the last era on the member's disk, committed or not.
	Stored Entry
}

// Report is what a member says about the lease in every message.
type Report struct {
	// Ballot is the highest that the member has promised, or knows to have been won. Bound is zero
	// if it has noted none in that era.
	Ballot Ballot              `json:"epoch"`
	Bound  timestamp.Timestamp `json:"bound,omitempty"`
	// Holder has won that ballot, as far as the member knows. HolderClock is the latest reading of
	// its monotonic clock at which it is known to have held the lease.
	Holder      VoterID       `json:"holder,omitempty"`
	HolderClock time.Duration `json:"clock,omitempty"`
	// Claims is the ballot of the member's own claim, for as long as that could still win.
	Claims Ballot `json:"claims,omitempty"`
	// Abstains says that the member takes no part in that era, since it has restarted.
	Abstains bool `json:"abstains,omitempty"`
	// ClosedBy is the entry of a later era, if the member has stored one. Bound is then final.
	ClosedBy Entry `json:"closed_by,omitzero"`
}

// Member is one process's part in the lease. It is not safe for concurrent use. After any call,
// what Shown returns must be visible to frontends before a message leaves.
type Member struct {
	self VoterID
	log  Log
	// abstainsThrough is the last era in which an earlier process may have used this voter ID.
	abstainsThrough uint64
	inEra
	handover *handover
}

// inEra is the memory that belongs to the applied era. Its first fields are those of a Report.
type inEra struct {
	ballot      Ballot
	bound       timestamp.Timestamp
	holder      VoterID
	holderClock time.Duration
	// highest is the highest ballot that any voter has reported.
	highest Ballot
	claim   *claim
	tenure  *Tenure
}

// Tenure is the lease while this member holds it.
type Tenure struct {
	Oracle *oracle.Oracle
	// Limit has been noted by a majority.
	Limit timestamp.Timestamp
	// noted are the bounds that the other voters have reported in this ballot.
	noted map[VoterID]timestamp.Timestamp
}

// New begins the part of a process.
func New(self VoterID) *Member { return &Member{self: self} }

// Abstain must follow the first Observe if the process has inherited its voter ID.
func (m *Member) Abstain() { m.abstainsThrough = m.log.Stored.Number }

// Observe takes the state of the log. Call it after each change, and before any message that
// follows from the change is made.
func (m *Member) Observe(log Log) {
	if log.Era.Entry != m.log.Era.Entry {
		m.leaveEra(log.Era.Entry)
		m.inEra = inEra{ballot: FirstOf(log.Era.Number)}
	}
	m.log = log
	if !m.takesPart() {
		m.tenure = nil
	}
	m.applyLimit()
}

func (m *Member) shownEra() uint64 { return max(m.log.Era.Number, m.log.Stored.Number) }

// Shown is the ballot in this member's replies to polls. They must not be counted if it abstains.
func (m *Member) Shown() (ballot Ballot, counts bool) {
	return max(m.ballot, FirstOf(m.shownEra())), m.shownEra() > m.abstainsThrough
}

func (m *Member) abstains() bool { return m.log.Era.Number <= m.abstainsThrough }

// takesPart says whether this member may promise, note and hold in the applied era.
func (m *Member) takesPart() bool {
	era := m.log.Era
	isOnDisk := m.log.Stored == era.Entry
	return era.IsOpen && isOnDisk && m.shownEra() == era.Number && !m.abstains()
}

func (m *Member) isVoter(id VoterID) bool { return slices.Contains(m.log.Voters, id) }

func (m *Member) majority() int { return len(m.log.Voters)/2 + 1 }

// safeBound is above all that earlier eras have handed out, and above this era's first limit.
func (m *Member) safeBound() timestamp.Timestamp {
	if m.bound == 0 {
		return m.log.Era.Sealed + leastRoom
	}
	return m.bound
}

// Report is for a message that leaves at this reading of the member's monotonic clock.
func (m *Member) Report(now time.Duration) Report {
	r := Report{Ballot: m.ballot, Bound: m.bound, Holder: m.holder, HolderClock: m.holderClock}
	r.Abstains = m.abstains()
	if m.tenure != nil {
		r.HolderClock = now
	}
	if m.claim != nil && m.claim.ballot > m.ballot {
		r.Claims = m.claim.ballot
	}
	if m.log.Stored.Number > m.log.Era.Number && !r.Abstains {
		r.ClosedBy = m.log.Stored
		r.Bound = m.safeBound()
	}
	return r
}

// Hear takes another member's report. Reports may come late, twice, or out of order.
func (m *Member) Hear(from VoterID, r Report) {
	m.handover.hear(from, r)
	m.Copy(from, r)
	if m.tenure != nil && r.Ballot == m.ballot && r.Holder != 0 && m.isVoter(from) {
		m.tenure.noted[from] = max(m.tenure.noted[from], r.Bound)
		m.applyLimit()
	}
}

// Copy takes the ballot and the bound from a report, but does not count on its sender to keep them.
func (m *Member) Copy(from VoterID, r Report) {
	if r.Ballot.Era() != m.log.Era.Number || !m.takesPart() || !m.isVoter(from) {
		return
	}
	m.highest = max(m.highest, r.Ballot)
	if r.Holder == 0 || r.Ballot < m.ballot {
		// A claim that has yet to win must not depose the holder, nor move time.
		return
	}
	m.enter(r.Ballot)
	m.holder = r.Holder
	m.holderClock = max(m.holderClock, r.HolderClock)
	m.bound = max(m.bound, r.Bound)
}

// Covers says that a report, which has been heard, shows no ballot or bound that this member lacks.
func (m *Member) Covers(r Report) bool {
	switch {
	case max(r.Ballot, r.Claims) > m.ballot:
		return false
	case r.Ballot == 0 || r.Ballot.Era() < m.ballot.Era():
		return true
	}
	// Only a ballot that has been won is known to lie above the bounds of earlier ones.
	return m.holder != 0 && (r.Ballot < m.ballot || r.Bound <= m.bound)
}

// Forget stops counting on the promise and the bound that a voter has given, and may have lost.
func (m *Member) Forget(voter VoterID) {
	if m.claim != nil && slices.Contains(m.claim.promised, voter) {
		m.claim = nil
	}
	if m.tenure != nil {
		delete(m.tenure.noted, voter)
	}
}

// enter moves on to a ballot, if that is later. It ends this member's tenure of an earlier one.
func (m *Member) enter(ballot Ballot) {
	if ballot > m.ballot {
		m.ballot = ballot
		m.holder = 0
		m.holderClock = 0
		m.tenure = nil
	}
}

// Tenure is nil unless this member holds the lease. The caller must not change it.
func (m *Member) Tenure() *Tenure { return m.tenure }

// Raise has the holder ask for a higher limit. The request travels in its reports.
func (m *Member) Raise(wanted timestamp.Timestamp) {
	if m.tenure != nil {
		m.bound = max(m.bound, wanted)
		m.applyLimit()
	}
}

// applyLimit lets the oracle go up to the highest bound that a majority has noted.
func (m *Member) applyLimit() {
	t := m.tenure
	if t == nil {
		return
	}
	t.noted[m.self] = m.bound
	bounds := make([]timestamp.Timestamp, 0, 8)
	for _, voter := range m.log.Voters {
		bounds = append(bounds, t.noted[voter])
	}
	slices.Sort(bounds)
	t.Limit = max(t.Limit, bounds[len(bounds)-m.majority()])
	t.Oracle.Raise(min(t.Limit, m.log.Ceiling))
}

// hold begins a tenure of the present ballot.
func (m *Member) hold(above, limit timestamp.Timestamp) {
	m.holder = m.self
	m.bound = max(m.bound, above, limit)
	m.tenure = &Tenure{
		Oracle: oracle.New(above, 0),
		Limit:  limit,
		noted:  map[VoterID]timestamp.Timestamp{},
	}
	m.applyLimit()
}

// Release ends this member's tenure, if it has one.
func (m *Member) Release() { m.tenure = nil }

// IsOutbid says that some voter has promised a later ballot than this member has.
func (m *Member) IsOutbid() bool { return m.highest > m.ballot }

// IsShortOfBallots says that half of the era's ballots have been used, so that another era is due.
func (m *Member) IsShortOfBallots() bool {
	return max(m.ballot, m.highest).withinEra() > 1<<(belowEraBits-1)
}
