package planner

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A zone that falls silent has nearly always lost its power or its network, and not its disks. To
// repair it would be to copy a third of all replicas onto nodes that have just taken over its
// traffic, and to copy them all back later. With three zones the ranges would not even outlast the
// loss of a second one. So the planner waits for a silent zone, by default for ever, and repairs
// only the ranges whose majority has become doubtful. journal/dead-zone.md has the options.
//
// Since the wait can be long, the rest of the planner goes on meanwhile. Leaders are balanced, and
// a live replica can be moved, while the silent zone's replica keeps its place.

// zoneRecheckAfter is recheckAfter for the ranges that wait for a zone. There can be 4 million,
// which would take most of each minute's reviews.
const zoneRecheckAfter = time.Hour

// A zoneState is about the nodes that share a zone label. Those that have none share one too, which
// is never silent.
type zoneState struct {
	name  zone.Name
	nodes []*node
	// silent means that the zone as a whole is away. See absence.go.
	silent bool
	// silentUntil is when that was last so. The waits of the zone's nodes start again from there,
	// because they do not all come back in the same minute.
	silentUntil time.Duration
}

func (t *nodeTable) zoneNamed(name string) *zoneState {
	if t.zones[name] == nil {
		t.zones[name] = &zoneState{name: zone.Name(name), silentUntil: longAgo}
	}
	return t.zones[name]
}

// zoneNeed is repairNeed for a replica that has awaited its zone for the given time.
func (p *Planner) zoneNeed(n *node, away time.Duration, survivors []*node, c voterCounts) need {
	s := &p.policy.Settings
	hold := onHold(Reason{Cause: ZoneSilent, Node: n.ID}, zoneRecheckAfter)
	if s.ZoneWait > 0 {
		if away >= s.ZoneWait {
			return wants(AddLearner, Reason{Cause: ReplicaLost, Node: n.ID, For: away}, n.ID, 0)
		}
		hold.retry = min(hold.retry, s.ZoneWait-away)
	}
	// Survivors are often slow for a moment, under the load that they have taken over. Copies would
	// make that worse, so the slowness must last.
	if since, isNeeded := needsSlowVoterSince(survivors, c); isNeeded {
		left := s.RepairWait/2 - min(p.now-since, away)
		if left <= 0 {
			return wants(AddLearner, Reason{Cause: LastCopies, Node: n.ID, For: away}, n.ID, 0)
		}
		hold.retry = min(hold.retry, left)
	}
	return hold
}

// needsSlowVoterSince says whether a range has no majority without a Slow node, and since when.
func needsSlowVoterSince(survivors []*node, c voterCounts) (since time.Duration, isNeeded bool) {
	var slowSince []time.Duration
	for _, n := range survivors {
		if n.trouble == Slow {
			slowSince = append(slowSince, n.troubleSince)
		}
	}
	if len(slowSince) <= c.spare() {
		return 0, false
	}
	slices.Sort(slowSince)
	return slowSince[c.spare()], true
}

// isSteady is isStable, but is also true of a range that only waits for a zone or for
// maintenance. Such a range may change its leader for balance or heat, and may leave a full disk.
func (p *Planner) isSteady(r *rangemap.Range) bool {
	t := p.tasks.of(r.ID)
	if t == nil || !t.need.hold.Cause.keepsPlace() {
		return p.isStable(r)
	}
	c := p.countVoters(r)
	isSound := c.learner == 0 && c.healthy == c.live && c.spare() >= 0
	return isSound && t.request == nil && p.commandable(r) && p.allAwayKeepPlaces(r)
}

// handOverZones returns the time since each zone was last silent, if it ever was.
func (p *Planner) handOverZones() (since map[string]time.Duration) {
	for name, z := range p.nodes.zones {
		if z.silentUntil == longAgo {
			continue
		}
		if since == nil {
			since = map[string]time.Duration{}
		}
		since[name] = p.now - z.silentUntil
	}
	return since
}

func (p *Planner) inheritZones(since map[string]time.Duration, madeAt time.Duration) {
	for name, z := range p.nodes.zones {
		if ago, wasSilent := since[name]; wasSilent {
			z.silentUntil = max(z.silentUntil, madeAt-ago)
		}
	}
}
