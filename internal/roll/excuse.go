package roll

import (
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// A keeper that has been removed or given up is excused, so that the others can settle without it.
// But it may only be cut off, and then answers a recovery with the last roll that it got. This file
// has the rules that keep such answers from being enough. They bind the publisher itself, so it
// does not matter by which command, or by which end of a drain, a node came to be gone.

// CanLose says whether a later recovery is sure to hear of it if these nodes are given up, although
// they may only be cut off, and answer that recovery in place of the others.
func (r Roll) CanLose(lost []uint64) bool {
	for _, list := range [][]uint64{r.Former, r.Keepers} {
		counted := r.counted(list)
		left := without(counted, lost)
		if len(left) < len(counted) && len(left) <= mayBeSilent(list) {
			return false
		}
	}
	return true
}

// HasMostOfAList says whether some nodes are over half of the present or of the former keepers.
func (r Roll) HasMostOfAList(nodes []uint64) bool {
	return areMostOf(r.Former, nodes) || areMostOf(r.Keepers, nodes)
}

func areMostOf(list, nodes []uint64) bool { return 2*len(without(list, nodes)) < len(list) }

// Excusing returns the roll with more keepers excused.
func (r Roll) Excusing(nodes []uint64) Roll {
	counted := r.Counted()
	r.Excused = sortedSet(slices.Concat(r.Excused, without(counted, without(counted, nodes))))
	return r
}

// excusable returns the keepers of a draft that count for nothing. Those that are gone but may run
// are among them only if enough others are left.
func (r Roll) excusable(excusedBefore []uint64, contents Contents) []uint64 {
	off, mayRun := contents.goneAmong(r.Counted())
	r = r.Excusing(excusedBefore).Excusing(off)
	if r.CanLose(mayRun) {
		r = r.Excusing(mayRun)
	}
	return r.Excused
}

func (c Contents) goneAmong(nodes []uint64) (off, mayRun []uint64) {
	for _, id := range nodes {
		if node, _ := c.node(id); node.IsOff {
			off = append(off, id)
		} else if node.IsGone {
			mayRun = append(mayRun, id)
		}
	}
	return off, mayRun
}

// maySettle says whether the latest roll, which is this leader's, has been stored widely enough.
//
// If the excused keepers are most of a list, every member must also have the roll that says not to
// count them.
func (p *Publisher) maySettle(latest Roll, state leadership.State, contents Contents) bool {
	if p.publishedBy == 0 {
		p.publishedBy = state.Index
	}
	_, mayRun := contents.goneAmong(latest.Excused)
	return latest.IsSettledBy(p.holdersOf(latest)) &&
		(!latest.HasMostOfAList(mayRun) || p.isOnEveryMember(p.publishedBy))
}
