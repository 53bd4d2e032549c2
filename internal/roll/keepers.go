package roll

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// maxKeepers lets a recovery do without one zone of three: 5 keepers may then be silent.
	maxKeepers = 15
	// minKeepers are kept even if they are silent, so that one disk is never the only evidence
	// merely because the others are down.
	minKeepers = 3
)

// Node is a storage node, as the log describes it.
type Node struct {
	ID   uint64
	Addr string
	// Holder is the name in its certificate, and is empty without TLS.
	Holder     string
	Zone, Rack string
	// IsGone says that it can never return. IsLeaving says that it is expected to go away, and
	// IsSilent that the leader does not hear it. IsForeign marks a node such as TiKV's.
	IsGone, IsLeaving, IsSilent, IsForeign bool
	// IsOff says that it is gone, and that an operator has named its machine as switched off.
	IsOff bool
}

// choose returns the sorted IDs of the best keepers among some nodes. It spreads them over
// certificates, then zones and then racks, and otherwise prefers the present keepers.
func choose(nodes []Node, present []uint64) (ids []uint64) {
	var chosen []Node
	limit := seatsPerHolder(nodes)
	byHolder := map[string]int{}
	byZone := map[string]int{}
	byRack := map[[2]string]int{}
	rankOf := func(n Node) []int {
		isNew := 1
		if slices.Contains(present, n.ID) {
			isNew = 0
		}
		return []int{byHolder[n.Holder], byZone[n.Zone], byRack[[2]string{n.Zone, n.Rack}], isNew}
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
		left = slices.DeleteFunc(left, func(n Node) bool { return n.ID == best.ID })
	}
	for _, n := range outlastingAnyPlace(chosen) {
		ids = append(ids, n.ID)
	}
	slices.Sort(ids)
	return ids
}

// outlastingAnyPlace drops the last keepers of a zone that has over half of them, since the others
// could settle no roll after its loss. Among three zones it leaves each under half, so that the
// others are enough for a recovery too. Within a single zone it does so for a rack.
func outlastingAnyPlace(keepers []Node) []Node {
	placeOf := func(n Node) string { return n.Zone }
	zones := len(countBy(keepers, placeOf))
	if zones == 1 {
		placeOf = func(n Node) string { return n.Rack }
	}
	places := countBy(keepers, placeOf)
	for place, count := range places {
		others := len(keepers) - count
		// Few ranges outlast the larger of two places, which is not worth more than one keeper.
		isWorthIt := len(places) > 2 || count == others+1
		most := others
		if zones > 2 {
			most--
		}
		if count <= most || 2*others < minKeepers || !isWorthIt {
			continue
		}
		seen := 0
		fewer := slices.DeleteFunc(slices.Clone(keepers), func(n Node) bool {
			if placeOf(n) == place {
				seen++
			}
			return placeOf(n) == place && seen > most
		})
		// A thief chooses its own labels, and must not get half of the seats by them.
		if !oneHolderHasHalf(fewer) || oneHolderHasHalf(keepers) {
			return fewer
		}
	}
	return keepers
}

func oneHolderHasHalf(keepers []Node) bool {
	counts := countBy(keepers, func(n Node) string { return n.Holder })
	return 2*slices.Max(slices.Collect(maps.Values(counts))) >= len(keepers)
}

func countBy(nodes []Node, key func(Node) string) map[string]int {
	counts := map[string]int{}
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
		return max(others, minKeepers-1)
	}
	return others - 1
}
