package udp

import (
	"sync/atomic"
	"time"
)

// sendWeight is how many times as long it takes to send an answer as to read a request. Grants
// bring answers in clumps, so the large passes that Cost looks at have more sends than reads.
const sendWeight = 3

// Cost measures the processor time that a message takes on this machine, which was 8 to 10 µs on an
// EPYC VM. Only passes that move many datagrams count, because the cost of waking vanishes from a
// loop as it fills up.
type Cost struct {
	// nanos and work, which is in reads, are added to by the loops, and emptied by PerMessage.
	nanos, work atomic.Int64
	// These are exponentially weighted sums of the same.
	meanNanos, meanWork float64
}

// NotePass takes the duration of one pass of a loop, and how many datagrams it read and sent.
func (c *Cost) NotePass(took time.Duration, read, sent int) {
	// A pass that took longer than this for each datagram has lost its core meanwhile. It is about
	// five times the usual cost on an EPYC VM.
	const mostPerDatagram = 20 * time.Microsecond
	datagrams := read + sent
	if datagrams >= Burst/2 && took < time.Duration(datagrams)*mostPerDatagram {
		c.nanos.Add(int64(took))
		c.work.Add(int64(read + sendWeight*sent))
	}
}

// PerMessage is the time to read a batch and answer it, or zero until some pass has counted. Only
// one goroutine may call it.
func (c *Cost) PerMessage() time.Duration {
	if work := c.work.Swap(0); work > 0 {
		c.meanNanos = c.meanNanos*3/4 + float64(c.nanos.Swap(0))
		c.meanWork = c.meanWork*3/4 + float64(work)
	}
	return time.Duration((1 + sendWeight) * c.meanNanos / max(c.meanWork, 1))
}
