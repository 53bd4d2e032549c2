package placesim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

type expectDrainedCmd struct {
	Within time.Duration `default:"2h"`
}

func (c *expectDrainedCmd) Run(w *World) error {
	drained := func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool {
			return n.State == rangemap.Draining && n.replicas > 0
		})
	}
	w.require(drained() || w.runUntil(c.Within, drained), "not drained within %v", c.Within)
	return nil
}

// expectCountedCmd compares the counts behind `meridian status` with the truth. They follow late
// reports, so they need agree only once nothing has changed for a while.
type expectCountedCmd struct {
	Within time.Duration `default:"10m"`
}

func (c *expectCountedCmd) Run(w *World) error {
	w.runUntil(c.Within, func() bool { return w.miscount() == "" })
	w.require(w.miscount() == "", "miscounted: %s", w.miscount())
	return nil
}

// A trueCount has the bounds within which a count is true. They differ where the planner has a
// choice, as in how well a range could be spread.
type trueCount struct{ least, most int }

func (c *trueCount) add(must, may bool) {
	if must {
		c.least++
	}
	if must || may {
		c.most++
	}
}

// miscount describes the first count that is false, or returns "".
func (w *World) miscount() string {
	if w.coordinator.planner == nil {
		return "there is no coordinator"
	}
	var stopped, short, misplaced, misled trueCount
	for _, r := range w.ranges {
		if r == nil {
			continue
		}
		rule := w.policy.Rules.At(encodeKey(r.start))
		isHeard := func(each replica) bool { return each.healthy() && each.node.cutAt == 0 }
		inTouch := func(each replica) bool {
			return isHeard(each) && !w.severed.parts(r.leader, each.node)
		}
		// What a leader that is cut off has reported may be out of date in every way.
		isSeen := r.leader != nil && w.connected(r.leader)
		_, isKnown := w.coordinator.ranges.Range(r.id)
		stopped.add(isKnown && !r.hasVoter(replica.healthy),
			!isSeen || !hasMajority(r.replicas, inTouch))
		isShort := voters(r.replicas) < rule.Replicas ||
			r.hasVoter(func(each replica) bool { return !inTouch(each) })
		short.add(isSeen && isShort, !isSeen)
		misplaced.add(isSeen && w.breaksRule(r), !isSeen || r.sharesDomains())
		isBarred := !r.hasVoter(func(each replica) bool {
			return !rule.LeaderZones.Shuns(each.node.zoneName())
		})
		misled.add(isSeen && isBarred && voters(r.replicas) == rule.Replicas,
			!isSeen || len(rule.Leader) > 0 || rule.LeaderZones.Rank(r.leader.zoneName()) > 0)
	}
	shown := w.coordinator.planner.Progress()
	for _, c := range []struct {
		what  string
		shown int
		trueCount
	}{
		{"without a majority", shown.NoMajority, stopped},
		{"short of replicas", shown.NoMajority + shown.Degraded, short},
		{"misplaced", shown.Misplaced, misplaced},
		{"misled", shown.Misled, misled},
	} {
		if c.shown < c.least || c.shown > c.most {
			return fmt.Sprintf("%d ranges are shown as %s, where from %d to %d are",
				c.shown, c.what, c.least, c.most)
		}
	}
	return ""
}

func (r *keyRange) hasVoter(is func(replica) bool) bool {
	return slices.ContainsFunc(r.replicas, func(r replica) bool { return !r.learner && is(r) })
}

func (r *keyRange) sharesDomains() bool {
	fewest := min(countDomains(r.replicas, "zone"), countDomains(r.replicas, "rack"))
	return fewest < voters(r.replicas)
}

// breaksRule says whether a range has a voter that its rule or a drain does not let stay, or is
// under two rules.
func (w *World) breaksRule(r *keyRange) bool {
	rule := w.policy.Rules.At(encodeKey(r.start))
	inZone := map[int]int{}
	mustGo := func(each replica) bool {
		n := each.node
		inZone[n.zone]++
		return n.State == rangemap.Draining || !rule.Requirements().Admit(n.Labels) ||
			(len(rule.Zones) > 0 && inZone[n.zone] > rule.Zones[n.zoneName()])
	}
	return r.hasVoter(mustGo) || voters(r.replicas) > rule.Replicas ||
		w.lackingDomains(r, r.replicas) > 0 ||
		w.policy.Rules.At(encodeKey(r.end-1)).Name != rule.Name
}
