package leadership

import (
	"cmp"

	"github.com/ledgerline/meridian/client/zone"
)

// An operator may list the zones in which the leader should be, the best first. That list only
// reorders the candidates: for the timestamp lease, in an election, and for a handover. No member
// ever withholds a vote or a promise because of it. So it cannot bear on safety, and a member in an
// unlisted zone still takes over whenever nobody else does. Package linkmap moves leadership back.

// LeaderZonesKey is the record that holds that list, as in "east,west". Release 0.1.1 ignores it.
const LeaderZonesKey = "leader/zones"

// LeaderZones is empty if no zone is preferred.
func (s State) LeaderZones() zone.Order {
	order, _ := zone.ParseOrder(string(s.Records[LeaderZonesKey])) // It was checked when stored.
	return order
}

// leaderZones caches State.LeaderZones, which every message needs for its header.
type leaderZones struct {
	record string
	order  zone.Order
}

func (n *Node) preferredZones() zone.Order {
	if record := n.state.Records[LeaderZonesKey]; string(record) != n.leaderZones.record {
		n.leaderZones = leaderZones{string(record), n.state.LeaderZones()}
	}
	return n.leaderZones.order
}

// zoneOf is the zone that a member has last said that it is in.
func (n *Node) zoneOf(m Member) zone.Name {
	if m.Name == n.self.Name {
		return n.config.Zone
	}
	if p := n.peer(m.ID()); p != nil {
		return p.last.Zone
	}
	return ""
}

// zoneFitness is the best fitness that this member's zone allows it. So a member in an unlisted
// zone comes after one that has just started, but before one whose disk is slow.
func (n *Node) zoneFitness() Fitness {
	if n.preferredZones().Shuns(n.config.Zone) {
		return Unsettled
	}
	return Fit
}

// compareZones is negative if a is the better zone for a leader, and positive if b is.
func (n *Node) compareZones(a, b zone.Name) int {
	order := n.preferredZones()
	return cmp.Compare(order.Rank(a), order.Rank(b))
}

// distanceByZone replaces a claimant's distance from the holder, which is from 0 to worst. Listed
// zones take the lower half of that range, and the other zones the upper half.
func (n *Node) distanceByZone(distance, worst int) int {
	order := n.preferredZones()
	switch {
	case len(order) == 0:
		return distance
	case order.Shuns(n.config.Zone):
		return min(worst/2+1+distance, worst)
	}
	return min(order.Rank(n.config.Zone), worst/2)
}

// isLostWithLeader says that a peer is in the suspected leader's zone, and has missed a ping too.
// The whole zone has then probably failed, and an election should not wait for that peer's turn.
func (n *Node) isLostWithLeader(p *peer) bool {
	leader := n.peer(n.election.leader)
	isBesideLeader := leader != nil && p.last.Zone != "" && p.last.Zone == leader.last.Zone
	return isBesideLeader && !n.idle() && n.silence(p) > pingEvery*3/2
}
