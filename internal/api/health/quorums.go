package health

import (
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/outage"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Stopped is what a loss would stop although the members and the replicas had their majorities.
type Stopped struct {
	// Roll means that no more than half of its keepers would be left, so timestamps could stop.
	Roll bool `json:"roll,omitempty"`
	// Nodes would run, but pause for want of notaries.
	Nodes []rangemap.NodeID `json:"nodes,omitempty"`
}

func (s Stopped) isAnything() bool { return s.Roll || len(s.Nodes) > 0 }

// stoppedWithout adds the loss of some nodes to the faults that there are.
func stoppedWithout(q placement.Quorums, isLost func(placement.QuorumNode) bool) (s Stopped) {
	loss := q.Faults.And(func(node uint64) bool { return isLost(q.Nodes[node]) })
	for _, quorum := range q.All {
		switch {
		case !loss.Stops(quorum):
			// It outlasts them.
		case quorum.Of == outage.Keepers:
			s.Roll = true
		default:
			s.Nodes = append(s.Nodes, rangemap.NodeID(quorum.Owner))
		}
	}
	s.Nodes = slices.Compact(s.Nodes) // A node has two quorums while its seats change.
	return s
}

// judgeQuorums finds what the keepers and the notaries can spare. The ranges must have been
// counted.
func (c *Census) judgeQuorums(q placement.Quorums) {
	c.UnsparedVoters = c.SpareVoters - q.Faults.Spare(c.SpareVoters, q.All...)
	// As for the ranges, a node that has no zone may be lost with any.
	withoutZone := func(name string) Stopped {
		mayBeIn := func(n placement.QuorumNode) bool { return n.Zone == name || n.Zone == "" }
		return stoppedWithout(q, mayBeIn)
	}
	c.AnyZoneStops = withoutZone("")
	for i, z := range c.Zones {
		c.Zones[i].LossStops = withoutZone(string(z.Name))
	}
	c.QuorumsNeedRack = slices.ContainsFunc(q.All, func(quorum outage.Quorum) bool {
		return slices.ContainsFunc(quorum.Machines, func(id uint64) bool {
			rack := outage.RackOf(q.Nodes[id].Zone, q.Nodes[id].Rack)
			isIn := func(node uint64) bool {
				return rack.Has(q.Nodes[node].Zone, q.Nodes[node].Rack)
			}
			return q.Faults.And(isIn).Stops(quorum)
		})
	})
}

// noteQuorumBound says why less can be lost than the replicas would allow.
func (o *Overview) noteQuorumBound() {
	c := o.Census
	if !o.Survives.StoresKnown {
		return
	}
	loss := "a rack"
	if c.UnsparedVoters > 0 {
		loss = words.Count(c.SpareVoters, "storage node")
	} else if !c.QuorumsNeedRack || c.RackBound > 0 {
		return
	}
	o.Notes = append(o.Notes, fmt.Sprintf("The replicas could lose %s, but the roll's keepers or "+
		"some node's notaries could not. They move within seconds if other nodes can take "+
		"over. If this lasts, start or remove the silent nodes, let the members reach "+
		"every node's port, or add to the small racks.", loss))
}
