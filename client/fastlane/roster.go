package fastlane

import "time"

// Flags describe a frontend.
type Flags uint8

const (
	IsMember Flags = 1 << iota
	IsLeader
	// IsDown marks a member that is listed only so that relays keep trying it.
	IsDown
)

// IsOverloaded marks a frontend that has had to pace its gateways hard for several seconds.
const IsOverloaded Flags = 1 << 7

// Frontend is an entry in the roster, which is the list of all frontends. Each announces its own
// entry four times a second.
type Frontend struct {
	Addr  string
	Flags Flags
	// Loops is how many cores it can use.
	Loops uint8
	// IntervalUnits is the pause that it demands between a gateway's batches, in units of
	// IntervalUnit.
	IntervalUnits uint8
	// Messages and Timestamps are how many it has lately answered and handed out, per second.
	Messages, Timestamps uint32
	// WorstWaitMicros is the longest time for which it has lately held a request.
	WorstWaitMicros uint32
}

const (
	// IntervalUnit is the unit of Frontend.IntervalUnits.
	IntervalUnit = 250 * time.Microsecond
	// MaxAddr is the longest address that a frontend can have.
	MaxAddr = 255

	// frontendSize is the bytes of an entry without its address.
	frontendSize = 16
)

// Interval is the pause that the frontend demands between a gateway's batches. It is zero unless
// the frontend is saturated.
func (f Frontend) Interval() time.Duration { return time.Duration(f.IntervalUnits) * IntervalUnit }

// Size is the bytes that the entry takes in a roster.
func (f Frontend) Size() int { return frontendSize + len(f.Addr) }

// AppendFrontends encodes a Check or a Roster.
func AppendFrontends(b []byte, frontends ...Frontend) []byte {
	for _, f := range frontends {
		b = append(b, byte(len(f.Addr)), byte(f.Flags), f.Loops, f.IntervalUnits)
		b = le.AppendUint32(b, f.Messages)
		b = le.AppendUint32(b, f.Timestamps)
		b = le.AppendUint32(b, f.WorstWaitMicros)
		b = append(b, f.Addr...)
	}
	return b
}

// ParseFrontends decodes the body of a Check or a Roster. It reuses the slice and the strings of
// its previous result, so that a roster which does not change allocates nothing.
func ParseFrontends(previous []Frontend, b []byte) ([]Frontend, bool) {
	frontends := previous[:0]
	for len(b) > 0 {
		size := frontendSize + int(b[0])
		if len(b) < size {
			return frontends[:0], false
		}
		f := Frontend{
			Flags:           Flags(b[1]),
			Loops:           max(b[2], 1),
			IntervalUnits:   b[3],
			Messages:        le.Uint32(b[4:]),
			Timestamps:      le.Uint32(b[8:]),
			WorstWaitMicros: le.Uint32(b[12:]),
		}
		addr := b[frontendSize:size]
		if i := len(frontends); i < len(previous) && previous[i].Addr == string(addr) {
			f.Addr = previous[i].Addr
		} else {
			f.Addr = string(addr)
		}
		frontends = append(frontends, f)
		b = b[size:]
	}
	return frontends, true
}

// NamesLeader says whether a roster comes from a frontend that can reach a leader. Any other may be
// cut off, and its roster may lack most frontends.
func NamesLeader(frontends []Frontend) bool {
	for _, f := range frontends {
		if f.Flags&IsLeader != 0 {
			return true
		}
	}
	return false
}
