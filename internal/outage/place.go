package outage

import "maps"

// Place is a zone, or one of its racks. Nodes that lack a label share the place with no name.
type Place struct {
	Zone, Rack string
	IsRack     bool
}

// ZoneOf returns the place of a whole zone.
func ZoneOf(zone string) Place { return Place{Zone: zone} }

// RackOf returns the place of a rack. Each zone may have its own rack "r1".
func RackOf(zone, rack string) Place { return Place{Zone: zone, Rack: rack, IsRack: true} }

// Has says whether a node with these labels is in the place.
func (p Place) Has(zone, rack string) bool {
	return p.Zone == zone && (!p.IsRack || p.Rack == rack)
}

// mainPercent is the share of all replicas from which a place counts as a main one. It is a little
// over half, so that two equal zones do not take turns, and under the 4 replicas of 7.
const mainPercent = 55

// Main has the zone and the rack, if there are such, that hold most of all replicas. Some range is
// sure to need each. So the choosers give up nothing to outlast them, and of two places they let
// the main one have the majority.
type Main map[Place]bool

// Needs is what the choosers of keepers and notaries must know of the replicas.
type Needs struct {
	Main Main
	// TwoSpare says that some rule has five or more replicas, and so is meant to outlast any two
	// nodes. A quorum of three would not, so the choosers do not shrink to one for a rack's sake.
	TwoSpare bool
}

// Equal says whether the choosers would be told the same.
func (n Needs) Equal(other Needs) bool {
	return n.TwoSpare == other.TwoSpare && maps.Equal(n.Main, other.Main)
}

// Replicas counts the replicas in each place.
type Replicas map[Place]int

// Add counts those of one node.
func (r Replicas) Add(zone, rack string, replicas int) {
	r[ZoneOf(zone)] += replicas
	r[RackOf(zone, rack)] += replicas
}

// Main finds the main places.
func (r Replicas) Main() Main {
	all := 0
	for place, replicas := range r {
		if !place.IsRack {
			all += replicas
		}
	}
	main := Main{}
	for place, replicas := range r {
		if 100*replicas > mainPercent*all {
			main[place] = true
		}
	}
	return main
}
