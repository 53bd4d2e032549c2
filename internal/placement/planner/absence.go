package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file says why a replica is away, and which nodes went away together. Repairs, drains, their
// dry runs and `meridian status` all go by it.

// absenceOf says why a replica that is away is so, by the cause for which its range waits.
// ReplicaLost means that its node is not expected back.
func (p *Planner) absenceOf(r *rangemap.Range, replica rangemap.Replica) Cause {
	n := p.node(replica.Node)
	switch cause := n.absenceUnder(p.rules.at(r.Start)); {
	case cause != MayReturn:
		return cause
	case p.leaderHears(r, replica):
		return Unreachable
	case n.rack.silent && n.rack.silentSince < n.HeardAt+p.repairWait():
		// A node whose repair was due before its rack fell silent did not go with the rack.
		return RackSilent
	}
	return MayReturn
}

// absenceUnder is the part of absenceOf that holds for all of a node's ranges under one rule.
func (n *node) absenceUnder(r *rule) Cause {
	switch {
	case !n.wanted():
		return ReplicaLost
	case n.Maintenance:
		return InMaintenance
	case n.zone.silent && r.allows(n):
		// An operator ends this wait by removing the node, or with a rule that excludes it.
		return ZoneSilent
	}
	return MayReturn
}

// leaderHears says that a range's leader still hears a replica, whose node has therefore lost at
// most its way to the coordinator.
func (p *Planner) leaderHears(r *rangemap.Range, replica rangemap.Replica) bool {
	return !replica.Down() && p.node(r.Leader).Stats.DetectsDownReplicas
}

// keepsPlace says whether an absence may last for hours without a repair. Other work on the range,
// such as a drain, therefore goes on around the absent replica.
func (c Cause) keepsPlace() bool { return c == InMaintenance || c == ZoneSilent }

// allAwayKeepPlaces says that a range has a voter away, and that all such voters keep their places.
func (p *Planner) allAwayKeepPlaces(r *rangemap.Range) (isAnyAway bool) {
	for _, replica := range r.Replicas {
		if replica.Learner || !p.away(replica) {
			continue
		}
		if !p.absenceOf(r, replica).keepsPlace() {
			return false
		}
		isAnyAway = true
	}
	return isAnyAway
}

// An attendance counts the nodes of one rack or one zone.
type attendance struct {
	nodes int
	// missing has the time at which each missing node was last heard, the earliest first.
	missing []time.Duration
}

// attendanceOf leaves out the nodes that are lost or removed. A missing node that is empty or
// draining counts only if it went with one whose replicas are waited for. Otherwise a spare that
// died long ago would make one node's death look like that of its rack or zone.
func attendanceOf(
	nodes []*node, isMissing func(*node) bool, repairWait time.Duration,
) (a attendance) {
	var unneeded []time.Duration
	for _, n := range nodes {
		switch {
		case n.Lost || n.State == rangemap.Removed:
			// It is no longer one of them.
		case !isMissing(n):
			a.nodes++
		case n.isNeeded():
			a.missing = append(a.missing, n.HeardAt)
		default:
			unneeded = append(unneeded, n.HeardAt)
		}
	}
	if len(a.missing) > 0 {
		began := slices.Min(a.missing)
		wentEarlier := func(heardAt time.Duration) bool { return heardAt+repairWait <= began }
		a.missing = append(a.missing, slices.DeleteFunc(unneeded, wentEarlier)...)
	}
	slices.Sort(a.missing)
	a.nodes += len(a.missing)
	return a
}

func (a attendance) isSilentRack() bool { return a.nodes > 1 && 2*len(a.missing) > a.nodes }

// isSilentZone asks for over two thirds. Less may be one large rack, which is repaired.
func (a attendance) isSilentZone() bool { return a.nodes > 1 && 3*len(a.missing) > 2*a.nodes }

