package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file decides when a replica that is away is replaced. Replacing it at once would copy a
// node's whole disk for every reboot, and waiting too long leaves the range exposed to a second
// failure. So the wait depends on how likely the replica is to return, and on how safe the
// surviving replicas are. A silent zone has rules of its own, in zone.go.
//
// A survivor that is draining or flapping still has its data, so it alone is no reason to give up
// early on a replica that may return. holdsUpDrain and flappingNeed handle those two cases.
// journal/repair-that-finishes.md has the runs that led to these rules.

// rackShowsAfter is how long a node must be silent before its rack's other nodes have shown, by
// reporting or not, whether they went with it.
const rackShowsAfter = 3 * time.Second

// unreachableWaits times RepairWait is how long a node keeps its replicas if their leaders hear it
// but the coordinator does not. It cannot keep them for ever, because the ranges that such a node
// leads can be neither seen nor moved.
const unreachableWaits = 10

// longestWait is ten years. An operator who means "never" may set more, which would overflow.
const longestWait = 10 * 365 * 24 * time.Hour

// repairNeed returns a copy that replaces a replica which has been away for long enough. If none
// has, it returns a hold that lasts until the first of them will have.
func (p *Planner) repairNeed(
	r *rangemap.Range, c voterCounts, sinceReport time.Duration,
) (soonest need) {
	if c.live == c.voters {
		return need{}
	}
	survivors := p.liveVoters(r, 0, nil)
	isSlow := func(n *node) bool { return n.trouble == Slow }
	hasSlowSurvivor := slices.ContainsFunc(survivors, isSlow)
	var longestAway time.Duration
	for _, replica := range r.Replicas {
		if !p.away(replica) || p.provedLive(r, replica) {
			continue
		}
		n := p.node(replica.Node)
		// The range's leader and the coordinator each time the absence, and the longer one counts.
		var away time.Duration
		if replica.Down() {
			away = p.ranges.DownFor(r, replica, p.now, sinceReport)
		}
		if n.gone() || !n.Fresh {
			away = max(away, p.now-n.HeardAt)
		}
		absence := p.absenceOf(r, replica)
		if absence == ZoneSilent {
			zoned := p.zoneNeed(n, away, survivors, c)
			if zoned.Kind != "" {
				return zoned
			}
			if !soonest.exists() || zoned.retry < soonest.retry {
				soonest = zoned
			}
			if !p.leaderHears(r, replica) {
				longestAway = max(longestAway, min(away, p.now-p.nodes.mostlySilentUntil))
			}
			continue
		}
		holdsUpDrain := p.holdsUpDrain(replica, survivors)
		atRisk := hasSlowSurvivor || holdsUpDrain
		wait, why := p.repairWaitFor(absence, atRisk)
		if holdsUpDrain {
			wait = min(wait, rackShowsAfter)
			// The range's leader may count from before the node's last heartbeat. The wait would
			// then end before holdsUpDrain can tell whether the node's rack went with it.
			away = min(away, p.now-n.HeardAt)
		}
		counted := min(away, p.now-p.nodes.mostlySilentUntil)
		if why != Unreachable {
			longestAway = max(longestAway, counted)
		}
		left := wait - counted
		if replica.Down() && n.gone() && counted < away {
			sinceReturn := p.now - p.returnFromOutage(n, survivors)
			left = min(left, max(wait-min(away, sinceReturn), p.untilLongSilent(n)))
		}
		if !n.zone.silent {
			left = max(left, wait-(p.now-n.zone.silentUntil))
		}
		if left <= 0 && replica.Down() && p.mayBeBack(r, n, sinceReport) {
			left = min(left+maxNewsDelay, p.policy.Settings.RepairWait, recheckAfter)
		}
		switch {
		case why == InMaintenance:
			if !soonest.exists() {
				soonest = onHold(Reason{Cause: why, Node: n.ID}, recheckAfter)
			}
		case left <= 0 && atRisk:
			return wants(AddLearner, Reason{Cause: LastCopies, Node: n.ID, For: away}, n.ID, 0)
		case left <= 0:
			return wants(AddLearner, Reason{Cause: ReplicaLost, Node: n.ID, For: away}, n.ID, 0)
		case !soonest.exists() || left < soonest.retry:
			soonest = onHold(Reason{Cause: why, Node: n.ID, For: left}, left)
		}
	}
	if longestAway == 0 {
		return soonest
	}
	flapping := p.flappingNeed(survivors, c, longestAway)
	if flapping.exists() {
		return flapping
	}
	if flapping.retry > 0 {
		soonest.retry = min(soonest.retry, flapping.retry)
	}
	return soonest
}

