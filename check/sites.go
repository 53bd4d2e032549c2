package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// The scenarios in this file follow docs/sites.md.

// zonedPrefix begins the name of each scenario whose servers are dealt out among the zones.
const zonedPrefix = "sites-"

var zones = []string{"east", "west", "far"}

const twoNearOneFar = "rule set default --zones east=2,west=2,far=1 --leader-zones "

// zoneRow is what `meridian status --json` says of one zone.
type zoneRow struct{ Name, Loss string }

// nextZone returns the zone for one more machine of a role, if the scenario has zones.
func (l *lab) nextZone(role string) string {
	if !strings.HasPrefix(l.name, zonedPrefix) {
		return ""
	}
	hasOtherRole := func(m *machine) bool { return m.role != role }
	return zones[len(slices.DeleteFunc(slices.Clone(l.machines), hasOtherRole))%len(zones)]
}

func inZone(machines []*machine, zone string) []*machine {
	isElsewhere := func(m *machine) bool { return m.zone != zone }
	return slices.DeleteFunc(slices.Clone(machines), isElsewhere)
}

// silenceZone leaves the machines of a zone that is cut off in reach of each other.
func (l *lab) silenceZone(zone string, f silence) (undo func()) {
	lost := inZone(l.machines, zone)
	if f.name == cutOff.name {
		l.isolate(lost...)
		return l.heal
	}
	each(lost, f.begin)
	return func() { each(lost, f.end) }
}

// zoneMap has the zone of each storage node.
type zoneMap map[uint64]string

func (l *lab) zonesOfNodes() zoneMap {
	zoneOf := zoneMap{}
	each(l.stores, func(m *machine) { zoneOf[l.nodeID(m)] = m.zone })
	return zoneOf
}

// voters counts those of a range in each zone.
func (zoneOf zoneMap) voters(r rangeInfo) (counts map[string]int, total int) {
	counts = map[string]int{}
	for _, replica := range r.Replicas {
		if !replica.Learner {
			counts[zoneOf[replica.Node]]++
			total++
		}
	}
	return counts, total
}

func (l *lab) listRanges() (ranges []rangeInfo) {
	l.await("listing the ranges", func() string {
		if !l.query(&ranges, "range list") || len(ranges) == 0 {
			return "none is listed"
		}
		return ""
	})
	return ranges
}

// spreads returns each way in which some range's voters are divided among the zones, such as 2+2+1.
func (l *lab) spreads(zoneOf zoneMap) string {
	found := map[string]bool{}
	for _, r := range l.listRanges() {
		counts, _ := zoneOf.voters(r)
		found[spreadOf(counts)] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(found)), " ")
}

// quorumSpreads is spreads for each set of voters that must give a majority. A range has two such
// sets while one replica replaces another, which `range list` does not tell apart.
func (zoneOf zoneMap) quorumSpreads(routes []*pdpb.Region) string {
	found := map[string]bool{}
	inOneSet := []metapb.PeerRole{metapb.PeerRole_IncomingVoter, metapb.PeerRole_DemotingVoter}
	for _, route := range routes {
		for _, leftOut := range inOneSet {
			counts := map[string]int{}
			for _, peer := range route.Region.Peers {
				if peer.Role != leftOut && peer.Role != metapb.PeerRole_Learner {
					counts[zoneOf[peer.StoreId]]++
				}
			}
			found[spreadOf(counts)] = true
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(found)), " ")
}

func spreadOf(counts map[string]int) string {
	return fmt.Sprintf("%d+%d+%d", counts["east"], counts["west"], counts["far"])
}

// setRule does as docs/sites.md says. It repeats `status` until that is healthy and can lose any
// zone. The rule must then be met.
func (l *lab) setRule(line, spread string, replicas int) {
	zoneOf := l.zonesOfNodes()
	servers, header := l.coordinator()
	l.fault("%s", line)
	l.insist("%s", line)
	l.replicas = replicas
	sent := l.now()
	l.awaitSpareZone()
	l.await("scanning the routes", func() string {
		for _, server := range servers {
			//lint:ignore SA1019 Stock clients still make this call.
			answer, _ := server.ScanRegions(l.load,
				&pdpb.ScanRegionsRequest{Header: header, Limit: 100})
			if len(answer.GetRegions()) >= registers {
				l.compare(kindPlaced, sent, "the voters once status is healthy",
					zoneOf.quorumSpreads(answer.Regions), spread)
				return ""
			}
		}
		return "no member gives them all"
	})
	l.await("meeting the rule", func() string {
		if found := l.spreads(zoneOf); found != spread {
			return "the voters are " + found
		}
		return ""
	})
	l.settle()
}

// warning is one of those in `meridian status --json`.
type warning struct{ Code string }

// isNotOfSpeed is false for the warnings that a busy machine causes by itself.
func isNotOfSpeed(w warning) bool {
	return !slices.Contains([]string{"member-sick", "links-degraded", "nodes-slow"}, w.Code)
}

func (l *lab) awaitSpareZone() {
	l.await("a healthy cluster that can lose any zone", func() string {
		var o overview
		if !l.query(&o, "status") || slices.ContainsFunc(o.Warnings, isNotOfSpeed) ||
			!o.Survives.Zone {
			return fmt.Sprintf("status says %q, %v and %v", o.Summary, o.Warnings, o.Zones)
		}
		return ""
	})
}

func useTwoNearZones(l *lab) {
	l.insist("member prefer --zones east,west")
	l.awaitSpareZone()
	l.setRule(twoNearOneFar+"east,west", "2+2+1", 5)
	l.awaitLeadersIn("east")
}

