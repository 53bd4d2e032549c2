package protocol

import (
	"reflect"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

func TestServingListsCanBeSentAsTheirDigest(t *testing.T) {
	sent := Serving{Served: []uint64{900, 7, 1 << 40}, WaitsFor: []uint64{3}}
	var first, second pdpb.StoreStats
	setNode(&first, Node{HighestID: 5})
	digest := sent.Digest()
	addServing(&first, &sent, digest)
	got, gotDigest := servingOf(&first)
	want := &Serving{Served: []uint64{7, 900, 1 << 40}, WaitsFor: []uint64{3}}
	if !reflect.DeepEqual(got, want) || gotDigest != digest || nodeOf(&first).HighestID != 5 {
		t.Errorf("the first heartbeat gave %+v with digest %d", got, gotDigest)
	}
	addServing(&second, nil, digest)
	got, gotDigest = servingOf(&second)
	if got != nil || gotDigest != digest {
		t.Errorf("the second heartbeat gave %+v with digest %d", got, gotDigest)
	}
	for size := range len(first.XXX_unrecognized) {
		cut, _ := servingOf(&pdpb.StoreStats{XXX_unrecognized: first.XXX_unrecognized[:size]})
		if cut != nil {
			t.Errorf("a heartbeat cut at %d bytes gave %+v", size, cut)
		}
	}
}

// The bytes are written by hand, as docs/extensions.proto has them.
func TestANodeMayEndItsServingListsAfterAnyOfThem(t *testing.T) {
	read := func(values ...uint64) *Serving {
		extras := append(tuple.Field(servingDigestField, 9),
			tuple.Field(servingListsField, values...)...)
		lists, _ := servingOf(&pdpb.StoreStats{XXX_unrecognized: extras})
		return lists
	}
	served := []uint64{2, 7, 3}
	for emptyLists := range 8 {
		got := read(append(served, make([]uint64, emptyLists)...)...)
		if want := (&Serving{Served: []uint64{7, 10}}); !reflect.DeepEqual(got, want) {
			t.Errorf("with %d more lists, the node is taken to say %+v", emptyLists, got)
		}
	}
	if got := read(2, 7, 3, 2, 5); got != nil {
		t.Errorf("a field that ends within a list gave %+v", got)
	}
}
