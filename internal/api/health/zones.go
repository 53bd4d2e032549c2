package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// ZoneCensus is what one zone has of the storage nodes and the data.
type ZoneCensus struct {
	Name        zone.Name `json:"name"`
	Nodes       int       `json:"nodes"`
	SilentNodes int       `json:"silent_nodes"`
	// Silent means that so many are that the planner waits for the zone as a whole.
	Silent   bool `json:"silent"`
	Replicas int  `json:"replicas"`
	// Leaders leaves out the ranges that silent nodes were last known to lead.
	Leaders int `json:"leaders"`
	// NeededBy counts the served ranges that might stop without the zone.
	NeededBy int `json:"needed_by_ranges"`
	// LossStops is what would lack its keepers or notaries without the zone.
	LossStops Stopped `json:"loss_stops,omitzero"`
}

// Loss says whether the cluster would go on serving everything without a zone.
type Loss string

// A loss is survivable only on evidence, for members, replicas, keepers and notaries alike.
const (
	Survivable   Loss = "survivable"
	Unsurvivable Loss = "unsurvivable"
	UnknownLoss  Loss = "unknown"
)

// Zone is a zone that has members, storage nodes or keepers.
type Zone struct {
	ZoneCensus
	Members []string `json:"members"`
	// NeededByMembers means that the other zones' members could elect no leader.
	NeededByMembers bool `json:"needed_by_members"`
	Loss            Loss `json:"loss"`
	// Why explains a Loss that is not survivable.
	Why string `json:"why,omitempty"`
}

// countZones lists by name the zones of storage nodes and keepers, with all but what their loss
// would stop.
func countZones(
	p *planner.Planner, all []*rangemap.Node, nodes availability.Nodes,
) (zones []ZoneCensus) {
	byName := map[string]*ZoneCensus{}
	isSilent := func(id rangemap.NodeID) bool { return availability.IsAway(nodes[id].State) }
	for _, n := range all {
		name := n.Labels["zone"]
		if name == "" || n.State == rangemap.Removed {
			continue
		}
		if byName[name] == nil {
			byName[name] = &ZoneCensus{Name: zone.Name(name)}
		}
		if n.Keeper {
			continue
		}
		z := byName[name]
		z.Nodes++
		z.Replicas += n.Totals.Replicas
		if !isSilent(n.ID) {
			z.Leaders += n.Totals.Leaders
			continue
		}
		z.SilentNodes++
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		z := byName[name]
		z.Silent = z.Nodes > 0 && p.IsSilentZone(name, isSilent)
		zones = append(zones, *z)
	}
	return zones
}

// findMembersZones takes each member's own word, or else what another last heard from it.
func (o *Overview) findMembersZones() {
	for i := range o.Members {
		m := &o.Members[i]
		if m.Status != nil {
			m.Zone = m.Status.Zone
			continue
		}
		for _, other := range o.Members {
			if other.Status != nil && m.Zone == "" {
				heard, _ := other.Status.Member(m.Name)
				m.Zone = heard.Zone
			}
		}
	}
}

// judgeZones fills in Zones and Survives.Zone. The rest of Survives must be known.
func (o *Overview) judgeZones() {
	o.findMembersZones()
	byName := map[zone.Name]*Zone{}
	var withoutNodes ZoneCensus
	if c := o.Census; c != nil {
		withoutNodes = ZoneCensus{NeededBy: c.NeedingAnyZone, LossStops: c.AnyZoneStops}
		for _, counted := range c.Zones {
			byName[counted.Name] = &Zone{ZoneCensus: counted}
		}
	}
	for _, m := range o.Members {
		if byName[m.Zone] == nil {
			withoutNodes.Name = m.Zone
			byName[m.Zone] = &Zone{ZoneCensus: withoutNodes}
		}
		byName[m.Zone].Members = append(byName[m.Zone].Members, m.Name)
	}
	delete(byName, "")
	o.Zones = nil
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		z := byName[name]
		z.NeededByMembers = !o.electsWithout(name)
		z.Loss, z.Why = o.judgeLoss(z)
		o.Zones = append(o.Zones, *z)
	}
	o.Survives.Zone = len(o.Zones) > 0 && len(o.ZonesWhoseLossIs(Survivable)) == len(o.Zones)
}

