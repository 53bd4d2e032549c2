package pdext

import (
	"reflect"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/seats"
)

var someSeating = Seating{
	Assignment: seats.Assignment{
		Version: 1<<32 + 4, Seats: seats.Seats{seats.Log, 2, 3}, Next: seats.Seats{2, 3, 900},
		Seated: true,
	},
	Addrs: map[uint64]string{2: "b:1", 3: "", 900: "d:1"},
	Gone:  []uint64{3},
}

func TestASeatingArrivesWholeOrNotAtAll(t *testing.T) {
	encoded := appendSeating(AppendHolding(nil, Holding{}), someSeating)
	if got := seatingIn(encoded); !reflect.DeepEqual(got, someSeating) {
		t.Errorf("sent %+v, and read %+v", someSeating, got)
	}
	for size := range encoded {
		if got := seatingIn(encoded[:size]); !got.IsZero() {
			t.Errorf("the first %d bytes read as %+v", size, got)
		}
	}
	doubled := someSeating
	doubled.Seats = seats.Seats{2, 2, 3}
	if got := seatingIn(appendSeating(nil, doubled)); !got.IsZero() {
		t.Errorf("a notary with two seats reads as %+v", got)
	}
}

func TestAConsentTravelsBesideTheHeartbeatsOwnStamp(t *testing.T) {
	var r pdpb.StoreHeartbeatRequest
	r.XXX_unrecognized = appendStamp(r.XXX_unrecognized, incarnation.Stamp{Writes: 9})
	if got := consentOf(&r); got != (seats.Consent{}) {
		t.Errorf("a heartbeat without a consent has %+v", got)
	}
	sent := seats.Consent{Version: 3, ByBoth: true}
	addConsent(&r, sent)
	if got := consentOf(&r); got != sent || DecodeHeartbeat(&r).Stamp.Writes != 9 {
		t.Errorf("read %+v, and the stamp %+v", got, DecodeHeartbeat(&r).Stamp)
	}
}
