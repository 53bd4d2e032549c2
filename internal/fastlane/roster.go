package fastlane

// Flags describe a door.
type Flags uint8

const (
	IsMember Flags = 1 << iota
	IsLeader
	// IsDown marks a member that is listed only so that relays keep trying it.
	IsDown
)

// Door is what a door announces about itself, four times a second.
type Door struct {
	Addr  string
	Flags Flags
	// Loops is how many cores it can use.
	Loops uint8
	// Behind is the percentage of messages that had to wait for a burst of others.
	Behind uint8
	// Messages and Timestamps are what it answered, per second.
	Messages, Timestamps uint32
	// WorstWaitMicros is the longest that it held a request.
	WorstWaitMicros uint32
}

const (
	// MaxDoors keeps a roster within one frame. Further doors are not listed.
	MaxDoors = 200
	// MaxAddr is the longest address that a door can have.
	MaxAddr = 255

	doorSize = 16
)

// AppendDoors encodes a Check or a Roster.
func AppendDoors(b []byte, doors ...Door) []byte {
	for _, d := range doors {
		b = append(b, byte(len(d.Addr)), byte(d.Flags), d.Loops, d.Behind)
		b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, d.Messages), d.Timestamps), d.WorstWaitMicros)
		b = append(b, d.Addr...)
	}
	return b
}

// ParseDoors decodes over the previous result, so that a steady roster allocates nothing.
func ParseDoors(previous []Door, b []byte) ([]Door, bool) {
	doors := previous[:0]
	for len(b) > 0 {
		size := doorSize + int(b[0])
		if len(b) < size || len(doors) == MaxDoors {
			return doors[:0], false
		}
		d := Door{
			Flags: Flags(b[1]), Loops: max(b[2], 1), Behind: b[3],
			Messages: le.Uint32(b[4:]), Timestamps: le.Uint32(b[8:]), WorstWaitMicros: le.Uint32(b[12:]),
		}
		if i := len(doors); i < len(previous) && previous[i].Addr == string(b[doorSize:size]) {
			d.Addr = previous[i].Addr
		} else {
			d.Addr = string(b[doorSize:size])
		}
		doors, b = append(doors, d), b[size:]
	}
	return doors, true
}

// Led says whether a roster comes from a door that can reach a leader. Others may be cut off, and know little.
func Led(doors []Door) bool {
	for _, d := range doors {
		if d.Flags&IsLeader != 0 {
			return true
		}
	}
	return false
}
