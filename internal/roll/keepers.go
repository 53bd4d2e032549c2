package roll

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ledgerline/meridian/internal/outage"
)

const (
	// maxKeepers lets a recovery do without one zone of three: 5 keepers may then be silent.
	maxKeepers = 15
	// MinKeepers are kept even if they are silent, so that one disk is never the only evidence
	// merely because the others are down.
	MinKeepers = 3
)

// Node is a storage node, as the log describes it.
type Node struct {
	ID   uint64
	Addr string
	// Holder is the name in its certificate, and is empty without TLS.
	Holder     string
	Zone, Rack string
	// Machine is empty if it is not known.
	Machine string
	// IsGone says that it can never return. IsLeaving says that it is expected to go away, and
	// IsSilent that the leader does not hear it. IsForeign marks a node such as TiKV's.
	IsGone, IsLeaving, IsSilent, IsForeign bool
	// IsOff says that it is gone, and that an operator has named its machine as switched off.
	IsOff bool
	// IsInMaintenance says that it may be stopped for a while.
	IsInMaintenance bool
	// HoldsNoData marks a `meridian keeper`.
	HoldsNoData bool
}

func (n Node) zone() outage.Place { return outage.ZoneOf(n.Zone) }

func (n Node) rack() outage.Place { return outage.RackOf(n.Zone, n.Rack) }

func idsOf(nodes []Node) (ids []uint64) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return sortedSet(ids)
}

// choose returns the sorted IDs of the best keepers among some nodes.
//
// Nodes in maintenance may stop at any moment, but they may also run for hours. So one of them is a
// keeper if the others would need some place without it. One is enough to make a third place, and
// too few to be missed.
func choose(nodes []Node, present []uint64, needs outage.Needs) []uint64 {
	mayStop := func(n Node) bool { return n.IsInMaintenance }
	staying := slices.DeleteFunc(slices.Clone(nodes), mayStop)
	best := spread(staying, present, needs)
	for _, n := range standIns(nodes, present) {
		fewest := len(neededPlaces(best))
		if fewest == 0 {
			break
		}
		with := spread(append(staying, n), present, needs)
		if len(with) >= MinKeepers && len(neededPlaces(with)) < fewest {
			best = with
		}
	}
	return idsOf(best)
}

// standIns returns one node in maintenance of each rack that has any, with present keepers first.
func standIns(nodes []Node, present []uint64) (found []Node) {
	isTaken := map[outage.Place]bool{}
	for _, wantsPresent := range []bool{true, false} {
		for _, n := range nodes {
			isNext := n.IsInMaintenance && slices.Contains(present, n.ID) == wantsPresent
			if isNext && !isTaken[n.rack()] {
				isTaken[n.rack()] = true
				found = append(found, n)
			}
		}
	}
	return found
}

// spread spreads keepers over certificates, then zones, racks and machines, and otherwise prefers
// the present ones.
func spread(nodes []Node, present []uint64, needs outage.Needs) []Node {
	var chosen []Node
	limit := seatsPerHolder(nodes)
	byHolder := map[string]int{}
	byZone := map[string]int{}
	byRack := map[[2]string]int{}
	byMachine := map[string]int{}
	rankOf := func(n Node) []int {
		isNew := 1
		if slices.Contains(present, n.ID) {
			isNew = 0
		}
		return []int{
			byHolder[n.Holder], byZone[n.Zone], byRack[[2]string{n.Zone, n.Rack}],
			byMachine[n.Machine], isNew,
		}
	}
	left := slices.Clone(nodes)
	for len(left) > 0 && len(chosen) < maxKeepers {
		best := slices.MinFunc(left, func(a, b Node) int {
			return cmp.Or(slices.Compare(rankOf(a), rankOf(b)), cmp.Compare(a.ID, b.ID))
		})
		if byHolder[best.Holder] == limit {
			break
		}
		chosen = append(chosen, best)
		byHolder[best.Holder]++
		byZone[best.Zone]++
		byRack[[2]string{best.Zone, best.Rack}]++
		if best.Machine != "" {
			byMachine[best.Machine]++
		}
		left = slices.DeleteFunc(left, func(n Node) bool { return n.ID == best.ID })
	}
	return outlastingAnyPlace(chosen, needs)
}

