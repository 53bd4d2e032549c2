package health

import (
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A lost node may return if an empty one has only taken its place, but not once an operator has
// given it up. This file has the remedies that depend on which it is.

// unfinishedRebuildRemedy begins the remedy for keys that are not served. It may be empty.
func unfinishedRebuildRemedy(o *Overview) string {
	return about("node", o.Census.GivenUp, "%s cannot come back, having been given up for good: "+
		"if a `meridian range recover` is unfinished, let it end or run it again; otherwise ")
}

func rangesUnavailableRemedy(o *Overview) string {
	nodes := "the storage nodes that the other warnings name"
	if len(o.Census.GivenUp) > 0 {
		nodes = "any other storage nodes that the warnings name"
	}
	return unfinishedRebuildRemedy(o) + "bring back " + nodes + ", with their data; " +
		"`meridian range list --state unavailable` shows the ranges; " +
		"only if the nodes' disks are lost for good, see `meridian range recover --dry-run`"
}

func nodesLostRemedy(o *Overview) string {
	const ifDisplaced = "was started on the wrong directory, start it on the right one; " +
		"otherwise its replicas are replaced, and it is then removed; if that is blocked, " +
		"and its disk is lost for good, run `meridian node remove ID`, since until then the " +
		"nodes that took such nodes' addresses get only a minority of any range"
	givenUp := o.Census.GivenUp
	if len(givenUp) == 0 {
		return "if it " + ifDisplaced
	}
	remedy := fmt.Sprintf("%s cannot come back, and will be removed once every replica has been "+
		"replaced or rebuilt; such a machine can join as a new node, on an empty directory",
		words.List("node", givenUp))
	mayReturn := func(id rangemap.NodeID) bool { return !slices.Contains(givenUp, id) }
	if slices.ContainsFunc(o.Census.Ailing[planner.Lost], mayReturn) {
		remedy += "; if another " + ifDisplaced
	}
	return remedy
}
