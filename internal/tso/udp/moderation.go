package udp

import (
	"sync/atomic"
	"time"
)

// NapLength is how long a loop leaves its socket alone after reading it, off peak. It is latency
// that we pay to save processor time: at 150,000 timestamps a second on an EPYC VM, the median wait
// rose from 0.3 to 0.8 ms. Longer naps saved little more (journal/pacing.md).
const NapLength = 500 * time.Microsecond

const (
	// Naps begin when each would gather over minPerNap messages, judged over the time of
	// napsPerWindow naps. Both numbers were chosen, not measured.
	minPerNap     = 3
	napsPerWindow = 16
	// A few callers that each wait for their last answer would only be slowed by naps. So a
	// frontend naps only if it has more than MinSessionsToNap sessions.
	MinSessionsToNap = 256
)

// Moderation does for a loop what interrupt moderation does for a network card. Off peak, most of
// the work is not in the messages, but in waking up and polling the leader for each one. So the
// loop takes a nap after each read, and then serves all that has arrived with one poll.
type Moderation struct {
	napUntil time.Duration
	worthIt  bool
	// count is the messages since windowAt.
	count    int
	windowAt time.Duration
}

// NapUntil is when the latest nap ends, or ended.
func (m *Moderation) NapUntil() time.Duration { return m.napUntil }

// NoteRead takes the size of a read, and whether the frontend's load allows naps. It starts no nap
// after a full burst, since more datagrams are probably waiting.
func (m *Moderation) NoteRead(now time.Duration, read int, allowed bool) {
	m.count += read
	if passed := now - m.windowAt; passed > napsPerWindow*NapLength {
		m.worthIt = time.Duration(m.count)*NapLength > minPerNap*passed
		m.count = 0
		m.windowAt = now
	}
	if allowed && m.worthIt && read > 0 && read < Burst {
		m.napUntil = now + NapLength
	}
}

// Cost measures the processor time that a message takes on this machine, which was 7.5 µs on an
// EPYC VM. Only passes that move many datagrams count, because the cost of waking vanishes from a
// loop as it fills up.
type Cost struct {
	// nanos and datagrams are added to by the loops, and emptied by PerMessage.
	nanos, datagrams atomic.Int64
	// These are exponentially weighted sums of the same.
	meanNanos, meanDatagrams float64
}

// NotePass takes the duration of one pass of a loop, and how many datagrams it read and sent.
func (c *Cost) NotePass(took time.Duration, datagrams int) {
	// A pass that took longer than this for each datagram has lost its core meanwhile. It is about
	// five times the usual cost on an EPYC VM.
	const mostPerDatagram = 20 * time.Microsecond
	if datagrams >= Burst/2 && took < time.Duration(datagrams)*mostPerDatagram {
		c.nanos.Add(int64(took))
		c.datagrams.Add(int64(datagrams))
	}
}

// PerMessage is the time to read a batch and answer it, or zero until some pass has counted. Only
// one goroutine may call it.
func (c *Cost) PerMessage() time.Duration {
	if datagrams := c.datagrams.Swap(0); datagrams > 0 {
		c.meanNanos = c.meanNanos*3/4 + float64(c.nanos.Swap(0))
		c.meanDatagrams = c.meanDatagrams*3/4 + float64(datagrams)
	}
	return time.Duration(2 * c.meanNanos / max(c.meanDatagrams, 1))
}