func (o *Overview) judgeLoss(z *Zone) (Loss, string) {
	ranges := words.Count(z.NeededBy, "range")
	hasStorage := o.Census == nil || o.Census.Stores > 0
	switch {
	case o.Leader == "":
		return UnknownLoss, "no leader answers"
	case z.NeededByMembers && z.NeededBy > 0:
		return Unsurvivable, "timestamps and " + ranges + " could stop"
	case z.NeededByMembers:
		return Unsurvivable, "timestamps could stop"
	case z.NeededBy > 0:
		return Unsurvivable, ranges + " could stop"
	case z.LossStops.Roll:
		return Unsurvivable, "timestamps could stop, for want of the roll's keepers"
	case z.LossStops.isAnything():
		nodes := words.Count(len(z.LossStops.Nodes), "other storage node")
		return Unsurvivable, nodes + " would pause, for want of notaries"
	case !o.electsWithout(z.Name, ""):
		return UnknownLoss, "some members have no --zone"
	case hasStorage && !o.Survives.StoresKnown:
		return UnknownLoss, "not every range is known to be served"
	}
	return Survivable, ""
}

// electsWithout says whether the members outside some zones could elect a leader.
func (o *Overview) electsWithout(zones ...zone.Name) bool {
	isLost := func(m Member) bool { return slices.Contains(zones, m.Zone) }
	if o.horizon() != "" && slices.ContainsFunc(o.Members, isLost) {
		return false // The reserve needs every member.
	}
	quorum, faults := o.memberQuorum()
	return !faults.And(func(i uint64) bool { return isLost(o.Members[i]) }).Stops(quorum)
}

// NeededZones says of each zone whether its loss is known to stop timestamps or some range. It is
// for the leader's metrics, and goes by the members that the leader hears, without asking them.
func NeededZones(leader leadership.Status, c *Census) map[zone.Name]bool {
	needed := map[zone.Name]bool{}
	for _, z := range c.Zones {
		needed[z.Name] = z.NeededBy > 0 || z.LossStops.isAnything()
	}
	voters := 0
	up := 0
	upIn := map[zone.Name]int{}
	for _, m := range leader.Members {
		if m.Learner {
			continue
		}
		voters++
		if m.Up {
			up++
			upIn[m.Zone]++
		}
	}
	delete(upIn, "")
	for name, count := range upIn {
		needed[name] = needed[name] || up-count <= voters/2
	}
	return needed
}

// ZonesWhoseLossIs lists their names.
func (o *Overview) ZonesWhoseLossIs(loss Loss) (names []zone.Name) {
	for _, z := range o.Zones {
		if z.Loss == loss {
			names = append(names, z.Name)
		}
	}
	return names
}

// isZoneBound says that the cluster spans zones, and yet is known to need one of them.
func (o *Overview) isZoneBound() bool {
	return len(o.Zones) > 1 && len(o.ZonesWhoseLossIs(Unsurvivable)) > 0
}

// noteZoneBound is for a cluster whose layout is the cause, and not some fault. It is no warning,
// since scripts wait for `status --strict` between restarts.
func (o *Overview) noteZoneBound() {
	if o.Verdict == Healthy && o.isZoneBound() {
		o.Notes = append(o.Notes, fmt.Sprintf("The cluster needs %s. To outlast any zone, members "+
			"and replicas must be in three, with a majority in none (docs/sites.md).",
			words.List("zone", o.ZonesWhoseLossIs(Unsurvivable))))
	}
}

func zonesSilent(o *Overview, _ time.Time) string {
	var names []zone.Name
	for _, z := range o.Zones {
		if z.Silent {
			names = append(names, z.Name)
		}
	}
	return about("zone", names, "the storage nodes of %s are silent")
}
