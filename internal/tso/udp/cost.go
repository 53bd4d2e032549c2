package udp

import (
	"sync/atomic"
	"time"
)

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
