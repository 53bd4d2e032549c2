package lease

import (
	"maps"
	"slices"

	"github.com/ledgerline/meridian/client/timestamp"
)

// An era could always start above the sealed ceiling. But eras begin at each restart of a member,
// and time would jump by 3 s at every one. So the proposer collects the old voters' final bounds.

// handover is what the proposer of an era keeps, until it holds the first ballot.
type handover struct {
	entry Entry
	// oldEra and oldVoters are those that the entry closes.
	oldEra    uint64
	oldVoters []VoterID
	final     map[VoterID]timestamp.Timestamp
}

// Propose says that this member, as Raft's leader, has put the next era's entry into its log. If
// the entry has a floor, the members may have forgotten bounds, and so none is believed.
func (m *Member) Propose(entry Entry, hasFloor bool) {
	m.handover = &handover{entry, m.log.Era.Number, nil, map[VoterID]timestamp.Timestamp{}}
	if m.log.Era.IsOpen && !hasFloor {
		m.handover.oldVoters = m.log.Voters
	}
}

// Withdraw says that the proposer no longer leads. Its entry may yet be dropped and then brought
// back by later leaders, and a member that drops it goes on noting bounds.
func (m *Member) Withdraw() { m.handover = nil }

func (h *handover) hear(from VoterID, r Report) {
	if h != nil && r.ClosedBy == h.entry && r.Ballot.Era() == h.oldEra {
		h.note(from, r.Bound)
	}
}

func (h *handover) note(from VoterID, bound timestamp.Timestamp) {
	if slices.Contains(h.oldVoters, from) {
		h.final[from] = bound
	}
}

// leaveEra adds the proposer's own final bound, as it applies an entry.
func (m *Member) leaveEra(applied Entry) {
	h := m.handover
	if h != nil && h.entry == applied && !m.abstains() {
		h.note(m.self, m.safeBound())
	}
}

// HasFirstBallot says that the era which this member proposed has been applied, so that it should
// call HoldFirstBallot. isComplete says that a majority has sent its final bounds.
func (m *Member) HasFirstBallot() (has, isComplete bool) {
	h := m.handover
	if h == nil || h.entry != m.log.Era.Entry {
		return false, false
	}
	return true, len(h.final) > len(h.oldVoters)/2
}

// HoldFirstBallot takes the lease, unless another member has claimed it meanwhile.
func (m *Member) HoldFirstBallot() {
	has, isComplete := m.HasFirstBallot()
	if !has {
		return
	}
	above := m.log.Era.Sealed
	if isComplete {
		above = min(above, slices.Max(slices.Collect(maps.Values(m.handover.final))))
	}
	m.handover = nil
	if m.takesPart() && m.ballot.IsFirst() {
		m.hold(above, above+leastRoom)
	}
}
