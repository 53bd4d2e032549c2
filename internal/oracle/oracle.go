// Package oracle hands out timestamps below a ceiling, and keeps the clock that they follow.
// It is a core: no sockets, files, goroutines or wall clock.
package oracle

import (
	"sync/atomic"
	"time"
)

// Timestamp is Unix milliseconds << 18 | a counter, as in PD.
type Timestamp uint64

const (
	counterBits = 18
	// MaxCount is the largest batch. PD's clients cannot take one that straddles a millisecond.
	MaxCount = 1<<counterBits - 1
)

// At is the first timestamp of a millisecond.
func At(unixMillis int64) Timestamp { return Timestamp(max(unixMillis, 0)) << counterBits }

// Millis is the timestamp's physical part.
func (t Timestamp) Millis() int64 { return int64(t >> counterBits) }

// Counter is the timestamp's logical part.
func (t Timestamp) Counter() int64 { return int64(t & MaxCount) }

const (
	// windowMillis is how far the ceiling runs ahead of the clock: slack for slow disks, and also the
	// most that time jumps at a failover.
	windowMillis = 3000
	// marginMillis is the room above the last timestamp while timestamps are ahead of the clock. It holds
	// 2.6 million of them, and is all that a failover can add to their lead.
	marginMillis = 10
	// reserveMillis is where the physical part stops below a ceiling that is late. The counters in between
	// serve for many seconds more.
	reserveMillis = 50

	raiseEvery = 250 * time.Millisecond
)

// Oracle is one term's source of timestamps, and dies with that term. It is safe for concurrent use.
type Oracle struct {
	// ceiling has been stored by a majority. issued < ceiling, so a successor that starts there cannot repeat us.
	ceiling atomic.Uint64
	issued  atomic.Uint64
}

// New starts above floor, the last ceiling of any earlier term.
func New(floor, ceiling Timestamp) *Oracle {
	o := new(Oracle)
	o.issued.Store(uint64(floor))
	o.ceiling.Store(uint64(ceiling))
	return o
}

// Take issues 1 to MaxCount consecutive timestamps and returns the last. It fails at the ceiling.
func (o *Oracle) Take(count uint32, clockMillis int64) (Timestamp, bool) {
	for {
		issued, ceiling := Timestamp(o.issued.Load()), Timestamp(o.ceiling.Load())
		base := max(issued, At(min(clockMillis, ceiling.Millis()-reserveMillis)))
		if base.Counter()+int64(count) > MaxCount {
			base = At(base.Millis() + 1)
		}
		last := base + Timestamp(count)
		if last >= ceiling {
			return 0, false
		}
		if o.issued.CompareAndSwap(uint64(issued), uint64(last)) {
			return last, true
		}
	}
}

// Raise makes a committed ceiling usable.
func (o *Oracle) Raise(ceiling Timestamp) { o.ceiling.Store(uint64(ceiling)) }

// Wanted is the ceiling to propose, if one is due. Load brings a proposal forward only when it has used up
// the margin, and never by more than real time has passed, so that no client can push time away.
func (o *Oracle) Wanted(clockMillis int64, sinceProposed time.Duration) (Timestamp, bool) {
	issued := Timestamp(o.issued.Load())
	short := Timestamp(o.ceiling.Load())-issued < At(marginMillis/2)
	due := sinceProposed >= raiseEvery || short && sinceProposed >= marginMillis*time.Millisecond
	return CeilingAbove(issued, clockMillis), due
}

// CeilingAbove is anchored to the clock rather than to the old ceiling, or each failover would add a window.
func CeilingAbove(issued Timestamp, clockMillis int64) Timestamp {
	return At(max(clockMillis+windowMillis, issued.Millis()+marginMillis))
}
