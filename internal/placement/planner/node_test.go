package planner

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A rule's Require or Leader may name any label, and a quiesced range sends no report that would
// have it reviewed for another reason.
func TestAChangeOfAnyLabelHasTheNodesRangesReviewed(t *testing.T) {
	for name, labels := range map[string]map[string]string{
		"changed": {"rack": "r1", "disk": "hdd"},
		"removed": {"rack": "r1"},
		"added":   {"rack": "r1", "disk": "ssd", "leads": "yes"},
		"moved":   {"rack": "r2", "disk": "ssd"},
	} {
		t.Run(name, func(t *testing.T) {
			table := newNodeTable()
			n := newNode(&rangemap.Node{})
			n.Totals.Replicas = 7
			survey := func(labels map[string]string) (changed bool) {
				n.Labels = labels
				n.unreviewed = 0
				return table.surveyNode(n, 0, 0, time.Minute)
			}
			survey(map[string]string{"rack": "r1", "disk": "ssd"})
			if survey(map[string]string{"rack": "r1", "disk": "ssd"}) || n.unreviewed != 0 {
				t.Fatal("the same labels counted as a change")
			}
			if !survey(labels) || n.unreviewed != 7 {
				t.Fatalf("%d of the node's 7 ranges are to be reviewed", n.unreviewed)
			}
			if survey(labels) {
				t.Fatal("one change was noticed twice")
			}
		})
	}
}