// wentWithRack and wentWithZone are for a node that is down. They tell within seconds, before its
// rack or its zone counts as silent.
func (p *Planner) wentWithRack(n *node) bool {
	return attendanceOf(n.rack.nodes, n.wentWith, p.repairWait()).isSilentRack()
}

func (p *Planner) wentWithZone(n *node) bool {
	return p.nodes.isSilentZone(n.zone, n.wentWith, p.repairWait())
}

func (n *node) wentWith(mate *node) bool {
	// The nodes of a rack do not all come back in the same second.
	wasSilentToo := mate.trouble == Silent || mate.returnedAt > n.HeardAt
	return wasSilentToo || mate.overdue || mate.HeardAt < n.HeardAt+rackShowsAfter/2
}

// IsSilentZone says whether a zone counts as silent, if these nodes do.
func (p *Planner) IsSilentZone(name string, isSilent func(rangemap.NodeID) bool) bool {
	isMissing := func(n *node) bool { return isSilent(n.ID) }
	z := p.nodes.zones[name]
	return z != nil && p.nodes.isSilentZone(z, isMissing, p.repairWait())
}

// isSilentZone is false for the only zone, and for the nodes that have none.
func (t *nodeTable) isSilentZone(
	z *zoneState, isMissing func(*node) bool, repairWait time.Duration,
) bool {
	isInAnother := func(n *node) bool {
		return n.zone != z && n.zone.name != "" && (n.isNeeded() || !n.gone())
	}
	return z.name != "" && attendanceOf(z.nodes, isMissing, repairWait).isSilentZone() &&
		slices.ContainsFunc(t.all, isInAnother)
}

// findOutages works out which racks and zones are silent, and whether the cluster is mostly so. It
// reports whether any of that has changed.
func (t *nodeTable) findOutages(now, repairWait time.Duration) (changed bool) {
	t.groupNodes()
	isMissing := func(n *node) bool { return n.trouble == Silent || n.trouble == Unheard }
	// This leaves out the nodes that merely have yet to find a new leader.
	isLongMissing := func(n *node) bool {
		return n.trouble == Silent || (n.trouble == Unheard && now-n.HeardAt >= maxSilence)
	}
	for _, r := range t.racks {
		a := attendanceOf(r.nodes, isMissing, repairWait)
		changed = changed || r.silent != a.isSilentRack()
		r.silent = a.isSilentRack()
		if r.silent {
			r.silentSince = a.missing[a.nodes/2]
		}
	}
	var silentZones []*zoneState
	for _, z := range t.zones {
		was := z.silent
		z.silent = t.isSilentZone(z, isMissing, repairWait)
		changed = changed || z.silent != was
		if z.silent && t.isSilentZone(z, isLongMissing, repairWait) {
			z.silentUntil = now
			silentZones = append(silentZones, z)
		}
	}
	was := t.mostlySilent
	if was {
		t.mostlySilentUntil = now
	}
	// Maintenance, or the loss of one zone however large, casts no doubt on the coordinator's own
	// network.
	isExplained := func(n *node) bool {
		return n.Maintenance || (len(silentZones) == 1 && n.zone == silentZones[0])
	}
	t.mostlySilent = t.areMostSilent(isExplained)
	return changed || t.mostlySilent != was
}

// groupNodes lists the nodes of each rack and zone.
func (t *nodeTable) groupNodes() {
	for _, r := range t.racks {
		r.nodes = r.nodes[:0]
	}
	for _, z := range t.zones {
		z.nodes = z.nodes[:0]
	}
	for _, n := range t.all {
		n.rack.nodes = append(n.rack.nodes, n)
		n.zone.nodes = append(n.zone.nodes, n)
	}
}

// areMostSilent says whether more nodes are silent without an explanation than are present.
func (t *nodeTable) areMostSilent(isExplained func(*node) bool) bool {
	var present, silent int
	for _, n := range t.all {
		if !n.gone() {
			present++
		} else if n.isNeeded() && !isExplained(n) {
			silent++
		}
	}
	return silent > present
}
