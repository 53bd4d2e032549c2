package placesim

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/zone"
)

type expectPlacedCmd struct {
	Within time.Duration `default:"2h"`
	// Leaders leaves the replicas unjudged, as during an outage.
	Leaders bool
}

func (c *expectPlacedCmd) Run(w *World) error {
	isWrong := func(r *keyRange) bool {
		return r != nil && (!w.isLedAsAsked(r) || (!c.Leaders && !w.isZonedAsAsked(r)))
	}
	placed := func() bool { return !slices.ContainsFunc(w.ranges, isWrong) }
	w.require(placed() || w.runUntil(c.Within, placed), "not placed within %v", c.Within)
	return nil
}

func (n *node) zoneName() zone.Name { return zone.Name(n.Labels["zone"]) }

// isZonedAsAsked says whether a range has its rule's count of replicas in each zone, and only on
// nodes with the required labels.
func (w *World) isZonedAsAsked(r *keyRange) bool {
	rule := w.policy.Rules.At(encodeKey(r.start))
	counts := map[zone.Name]int{}
	for _, replica := range r.replicas {
		if replica.learner || !rule.Requirements().Admit(replica.node.Labels) {
			return false
		}
		counts[replica.node.zoneName()]++
	}
	for name, count := range rule.Zones {
		if counts[name] != count {
			return false
		}
	}
	return len(r.replicas) == rule.Replicas
}

// isLedAsAsked says that a range has a leader, and no sound voter in a zone that ranks higher.
func (w *World) isLedAsAsked(r *keyRange) bool {
	order := w.policy.Rules.At(encodeKey(r.start)).LeaderZones
	return r.leader != nil && !slices.ContainsFunc(r.replicas, func(other replica) bool {
		isSound := other.healthy() && !other.learner && !other.node.slow && !other.node.Maintenance
		return isSound && order.Rank(other.node.zoneName()) < order.Rank(r.leader.zoneName())
	})
}
