// Package timestamp defines the layout of a timestamp, which the client and the servers share.
// A gateway need not import it, because client.Timestamp is the same type.
package timestamp

import "time"

// Timestamp has Unix milliseconds in its upper 46 bits (the physical part) and a counter in its
// lower 18 bits (the logical part), as in PD. Compare timestamps as plain integers.
type Timestamp uint64

const (
	counterBits = 18
	// MaxCount is the most timestamps that one request may ask for. They must all fit in one
	// millisecond, because PD's clients cannot take a batch that straddles two.
	MaxCount = 1<<counterBits - 1
)

// At returns the first timestamp of a millisecond.
func At(unixMillis int64) Timestamp { return Timestamp(max(unixMillis, 0)) << counterBits }

// Millis returns the physical part, in milliseconds since the Unix epoch.
func (t Timestamp) Millis() int64 { return int64(t >> counterBits) }

// Counter returns the logical part, which orders the timestamps of one millisecond.
func (t Timestamp) Counter() int64 { return int64(t & MaxCount) }

// Time returns the physical part as a time. It is normally within a few seconds of when the
// timestamp was issued, but only the order of timestamps is promised.
func (t Timestamp) Time() time.Time { return time.UnixMilli(t.Millis()) }
