package health

import (
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// unlabelledAmong finds the nodes for Census.Unlabelled. A misspelt name, such as rak=r1, is a
// valid label, so this is the only way in which it shows.
func unlabelledAmong(nodes []*rangemap.Node) (unlabelled []rangemap.NodeID) {
	for _, level := range []string{"zone", "rack"} {
		var lacking []rangemap.NodeID
		isInUse := false
		for _, n := range nodes {
			if n.Totals.Replicas == 0 {
				continue
			}
			if n.Labels[level] == "" {
				lacking = append(lacking, n.ID)
			} else {
				isInUse = true
			}
		}
		if isInUse {
			unlabelled = append(unlabelled, lacking...)
		}
	}
	slices.Sort(unlabelled)
	return slices.Compact(unlabelled)
}

// noteUnlabelled says why the cluster is not called safe from the loss of a rack.
func (o *Overview) noteUnlabelled() {
	if o.Census == nil || len(o.Census.Unlabelled) == 0 {
		return
	}
	o.Notes = append(o.Notes, fmt.Sprintf("The labels of %s lack a zone or a rack, which other "+
		"nodes have, so two replicas may share a rack unseen. Check their --labels.",
		words.List("node", o.Census.Unlabelled)))
}

// noteSharedMachines tells of what the planner may be unable to mend. While it can, the same ranges
// also count as misplaced.
func (o *Overview) noteSharedMachines() {
	if o.Census == nil || o.Census.OnOneMachine == 0 {
		return
	}
	o.Notes = append(o.Notes, fmt.Sprintf("Most replicas of %s share a machine, whose loss could "+
		"lose confirmed writes. They move apart once there are enough machines. If one address "+
		"stands for several machines, give each node its own, as in --labels host=h1.",
		words.Count(o.Census.OnOneMachine, "range")))
}
