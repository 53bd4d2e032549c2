// Package oracle is the timestamp oracle (TSO) proper: the counter from which the leader hands out
// timestamps, and the clock that this counter follows. It is a core: it has no sockets, files,
// goroutines or wall clock.
//
// Storing each timestamp before handing it out would be far too slow. So the leader stores a
// ceiling in the Raft log, a few seconds ahead of the clock, and hands out timestamps below it from
// memory. A new leader starts above the last ceiling in the log, and therefore above every
// timestamp that any earlier leader can have handed out. That makes timestamps unique. Package
// quorum explains what keeps them in order, and journal/ceiling.md has the reasons for the numbers.
package oracle

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

const (
	// WindowMillis is how far the ceiling runs ahead of the clock. The leader can go on serving for
	// that long while its disks are slow. It is also the most that timestamps jump ahead at a
	// failover.
	WindowMillis = 3000
	// After a failover, timestamps are ahead of the clock. The ceiling then stays only MarginMillis
	// above the last timestamp, which is room for 2.6 million more. So another failover adds no
	// more than that to their lead.
	MarginMillis = 10
	// If the next ceiling is late, the physical part stops following the clock ReserveMillis below
	// the present one. Those milliseconds hold 13 million timestamps, which last for over 8 s at
	// the peak.
	ReserveMillis = 50

	// raiseEvery is how often the leader proposes a new ceiling.
	raiseEvery = 250 * time.Millisecond
)

// Oracle is one term's source of timestamps, and dies with that term. It is safe for concurrent
// use.
type Oracle struct {
	// ceiling has been stored by a majority. issued is always below it, so a successor that starts
	// at the ceiling cannot repeat a timestamp.
	ceiling atomic.Uint64
	issued  atomic.Uint64
}

// New starts above floor, the last ceiling of any earlier term.
func New(floor, ceiling timestamp.Timestamp) *Oracle {
	o := new(Oracle)
	o.issued.Store(uint64(floor))
	o.ceiling.Store(uint64(ceiling))
	return o
}

// Take hands out 1 to timestamp.MaxCount consecutive timestamps, and returns the last. They all lie
// in one millisecond, which PD's clients require. It returns false if they would reach the ceiling.
func (o *Oracle) Take(count uint32, clockMillis int64) (timestamp.Timestamp, bool) {
	for {
		issued := timestamp.Timestamp(o.issued.Load())
		ceiling := timestamp.Timestamp(o.ceiling.Load())
		base := max(issued, timestamp.At(min(clockMillis, ceiling.Millis()-ReserveMillis)))
		if base.Counter()+int64(count) > timestamp.MaxCount {
			base = timestamp.At(base.Millis() + 1)
		}
		last := base + timestamp.Timestamp(count)
		if last >= ceiling {
			return 0, false
		}
		if o.issued.CompareAndSwap(uint64(issued), uint64(last)) {
			return last, true
		}
	}
}

// Issued is the last timestamp that was handed out, or the floor if none has been.
func (o *Oracle) Issued() timestamp.Timestamp { return timestamp.Timestamp(o.issued.Load()) }

// Raise makes a committed ceiling usable.
func (o *Oracle) Raise(ceiling timestamp.Timestamp) { o.ceiling.Store(uint64(ceiling)) }

// Wanted returns the ceiling to propose, and whether a proposal is due. One is due every
// raiseEvery. It is due sooner if the load has used up half of the margin, but at most once in
// MarginMillis. The ceiling therefore rises no faster than real time, and no client can push
// timestamps into the future.
func Wanted(
	issued, ceiling timestamp.Timestamp, clockMillis int64, sinceProposed time.Duration,
) (timestamp.Timestamp, bool) {
	short := issued+timestamp.At(MarginMillis/2) > ceiling
	due := sinceProposed >= raiseEvery || (short && sinceProposed >= MarginMillis*time.Millisecond)
	return CeilingAbove(issued, clockMillis), due
}

// FirstCeiling is the ceiling with which a term opens, when its predecessors stayed below floor.
// Its margin is only 2 ms, so that changes of leader in quick succession add less to the timestamps
// than they take in real time. Wanted widens it after 10 ms.
func FirstCeiling(floor timestamp.Timestamp, clockMillis int64) timestamp.Timestamp {
	const firstMarginMillis = 2
	return timestamp.At(max(clockMillis+WindowMillis, floor.Millis()+firstMarginMillis))
}

// CeilingAbove is the ceiling that the clock and the last timestamp call for. It is anchored to the
// clock and not to the old ceiling, or each failover would push timestamps another window ahead.
func CeilingAbove(issued timestamp.Timestamp, clockMillis int64) timestamp.Timestamp {
	return timestamp.At(max(clockMillis+WindowMillis, issued.Millis()+MarginMillis))
}
