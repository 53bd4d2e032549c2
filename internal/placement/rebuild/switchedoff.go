package rebuild

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A lost node that was only suspended, with its clocks, wakes with its lease. Its notaries then
// keep it from acknowledging a delayed commit (package bancheck), but only those that this rebuild
// has told to ban it. If the others are a majority, nothing can stop it, and nothing can tell it
// from a node that is destroyed. So the operator must say that its machine is switched off.
// So too if the lost nodes keep so much of the roll that a later restore could hear only them.

// mustBeOff lists the lost nodes that nothing but the operator's word would stop, and for which
// that has not been given. A removed node is not among them: it has left all its ranges, or was
// judged by the rebuild that took them.
func (a *attempt) mustBeOff() (nodes []rangemap.NodeID) {
	if len(a.plan.parts)+len(a.plan.unused) == 0 {
		return nil
	}
	isTotal := func(part Part) bool { return part.TotalLoss }
	hasTotalLoss := slices.ContainsFunc(a.plan.parts, isTotal)
	keepers := a.coordinator.MustBeOffForRoll(idsOf(a.lost), a.switchedOff)
	if len(a.plan.parts) == 0 {
		return keepers // Nothing is rebuilt, but the nodes are given up all the same.
	}
	for _, n := range a.lost {
		if slices.Contains(keepers, n.ID) {
			nodes = append(nodes, n.ID)
			continue
		}
		if n.State == rangemap.Removed || slices.Contains(a.switchedOff, n.ID) {
			continue
		}
		if a.coordinator.MayHaveUnknownSeats(n.ID) {
			nodes = append(nodes, n.ID) // They may all be lost too.
			continue
		}
		// A node that has no notaries is stopped by a survivor of its range, if there is one.
		notaries := a.coordinator.DurableSeats(n.ID)
		if (len(notaries) == 0 && hasTotalLoss) || notaries.CouldAnswerBanned(a.isUnaware) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// isUnaware says that a node may run, and will not be told of the bans.
func (a *attempt) isUnaware(node uint64) bool {
	id := rangemap.NodeID(node)
	isLive := slices.ContainsFunc(a.live, func(n placement.Node) bool { return n.ID == id })
	return !isLive && !slices.Contains(a.switchedOff, id)
}

// checkSwitchedOff refuses to go on while some lost node could serve beside the new ranges.
func (a *attempt) checkSwitchedOff() error {
	if missing := a.mustBeOff(); len(missing) > 0 {
		return fmt.Errorf("%w: %s", placement.ErrRefused, AskToSwitchOff(missing, a.switchedOff))
	}
	return nil
}

// checkOnlyLostAreOff catches a mistyped ID, or the wrong machine switched off.
func (a *attempt) checkOnlyLostAreOff() error {
	for _, id := range a.switchedOff {
		if !slices.Contains(idsOf(a.lost), id) {
			return fmt.Errorf("%w: --switched-off names node %d, which is not among the lost "+
				"nodes: see `meridian node list`", placement.ErrRefused, id)
		}
	}
	return nil
}

// AskToSwitchOff says why some nodes must be switched off besides those that are said to be, and
// gives the whole flag.
func AskToSwitchOff(missing, said []rangemap.NodeID) string {
	all := slices.Concat(missing, said)
	slices.Sort(all)
	return fmt.Sprintf("too few nodes are left to stop the lost nodes %s, which may only be "+
		"suspended: switch their machines off, keep them so, and add --switched-off %s",
		joinIDs(missing), joinIDs(slices.Compact(all)))
}

func joinIDs(ids []rangemap.NodeID) string {
	var names []string
	for _, id := range ids {
		names = append(names, fmt.Sprint(id))
	}
	return strings.Join(names, ",")
}
