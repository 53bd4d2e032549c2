package cluster

import (
	"slices"

	"github.com/ledgerline/meridian/client/zone"
)

// Zones is the order in which machines of one kind are dealt to zones. It repeats without end.
type Zones []zone.Name

var (
	// ThreeZones are equals, for three members.
	ThreeZones = Zones{"east", "west", "north"}
	// TwoNearOneFar deals five members as 2+2+1.
	TwoNearOneFar = Zones{"east", "west", "far"}
)

// Of returns the zone of the ith machine, which is empty if there are no zones.
func (z Zones) Of(i int) zone.Name {
	if len(z) == 0 {
		return ""
	}
	return z[i%len(z)]
}

// InZone returns those of the nodes that are in a zone.
func InZone(nodes []*Node, name zone.Name) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Zone != name })
}

// labels is a storage node's --labels.
func (n *Node) labels() string {
	if n.Zone == "" {
		return "rack=" + n.Rack
	}
	return "zone=" + string(n.Zone) + ",rack=" + n.Rack
}