// neededPlaces returns the zones, and then the racks, whose loss the keepers would not outlast.
func neededPlaces(keepers []Node) (needed []outage.Place) {
	quorum := Roll{}.quorum(idsOf(keepers))
	for _, placeOf := range []func(Node) outage.Place{Node.zone, Node.rack} {
		for _, n := range keepers {
			place := placeOf(n)
			loss := outage.Loss{IsDown: func(id uint64) bool {
				i := slices.IndexFunc(keepers, func(k Node) bool { return k.ID == id })
				return placeOf(keepers[i]) == place
			}}
			if !slices.Contains(needed, place) && loss.Stops(quorum) {
				needed = append(needed, place)
			}
		}
	}
	return needed
}

// outlastingAnyPlace drops keepers until each zone and each rack has under half of them, as far as
// that can be. Half would settle a roll, but an unproven log and a recovery need more.
//
// Of two places only one can have under half. If neither is the main one, each gets exactly half,
// unless that costs more than one keeper: few ranges outlast the larger of two places.
func outlastingAnyPlace(keepers []Node, needs outage.Needs) []Node {
	fewest := MinKeepers
	if needs.TwoSpare && len(countBy(keepers, Node.zone)) <= 2 {
		fewest = 4 // Any two settle a roll, whether two nodes or the crowded place are lost.
	}
	for _, place := range crowdedPlaces(keepers, needs) {
		others := countOutside(keepers, place)
		most := others - 1
		if others+most < fewest {
			most = others
		}
		if fewer, ok := thinned(keepers, place, most); ok && len(fewer) < len(keepers) {
			return outlastingAnyPlace(fewer, needs)
		}
	}
	for _, place := range neededPlaces(keepers) {
		halved, ok := thinned(keepers, place, countOutside(keepers, place))
		isWorthIt := ok && !needs.Main[place] && len(halved) == len(keepers)-1
		if isWorthIt && len(crowdedPlaces(halved, needs)) == 0 {
			return halved
		}
	}
	return keepers
}

// crowdedPlaces returns those of the needed places that should not be. Among three zones even the
// main one is such, since the members usually outlast it.
func crowdedPlaces(keepers []Node, needs outage.Needs) (crowded []outage.Place) {
	for _, place := range neededPlaces(keepers) {
		placeOf := Node.zone
		if place.IsRack {
			placeOf = Node.rack
		}
		isOneOfMany := len(countBy(keepers, placeOf)) > 2
		isBesideMain := !needs.Main[place] &&
			slices.ContainsFunc(keepers, func(n Node) bool { return needs.Main[placeOf(n)] })
		isMainRack := place.IsRack && needs.Main[place]
		if isBesideMain || (isOneOfMany && !isMainRack) {
			crowded = append(crowded, place)
		}
	}
	return crowded
}

func countOutside(keepers []Node, place outage.Place) int {
	return countBy(keepers, func(n Node) bool { return place.Has(n.Zone, n.Rack) })[false]
}

// thinned keeps only so many keepers of a place: the first, but silent ones last. It returns false
// if too few would be left.
func thinned(keepers []Node, place outage.Place, most int) (fewer []Node, ok bool) {
	var heard, silent []Node
	for _, n := range keepers {
		if isThere := place.Has(n.Zone, n.Rack); isThere && n.IsSilent {
			silent = append(silent, n)
		} else if isThere {
			heard = append(heard, n)
		}
	}
	there := slices.Concat(heard, silent)
	dropped := there[max(min(most, len(there)), 0):]
	isDropped := func(n Node) bool { return slices.Contains(dropped, n) }
	fewer = slices.DeleteFunc(slices.Clone(keepers), isDropped)
	if len(fewer) < MinKeepers {
		return nil, false
	}
	// A thief chooses its own labels, and must not get half of the seats by them.
	return fewer, !oneHolderHasHalf(fewer) || oneHolderHasHalf(keepers)
}

func oneHolderHasHalf(keepers []Node) bool {
	counts := countBy(keepers, func(n Node) string { return n.Holder })
	return 2*slices.Max(slices.Collect(maps.Values(counts))) >= len(keepers)
}

func countBy[Key comparable](nodes []Node, key func(Node) Key) map[Key]int {
	counts := map[Key]int{}
	for _, n := range nodes {
		counts[key(n)]++
	}
	return counts
}

// seatsPerHolder keeps a stolen certificate, which can register any number of nodes, from filling
// the seats. Beside two other certificates it gets under half of them, so it can neither settle a
// roll nor stop one. Beside one, it gets no more than that one can fill, or two.
func seatsPerHolder(nodes []Node) int {
	counts := countBy(nodes, func(n Node) string { return n.Holder })
	if len(counts) <= 1 {
		return maxKeepers
	}
	others := len(nodes) - slices.Max(slices.Collect(maps.Values(counts)))
	if len(counts) == 2 {
		return max(others, MinKeepers-1)
	}
	return others - 1
}
