package atlas

import (
	"slices"
	"sort"
)

// Stamp counts the changes of route in one view: of a range's bounds, replicas or leader, but not of its
// size, load or health. It means nothing to another view.
type Stamp uint64

// routeLog lists ranges by their last change of route, so that any number of readers, however far behind,
// can each catch up at the cost of what they missed.
type routeLog struct {
	last Stamp
	// entries rise by stamp. One is dead if its slot has another stamp by now; at most about half are.
	entries []routeEntry
}

type routeEntry struct {
	stamp Stamp
	slot  slotID
}

func (v *View) restamp(at slotID) {
	log := &v.routes
	if len(log.entries) > 2*v.Len()+slotsPerPage {
		log.entries = slices.DeleteFunc(log.entries, v.dead)
	}
	log.last++
	v.slot(at).stamp = log.last
	log.entries = append(log.entries, routeEntry{log.last, at})
}

func (v *View) dead(e routeEntry) bool { return v.slot(e.slot).stamp != e.stamp }

// Stamp is that of the last change of any route.
func (v *View) Stamp() Stamp { return v.routes.last }

// AppendRoutes encodes the ranges whose route changed after since, until buffer has about limitBytes. It
// returns the stamp to go on from.
func (v *View) AppendRoutes(buffer []byte, since Stamp, limitBytes int) ([]byte, Stamp) {
	entries := v.routes.entries
	for _, e := range entries[sort.Search(len(entries), func(i int) bool { return entries[i].stamp > since }):] {
		if len(buffer) >= limitBytes {
			return buffer, e.stamp - 1
		}
		if !v.dead(e) {
			r := v.load(e.slot)
			buffer = r.Append(buffer)
		}
	}
	return buffer, v.routes.last
}
