package pdext

import (
	"reflect"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// These have a value in every field, which mustSurvive checks.
var (
	someStamp   = incarnation.Stamp{Incarnation: incarnation.Incarnation{Run: 3}, Writes: 4}
	someLetters = []seats.Letter{{Peer: 2, Body: []byte("probe")}}

	wholeHeartbeat = Heartbeat{
		Figures: protocol.Figures{
			Stats:         &pdpb.StoreStats{StoreId: 1},
			Node:          protocol.Node{HighestID: 5, DetectsDownReplicas: true},
			Inherited:     []rangemap.Copy{{Range: 6, From: 1, To: 2}},
			Advancing:     []rangemap.CopyProgress{},
			Serving:       &protocol.Serving{Served: []uint64{6, 9}},
			ServingDigest: 7,
		},
		Stamp:          someStamp,
		MaxFormatLevel: 2,
		Consent:        seats.Consent{Version: 8, ByBoth: true},
		Unreachable:    []uint64{2},
		Letters:        someLetters,
		Leftovers:      Leftovers{Range: 9},
		LeadersDigest:  10,

		DiskFormatLevel: 2,
	}
	wholeReply = HeartbeatReply{
		Holding:          Holding{Stamp: someStamp, ShutOut: true},
		FormatLevel:      2,
		CommonWitnesses:  []uint64{3},
		RefusesClientGo:  true,
		Letters:          someLetters,
		Seating:          someSeating,
		Leaders:          []byte("{}"),
		CatchUpBytesPerS: 7,
		CatchUpBytesOut:  8,
		CatchUpBytesIn:   9,
		VotersBehind:     8,
	}
	wholeRegistration = Registration{
		Store: &metapb.Store{Id: 1}, Claim: Claim{End: 4, Stamp: someStamp}, MaxFormatLevel: 2,
	}
	wholeRegistrationReply = RegistrationReply{
		Grant:       incarnation.Grant{Incarnation: someStamp.Incarnation, InheritedEnd: 5},
		FormatLevel: 2,
		RebuildTime: 6,
		Seating:     someSeating,
	}
)

func mustSurvive[T any](t *testing.T, sent, got T) {
	for field, value := range reflect.ValueOf(sent).Fields() {
		if value.IsZero() {
			t.Errorf("this test gives %T no %s", sent, field.Name)
		}
	}
	if !reflect.DeepEqual(sent, got) {
		t.Errorf("%+v\narrives as\n%+v", sent, got)
	}
}

func TestEveryFieldOfAHeartbeatAndARegistrationArrives(t *testing.T) {
	got := DecodeHeartbeat(wholeHeartbeat.Encode(nil))
	got.Stats.XXX_unrecognized = nil
	mustSurvive(t, wholeHeartbeat, got)
	answer := &pdpb.StoreHeartbeatResponse{XXX_unrecognized: wholeReply.Encode()}
	mustSurvive(t, wholeReply, DecodeHeartbeatReply(answer))
	mustSurvive(t, wholeRegistration, DecodeRegistration(wholeRegistration.Encode(nil)))
	granted := &pdpb.PutStoreResponse{XXX_unrecognized: wholeRegistrationReply.Encode()}
	mustSurvive(t, wholeRegistrationReply, DecodeRegistrationReply(granted))
}

func TestAnEmptyHeartbeatAndNoAnswerSayNothing(t *testing.T) {
	h := DecodeHeartbeat(new(pdpb.StoreHeartbeatRequest))
	if !reflect.DeepEqual(h, Heartbeat{MaxFormatLevel: 1}) || h.From() != 0 {
		t.Errorf("the heartbeat is %+v, with the figures %+v", h, h.NodeStats())
	}
	if r := DecodeHeartbeatReply(nil); !reflect.DeepEqual(r, HeartbeatReply{FormatLevel: 1}) {
		t.Errorf("the reply is %+v", r)
	}
}
