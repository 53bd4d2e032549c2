package planner

import (
	"errors"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

func TestMaintenanceIsRefusedJustIfACutLinkPartsTheOtherReplicas(t *testing.T) {
	z := newZones(t, 3, 1, "zone")
	for _, cut := range [][2]uint64{{1, 2}, {2, 1}, {1, 3}, {3, 1}, {2, 3}, {3, 2}} {
		z.UseCuts(func(node, peer uint64) bool { return cut == [2]uint64{node, peer} })
		for node := uint64(1); node <= 3; node++ {
			err := z.CheckMaintenance(rangemap.NodeID(node))
			if isAnEnd := node == cut[0] || node == cut[1]; errors.Is(err, ErrRefused) == isAnEnd {
				t.Errorf("beside the cut %v, maintenance of node %d gives %v", cut, node, err)
			}
		}
	}
}

func TestNoRemovalLeavesMaintenanceBesideACutLink(t *testing.T) {
	z := newZones(t, 6, 1, "zone")
	z.UseCuts(func(node, peer uint64) bool { return node == 2 && peer == 3 })
	z.node(1).Maintenance = true
	r, _ := z.ranges.Range(1)
	r = r.Clone()
	r.Replicas = append(r.Replicas, rangemap.Replica{ID: 4, Node: 4})
	if z.safe(&r, Step{Kind: Remove, Node: 4}) || !z.safe(&r, Step{Kind: Remove, Node: 3}) {
		t.Error("an end of the cut may be removed, and the voter that hears both may not")
	}
}
