package fastlane

import (
	"time"

	"github.com/ledgerline/meridian/client/zone"
)

// FeatureZones is offered by a frontend that reads and writes entries with zones, if the Hello's
// serial has this bit too. A caller that does not ask would misread such an entry.
const FeatureZones Features = 1 << 8

// Flags describe a frontend.
type Flags uint8

const (
	IsMember Flags = 1 << iota
	IsLeader
	// IsDown marks a member that is listed only so that relays keep trying it.
	IsDown
	// hasZone is set only on the wire, where it says that a zone follows the address.
	hasZone
)

// These mark a relay that needs an operator, although it serves. Gateways can ignore them.
const (
	// IsThrottled means that a CPU quota has lately stopped it for parts of each second.
	IsThrottled Flags = 1 << 4
	// IsLogFailing means that its log is full, or is not being read.
	IsLogFailing Flags = 1 << 5
	// IsCertificateRefused means that it keeps its previous certificate, despite new files.
	IsCertificateRefused Flags = 1 << 6
)

// IsOverloaded marks a frontend that has had to pace its gateways hard for several seconds.
const IsOverloaded Flags = 1 << 7

// Frontend is an entry in the roster, which is the list of all frontends. Each announces its own
// entry four times a second.
type Frontend struct {
	Addr  string
	Zone  zone.Name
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
func (f Frontend) Size() int {
	if f.Zone == "" {
		return frontendSize + len(f.Addr)
	}
	return frontendSize + len(f.Addr) + 1 + len(f.Zone)
}

// ReadableWith returns the entry as it may be sent over a session with those features.
func (f Frontend) ReadableWith(features Features) Frontend {
	if features&FeatureZones == 0 {
		f.Zone = ""
	}
	return f
}

// AppendFrontends encodes a Check or a Roster.
func AppendFrontends(b []byte, frontends ...Frontend) []byte {
	for _, f := range frontends {
		flags := f.Flags &^ hasZone
		if f.Zone != "" {
			flags |= hasZone
		}
		b = append(b, byte(len(f.Addr)), byte(flags), f.Loops, f.IntervalUnits)
		b = le.AppendUint32(b, f.Messages)
		b = le.AppendUint32(b, f.Timestamps)
		b = le.AppendUint32(b, f.WorstWaitMicros)
		b = append(b, f.Addr...)
		if f.Zone != "" {
			b = append(b, byte(len(f.Zone)))
			b = append(b, f.Zone...)
		}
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
			Flags:           Flags(b[1]) &^ hasZone,
			Loops:           max(b[2], 1),
			IntervalUnits:   b[3],
			Messages:        le.Uint32(b[4:]),
			Timestamps:      le.Uint32(b[8:]),
			WorstWaitMicros: le.Uint32(b[12:]),
		}
		var before Frontend
		if i := len(frontends); i < len(previous) {
			before = previous[i]
		}
		f.Addr = before.Addr
		if addr := b[frontendSize:size]; f.Addr != string(addr) {
			f.Addr = string(addr)
		}
		if Flags(b[1])&hasZone != 0 {
			if len(b) == size || len(b) <= size+int(b[size]) {
				return frontends[:0], false
			}
			name := b[size+1:][:b[size]]
			f.Zone = parseZone(before.Zone, name)
			size += 1 + len(name)
		}
		frontends = append(frontends, f)
		b = b[size:]
	}
	return frontends, true
}

// parseZone takes a malformed name for none, since names are shown to operators.
func parseZone(previous zone.Name, name []byte) zone.Name {
	if string(previous) == string(name) {
		return previous
	}
	parsed, _ := zone.Parse(string(name))
	return parsed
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
