package fields

import (
	"reflect"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
)

var table = NewTable(
	Message{Of: (*metapb.Region)(nil), Honoured: "id peers colour", Hints: map[string]string{
		"id start_key end_key region_epoch encryption_meta is_in_flashback": "for the test",
	}},
	Message{Of: (*metapb.Peer)(nil), Honoured: "id store_id", Refused: map[string]string{
		"is_witness": "witnesses",
	}},
)

func TestTheAuditFindsEachKindOfMistake(t *testing.T) {
	got := table.Audit([]reflect.Type{reflect.TypeFor[*metapb.Region]()})
	want := []string{
		"metapb.Peer.role has 0 treatments",
		"metapb.Region has no field colour",
		"metapb.Region.flashback_start_ts has 0 treatments",
		"metapb.Region.id has 2 treatments",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestARefusedFieldIsFoundWithinAList(t *testing.T) {
	region := &metapb.Region{Peers: []*metapb.Peer{{Id: 1}, nil}}
	if lack := table.Lack(region); lack != "" {
		t.Errorf("an ordinary region lacks %s", lack)
	}
	region.Peers = append(region.Peers, &metapb.Peer{IsWitness: true})
	if lack := table.Lack(region); lack != "witnesses (is_witness)" {
		t.Errorf("a witness lacks %q", lack)
	}
}