// isOutwaited says whether a replica is replaced even while most nodes are silent. That points at
// the coordinator's own network. But a large rack may really have died, and the range's leader
// misses this replica too.
func (p *Planner) isOutwaited(replica rangemap.Replica) bool {
	return replica.Down() && p.isLongSilent(p.node(replica.Node))
}

// returnFromOutage is when the last survivor came back that had fallen silent with n. Their outage
// may be ending, as when a hall's power returns, so n's wait starts again from there. Later
// silences do not count, or a flapping survivor would put the repair off for ever.
func (p *Planner) returnFromOutage(n *node, survivors []*node) time.Duration {
	at := longAgo
	for _, s := range survivors {
		if s.leftAt < n.HeardAt+p.repairWait() {
			at = max(at, s.returnedAt)
		}
	}
	return at
}

// isLongSilent says whether a node with replicas has been silent for as long as a rack may be.
func (p *Planner) isLongSilent(n *node) bool {
	return n.gone() && n.Totals.Replicas > 0 && p.untilLongSilent(n) <= 0
}

func (p *Planner) untilLongSilent(n *node) time.Duration {
	return n.HeardAt + p.rackWait() - p.now
}

// repairWait and rackWait are the settings, as the planner reckons with them.
func (p *Planner) repairWait() time.Duration {
	return min(p.policy.Settings.RepairWait, longestWait)
}

func (p *Planner) rackWait() time.Duration {
	return max(min(p.policy.Settings.RackWait, longestWait), p.repairWait())
}

// repairWaitFor returns how long an absence may last before the replica is replaced, and the reason
// to show meanwhile. With InMaintenance the wait has no end.
func (p *Planner) repairWaitFor(absence Cause, atRisk bool) (time.Duration, Cause) {
	switch {
	case absence == ReplicaLost:
		return 0, MayReturn
	case absence == InMaintenance:
		return 0, InMaintenance
	case absence == Unreachable:
		return max(p.rackWait(), unreachableWaits*p.repairWait()), Unreachable
	case atRisk:
		return p.repairWait() / 10, MayReturn
	case absence == RackSilent:
		return p.rackWait(), RackSilent
	}
	return p.repairWait(), MayReturn
}

// holdsUpDrain says whether a replica's node was already down, and alone, when the operator began
// to drain one of the survivors. The operator then wants the drain to go on without that node. A
// node that goes down later, or with its rack or zone, or that the range's leader still hears, is
// waited for as if there were no drain.
func (p *Planner) holdsUpDrain(replica rangemap.Replica, survivors []*node) bool {
	n := p.node(replica.Node)
	begunSince := func(s *node) bool {
		return s.trouble == Draining && n.HeardAt <= s.drainingSince
	}
	if !replica.Down() || n.Maintenance || !slices.ContainsFunc(survivors, begunSince) {
		return false
	}
	if p.now-n.HeardAt < rackShowsAfter {
		return true
	}
	return !p.wentWithRack(n) && !p.wentWithZone(n)
}

// flappingNeed is for a range whose majority depends on a flapping node, because another replica
// has been away for the given time, though it may return. After half of RepairWait, the flapping
// node's replica is replaced, so that the range survives that node's next outage. Before then, the
// result has only its retry set.
func (p *Planner) flappingNeed(survivors []*node, c voterCounts, away time.Duration) need {
	i := slices.IndexFunc(survivors, func(n *node) bool { return n.trouble == Flapping })
	if i < 0 || c.spare() > 0 {
		return need{}
	}
	flapping := survivors[i].ID
	if left := p.policy.Settings.RepairWait/2 - away; left > 0 {
		return need{retry: left}
	}
	return wants(AddLearner, Reason{Cause: Flapping, Node: flapping}, flapping, 0)
}

// allAwayMayReturn says whether every replica that is away is on a node that is expected back.
func (p *Planner) allAwayMayReturn(r *rangemap.Range) bool {
	return !slices.ContainsFunc(r.Replicas, func(replica rangemap.Replica) bool {
		return p.away(replica) && !p.node(replica.Node).wanted()
	})
}
