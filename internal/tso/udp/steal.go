package udp

import (
	"sync/atomic"
	"time"
)

// lateBy is how long a loop may be away from its socket before another loop reads it. That is the
// time for about half a burst on an EPYC VM. Deriving it from the measured cost of a message was
// worse where cores are shared (journal/tuning-numbers.md).
const lateBy = 100 * time.Microsecond

// Progress is what a loop publishes so that other loops can steal its work. Cores differ in speed
// from moment to moment, and without stealing the slowest loop sets the p99: 2.7 ms instead of
// 2.0 ms on a Xeon VM (journal/busy-loops.md). It is safe for concurrent use.
type Progress struct {
	// lookedAt is when the loop last looked at its sockets, or zero while it sleeps on them.
	lookedAt atomic.Int64
	// socketDelay is how long the last burst had waited in the loop's socket, in nanoseconds.
	socketDelay atomic.Int64
}

// Sleeps says that the loop is about to sleep. The kernel will wake it, so it needs no help.
func (p *Progress) Sleeps() { p.lookedAt.Store(0) }

// Looked says when the loop's last wait ended, as a reading of Elapsed.
func (p *Progress) Looked(at time.Duration) { p.lookedAt.Store(int64(at)) }

// SetSocketDelay takes how long a burst had waited in the loop's socket. It writes only a change,
// since other loops read this cache line in every pass.
func (p *Progress) SetSocketDelay(delay time.Duration) {
	if p.socketDelay.Load() != int64(delay) {
		p.socketDelay.Store(int64(delay))
	}
}

// ShouldStealFrom says whether a loop that woke at wokeAt, and has just read ownRead datagrams for
// itself, should read another loop's socket too. It should if it has little to do and the other has
// been away for too long, or if the other's queue is clearly longer than its own.
func (p *Progress) ShouldStealFrom(other *Progress, wokeAt time.Duration, ownRead int) bool {
	lookedAt := time.Duration(other.lookedAt.Load())
	isAway := ownRead < Burst/2 && wokeAt-lookedAt > lateBy
	longerBy := time.Duration(other.socketDelay.Load() - p.socketDelay.Load())
	return lookedAt != 0 && (isAway || longerBy > 2*lateBy)
}
