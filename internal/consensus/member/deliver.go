package member

import (
	"encoding/json"
	"slices"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// keptParcels is far more than the datagrams that usually wait for the member's loop.
const keptParcels = 256

// A parcel carries a datagram to the member's loop, and is then used again.
type parcel struct {
	datagram []byte
	open     func(leadership.Time)
}

// Deliver takes a message that came as a datagram. It runs on a loop of the frontend, so it leaves
// the decoding to the member's own loop, and drops the message if that is behind.
//
// It seldom allocates. During a garbage collection, a goroutine that does is made to help or to
// wait, and every frontend's polls would wait with this one.
func (m *Member) Deliver(datagram []byte) {
	var p *parcel
	select {
	case p = <-m.parcels:
	default:
		p = m.newParcel()
	}
	p.datagram = append(p.datagram[:0], datagram...)
	select {
	case m.events <- p.open:
	default:
		m.keepParcel(p) // The datagram is dropped. The copy that comes over TCP waits for room.
	}
}

func (m *Member) newParcel() *parcel {
	p := &parcel{datagram: make([]byte, 0, fastlane.MaxDatagram)}
	p.open = func(t leadership.Time) {
		line := m.pieces.join(slices.Clone(p.datagram))
		m.keepParcel(p)
		var message envelope
		if json.Unmarshal(line, &message) == nil && m.config.Machine.Hears(message.From.Addr) {
			m.step(t, message, len(line) <= fastlane.MaxDatagramBody)
		}
	}
	return p
}

func (m *Member) keepParcel(p *parcel) {
	select {
	case m.parcels <- p:
	default: // There are enough.
	}
}
