package health

import (
	"fmt"
	"slices"
)

// noteFormatLevel records the leader's format level, and adds a note while an upgrade is under way.
// That is no warning, since a group of mixed versions works as well as any other.
func (o *Overview) noteFormatLevel(leader *Status) {
	if leader == nil {
		return
	}
	o.FormatLevel = leader.FormatLevel
	readsNewer := func(m Member) bool {
		return m.Status != nil && m.Status.MaxFormatLevel > o.FormatLevel
	}
	switch {
	case !slices.ContainsFunc(o.Members, readsNewer):
		// No upgrade is under way, as far as the members that answered show.
	case slices.ContainsFunc(o.Members, func(m Member) bool { return !readsNewer(m) }):
		o.Notes = append(o.Notes, fmt.Sprintf("An upgrade is under way: some members read a newer "+
			"format than level %d, which the group still uses.", o.FormatLevel))
	default:
		o.Notes = append(o.Notes, fmt.Sprintf("Every member reads a newer format than level %d, "+
			"which the group still uses so that they can be rolled back. To end the upgrade "+
			"once the storage nodes have been upgraded too, run `meridian upgrade finalize`.",
			o.FormatLevel))
	}
}
