package leadership

import (
	"time"

	"github.com/ledgerline/meridian/client/zone"
)

// health is the table of the members' health. Evidence goes in: this member's writes, pauses, calls
// and backlog, and each peer's round trips and last header. Two kinds of answer come out:
//
//   - Rank says who should lead: fitness, rank and compareZones.
//   - Patience says how long to wait for a member: leastPatience, majoritysWrite and demotionDue.
//
// It has no Raft node and sends nothing, so it can make a failover slow, but no answer wrong. Each
// kind of ailment has a file that explains it, and gives its thresholds:
//
//	faileddisk.go  a disk that is full or hangs
//	uncallable.go  a member that is heard, but cannot be called
//	backlog.go     a leader whose callers are queueing
//	congestion.go  a network that is slow for everyone
//	slowleader.go  a leader whose own links are slow
//	slowvoters.go  voters that are too far apart to keep a leader
//	zones.go       a member in the wrong place
//	demotion.go    a voter that has been absent for long
//
// The silence of the one member that grants timestamps is timed far more finely, in detector.go.
type health struct {
	*Time
	state  *State
	peers  *peerTable
	writes *writeQueue

	zone        zone.Name
	leaderZones leaderZones
	calls       callability
	// hasBacklog is from ObserveBacklog.
	hasBacklog bool
	// lacksPromptMajority is as of the last tick (slowleader.go).
	lacksPromptMajority bool
	// outpacedVotersFor is how long this member has been prompt beside voters that are not.
	outpacedVotersFor time.Duration
	// unsettledUntil is unsettledFor after the start, or after the last pause of this process.
	unsettledUntil time.Duration
	// retiring says that the process is about to stop, and so will not stand for election. It
	// was told so at retiredAt.
	retiring  bool
	retiredAt time.Duration
}

// Fitness orders the members that could lead, best first.
type Fitness uint8

const (
	// Fit is the usual state.
	Fit Fitness = iota
	// Unsettled means that the process has started, or been paused, within unsettledFor. A member
	// outside the preferred zones has this rank too.
	Unsettled
	// LatelySlow means that the disk was slow within sickFor, but that its last write was not. An
	// uncallable member has this rank too.
	LatelySlow
	// Sick means that the disk is slow, hung or full, or that the process is shutting down.
	Sick
)

func (h *health) fitness() Fitness {
	if h.retiring {
		return Sick
	}
	if h.isUncallable() {
		return max(h.diskFitness(), LatelySlow)
	}
	return max(h.diskFitness(), h.zoneFitness())
}

// diskFitness is the fitness that this member would have if it were not stopping.
func (h *health) diskFitness() Fitness {
	switch {
	case h.writes.stuckFor(h.Now) > slowWrite:
		return Sick
	case h.Now < h.writes.sickUntil && h.writes.lastTook > slowWrite:
		return Sick
	case h.Now < h.writes.sickUntil:
		return LatelySlow
	case h.Now < h.unsettledUntil:
		return Unsettled
	}
	return Fit
}
