package fastlane

// A Check's serial holds the gateway's hold, so it cannot be a datagram's nonce, and a Check has no
// room for a self-report. A CheckIn takes its place wherever the frontend offers that. See
// journal/new-frames.md.

import "github.com/ledgerline/meridian/client/timestamp"

// FeatureCheckIns says that the frontend takes a CheckIn in place of a Check. Only gateways get it.
const FeatureCheckIns Features = 1 << 17

// CheckIn keeps a gateway's session alive. Its serial is a counter, and its body is a CheckInBody.
const CheckIn Kind = 32

const (
	checkInFixedSize = 8 + 2
	// MaxCheckIn bounds the body of a CheckIn, in bytes.
	MaxCheckIn = checkInFixedSize + MaxSelfReport
)

// CheckInBody is the body of a CheckIn.
type CheckInBody struct {
	// Hold is the oldest timestamp that garbage collection should spare, or 0.
	Hold timestamp.Timestamp
	// RosterPlace is the place in the roster from which the gateway wants to go on. Over a
	// connection the whole roster is sent, whatever it is.
	RosterPlace uint16
	// Report is an encoded SelfReport, or is empty.
	Report []byte
}

// Append encodes the body.
func (c CheckInBody) Append(b []byte) []byte {
	b = le.AppendUint64(b, uint64(c.Hold))
	b = le.AppendUint16(b, c.RosterPlace)
	return append(b, c.Report...)
}

// CheckIn reads the body of a CheckIn. Its Report is a part of the frame, and has not been checked.
func (f Frame) CheckIn() (CheckInBody, bool) {
	if len(f.Body) < checkInFixedSize || len(f.Body) > MaxCheckIn {
		return CheckInBody{}, false
	}
	return CheckInBody{
		Hold:        timestamp.Timestamp(le.Uint64(f.Body)),
		RosterPlace: le.Uint16(f.Body[8:]),
		Report:      f.Body[checkInFixedSize:],
	}, true
}
