package rangemap

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"unsafe"
)

// The other tests have too few ranges for IDs to collide in the index, for a node's list to outgrow
// the 16 bits of Replica.NodeIndex, or for a batch of reports to split leaves.
func TestManyRangesStayFoundAsTheyAreReplaced(t *testing.T) {
	const count = 70_000
	random := rand.New(rand.NewPCG(1, 1))
	key := func(i int) []byte { return fmt.Appendf(nil, "k%06d", i) }
	m := mapOfNodes(1)
	var ids, replaced [count]RangeID
	for version := uint64(1); version <= 2; version++ {
		var encoded []byte
		replaced = ids
		for _, i := range random.Perm(count) {
			ids[i] = RangeID(random.Uint64())
			r := Range{
				ID: ids[i], Start: key(i), End: key(i + 1), Epoch: Epoch{Version: version},
				Leader: 1, Replicas: []Replica{{ID: 1, Node: 1}},
			}
			encoded = r.Append(encoded)
		}
		if err := m.DecodeAhead(encoded, m.Learn); err != nil {
			t.Fatal(err)
		}
	}
	listed := map[RangeID]bool{}
	for i := range m.Node(1).Totals.Replicas {
		listed[m.RangeOn(m.Node(1), i).ID] = true
	}
	if m.Len() != count || len(listed) != count {
		t.Fatalf("the map has %d ranges, and their node lists %d", m.Len(), len(listed))
	}
	for i, id := range ids {
		byKey, _ := m.At(key(i))
		byID, _ := m.Range(id)
		_, hasReplaced := m.Range(replaced[i])
		if byKey.ID != id || byID.ID != id || hasReplaced || !listed[id] {
			t.Fatalf("range %d is %d by key and %d by ID; listed: %t; its forerunner is there: %t",
				id, byKey.ID, byID.ID, listed[id], hasReplaced)
		}
	}
}

// docs/sizing.md rests on these.
func TestWhatExistsForEachRangeStaysSmall(t *testing.T) {
	bytes := unsafe.Sizeof(slot{}) + 3*unsafe.Sizeof(Replica{}) + unsafe.Sizeof(routeEntry{})
	if leafBytes := unsafe.Sizeof(leaf{}); bytes > 196 || leafBytes > 3072 {
		t.Errorf("a range takes %d bytes, and a leaf %d", bytes, leafBytes)
	}
}
