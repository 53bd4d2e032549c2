package planner

import (
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

const (
	// maxSilence is how long a node may go without a heartbeat and still count as present. TiKV
	// sends one only every 10 s.
	maxSilence = 15 * time.Second
	// slowLasts is how long a node counts as slow after it last said so. Nodes that are all near
	// the threshold cross it in turn, and would otherwise pass their leaders round every heartbeat.
	slowLasts = 15 * time.Second
)

// health is the planner's failure detector for one storage node. It has two thresholds. A node is
// overdue after about three missed heartbeats, which only stops it from being given new work. It is
// Silent after maxSilence, and then its replicas no longer count towards any majority.
type health struct {
	// trouble is the most serious thing that is wrong with the node. It is empty if the node is fit
	// to take replicas and to lead.
	trouble Cause
	overdue bool
	// isUnanswering is from Planner.SetUnanswering.
	isUnanswering bool
	// returnedAt is when the node last stopped being Silent.
	returnedAt time.Duration
	// isSilencePlanned says that the node has been in maintenance during its present silence.
	isSilencePlanned bool
	failures         failures
	// leftAt is when the node was last heard before it was last Silent.
	leftAt time.Duration
	// lastHeartbeatAt is the time of the latest heartbeat that a survey has seen, and
	// heartbeatInterval how long after the one before it came.
	lastHeartbeatAt, heartbeatInterval time.Duration
	// slowUntil is slowLasts after the node last called itself slow.
	slowUntil time.Duration
	// backoffUntil is set when the node fails to take a replica or the lead. See backOffFrom.
	backoffUntil time.Duration
}

func newHealth(n *rangemap.Node) health {
	return health{trouble: Unheard, returnedAt: longAgo, failures: failures{crashCount: n.Crashes}}
}

// update judges a node by its record and its latest heartbeat.
func (h *health) update(n *rangemap.Node, now, termStart, repairWait time.Duration) {
	// The node may have come back during a failover. So however long earlier leaders saw it silent,
	// it must also be silent for the whole threshold in this term.
	silent := now-max(n.HeardAt, termStart) >= min(maxSilence, repairWait/2)
	if h.trouble == Silent && !silent {
		h.returnedAt = now
		if !h.isSilencePlanned {
			h.failures.noteOutage(now)
		}
	}
	h.isSilencePlanned = silent && (h.isSilencePlanned || n.Maintenance)
	h.failures.countCrashes(n.Crashes, now)
	if n.Fresh && n.HeardAt != h.lastHeartbeatAt {
		h.heartbeatInterval = n.HeardAt - h.lastHeartbeatAt
		h.lastHeartbeatAt = n.HeardAt
	}
	h.overdue = now-n.HeardAt > max(rangemap.AliveWithin, 3*h.heartbeatInterval)
	if n.Stats.Slow {
		h.slowUntil = now + slowLasts
	}
	switch {
	case n.State == rangemap.Removed:
		h.trouble = Removed
	case n.Lost:
		h.trouble = Lost
	case silent:
		h.trouble = Silent
		h.leftAt = n.HeardAt
	case !n.Fresh:
		h.trouble = Unheard
	case n.State == rangemap.Draining:
		h.trouble = Draining
	case n.Maintenance:
		h.trouble = InMaintenance
	case h.isUnanswering:
		h.trouble = NoAnswer
	case now < h.slowUntil:
		h.trouble = Slow
	default:
		h.trouble = h.troubleBesideSlowness(now, repairWait)
	}
}

func (h *health) troubleBesideSlowness(now, repairWait time.Duration) Cause {
	if h.failures.areFrequent(now, repairWait) {
		return Flapping
	}
	return ""
}

// fit says whether the node may take replicas and lead ranges.
func (h *health) fit() bool { return h.trouble == "" }

// sick says whether the node works, but badly. It gets a replica only for a repair.
func (h *health) sick() bool {
	return h.trouble == Slow || h.trouble == Flapping || h.trouble == NoAnswer
}

// gone says whether the node's replicas must be taken to be out of reach.
func (h *health) gone() bool {
	return h.trouble == Silent || h.trouble == Lost || h.trouble == Removed
}
