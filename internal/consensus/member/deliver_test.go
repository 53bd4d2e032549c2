package member

import (
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

func TestDeliveringADatagramAllocatesNothing(t *testing.T) {
	const room = 10
	m := &Member{
		events: make(chan func(leadership.Time), room), parcels: make(chan *parcel, keptParcels),
	}
	datagram := []byte("not a message")
	for range 2 * room {
		m.Deliver(datagram)
	}
	for range room {
		(<-m.events)(leadership.Time{})
	}
	if allocations := testing.AllocsPerRun(room, func() { m.Deliver(datagram) }); allocations > 0 {
		t.Errorf("a datagram costs the frontend's loop %v allocations", allocations)
	}
}