// leadingZones returns the zones whose nodes have taken the writes of the last 2 s.
func (l *lab) leadingZones() string {
	since := l.now() - 2*second
	r := l.snapshot()
	found := map[string]bool{}
	for _, o := range r.answered(kindWrite) {
		for _, m := range l.stores {
			if o.Sent > since && o.Via == m.addr() {
				found[m.zone] = true
			}
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(found)), " ")
}

func (l *lab) awaitLeadersIn(zone string) {
	l.await("leading from "+zone, func() string {
		if found := l.leadingZones(); found != zone {
			return fmt.Sprintf("ranges are led from %q", found)
		}
		return ""
	})
}

// loseLeadingZone requires the leaders to go to the next zone, to follow a rule that is set during
// the outage, and to return after it.
func loseLeadingZone(f silence) func(*lab) {
	return func(l *lab) {
		l.awaitSpareZone()
		undo := l.silenceZone("east", f)
		l.holdServing(15*second, "east "+f.name)
		sent := l.now()
		l.compare(kindPlaced, sent, "the ranges' leaders without east", l.leadingZones(), "west")
		l.compare(kindPlaced, sent, "the members' leader without east",
			l.leaderFirst()[0].zone, "west")
		l.insist(twoNearOneFar + "east,far")
		l.awaitLeadersIn("far")
		l.insist(twoNearOneFar + "east,west")
		undo()
		l.holdServing(15*second, "east is back")
		l.settle()
		l.awaitLeadersIn("east")
		l.await("a member in east that leads", func() string {
			return strings.TrimPrefix(l.leaderFirst()[0].zone, "east")
		})
	}
}

// loseEachZone takes each zone away in another way.
func loseEachZone(l *lab) {
	for i, which := range l.rand.Perm(len(zones)) {
		l.awaitSpareZone()
		undo := l.silenceZone(zones[which], silences[i])
		for range 2 {
			l.operate(5*second, "range split --no-wait --key k%d/s%d", l.rand.IntN(registers), i)
			l.holdServing(8*second, zones[which]+" "+silences[i].name)
			l.operate(10*second, "member handover")
		}
		undo()
		l.settleStores()
	}
}

// waitForDeadZone requires that nothing is copied, also by a new leader, until the operator asks.
func waitForDeadZone(l *lab) {
	zoneOf := l.zonesOfNodes()
	l.awaitSpareZone()
	l.awaitLastMove()
	sent := l.now()
	l.silenceZone("far", dead)
	l.holdServing(20*second, "far is dead")
	l.insist("member handover")
	l.holdServing(20*second, "far is dead, and the leader is new")
	l.compare(kindPlaced, sent, "the voters beside a dead zone", l.spreads(zoneOf), "1+1+1")
	l.insist("settings set zone_wait=10s")
	l.await("the repair that was asked for, as a control", func() string {
		if found := l.spreads(zoneOf) + " "; strings.Contains(found, "+1 ") {
			return "the voters are " + found
		}
		return ""
	})
}

// loseZoneAmidRule stops the planner on its way to a new rule, when some ranges have four voters.
// It compares what `status` says of each zone with the ranges, and takes one at its word.
func loseZoneAmidRule(line, spread string, replicas int) func(*lab) {
	return func(l *lab) {
		zoneOf := l.zonesOfNodes()
		l.awaitSpareZone()
		before := l.spreads(zoneOf)
		l.insist("settings set cluster.bytes_per_s=20000") // That is about one range a second.
		l.insist("%s", line)
		for end := l.now() + stuckAfter; l.spreads(zoneOf) == before && l.now() < end; {
			time.Sleep(10 * time.Millisecond)
		}
		l.insist("pause")
		var spare []string
		neededSince := map[string]time.Duration{}
		for end := l.now() + 12*second; l.now() < end; time.Sleep(second / 5) {
			spare = l.compareZones(zoneOf, neededSince)
		}
		l.note("the voters are %s, and status can spare %v", l.spreads(zoneOf), spare)
		if len(spare) > 0 {
			zone := spare[(l.round+2)%len(spare)]
			undo := l.silenceZone(zone, frozen)
			l.holdServing(10*second, "status has said that it can lose "+zone)
			undo()
		}
		l.insist("settings set cluster.bytes_per_s=4GB")
		l.insist("resume")
		l.setRule(line, spread, replicas)
	}
}

// compareZones returns the zones that `status` can spare. None may have been needed by some range
// for longer than the age of the evidence.
func (l *lab) compareZones(zoneOf zoneMap, neededSince map[string]time.Duration) (spare []string) {
	var o overview
	sent := l.now()
	l.query(&o, "status")
	ranges := l.listRanges()
	for _, zone := range zones {
		isNeeded := slices.ContainsFunc(ranges, func(r rangeInfo) bool {
			counts, total := zoneOf.voters(r)
			return 2*counts[zone] >= total
		})
		if !isNeeded {
			delete(neededSince, zone)
		} else if neededSince[zone] == 0 {
			neededSince[zone] = l.now()
		}
		if !slices.Contains(o.Zones, zoneRow{zone, "survivable"}) {
			continue
		}
		spare = append(spare, zone)
		if age := sent - neededSince[zone]; isNeeded && age > o.claim().EvidenceAge {
			l.observe("P9/spare", "status can spare %s, which has been needed for %v", zone, age)
		} else if isNeeded && age > 0 {
			l.note("status can spare %s, which has been needed for %v", zone, age)
		}
	}
	return spare
}
