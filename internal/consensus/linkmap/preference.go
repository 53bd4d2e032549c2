package linkmap

// This file brings leadership to where the operator wants it: to one member, or to the best of a
// list of zones. judge.go takes it away from there while that place serves badly.

import (
	"maps"
	"slices"
	"time"
)

// Leadership returns to a preferred member once that has been well for returnAfter. The time
// doubles whenever the member loses leadership to a worse place, and halves every marginHalfLife.
const (
	returnAfter    = 2 * time.Second
	maxReturnAfter = 10 * time.Minute
)

// rank is lower for a member that the operator would rather have as the leader.
func (g Group) rank(member Member) int {
	if g.Preferred != "" && member.Name == g.Preferred {
		return -1
	}
	return g.PreferredZones.Rank(member.Zone)
}

// prefers says that the operator would rather have a as the leader than b.
func (g Group) prefers(a, b Member) bool { return g.rank(a) < g.rank(b) }

// byRank lists the members, the most wanted first.
func (g Group) byRank() []Member {
	return slices.SortedStableFunc(slices.Values(g.Members), func(a, b Member) int {
		return g.rank(a) - g.rank(b)
	})
}

// delayReturn is told of the member that has just lost leadership.
func (m *Map) delayReturn(now time.Duration, name string) {
	previous, wasListed := m.group.Members.named(name)
	leader, isListed := m.group.Members.named(m.group.Leader)
	if !wasListed || !isListed || !m.group.prefers(previous, leader) {
		return
	}
	j := &m.judge
	if j.returnAfter == nil {
		j.returnAfter = map[string]decaying{}
	}
	maps.DeleteFunc(j.returnAfter, func(_ string, d decaying) bool {
		return d.at(now) < returnAfter
	})
	doubled := 2 * max(j.returnAfter[name].at(now), returnAfter)
	j.returnAfter[name] = decaying{min(doubled, maxReturnAfter), now}
}

// preferredMember returns a handover to the best member that the operator prefers to the leader,
// and that has been well for long enough. If there is none, its To is empty.
func (m *Map) preferredMember(now, step time.Duration, leader Member) Handover {
	t := &m.judge.thisTerm
	wellFor := map[string]time.Duration{}
	best := leader
	for _, member := range m.group.Members {
		if !m.group.prefers(member, leader) || !m.wellEnoughToReturnTo(now, member) {
			continue
		}
		wellFor[member.Name] = t.wellFor[member.Name] + step
		needed := max(m.judge.returnAfter[member.Name].at(now), returnAfter)
		if wellFor[member.Name] >= needed && m.group.prefers(member, best) {
			best = member
		}
	}
	t.wellFor = wellFor
	switch best.Name {
	case leader.Name:
		return Handover{}
	case m.group.Preferred:
		reason := best.Name + " is the preferred leader, and is healthy"
		return Handover{To: best.Name, Reason: reason}
	}
	reason := best.Name + " is in the preferred zone " + string(best.Zone) + ", and is healthy"
	return Handover{To: best.Name, Reason: reason}
}

// wellEnoughToReturnTo says that a preferred member would not be replaced as soon as it led.
func (m *Map) wellEnoughToReturnTo(now time.Duration, preferred Member) bool {
	if !m.canLead(now, preferred) {
		return false
	}
	asIfItLed, _ := m.weighFrontends(now, preferred.Addr)
	for _, other := range m.group.Members {
		if other == preferred || !m.canLead(now, other) {
			continue
		}
		_, lostGateways := m.lostGateways(preferred, other)
		if lostGateways || m.compareWithLeader(asIfItLed, preferred, other, baseMargin).better() {
			return false
		}
	}
	return true
}
