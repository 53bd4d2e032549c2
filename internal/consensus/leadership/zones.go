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

func (h *health) preferredZones() zone.Order {
	if record := h.state.Records[LeaderZonesKey]; string(record) != h.leaderZones.record {
		h.leaderZones = leaderZones{string(record), h.state.LeaderZones()}
	}
	return h.leaderZones.order
}

// zoneOf is the zone that a member has last said that it is in.
func (t *peerTable) zoneOf(m Member) zone.Name {
	if m.Name == t.self.Name {
		return t.config.Zone
	}
	if p := t.find(m.ID()); p != nil {
		return p.last.Zone
	}
	return ""
}

// zoneFitness is the best fitness that this member's zone allows it. So a member in an unlisted
// zone comes after one that has just started, but before one whose disk is slow.
func (h *health) zoneFitness() Fitness {
	if h.preferredZones().Shuns(h.zone) {
		return Unsettled
	}
	return Fit
}

// compareZones is negative if a is the better zone for a leader, and positive if b is.
func (h *health) compareZones(a, b zone.Name) int {
	order := h.preferredZones()
	return cmp.Compare(order.Rank(a), order.Rank(b))
}

// distanceByZone replaces a claimant's distance from the holder, which is from 0 to worst. Listed
// zones take the lower half of that range, and the other zones the upper half.
func (h *health) distanceByZone(distance, worst int) int {
	order := h.preferredZones()
	switch {
	case len(order) == 0:
		return distance
	case order.Shuns(h.zone):
		return min(worst/2+1+distance, worst)
	}
	return min(order.Rank(h.zone), worst/2)
}

// isLostWithLeader says that a peer is in the suspected leader's zone, and has missed a ping too.
// The whole zone has then probably failed, and an election should not wait for that peer's turn.
func (n *Node) isLostWithLeader(p *peer) bool {
	leader := n.peers.find(n.election.leader)
	isBesideLeader := leader != nil && p.last.Zone != "" && p.last.Zone == leader.last.Zone
	return isBesideLeader && !n.idle() && n.peers.silence(p) > pingEvery*3/2
}
