package leadership

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/tso/oracle"
)

// Storage nodes keep a horizon for timestamps, so that a recovery can start above it without a log
// and without a clock (package roll). This file keeps the leader below that horizon.
//
// The ceiling stops following the clock ReserveMillis short of it. A group that hears all its
// members knows that none of them has begun a recovery, and counts on through that reserve. It goes
// by their voter IDs, since a name can pass to a second machine while the first recovers. Any other
// group stops there, or at the roll's deadline, which a recovery may be waiting out (deadline.go).
// A floor may put the ceiling beyond the horizon, and timestamps then wait for a later one. Quorum
// checks and commits never wait, since the horizon could not be renewed without them.

const (
	// HorizonKey is the key of the Horizon in the log. Without that record there is no limit.
	HorizonKey = "roll/horizon"
	// ReserveMillis holds 2.6 billion timestamps, which last 29 minutes at 1.5 million a second.
	ReserveMillis = 10_000
	// AllHeardValidity is how long the reserve may be used after every member was last heard.
	AllHeardValidity = time.Second

	// leastForReserve is the smallest group that may use the reserve. A smaller one recovers after
	// every reboot, and a copy of its disks could be doing so.
	leastForReserve = 3
	// renewalWait holds timestamps back if the clock has leapt past the ceiling, as after a pause.
	// The horizon is usually renewed within it, and locks with an old time would expire at once.
	renewalWait = time.Second
)

// Horizon is the limit that half of the roll's keepers have stored.
type Horizon struct {
	// Millis is a Unix time that no timestamp may reach, and ID is the last that may be handed out.
	Millis int64  `json:"ms"`
	ID     uint64 `json:"id"`
	// Voters are the members' voter IDs, learners' too, as every roll that a recovery may find has
	// them. It is empty while those rolls differ in that, and there is then no reserve.
	Voters []ID `json:"voters,omitempty"`
	// IsSettled is false from when a roll is published until it is settled.
	IsSettled bool `json:"is_settled,omitempty"`
}

// HorizonIn returns false if a log's records set no limit.
func HorizonIn(records map[string][]byte) (h Horizon, found bool) {
	encoded := records[HorizonKey]
	if encoded != nil {
		_ = json.Unmarshal(encoded, &h) // One that cannot be read allows nothing.
	}
	return h, encoded != nil
}

// horizonWatch is a member's decoded copy of the horizon.
type horizonWatch struct {
	state *State
	Horizon
	encoded []byte
	// lateSince is since when timestamps could have been granted below a ceiling that the clock
	// has passed, or 0.
	lateSince time.Duration
}

// current returns nil if there is no limit.
func (w *horizonWatch) current() *horizonWatch {
	encoded := w.state.Records[HorizonKey]
	if encoded == nil {
		return nil
	}
	if !bytes.Equal(encoded, w.encoded) {
		w.Horizon, _ = HorizonIn(w.state.Records)
		w.encoded = encoded
	}
	return w
}

// ceilingClock is the reading of the clock that ceilings follow. It stands still before they would
// enter the reserve.
func (w *horizonWatch) ceilingClock(clockMillis int64) int64 {
	if h := w.current(); h != nil {
		return min(clockMillis, h.Millis-ReserveMillis-oracle.WindowMillis)
	}
	return clockMillis
}

// usableCeiling is the limit of the oracle.
func (w *horizonWatch) usableCeiling() timestamp.Timestamp {
	if h := w.current(); h != nil {
		return min(w.state.Ceiling, timestamp.At(h.Millis))
	}
	return w.state.Ceiling
}

// timestampsEnd is the moment of steady time from which the leader grants no timestamps.
func (n *Node) timestampsEnd() time.Duration {
	h := n.horizon.current()
	if h == nil {
		return math.MaxInt64
	}
	end := n.replaceableAt()
	if n.state.Ceiling.Millis() > h.Millis || n.lone.doubtedMillis > 0 {
		end = 0
	}
	lateMillis := n.clock.Millis(n.Now) - n.state.Ceiling.Millis()
	if lateMillis <= 0 || end <= n.Now {
		h.lateSince = 0
		return end
	}
	if h.lateSince == 0 {
		h.lateSince = n.Now
	}
	if lateMillis > 2*renewalWait.Milliseconds() && n.Now-h.lateSince < renewalWait {
		return 0
	}
	return end
}

// IsOnEveryMember says whether every member, learners too, has stored the log up to an index. Only
// a leader can know that.
func (n *Node) IsOnEveryMember(index uint64) bool {
	lacksIt := func(m Member) bool { return n.matched(m.Voter) < index }
	return n.serving() && !slices.ContainsFunc(n.state.Members, lacksIt)
}

// HorizonState says what a horizon that has run out means for timestamps.
type HorizonState string

// Timestamps go on InReserve, although their physical part stands still, and stop AtHorizon.
const (
	InReserve HorizonState = "in-reserve"
	AtHorizon HorizonState = "reached"
)

func (n *Node) horizonState() HorizonState {
	h := n.horizon.current()
	switch {
	case h == nil:
		return ""
	case n.state.isUnproven() || n.Now >= n.timestampsEnd():
		return AtHorizon
	case n.clock.Millis(n.Now) >= h.Millis-ReserveMillis:
		return InReserve
	}
	return ""
}

// allHeardUntil counts from when this member sent the messages that the others have answered.
func (t *peerTable) allHeardUntil(self ID, voters []ID) time.Duration {
	if len(voters) < leastForReserve {
		return 0
	}
	heardAfter := t.Now
	for _, voter := range voters {
		if voter == self {
			continue
		}
		p := t.withVoterID(voter)
		if p == nil || p.confirmed == 0 {
			return 0
		}
		heardAfter = min(heardAfter, p.confirmed)
	}
	return heardAfter + AllHeardValidity
}
