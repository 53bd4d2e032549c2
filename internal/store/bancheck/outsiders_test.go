package bancheck

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

// listOfNodes has the nodes 1 to count, in eight racks, each with a certificate of its own.
func listOfNodes(count uint64) (listed []*metapb.Store) {
	for id := uint64(1); id <= count; id++ {
		rack := &metapb.StoreLabel{Key: "rack", Value: fmt.Sprint(id % 8)}
		listed = append(listed, &metapb.Store{Id: id, Labels: []*metapb.StoreLabel{rack}})
		protocol.SetHolder(listed[id-1], fmt.Sprint("store", id))
	}
	return listed
}

func gateAmong(listed []*metapb.Store) *rig {
	r := newRig()
	r.ChooseCandidates(listed)
	return r
}

// passesIf judges a write at node 1, which its peers and some outsiders answer for.
func passesIf(r *rig, answers func(node uint64) bool) bool {
	check := r.begin(Request{Millis: sentMillis, IsWrite: true}, regionOf(3))
	for _, node := range slices.Sorted(maps.Keys(r.probes)) {
		if node <= 3 || answers(node) {
			r.answer(node)
		}
	}
	return r.passes(check, regionOf(3))
}

func TestWithoutNotariesARequestNeedsEveryNodeOfItsRange(t *testing.T) {
	r := gateAmong(listOfNodes(10))
	read := r.begin(Request{Millis: sentMillis}, regionOf(3))
	if len(r.probes) != 2 {
		t.Errorf("a read probes %d nodes", len(r.probes))
	}
	r.answer(2)
	if r.passes(read, regionOf(3)) {
		t.Error("a read passed without a node that may be a rebuild's survivor")
	}
	r.answer(3)
	if !r.passes(read, regionOf(3)) {
		t.Error("a read needed an outsider")
	}
	lone := r.begin(Request{Millis: sentMillis}, regionOf(1))
	if r.passes(lone, regionOf(1)) {
		t.Error("a lone replica passed although the coordinator had not confirmed it")
	}
	if !r.call(true) || !r.passes(lone, regionOf(1)) {
		t.Error("a lone replica did not get the coordinator's word")
	}
}

func TestAWriteNeedsMostOutsiders(t *testing.T) {
	for nodes, needed := range map[uint64]int{4: 1, 5: 2, 6: 2, 7: 3, 10: 4, 320: 4} {
		b := gateAmong(listOfNodes(nodes))
		for _, answers := range []int{needed, needed - 1} {
			asked := 0
			ok := passesIf(b, func(uint64) bool { asked++; return asked <= answers })
			if ok != (answers == needed) || asked > maxOutsiders {
				t.Errorf("%d nodes, %d of %d answer: passes %v", nodes, answers, asked, ok)
			}
		}
	}
}

func TestOneCertificateIsOneOutsider(t *testing.T) {
	const honest = 5
	listed := listOfNodes(2000)
	for _, node := range listed[honest:] {
		*node = metapb.Store{Id: node.Id, Labels: node.Labels}
		protocol.SetHolder(node, "thief")
	}
	b := gateAmong(listed)
	if passesIf(b, func(node uint64) bool { return node > honest }) {
		t.Error("the thief's word was enough")
	}
	if !passesIf(b, func(node uint64) bool { return node <= honest }) {
		t.Error("the thief's silence stopped the range")
	}
}

func TestADeadRackLeavesMostOutsiders(t *testing.T) {
	b := gateAmong(listOfNodes(320))
	for rack := range uint64(8) {
		if !passesIf(b, func(node uint64) bool { return node%8 != rack }) {
			t.Errorf("rack %d stopped the range", rack)
		}
	}
}

// The last node is the first of a new rack.
func TestNoNodeIsEverybodysOutsider(t *testing.T) {
	listed := listOfNodes(320)
	listed[319].Labels[0].Value = "new"
	chosen := map[uint64]int{}
	for _, node := range listed {
		for _, c := range drawCandidates(node.Id, listed)[:maxOutsiders] {
			chosen[c.id]++
		}
	}
	for node, by := range chosen {
		if by > 2*maxCandidates {
			t.Errorf("%d nodes probe node %d", by, node)
		}
	}
}

// Node 4 was given up with the range, and node 5 joined after the rebuild.
func TestANodeThatIsGivenUpKeepsItsOutsiders(t *testing.T) {
	b := gateAmong(listOfNodes(4))
	later := listOfNodes(5)
	for _, node := range later[:4] {
		node.PhysicallyDestroyed = true
	}
	b.ChooseCandidates(later)
	if passesIf(b, func(node uint64) bool { return node == 5 }) {
		t.Error("the word of a newcomer was enough")
	}
}
