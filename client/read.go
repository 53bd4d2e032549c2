package client

// One goroutine reads the socket, and Go's network poller wakes it. But Go polls the network only
// when a processor has nothing to run, or else every 10 ms. In a busy process an answer can thus
// lie unread for far longer than the cluster took to send it. So other goroutines that pass through
// the client read the socket too, when an answer is due. See journal/cheaper-client.md.

import (
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
)

// lookGap is the least time between two such looks. One that finds nothing takes under 1 µs, so
// together they take under 1% of a core.
const lookGap = 100 * time.Microsecond

var packets = sync.Pool{New: func() any { return new(fastlane.Packet) }}

// takeDatagram takes the first n bytes of a packet. arrived is the kernel's stamp, or zero.
func (c *Client) takeDatagram(packet *fastlane.Packet, n int, arrived time.Time) {
	f, ok := fastlane.Parse(packet.Bytes[:n])
	if !ok {
		return
	}
	c.mu.Lock()
	from, session := c.links.take(c.gateway.Current(), packet, &f)
	if session != nil && f.Kind == fastlane.Roster {
		c.takeRoster(from, session, f)
	}
	c.answerAndUnlock(from, session, f, arrived)
}

// readOne takes a datagram from the socket, and reports whether there was one. A loop may call it
// for a client that has no socket, as when that has taken the seat of one that had.
func (c *Client) readOne() bool {
	if c.socket == nil {
		return false
	}
	packet := packets.Get().(*fastlane.Packet)
	defer packets.Put(packet)
	n, arrived, ok := c.socket.tryReceive(packet.Bytes[:])
	if ok {
		c.takeDatagram(packet, n, arrived)
	}
	return ok
}

// readIfOverdue is called with the lock held, and releases it while it reads. It returns the time.
func (c *Client) readIfOverdue(now time.Duration) time.Duration {
	dueAt, isAwaited := c.gateway.AnswerDueAt()
	if !isAwaited || now < max(dueAt, c.lookedAt)+lookGap || c.socket == nil {
		return now
	}
	c.lookedAt = now
	c.mu.Unlock()
	c.readWaiting()
	c.mu.Lock()
	return c.now()
}

// readWaiting takes the datagrams that have arrived.
func (c *Client) readWaiting() {
	for range batch.Window { // A flood of datagrams must not keep a caller here.
		if !c.readOne() {
			break
		}
	}
}
